"""A host carries a move out, whatever is killed and when. journal/wishes.md has the promises."""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from entlink.cli import wishes
from entlink.runtime import linux
from entlink.runtime.config.board import Version
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks
from entlink.runtime.takeover import recall, rules
from tests.runtime.test_draining import HELD
from tests.runtime.test_moves import client
from tests.support import sites
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.gates import Gate
from tests.support.sites import SPARE, A, B, C, warden_of
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, key_order
from tests.takeover.test_lost_hosts import TRIANGLE

WRITES = {
    "claim": (b"notices/moves/", b'"claim"'),
    "version": (b"notices/head",),
    "result": (b"notices/moves/", b'"is_over"'),
}


@pytest.fixture
def make_gated(make_site, monkeypatch):
    start_etcd = sites.start_etcd
    monkeypatch.setattr(sites, "start_etcd", lambda folder: Gate(start_etcd(folder)))
    return make_site


@pytest.fixture
def gated(make_gated):
    await_link((site := make_gated(KEY_CHAIN)).first, "b", "c")
    return site


@contextmanager
def moving(site, *words):
    words = sys.executable, "-m", "entlink", "move", *words, "--dir", site.first.directory
    with subprocess.Popen(["env", "--default-signal", *words], stderr=subprocess.PIPE) as move:
        try:
            yield move
        finally:
            move.kill()


@contextmanager
def in_the_drain(site, *words, hold_ms=50e3):
    """A held qubit keeps the move of c waiting."""
    with client(site.first, "c", "alice") as alice, client(site.first, "b", "bob") as bob:
        bob.accept("*/alice")
        next(alice.create_keep("b", "bob", **HELD | {"hold_ms": hold_ms})), next(bob.receive())
        with moving(site, *words) as move:
            eventually(lambda: any(wish.claim for wish in site.board.notices().moves.values()))
            eventually(lambda: site.report("c").draining)
            yield move, lambda: (alice.close(), bob.close())


def kill_warden(site, host):
    for pid in linux.children(site.running[host]._launcher.pid):
        with suppress(FileNotFoundError):
            if "warden" in Path(f"/proc/{pid}/comm").read_text():
                return os.kill(pid, signal.SIGKILL)
    raise AssertionError("it has no warden")


def strike(site, victim, move):
    if victim == "command":
        move.kill()
    elif victim == "suspended":
        move.send_signal(signal.SIGSTOP)
    elif victim == "warden":
        kill_warden(site, C)
    elif victim == "node":
        site.running[C].kill("c")
        site.running[C].start("c")
    else:
        site.kill(C)
        site.start(C)


def await_end_of_wishes(site):
    eventually(lambda: all(wish.is_over for wish in site.board.notices().moves.values()))


def assert_serves_on(site, host, incarnation):
    await_end_of_wishes(site)
    assert (site.latest.nodes["c"].host, site.latest.incarnation("c").number) == (host, incarnation)
    other = site.layout(C if host == SPARE else SPARE)
    eventually(
        lambda: locks.is_running(site.layout(host), "c") and not locks.is_running(other, "c")
    )
    eventually(lambda: (report := site.report("c")) and not report.draining)
    await_link(site.first, "b", "c")


@pytest.mark.parametrize("victim", ["command", "suspended", "warden", "node", "host"])
def test_a_move_that_is_struck_in_its_drain_is_made(site, victim):
    with in_the_drain(site, "c") as (move, release):
        strike(site, victim, move)
        release()
        assert_serves_on(site, SPARE, 1)
        move.send_signal(signal.SIGCONT)
        assert move.wait() == (-9 if victim == "command" else 0), move.stderr.read()


@pytest.mark.parametrize("victim", ["command", "warden", "host"])
@pytest.mark.parametrize("write", WRITES)
def test_a_move_that_is_struck_at_a_write_is_made_once_and_loses_no_pair(gated, write, victim):
    site, may_lose = gated, (write, victim) == ("claim", "host")  # It is not drained yet.
    site.etcd.hold(*WRITES[write])
    with key_order(site.first, 3 * KEY_PAIRS, "c", "b", restarts=may_lose) as key:
        key.await_progress()
        key.may_end.set()
        with moving(site, "c") as move:
            assert site.etcd.is_held.wait(PATIENCE_S)
            strike(site, victim, move)
            if victim != "command":
                await_end_of_wishes(site)
            site.etcd.let_through()
            assert_serves_on(site, SPARE, 1)
            assert move.wait() == (-9 if victim == "command" else 0), move.stderr.read()


