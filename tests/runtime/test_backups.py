"""A backup that succeeds restores, and a restore destroys nothing."""

import itertools
import os
import shutil
import subprocess
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from entlink import Client
from entlink.cli import steering
from entlink.monitor.sweep import sweep
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import desk, disk_swap, locks
from entlink.runtime.parts.desk import DeskAnswer, Question
from entlink.runtime.setup import create_network
from entlink.runtime.supervision import backups, disks
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command

PAIR = {("a", "b"): FAST}
FIXTURES = Path(__file__).parents[1] / "fixtures"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(PAIR)


def cancelled_order(cluster):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        order = alice.create_measure("b", "bob", pairs=10**6, min_fidelity=0.5, deadline_ms=900e3)
        alice.cancel(order.name)
        order.outcome()
    return order.name


def is_known(cluster, name):
    with Client(cluster.credential("a", "alice")) as alice:
        return alice.look_up(name).state != "unknown"


def kept(layout):
    return sorted(layout.directory.glob("data/*/replaced-*"))


def test_restores_in_turn_each_catch_up_and_keep_the_old_disk(cluster, tmp_path):
    layout = cluster.layout
    for node in "ab":
        assert command(layout, "backup", node, tmp_path / node) == 0
    name = cancelled_order(cluster)
    for node, peer in ("ab", "ba"):
        assert command(layout, "restore", node, tmp_path / node) == 0
        assert steering.report(layout, node, PATIENCE_S).histories == {peer: "whole"}
    assert is_known(cluster, name)
    assert len(kept(layout)) == 2  # No neighbour has their outcomes.


def test_the_only_copy_of_a_history_is_kept_and_can_be_put_back(cluster, tmp_path, capsys):
    layout = cluster.layout
    for node in "ab":
        assert command(layout, "backup", node, tmp_path / node) == 0
    name = cancelled_order(cluster)
    assert command(layout, "stop", "b") == 0
    assert command(layout, "restore", "a", tmp_path / "a") == 0
    assert "cannot reach b" in capsys.readouterr().out
    assert command(layout, "restore", "b", tmp_path / "b") == 0
    assert not locks.is_running(layout, "b")
    assert command(layout, "restore", "a", kept(layout)[0]) == command(layout, "start", "b") == 0
    await_link(layout, "a", "b")
    assert is_known(cluster, name)


def test_a_stopped_node_starts_with_its_disks_folder_gone(cluster):
    layout = cluster.layout
    assert command(layout, "stop", "b") == 0
    shutil.rmtree(layout.node_disk("b"))
    assert command(layout, "start", "b") == 0
    await_link(layout, "a", "b")


def test_a_disk_from_which_a_neighbour_is_catching_up_stays(cluster, tmp_path, monkeypatch, capsys):
    layout = cluster.layout
    assert command(layout, "backup", "b", tmp_path / "b") == command(layout, "stop", "b") == 0
    before = disks.copy(layout.node_disk("b"))
    halfway = {"a": DeskAnswer(histories={"b": "interrupted"})}
    monkeypatch.setattr(steering, "report", lambda _layout, node, _: halfway.get(node))
    assert command(layout, "restore", "b", tmp_path / "b", "--timeout", 0) == 2
    assert "catch-up with a" in capsys.readouterr().err
    assert disks.copy(layout.node_disk("b")) == before


def test_a_stopped_nodes_disk_stays_while_a_distant_neighbour_needs_it(cluster, tmp_path, capsys):
    layout = cluster.layout
    assert command(layout, "backup", "b", tmp_path / "b") == 0
    assert command(layout, "stop", "b") == command(layout, "stop", "a") == 0
    (note := layout.loan("b", "a:b")).touch()
    assert command(layout, "restore", "b", tmp_path / "b", "--timeout", 0) == 2
    assert "catch-up with a" in capsys.readouterr().err
    assert command(layout, "start", "a") == command(layout, "start", "b") == 0
    eventually(lambda: not note.exists())


@pytest.mark.parametrize("runs", [True, False])
def test_no_running_node_is_removed_while_a_neighbour_copies_from_it(cluster, monkeypatch, runs):
    readings = sweep(cluster.layout, ["a", "b"] if runs else ["a"], PATIENCE_S)
    readings["a"].links[0].is_copying_archive = True
    monkeypatch.setattr("entlink.cli.remove.sweep", lambda *_: readings)
    assert command(cluster.layout, "remove", "b") == 2 * runs


def test_no_running_node_is_removed_while_a_silent_neighbour_needs_it(cluster, monkeypatch):
    layout = cluster.layout
    monkeypatch.setattr("entlink.cli.remove.sweep", lambda *_: sweep(layout, ["b"], PATIENCE_S))
    assert command(layout, "stop", "b") == command(layout, "stop", "a") == 0
    layout.loan("b", "a:b").touch()
    assert command(layout, "start", "b") == 0
    assert command(layout, "remove", "b") == 2


