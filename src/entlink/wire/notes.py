"""Cuts an encoded note for the record stores into notes of a bounded size."""

from msgspec import Raw, msgpack

from entlink.wire.recording import OldUsage, Totals

NOTE_BYTES = 32 << 10
"""The lists of one part take about this much."""

_fields_of = msgpack.Decoder(list[Raw]).decode
_encode = msgpack.Encoder().encode
_OLD_USAGE = _encode(OldUsage.__struct_config__.tag)


def parts_of(note: bytes) -> list[bytes]:
    """After its tag and its key, each kind has a list of independent items. `Totals` has two.

    Any later fields may speak of all the items, so only the last part has those.
    """
    if len(note) <= NOTE_BYTES:
        return [note]
    tag, key, *rest = _fields_of(note)
    count = 2 if msgpack.decode(tag) == Totals.__struct_config__.tag else 1
    parts: list[list[list[Raw]]] = [[[] for _ in range(count)]]
    size = 0
    for number, items in enumerate(rest[:count]):
        for item in _fields_of(items):
            if size > NOTE_BYTES:
                parts.append([[] for _ in range(count)])
                size = 0
            parts[-1][number].append(item)
            size += len(item)
    *others, last = ([tag, key, *lists] for lists in parts)
    return [*map(_encode, others), _encode(last + rest[count:])]


def old_usage_link(note: bytes) -> str | None:
    """The link of an encoded `OldUsage`. Any other note has none."""
    return msgpack.decode(_fields_of(note)[1], type=str) if note.startswith(_OLD_USAGE, 1) else None
