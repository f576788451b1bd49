"""No damage to a ledger's files gives a wrong entry, or hides one in silence."""

import errno
import os
import shutil
import threading
from contextlib import closing
from random import Random

import pytest

from entlink.model.time import SECOND
from entlink.storage.directory import Directory
from entlink.storage.interface import ArchivedOrder, Damaged
from entlink.storage.ledger import open_ledger
from tests.support.ledgers import flip_bit, flip_bits, sync

LINKS = ("a:b", "a:c")
ENTRIES = [
    ArchivedOrder(f"order{n}", LINKS[n % 2], n, n, f"<{n}>".encode() * 60) for n in range(1, 600)
]


def opened(directory, retention_s=3600):
    return closing(open_ledger(directory, retention_s))


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    """Two complete files of the archive with their listings, and part of a third."""
    directory = tmp_path_factory.mktemp("whole")
    with opened(directory) as ledger:
        for entry in ENTRIES:
            ledger.file(entry)
            if entry.position % 50 == 0:
                ledger.checkpoint([], now=0)
        ledger.checkpoint([b"state"], now=0)
    assert len(list(directory.glob("archive-*"))) == 5
    return directory


@pytest.fixture
def directory(whole, tmp_path):
    return shutil.copytree(whole, tmp_path / "data")


def spoil(directory, entry):
    (path,) = (path for path in directory.iterdir() if entry.body in path.read_bytes())
    flip_bit(path, 8 * path.read_bytes().index(entry.body))


def readable(ledger):
    """The entries that it still has. It must know that it lacks each of the others."""
    kept = []
    for entry in ENTRIES:
        try:
            found = ledger.find(entry.name)
        except Damaged as damage:
            assert damage.link == entry.link
            found = None
        assert found == entry or (found is None and ledger.lacking[entry.link] < entry.position)
        kept += [entry] * (found is not None)
    listed = [entry for link in LINKS for entry in ledger.filed_after(link, 0, 1000)]
    assert sorted(listed) == sorted(kept)
    return kept


def mend(ledger):
    for link, position in list(ledger.lacking.items()):
        for entry in ENTRIES:
            if entry.link == link and entry.position > position:
                ledger.file(entry)
        ledger.mended(link, position)
    ledger.checkpoint([b"state"], now=0)