def test_an_order_that_two_backups_bring_back_is_not_fulfilled_after_it_failed(cluster, tmp_path):
    layout, supervisor = cluster.layout, cluster.supervisor
    with Client(cluster.credential("b", "bob")) as bob:
        bob.accept("*/alice")
        with Client(cluster.credential("a", "alice")) as alice:
            order = alice.create_measure("b", "bob", pairs=10, min_fidelity=0.5, deadline_ms=900e3)
            order.detach()
            for node in "ab":
                assert command(layout, "backup", node, tmp_path / node) == 0
            alice.cancel(order.name)
    for node in "ab":
        assert command(layout, "stop", node, "--now") == 0
    supervisor.kill("a:b")
    supervisor.start("a:b")
    for step in ("restore", "start"):
        for node in "ab":
            files = [tmp_path / node] * (step == "restore")
            assert command(layout, step, node, *files) == 0
    await_link(layout, "a", "b")
    with Client(cluster.credential("a", "alice"), timeout_s=PATIENCE_S) as alice:
        assert str(alice.resume(order.cursor).outcome()) == "unconfirmed: history_lost"
    eventually(lambda: not list(layout.directory.glob("data/*/restored")))


def test_another_networks_backup_is_refused(cluster, make_cluster, tmp_path, capsys):
    other = make_cluster(PAIR)
    assert command(other.layout, "backup", "b", tmp_path / "b") == 0
    pid = cluster.supervisor.pids()["b"]
    assert command(cluster.layout, "restore", "b", tmp_path / "b") == 2
    assert "another network" in capsys.readouterr().err
    assert cluster.supervisor.pids()["b"] == pid


@pytest.mark.parametrize("release", ["ledger-1.2", "ledger-2.2", "hub-1.2"])
def test_a_backup_of_an_earlier_release_restores(tmp_path, release):
    layout = create_network(tmp_path / "net", PAIR)
    source = next(path for path in sorted((FIXTURES / release).iterdir()) if path.is_dir())
    with zipfile.ZipFile(tmp_path / "old.zip", "w") as archive:
        archive.comment = b"entlink backup 1 of a"
        archive.writestr("lock", b"")
        for name, content in disks.copy(source).items():
            archive.writestr(str(name), content)
    assert command(layout, "restore", "a", tmp_path / "old.zip") == 0
    assert disks.copy(layout.node_disk("a")) == disks.copy(source) | {Path("restored"): b""}


def test_a_copy_without_a_checkpoint_is_neither_written_nor_restored(cluster, tmp_path, capsys):
    layout, disk = cluster.layout, cluster.layout.node_disk("b")
    assert command(layout, "stop", "b") == 0
    for log in disk.glob("log.*"):
        log.write_bytes(bytes(4096))
    backups.save(disks.copy(disk), "b", tmp_path / "torn")
    assert command(layout, "backup", "b", tmp_path / "new") == 2
    assert command(layout, "restore", "b", tmp_path / "torn") == 2
    assert capsys.readouterr().err.count("would start empty") == 2
    assert not (tmp_path / "new").exists()


def test_no_node_starts_under_a_backup(cluster, tmp_path, monkeypatch):
    def copy_while_it_starts(disk):
        with pytest.raises(DiskError, match="in use"):
            open_ledger(disk, 1).close()
        return copy(disk)

    copy = disks.copy
    cluster.supervisor.kill("b")
    monkeypatch.setattr(disks, "copy", copy_while_it_starts)
    assert command(cluster.layout, "backup", "b", tmp_path / "b") == 0


def test_a_node_stands_still_only_while_the_backup_lives(cluster):
    with closing(desk.call(cluster.layout, "b", Question("stand_still", 600))) as caller:
        assert caller.answer(PATIENCE_S)
        assert desk.ask(cluster.layout, "b", Question("report"), 0.2) is None
    await_link(cluster.layout, "a", "b")


def test_a_copy_that_outlasts_the_pause_is_not_trusted(cluster, tmp_path, monkeypatch):
    def copy_slowly(disk):
        assert steering.report(cluster.layout, "b", PATIENCE_S)  # so it runs again
        return copy(disk)

    copy = disks.copy
    monkeypatch.setattr(disks, "copy", copy_slowly)
    assert command(cluster.layout, "backup", "b", tmp_path / "b", "--timeout", 0) == 2


def test_backups_and_restores_at_once_take_turns(cluster, tmp_path):
    layout = cluster.layout
    assert command(layout, "backup", "b", tmp_path / "0") == 0
    steps = [("backup", "1"), ("restore", "0"), ("backup", "2"), ("restore", "0")]
    with ThreadPoolExecutor(len(steps)) as pool:
        assert not any(pool.map(lambda s: command(layout, s[0], "b", tmp_path / s[1]), steps))
    await_link(layout, "a", "b")