def test_no_process_of_a_node_runs_while_etcd_holds_its_move_up(gated):
    """No disk has a part in that."""
    site, network = gated, load_network(gated.first)
    site.etcd.hold(*WRITES["version"])
    with moving(site, "c") as move:
        assert site.etcd.is_held.wait(PATIENCE_S)
        site.running[C].start("c")
        is_running = "c" in site.running[C].pids()
        is_remembered = recall.last_revision(site.layout(C), network, C) is not None
        is_open = not any(wish.is_over for wish in site.board.notices().moves.values())
        assert not (is_open and (is_running or is_remembered))

        assert move.wait() == 2 and b"etcd does not answer" in move.stderr.read()
        site.etcd.let_through()
        assert_serves_on(site, C, 0)
        eventually(lambda: recall.last_revision(site.layout(C), network, C))


def test_a_node_runs_again_if_its_warden_dies_and_the_wish_is_withdrawn(gated):
    (site := gated).etcd.hold(*WRITES["version"])
    with moving(site, "c") as move:
        assert site.etcd.is_held.wait(PATIENCE_S)
        move.terminate()
        assert move.wait() == 128 + signal.SIGTERM
    kill_warden(site, C)
    site.etcd.let_through()
    assert_serves_on(site, C, 0)


@pytest.mark.parametrize("how", ["interrupt", "undo", "timeout"])
def test_a_move_that_is_called_off_leaves_no_drain_and_status_says_why(site, capsys, how):
    with in_the_drain(site, "c", *["--timeout", "5"] * (how == "timeout")) as (move, _):
        if how == "interrupt":
            move.send_signal(signal.SIGINT)
            assert move.wait() == 128 + signal.SIGINT
        else:
            move.kill()
        if how == "undo":
            assert "an operator has asked it to move c" in site.said(capsys, "status")
            assert command(site.first, "drain", "c", "--undo") == 0
        assert_serves_on(site, C, 0)
    why = {"undo": "its drain was undone", "timeout": "1 qubits held"}.get(how)
    said = site.said(capsys, "status", status=0)
    assert ("it gave up moving c" in said and why in said) if why else "moving" not in said


def test_a_killed_command_leaves_no_part_behind_that_needs_no_drain(site):
    assert site.latest.stations["station.0"].host == A
    with in_the_drain(site, "c", "station.0") as (move, release):
        move.kill()
        release()
        assert_serves_on(site, SPARE, 1)
    assert site.latest.stations["station.0"].host == SPARE


def test_a_repeated_command_watches_the_same_wish(site, monkeypatch):
    def watch(*args):
        release()
        return await_end(*args)

    await_end = wishes._await_end
    monkeypatch.setattr(wishes, "_await_end", watch)
    with in_the_drain(site, "c") as (first, release):
        assert (command(site.first, "move", "c"), first.wait()) == (0, 0)
    assert len(site.board.notices().moves) == 1
    assert_serves_on(site, SPARE, 1)


@pytest.mark.parametrize("by", ["move", "take-over"])
@pytest.mark.parametrize("was_drained", [False, True])
def test_a_move_that_is_overtaken_leaves_the_successor_undrained(site, was_drained, by):
    with in_the_drain(site, "c") as (move, _):
        if was_drained:
            with client(site.first, "c", "operator") as operator:
                operator.drain(until="moved")
        if by == "move":
            assert command(site.first, "move", "c", "--now") == 0
        else:
            site.lose(C)
        assert move.wait() == 2 and b"c has just moved" in move.stderr.read()
    assert_serves_on(site, SPARE, 1)
    assert not site.report("c").is_moving


def test_so_does_one_that_waits_for_a_paused_nodes_answer(site):
    with in_the_drain(site, "c") as (move, _):
        site.running[C].pause("c")
        head = site.latest
        assert site.board.append(Version.of(rules.after_move(head, ["c"], {})), head.revision)
        assert move.wait() == 2
    assert_serves_on(site, SPARE, 1)
    assert not site.report("c").is_moving


def test_each_host_moves_its_own_nodes_when_they_are_ready(site):
    with in_the_drain(site, "a", "c") as (move, _):
        eventually(lambda: site.latest.nodes["a"].host == SPARE)
        assert not site.report("c").links[0].is_paused
        assert command(site.first, "drain", "c", "--undo") == 0
        assert move.wait() == 2 and b"the other parts have not moved" in move.stderr.read()
    assert_serves_on(site, C, 0)
    assert load_network(site.first).nodes["a"].standby == A


@pytest.mark.parametrize("first", ["b", "a"])
def test_another_version_ends_a_move_only_if_it_concerns_a_neighbour(gated, first):
    (site := gated).etcd.hold(*WRITES["version"])
    with moving(site, "c") as move:
        assert site.etcd.is_held.wait(PATIENCE_S)
        head = site.latest
        assert site.board.append(Version.of(rules.after_move(head, [first], {})), head.revision)
        site.etcd.let_through()
        if (status := move.wait()) and b"etcd does not answer" in move.stderr.read():
            first = "b"  # This machine is so slow that the warden has given up on its write.
    assert (status, site.latest.nodes["c"].host) == ((2, C) if first == "b" else (0, SPARE))