@pytest.mark.parametrize("running", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_flipped_bits_cost_only_the_entries_that_they_hit_until_those_are_filed_again(
    directory, seed, running
):
    rng, bits = Random(seed), (1, 30)[seed % 2]
    files = [*directory.glob("archive*")]
    if not running:
        flip_bits(files, rng, bits)
    with opened(directory) as ledger:
        if running:
            flip_bits(files, rng, bits)
        assert ledger.recover() == [b"state"]
        assert len(readable(ledger)) >= len(ENTRIES) - bits
        mend(ledger)
        assert (readable(ledger), ledger.lacking) == (ENTRIES, {})
    with opened(directory) as ledger:
        assert readable(ledger) == ENTRIES
        mend(ledger)
    with opened(directory) as ledger:
        assert ledger.lacking == {}, "the same damage is asked for at every start"


@pytest.mark.parametrize("running", [False, True])
@pytest.mark.parametrize("harm", [os.unlink, lambda path: os.truncate(path, 1000)])
@pytest.mark.parametrize("number", range(5))
def test_so_does_a_file_that_is_gone_or_cut_short(directory, number, harm, running):
    victim = sorted(directory.glob("archive-*"))[number]
    if not running:
        harm(victim)
    with opened(directory) as ledger:
        if running:
            harm(victim)
        assert (readable(ledger) == ENTRIES) == (victim.suffix == ".index")
        mend(ledger)
        assert readable(ledger) == ENTRIES


def test_a_start_names_the_damaged_entries_of_a_complete_file(directory, caplog):
    spoil(directory, ENTRIES[9])
    with opened(directory) as ledger:
        assert ledger.lacking == {"a:b": 9} and "damaged" in caplog.text
        ledger.mended("a:b", 9)
        with pytest.raises(Damaged):
            ledger.find("order10")
        assert ledger.lacking == {}


def test_what_is_lacking_outlasts_a_restart_and_a_catch_up_that_began_later(directory):
    spoil(directory, ENTRIES[-1])
    for _ in range(2):
        with opened(directory) as ledger:
            ledger.mended("a:b", 5)
            assert ledger.lacking == {"a:b": 0, "a:c": 0}
            ledger.checkpoint([], now=0)


def test_a_sector_that_cannot_be_read_is_damage(directory, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    with opened(directory) as ledger:
        monkeypatch.setattr(os, "pread", fail)
        assert readable(ledger) == []


def test_damaged_entries_are_forgotten_in_their_time(directory):
    with opened(directory, retention_s=1) as ledger:
        spoil(directory, ENTRIES[-1])
        for second in range(3):
            ledger.checkpoint([], now=second * SECOND)
        assert (ledger.find("order599"), ledger.forgotten_through("a:c")) == (None, 599)


def test_a_new_name_costs_no_read_however_many_are_kept_or_forgotten(tmp_path, monkeypatch):
    # With one random secret in a thousand, these similar names collide in a bunch.
    monkeypatch.setattr(Directory, "new_secret", lambda _: 0x5DEECE66D)
    with opened(tmp_path, retention_s=100) as ledger:
        for second in range(200):
            for number in range(500):
                ledger.file(ArchivedOrder(f"a/app/{second}-{number}", "a:b", 1, 1, b""))
            ledger.checkpoint([], now=second * SECOND)
        assert all(ledger.find(f"a/app/{second}-7") for second in range(100, 200))
    with opened(tmp_path) as ledger:
        reads, pread = [], os.pread
        monkeypatch.setattr(os, "pread", lambda *what: reads.append(what) or pread(*what))
        assert not any(ledger.find(f"a/app/{number}-{number}") for number in range(500, 5500))
        assert not any(ledger.find(f"a/app/{second}-7") for second in range(95))
        assert len(reads) < 10


def test_a_ledger_goes_on_working_while_another_thread_syncs_it(directory):
    records = []
    with opened(directory) as ledger:
        for _ in range(50):
            worker = threading.Thread(target=ledger.begin_sync())
            worker.start()
            while worker.is_alive():
                records.append(b"record %d" % len(records))
                ledger.append(records[-1])
                ledger.file(ENTRIES[1])
                assert ledger.find("order1") == ledger.filed_after("a:c", 0, 1)[0] == ENTRIES[0]
            ledger.end_sync(True)
            records.append(b"between")
            ledger.append(records[-1])
        sync(ledger)
    with opened(directory) as ledger:
        assert ledger.recover() == [b"state", *records]


@pytest.mark.parametrize("is_asked_first", [False, True])
def test_a_running_node_checks_the_files_that_its_start_has_only_listed(
    directory, monkeypatch, is_asked_first
):
    monkeypatch.setattr("entlink.storage.archive.CHECKED_AT_START_BYTES", 0)
    spoil(directory, entry := ENTRIES[10])
    with opened(directory) as ledger:
        assert not ledger.lacking
        if is_asked_first:
            assert readable(ledger) == [each for each in ENTRIES if each != entry]
        for turn in range(3):
            ledger.keep_house(turn * SECOND)
        assert ledger.lacking == {entry.link: entry.position - 1}


def test_a_start_misses_no_lost_file_among_those_that_it_only_lists(directory, monkeypatch):
    monkeypatch.setattr("entlink.storage.archive.CHECKED_AT_START_BYTES", 0)
    min(directory.glob("archive-*")).write_bytes(b"")
    with opened(directory) as ledger:
        assert ledger.lacking.keys() == {*LINKS} and len(readable(ledger)) < len(ENTRIES)
