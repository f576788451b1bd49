"""`entlink move` keeps its nodes drained until they have gone, and sees their history copied."""

import errno
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from entlink.cli import copies
from entlink.runtime import departure
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import move_notes
from tests.runtime.test_moves import NEW, OLD, OTHER, client, make_hosts
from tests.support.cluster import CHAIN, FAST, eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B, C
from tests.takeover.test_lost_hosts import TRIANGLE, finished_order, state_of

__all__ = ["make_hosts"]


@pytest.mark.parametrize("disk", ["sound", "failing", "hanging"])
def test_the_note_of_a_move_is_empty_and_counts_only_once_it_is_synced(tmp_path, monkeypatch, disk):
    def flush(folders):
        if disk == "failing":
            raise OSError(errno.EIO, "it fails")
        if disk == "hanging":
            is_over.wait()
        synced.extend(path.read_bytes() for folder in folders for path in folder.iterdir())

    layout, synced, is_over = Layout(tmp_path), [], threading.Event()
    layout.run.mkdir()
    monkeypatch.setattr(files, "flush", flush)
    monkeypatch.setattr(move_notes, "SYNC_WITHIN_S", 0 if disk == "hanging" else None)
    if disk == "sound":
        move_notes.keep(layout, "a", b"0 0")
        assert synced == [b""]
    else:
        with pytest.raises(OSError, match="it fails" if disk == "failing" else "a sync takes"):
            move_notes.keep(layout, "a", b"0 0")
    is_over.set()


def test_a_node_that_cannot_keep_its_drain_moves_only_by_force(make_hosts, capsys):
    hosts = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD)
    hosts.layout(OLD).move_note("b", b"9 9").mkdir()  # It cannot be removed as a file.
    assert command(hosts.first, "move", "b", "--to", NEW) == 2
    said = capsys.readouterr()
    assert "b cannot keep its drain" in said.err and "stays drained" not in said.out
    assert load_network(hosts.first).nodes["b"].host == OLD
    with client(hosts.layout(OLD), "b", "operator") as operator:
        eventually(lambda: not operator.inspect().draining)
        assert command(hosts.first, "move", "b", "--to", NEW, "--force") == 0
        assert operator.inspect().is_moving


@pytest.mark.parametrize("is_copied", [True, False])
def test_a_move_succeeds_only_once_the_node_has_its_links_orders(
    site, monkeypatch, capsys, is_copied
):
    await_link(site.first, "b", "c")
    if not is_copied:
        (disk := site.layout(SPARE).node_disk("c")).parent.mkdir(exist_ok=True)
        disk.touch()  # The node cannot start.
        monkeypatch.setattr(copies, "LEAST_PATIENCE_S", 1)
    words = ("move", "c") if is_copied else ("move", "c", "--now", "--timeout", 0)
    said = site.said(capsys, *words, status=0 if is_copied else 2)
    assert ("the move is made, but c has not copied b:c" in said) != is_copied
    assert site.report("b").links[1].copied_by == (1 if is_copied else None)


def test_a_removed_links_orders_come_back_with_either_of_its_former_disks(make_site):
    site = make_site({("a", "b"): FAST, ("a", "c"): FAST, ("b", "c"): FAST})
    await_link(site.first, "a", "b")
    earlier = finished_order(site, "a", "b")
    assert command(site.first, "link", "remove", "a:b") == 0
    site.lose(A, B)
    site.start(A)
    eventually(lambda: command(site.first, "move", "a") == 0)
    for node in "ab":
        eventually(lambda node=node: state_of(site, node, earlier) == "fulfilled")


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_move_from_a_host_that_is_off_waits_for_the_copy_or_says_to_keep_the_disk(
    make_site, capsys, is_stopped
):
    site = make_site(TRIANGLE)
    await_link(site.first, "a", "c")
    await_link(site.first, "b", "c")
    finished_order(site, "a", "c")
    assert command(site.first, "link", "remove", "a:c") == 0
    if is_stopped:
        assert command(site.layout(C), "stop", "c") == 0
        eventually(lambda: site.board.notices().reports[C].holds)
    site.running.pop(C).close()
    said = site.said(capsys, "move", "--from", C, "--now", status=0)
    ends = *site.report("a").removed_links, *site.report("b").links
    assert [end.copied_by == 1 for end in ends if end.peer == "c"] == [not is_stopped] * 2
    assert (copies.KEEP_DISKS in said) == is_stopped != ("Waiting until" in said)


@pytest.mark.parametrize("grows", [True, False])
def test_a_move_is_patient_only_while_the_copy_grows(site, monkeypatch, grows):
    def slow_copy(readings):
        ends = real_ends(readings)
        for key in ends.keys() & {("b", "c")} if clock.now < 100 else ():
            ends[key] = replace(ends[key], copied_by=None, is_lending_archive=True, hears_peer=True)
            ends["c", "b"] = replace(ends[key], incarnation=1, kept_orders=1 + grows * clock.now)
        clock.now += 10 * (clock.now < 100)
        return ends

    real_ends = copies._ends
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=time.sleep)
    monkeypatch.setattr(copies, "_ends", slow_copy)
    monkeypatch.setattr(copies, "time", clock)
    await_link(site.first, "b", "c")
    assert command(site.first, "move", "c") == (0 if grows else 2)


@pytest.mark.parametrize("has_ended", [True, False])
def test_no_node_stays_paused_while_another_waits_for_an_absent_application(make_hosts, has_ended):
    def is_paused():
        return operator.inspect().links[0].is_paused

    first = make_hosts(CHAIN, a=OLD, b=OTHER, c=OLD).first
    with (
        client(first, "a", "alice") as alice,
        client(first, "b", "bob") as bob,
        client(first, "a", "operator") as slow,
        client(first, "c", "operator") as operator,
        ThreadPoolExecutor(1) as pool,
    ):
        bob.accept("*/alice")
        terms = {"min_fidelity": 0.9, "deadline_ms": 3_600_000, "auto_ack": False}
        next(iter(order := alice.create_measure("b", "bob", pairs=100_000, **terms)))
        if has_ended:
            order.cancel()
            eventually(lambda: slow.inspect().links[0].ended_outcomes)
        move = pool.submit(command, first, "move", "a", "c", "--to", NEW)
        eventually(lambda: (at := slow.inspect()).draining and (has_ended or at.links[0].is_paused))
        time.sleep(departure.READY_FOR_S)
        assert not (has_ended and is_paused())
        eventually(lambda: not is_paused())
        assert not move.done()
        slow.drain(False)
        assert move.result() == 2
