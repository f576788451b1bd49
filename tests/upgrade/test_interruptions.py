"""A conversion loses nothing, whatever happens to the disk meanwhile."""

import itertools
import shutil
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import pytest

from entlink.node.workers.division import Division
from entlink.runtime.supervision import disks
from entlink.runtime.workers import ledgers
from entlink.storage.directory import DATABASE, Directory
from entlink.storage.disk import ForeignDisk
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger, open_ledger
from entlink.storage.memory import MemoryDisk, PowerCut
from entlink.upgrade import ledger as upgrade
from entlink.upgrade.folder import convert_folder
from tests.support.ledgers import flip_bit, spooled

FIXTURES = Path(__file__).parents[1] / "fixtures"
HUB = "network-0.3.0/network/data/b"
"""It has two links, and an archive of several files."""


def contents(ledger):
    with closing(ledger):
        archive = {link: ledger.filed_after(link, -1, 10_000) for link in ledger.links}
        return ledger.recover(), archive, dict(ledger.lacking), spooled(ledger.spool(()))


def converted(folder):
    convert_folder(folder)
    return contents(open_ledger(folder, 3600))


@pytest.fixture
def hub(tmp_path):
    return shutil.copytree(FIXTURES / HUB, tmp_path / "b")


@pytest.mark.parametrize("fault", [PowerCut(), DiskError("I/O error")], ids=["power", "error"])
@pytest.mark.parametrize(
    "name",
    ["ledger-1/a", "ledger-1.2/a", "ledger-2.1/a", "ledger-4/a", "usage-5/a", "usage-6/a", HUB],
)
def test_it_can_stop_at_any_step_and_again_at_the_next_start(name, fault, tmp_path, monkeypatch):
    folder = shutil.copytree(FIXTURES / name, tmp_path / "old")
    expected = converted(shutil.copytree(folder, tmp_path / "undisturbed"))
    assert expected[0] and all(expected[1].values()) and not expected[2]
    files = {path.name: path.read_bytes() for path in folder.iterdir() if path.name != DATABASE}
    disk = MemoryDisk()
    monkeypatch.setattr(upgrade, "Directory", lambda _: disk)
    monkeypatch.setattr(upgrade, "_CONVERTED_AT_ONCE", 200)

    def start():
        upgrade.convert_ledger(folder)
        return DiskLedger(disk, 3600)

    for first, seed in itertools.product(range(20), range(3)):
        disk.restore(files)
        rng = Random(f"{first} {seed}")
        for steps in (first, rng.randrange(20)):
            disk.fail_after(steps, fault)
            with suppress(PowerCut, DiskError):
                start()
            if rng.random() < 0.5:
                disk.crash(rng)
        disk.crash(rng)
        assert contents(start()) == expected, (first, seed)
    disk.restore(files)
    disk.fail_after(20)
    start()  # So every step has been tried.


def test_it_leaves_no_copy_of_the_old_archive(hub):
    before = {path.name for path in hub.glob("archive-*")}
    converted(hub)
    assert before and not before & {path.name for path in hub.iterdir()}


def test_a_damaged_order_is_asked_for_again_and_the_rest_are_kept(hub, tmp_path):
    _, whole, *_ = converted(shutil.copytree(hub, tmp_path / "whole"))
    flip_bit(min(hub.glob("archive-*")), 8 * 50_000)
    _, archive, lacking, _ = converted(hub)
    (lost,) = {*whole["a:b"]} - {*archive["a:b"]}
    assert lacking == {"a:b": lost.position - 1} and archive["b:c"] == whole["b:c"]


def test_an_archive_that_cannot_be_read_waits_for_a_later_start(hub, tmp_path, monkeypatch):
    expected = converted(shutil.copytree(hub, tmp_path / "whole"))
    unreadable, read = min(hub.glob("archive-*")).name, Directory.read

    def read_or_fail(disk, name, *span):
        if name == unreadable:
            raise DiskError(f"cannot read {name}")
        return read(disk, name, *span)

    with monkeypatch.context() as patch, pytest.raises(DiskError, match=unreadable):
        patch.setattr(Directory, "read", read_or_fail)
        convert_folder(hub)
    assert converted(hub) == expected


def test_a_conversion_that_has_no_room_gives_back_what_it_took(hub, monkeypatch):
    disk = MemoryDisk()
    disk.restore({path.name: path.read_bytes() for path in hub.iterdir()})
    before = sum(map(disk.size, disk.names()))
    disk.capacity = before + 60_000
    monkeypatch.setattr(upgrade, "Directory", lambda _: disk)
    with pytest.raises(DiskError, match="full"):
        upgrade.convert_ledger(hub)
    assert sum(disk.size(name) for name in disk.names() if ".index" not in name) <= before


@pytest.mark.parametrize("name", [HUB, "ledger-4/a", "hub-1.2/a"])
def test_a_disk_that_is_copied_back_over_later_workers_ledgers_counts(name, tmp_path):
    expected = converted(shutil.copytree(FIXTURES / name, tmp_path / "alone"))
    folder, halves = (
        shutil.copytree(FIXTURES / "stored-4/a", tmp_path / "a"),
        Division((0, 1 << 31)),
    )
    convert_folder(folder)
    ledgers.divide(folder, halves, "")
    shutil.copytree(FIXTURES / name, folder, dirs_exist_ok=True)
    convert_folder(folder)
    ledgers.divide(folder, Division(), "")
    assert converted(folder) == expected and [*folder.glob("replaced-1/*/log.0")]


def test_another_nodes_disk_is_left_untouched(hub):
    before = disks.copy(hub)
    with pytest.raises(ForeignDisk):
        convert_folder(hub, "another/b")
    assert disks.copy(hub) == before


def test_a_ledger_refuses_a_folder_that_has_not_been_converted(hub):
    before = disks.copy(hub)
    with pytest.raises(DiskError, match="format 3, and must be converted"):
        open_ledger(hub, 3600)
    assert disks.copy(hub) == before