def test_a_node_whose_process_id_is_hidden_is_stopped_all_the_same(cluster, monkeypatch):
    holder = locks.holder
    monkeypatch.setattr(locks, "holder", lambda *arguments: holder(*arguments) and 0)
    assert command(cluster.layout, "stop", "b") == 0
    assert holder(cluster.layout, "b") is None


def test_a_paused_node_can_be_stopped(cluster):
    cluster.supervisor.pause("b")
    assert command(cluster.layout, "stop", "b", "--now") == 0


def test_no_swap_happens_under_a_running_node(cluster):
    disk = cluster.layout.node_disk("b")
    with disk_swap.staged(disk, {}), pytest.raises(NetworkError, match="in use"):
        disk_swap.swap(disk)


def test_a_swap_that_is_cut_short_anywhere_leaves_one_whole_disk_and_loses_neither(
    tmp_path, monkeypatch
):
    old = {Path(name): b"old" for name in ("log.0", "log.1", "archive-1")}
    new = {Path(name): b"new" for name in ("log.0", "log.1", "archive-2")}
    disk, rename = tmp_path / "disk", os.rename
    for stop_at in itertools.count():
        disks.replace(disk, old)
        inode, steps = disk.stat().st_ino, itertools.count()

        def rename_or_stop(*arguments, steps=steps, stop_at=stop_at):
            if next(steps) == stop_at:
                raise KeyboardInterrupt
            rename(*arguments)

        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            patch.setattr(os, "rename", rename_or_stop)
            with disk_swap.staged(disk, new):
                disk_swap.swap(disk)
            break
        disk_swap.finish_if_begun(disk)  # as a start does
        assert [disks.copy(disk), disks.copy(disk / "replaced-1")] in ([old, {}], [new, old])
        assert disk.stat().st_ino == inode
    assert stop_at > len(old) + len(new)


def test_a_backup_replaces_only_an_earlier_one_of_the_same_node(cluster, tmp_path):
    layout, earlier = cluster.layout, tmp_path / "a.zip"
    earlier.touch()
    assert command(layout, "backup", "a", earlier) == command(layout, "backup", "a", earlier) == 0
    for path in (
        layout.network_file,
        layout.secrets("b"),
        layout.node_disk("a") / "log.0",
        earlier,
    ):
        inode = path.stat().st_ino
        assert command(layout, "backup", "b", path) == 2
        assert path.stat().st_ino == inode


def test_a_backup_does_not_replace_another_networks(cluster, make_cluster, tmp_path):
    assert command(make_cluster(PAIR).layout, "backup", "b", tmp_path / "b") == 0
    assert command(cluster.layout, "backup", "b", tmp_path / "b") == 2


def test_a_swap_waits_for_the_lock_of_a_node_that_is_just_ending(tmp_path, monkeypatch):
    held = [disk_swap.lock(tmp_path)]
    monkeypatch.setattr(disk_swap.time, "sleep", lambda _: held and os.close(held.pop()))
    with disk_swap.staged(tmp_path, {Path("new"): b"1"}):
        disk_swap.swap(tmp_path)
    assert disk_swap.data_in(tmp_path) == [tmp_path / "new"]


def test_a_backup_leaves_nothing_of_a_failed_or_a_killed_one(cluster, tmp_path):
    def backup(on_flush):
        code = (
            "import os, sys, entlink.cli, entlink.runtime.config.files as files\n"
            f"def flush(paths): {on_flush}\n"
            "files.flush = flush; sys.exit(entlink.cli.main(sys.argv[1:]))"
        )
        words = "backup", "b", folder / "first", "--dir", cluster.layout.directory
        assert subprocess.run([sys.executable, "-c", code, *words]).returncode
        return list(folder.iterdir())

    folder = tmp_path / "backups"
    assert not backup("raise OSError(28, 'No space left on device')")
    assert not backup("os.kill(os.getpid(), 15)")
    assert backup("os.kill(os.getpid(), 9)")
    assert command(cluster.layout, "backup", "b", folder / "second") == 0
    assert list(folder.iterdir()) == [folder / "second"]


def test_an_interrupted_restore_lets_the_node_run_and_its_repeat_names_the_first_disk(
    cluster, tmp_path, monkeypatch, capsys
):
    def swap_and_stop(disk):
        seen.update(sweep(layout, ["a", "b"], PATIENCE_S))
        swap(disk)
        raise KeyboardInterrupt

    layout, swap, seen = cluster.layout, disk_swap.swap, {}
    assert command(layout, "backup", "b", tmp_path / "b") == 0
    with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
        patch.setattr(disk_swap, "swap", swap_and_stop)
        command(layout, "restore", "b", tmp_path / "b")
    assert "interrupted" in capsys.readouterr().err
    assert not (seen["b"].is_planned or seen["a"].links[0].peer_is_stopped)  # had it been killed
    await_link(layout, "a", "b")
    assert command(layout, "restore", "b", tmp_path / "b") == 0
    assert str(kept(layout)[0]) in capsys.readouterr().out