def test_a_move_stands_if_etcd_makes_it_and_its_answer_is_lost(gated):
    (site := gated).etcd.lose_answer(*WRITES["version"])
    assert command(site.first, "move", "c") == 0
    assert_serves_on(site, SPARE, 1)


def test_no_node_moves_to_a_standby_that_is_lost_during_the_drain(site):
    with in_the_drain(site, "c") as (move, release):
        site.kill(SPARE)
        site.lapse(SPARE)
        release()
        assert move.wait() == 2 and f"{SPARE} is down".encode() in move.stderr.read()
    assert_serves_on(site, C, 0)


def test_no_node_leaves_a_neighbour_that_has_died_during_the_drain(site):
    with in_the_drain(site, "c", "--timeout", "600", hold_ms=4000) as (move, _):
        site.running[B].kill("b")
        assert move.wait() == 2 and b"b:c would wait" in move.stderr.read()
    site.running[B].start("b")
    assert_serves_on(site, C, 0)


@pytest.mark.parametrize("victim", ["node", "warden"])
def test_a_node_that_returns_by_itself_serves_nothing_while_etcd_holds_that_up(make_gated, victim):
    site = make_gated(TRIANGLE)
    site.lose(A, B)
    await_link(site.first, "a", "c")
    site.etcd.hold(*WRITES["version"])
    site.start(A)
    assert site.etcd.is_held.wait(PATIENCE_S)
    (wish,) = site.board.notices().moves.values()
    if victim == "warden":
        kill_warden(site, SPARE)
        eventually(lambda: site.latest.nodes["a"].host == A)
    else:
        site.running[SPARE].kill("a")
        site.running[SPARE].start("a")
        assert "a" not in site.running[SPARE].pids() or wish.id not in site.board.notices().moves
    site.etcd.let_through()
    eventually(lambda: (report := site.report("a")) and not report.draining)
    await_link(site.first, "a", "c")
    assert site.latest.incarnation("a").number == (2 if site.latest.nodes["a"].host == A else 1)


def test_a_host_that_can_save_no_version_gives_its_parts_away_in_turn(site, monkeypatch):
    monkeypatch.setattr("entlink.cli.move.announce", lambda *_: None)  # It would name that host.
    station = site.latest.parts_on(A)[0]
    for number in range(site.latest.revision.number + 1, 20):
        site.layout(A).version(number).mkdir()  # It cannot be written as a file.
    assert command(site.first, "move", station) == 0
    await_link(site.first, "b", "c")
    assert command(site.first, "move", "a", "--force") == 0
    assert site.latest.nodes["a"].host == SPARE
    assert "a" not in site.running[A].pids()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_wish_that_was_called_off_does_not_return_with_a_snapshot_of_etcd(site, restarts):
    await_link(site.first, "b", "c")
    with in_the_drain(site, "c") as (move, _):
        (wish,) = site.board.notices().moves.values()
        move.send_signal(signal.SIGINT)
        move.wait()
        eventually(lambda: not site.report("c").draining)
    if restarts:
        kill_warden(site, C)
    site.board.change_move(wish)
    eventually(lambda: not site.board.notices().moves or site.latest.incarnations)
    assert site.latest.incarnations == {}


@pytest.mark.parametrize("is_called_off", [False, True])
def test_a_host_that_was_away_makes_only_a_move_that_is_wanted(site, monkeypatch, is_called_off):
    def unseen(*args):
        os.kill(warden, signal.SIGSTOP)
        return see_through(*args)

    def watch(board, wish):
        eventually(lambda: board.notices().moves[wish.id].beats > 1)
        if is_called_off:
            snapshot.extend(board.notices().moves.values())
            raise KeyboardInterrupt
        os.kill(warden, signal.SIGCONT)
        return await_end(board, wish)

    await_link(site.first, "b", "c")
    warden, snapshot = warden_of(site.running[C]), []
    see_through, await_end = wishes.see_through, wishes._await_end
    monkeypatch.setattr(wishes, "see_through", unseen)
    monkeypatch.setattr(wishes, "_await_end", watch)
    assert bool(command(site.first, "move", "c")) is is_called_off
    for wish in snapshot:
        site.board.change_move(wish)
    os.kill(warden, signal.SIGCONT)
    eventually(lambda: not site.board.notices().moves or site.latest.incarnations)
    assert site.latest.incarnations == ({} if is_called_off else {"c": 1})
