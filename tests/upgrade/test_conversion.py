"""The frozen types read all that a release wrote, and the conversion keeps it."""

from pathlib import Path
from typing import get_args

import pytest
from msgspec import Struct, msgpack
from msgspec.structs import fields, replace

from entlink.link.history import rules
from entlink.link.history.entries import Entry
from entlink.storage.disk import FORMAT_VERSION
from entlink.upgrade import conversion, conversion_4, old_usage, released, released_4
from entlink.wire.records import Seat
from tests.fixtures import write_entries
from tests.upgrade.test_old_ledgers import RELEASED_FORMAT

SAMPLE = Path(write_entries.__file__).with_name("entries-3.msgpack")
RECORDS = msgpack.decode(SAMPLE.read_bytes())
RECORDS_4 = msgpack.decode(SAMPLE.with_name("entries-4.msgpack").read_bytes())

RETIRED = {"Commit.unused", "Decided.hurry", "Notes.forgetful", "Removed.unused"}
RETIRED |= {"Granted.behind_ns", "Record.behind_ns", "Record.allotted"}
RETIRED |= {"Record.overlooked", "Record.taking", "Acked.is_patient", "Decided.may_rest"}
"""The released fields that today's types lack. A field that has moved needs a test of its own."""
SEATED = {
    *(f"Record.{field}" for field in ("holder", "replaced", "lifeline", "taken_over")),
    *(f"Notes.{field}" for field in ("reader", "lifeline", "earlier", "successor")),
    *(f"TakenOver.{field}" for field in ("holder", "replaced", "lifeline")),
}
"""The released fields that are now parts of seats."""
RENAMED = {"Record.doubted": "both_ends_restarted", "Notes.forsaken": "voided_through"}
"""Today's name of each released field that has another."""


def released_entry(record):
    return msgpack.decode(record, type=tuple[str, released.Entry])


def assert_kept(old, new):
    if isinstance(old, released.Record | released.TakenOver):
        stamp = old.taken_over if isinstance(old, released.Record) else old.stamp
        assert new.holder == Seat(stamp, old.holder, old.lifeline, old.replaced)
    if isinstance(old, released.Notes):
        assert new.seats == (Seat(*old.successor), Seat(*old.reader, old.lifeline, old.earlier))
    if isinstance(old, Struct):
        for field in old.__struct_fields__:
            if (name := f"{type(old).__name__}.{field}") not in RETIRED | SEATED:
                assert_kept(getattr(old, field), getattr(new, RENAMED.get(name, field)))
    elif isinstance(old, list | tuple):
        for items in zip(old, new, strict=True):
            assert_kept(*items)
    elif isinstance(old, dict):
        assert_kept([*old.items()], [*new.items()])
    else:
        assert old == new


def test_the_sample_has_every_kind_of_entry():
    kinds = {type(released_entry(record)[1]) for record in RECORDS}
    assert kinds == set(released.Entry.__args__)


def test_the_frozen_types_drop_nothing():
    for record in RECORDS:
        assert msgpack.decode(msgpack.encode(released_entry(record))) == msgpack.decode(record)


def test_every_field_reaches_todays_entry():
    for record in RECORDS:
        converted = conversion.log_records([record])[0]
        assert_kept(released_entry(record), msgpack.decode(converted, type=tuple[str, Entry]))


def test_every_field_of_format_4_is_frozen_and_reaches_todays_entry():
    entries = [msgpack.decode(record, type=tuple[str, released_4.Entry]) for record in RECORDS_4]
    assert {type(entry) for _, entry in entries} == set(released_4.Entry.__args__)
    assert msgpack.decode(msgpack.encode(entries)) == [*map(msgpack.decode, RECORDS_4)]
    converted = conversion_4.log_records(RECORDS_4)
    decode = msgpack.Decoder(tuple[str, Entry | old_usage.Entry]).decode
    assert_kept(entries, [*map(decode, converted)])


@pytest.mark.parametrize("version", [5, 6])
def test_todays_format_has_only_added_to_the_entries_of(version):
    records = msgpack.decode(SAMPLE.with_name(f"entries-{version}.msgpack").read_bytes())
    for record in records:
        entry = msgpack.decode(record, type=tuple[str, Entry | old_usage.Entry])
        assert begins_with(msgpack.decode(msgpack.encode(entry)), msgpack.decode(record))


def begins_with(new, old):
    if not isinstance(old, list):
        return new == old
    return len(new) >= len(old) and all(map(begins_with, new, old))


def structs_in(annotation):
    is_struct = hasattr(annotation, "__struct_fields__")
    inner = [field.type for field in fields(annotation)] if is_struct else get_args(annotation)
    return set().union([annotation] * is_struct, *map(structs_in, inner))


def test_the_types_in_an_archive_or_on_a_shelf_of_format_4_have_only_gained_defaults():
    for old in structs_in(released_4.Record | released_4.Sheet):
        new = conversion_4.MAKERS[old]
        new = new if isinstance(new, type) else new.__annotations__["return"]
        count = len(old.__struct_fields__)
        assert new.__struct_fields__[:count] == old.__struct_fields__
        assert not any(field.required for field in fields(new)[count:])


@pytest.mark.skipif(FORMAT_VERSION > RELEASED_FORMAT, reason="no release has today's format")
def test_no_stored_type_has_changed_without_a_new_format():
    records = msgpack.decode(SAMPLE.with_name(f"entries-{FORMAT_VERSION}.msgpack").read_bytes())
    entries = [msgpack.decode(record, type=tuple[str, Entry]) for record in records]
    assert {type(entry) for _, entry in entries} == set(Entry.__args__)
    assert msgpack.decode(msgpack.encode(entries)) == [*map(msgpack.decode, records)]


def test_the_script_still_samples_entries():
    entries = [msgpack.decode(r, type=tuple[str, Entry]) for r in write_entries.sample([0])]
    assert len({type(entry) for _, entry in entries}) > 10


def test_the_voids_of_pairs_that_were_never_acknowledged_are_in_doubt():
    record = msgpack.encode(("a:b", released.Noted("a/app/1", released.Notes(forsaken=(0, 9)))))
    (converted,) = conversion.log_records([record])
    _, noted = msgpack.decode(converted, type=tuple[str, Entry])
    assert noted.notes.in_doubt == ((0, 0), (0, 9))


def test_so_are_reported_losses_since_an_earlier_client_may_have_had_the_pairs():
    entries = (released_entry(record)[1] for record in RECORDS)
    record = next(entry.record for entry in entries if isinstance(entry, released.Known))
    first, later = (released.Cursor(20, (released.Lost(at, 2, "x", "y"),)) for at in (3, 12))
    record = replace(record, cursors=(first, released.Cursor(0)), notes=released.Notes())
    log = released.Known(record), released.Acked(record.ticket.name, 1, later)
    converted = conversion.log_records([msgpack.encode(("a:b", entry)) for entry in log])
    opened, *changes = (msgpack.decode(each, type=tuple[str, Entry])[1] for each in converted)
    for change in changes:
        rules.apply(opened.record, change)
    assert opened.record.notes.in_doubt == ((0, 5), (0, 14))
