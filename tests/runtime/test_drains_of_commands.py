"""No command that is killed or suspended leaves a drain, but a move's lasts until the node goes."""

import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from entlink import Client
from entlink.runtime.parts import desk, locks
from tests.runtime.test_draining import HELD, clients, read
from tests.runtime.test_moves import NEW, OLD, OTHER, SMALL, answers, client, make_hosts
from tests.support.cluster import CHAIN, FAST, eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if

__all__ = ["make_hosts"]

KILLED_AT = """
import os, sys
from unittest.mock import patch
from entlink import cli
with patch("entlink." + sys.argv[1], lambda *_, **__: os._exit(9)):
    cli.main(sys.argv[2:])
"""


def test_a_move_that_is_killed_leaves_no_drain(make_hosts):
    first = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first
    words = sys.executable, "-m", "entlink", "move", "b", "--to", NEW, "--dir", first.directory
    with (
        client(first, "a", "alice") as alice,
        client(first, "b", "bob") as bob,
        client(first, "b", "operator") as operator,
    ):
        alice.accept("*/bob")
        next(
            bob.create_keep("a", "alice", **SMALL | {"pairs": 1, "min_fidelity": 0.5}, hold_ms=50e3)
        )
        with subprocess.Popen(words) as move:
            eventually(lambda: operator.inspect().draining)
            is_paused_behind_a_hold = operator.inspect().links[0].is_paused
            move.kill()
        assert not is_paused_behind_a_hold
        eventually(lambda: not operator.inspect().draining)


def test_a_moved_node_restarts_drained_with_old_files_and_serves_when_it_is_back(make_hosts):
    hosts = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD)
    assert command(hosts.first, "move", "b", "--to", NEW) == 0
    hosts.kill(OLD)
    hosts.start(OLD, with_old_files=True)
    eventually(lambda: answers(hosts.layout(OLD), "b"))
    with client(hosts.layout(OLD), "b", "operator") as operator:
        assert operator.inspect().draining and operator.inspect().links[0].is_paused
    assert command(hosts.first, "move", "b", "--to", OLD, "--force") == 0
    hosts.kill(OLD)
    hosts.reload(OTHER)
    hosts.start(OLD)
    eventually(lambda: locks.is_running(hosts.layout(OLD), "b"))
    await_link(hosts.first, "a", "b")


@pytest.mark.parametrize("workers", [1, 2])
def test_each_drain_ends_by_itself(make_cluster, workers):
    def states():
        report = watcher.inspect()
        return report.draining, {link.is_paused for link in report.links}, report.is_moving

    cluster = make_cluster(CHAIN)
    assert command(cluster.layout, "workers", workers, "b") == 0
    assert command(cluster.layout, "restart", "b") == 0
    credential = cluster.credential("b", "operator")
    with Client(credential) as watcher, Client(credential) as one, Client(credential) as other:
        assert watcher.inspect().workers == workers
        one.drain(pause=True, until="closed")
        other.drain(until="closed")
        assert states() == (True, {True}, False)
        one.close()
        eventually(lambda: states() == (True, {False}, False))
        other.drain(until="moved")
        other.close()
        assert states() == (True, {True}, True)
        watcher.drain(False)
        eventually(lambda: states() == (False, {False}, False))


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_node_that_restarts_before_its_move_makes_no_measured_pairs(make_cluster, node, peer):
    layout = (cluster := make_cluster({("a", "b"): FAST})).layout
    with client(layout, peer, "alice") as alice, client(layout, node, "bob") as bob:
        bob.accept("*/alice", max_pairs=10**7)
        read(alice.create_measure(node, "bob", **SMALL | {"pairs": 300_000, "deadline_ms": 900e3}))
        read(theirs := bob.receive())
        with client(layout, node, "operator") as operator:
            operator.drain(until="moved")
            cluster.kill_and_restart(node)
            eventually(lambda: operator.inspect().links[0].has_whole_history)

        def stands_still():
            before = theirs.cursor
            time.sleep(2)
            return theirs.cursor == before

        assert any(stands_still() for _ in range(4))
        assert bob.look_up(theirs.name).state == "running"


def test_a_restart_says_that_a_node_stays_drained_for_its_move(make_cluster, capsys):
    layout = make_cluster({("a", "b"): FAST}).layout
    with client(layout, "b", "operator") as operator:
        operator.drain(until="moved")
    assert command(layout, "restart", "b") == 0
    assert "b runs again, and stays drained until it has moved." in capsys.readouterr().out


def test_a_move_returns_if_its_node_reports_no_pause(make_hosts, monkeypatch):
    def without_pause(*args):
        report = inspect(*args)
        return replace(report, links=[replace(link, is_paused=False) for link in report.links])

    first, inspect = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first, Client.inspect
    monkeypatch.setattr(Client, "inspect", without_pause)
    assert command(first, "move", "b", "--to", NEW) == 2


@fails_if("at_its_write", "only an export could tell the node that the move was never written")
def test_a_move_without_etcd_that_is_killed_leaves_no_lasting_drain(make_hosts, at_its_write):
    first = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first
    step = "runtime.config.changes.move_parts" if at_its_write else "cli.move._keep_drained"
    words = "-c", KILLED_AT, step, "move", "b", "--to", NEW, "--dir", first.directory
    assert subprocess.run([sys.executable, *words], check=False).returncode == 9
    with client(first, "b", "operator") as operator:
        assert not operator.inspect().is_moving


@contextmanager
def in_the_drain(cluster, *words):
    """A held qubit keeps the command waiting."""
    words = sys.executable, "-m", "entlink", *words, "--dir", cluster.layout.directory
    with clients(cluster) as (alice, bob, operator):
        next(alice.create_keep("b", "bob", **HELD)), next(bob.receive())
        with subprocess.Popen(words) as process:
            try:
                eventually(lambda: operator.inspect().draining)
                yield process, operator, lambda: (alice.close(), bob.close())
            finally:
                process.kill()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize(("word", "workers"), [("stop", 1), ("restart", 1), ("restart", 2)])
def test_a_node_stops_or_restarts_although_its_command_does_not_run(
    make_cluster, word, workers, number
):
    layout = (cluster := make_cluster(CHAIN)).layout
    if workers > 1:
        assert command(layout, "workers", workers, "b") == command(layout, "restart", "b") == 0
        cluster.wait_until_quick()
    pid = locks.holder(layout, "b")
    with in_the_drain(cluster, word, "b") as (process, _, release):
        process.send_signal(number)
        assert locks.holder(layout, "b") == pid
        release()
        eventually(lambda: locks.holder(layout, "b") != pid)
        assert layout.hold("b", "stopped").exists() == (word == "stop")
        assert command(layout, "start", "b") == 0
        await_link(layout, "a", "b")
        pid = locks.holder(layout, "b")
        process.send_signal(signal.SIGCONT)
        assert process.wait() == (0 if number == signal.SIGSTOP else -number)
    assert locks.holder(layout, "b") == pid and not layout.hold("b", "stopped").exists()


def test_a_node_that_crashes_in_the_drain_of_a_stop_stays_stopped(make_cluster):
    layout = (cluster := make_cluster({("a", "b"): FAST})).layout
    with in_the_drain(cluster, "stop", "b") as (process, _, _):
        cluster.supervisor.kill("b")
        cluster.supervisor.start("b")
        assert process.wait() == 0
    assert "b" not in cluster.supervisor.pids() and layout.hold("b", "stopped").exists()


@pytest.mark.parametrize("how", ["undo", "timeout"])
@pytest.mark.parametrize("word", ["stop", "restart"])
def test_the_drain_of_a_suspended_command_ends_without_it(make_cluster, word, how):
    layout = (cluster := make_cluster({("a", "b"): FAST})).layout
    pid, timeout = locks.holder(layout, "b"), "5" if how == "timeout" else "60"
    with in_the_drain(cluster, word, "b", "--timeout", timeout) as (process, operator, _):
        process.send_signal(signal.SIGSTOP)
        assert how == "timeout" or command(layout, "drain", "b", "--undo") == 0
        eventually(lambda: not (operator.inspect().draining or layout.holds()))
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 2 and locks.holder(layout, "b") == pid


@pytest.mark.parametrize("workers", [1, 2])
def test_an_undo_ends_the_drain_of_any_connection(make_cluster, workers):
    layout = make_cluster(CHAIN).layout
    assert command(layout, "workers", workers, "b") == command(layout, "restart", "b") == 0
    for _ in range(4):  # Each connection can have another home.
        with client(layout, "b", "operator") as suspended:
            suspended.drain(pause=True, until="closed")
            assert command(layout, "drain", "b", "--undo") == 0
            assert not suspended.inspect().draining
            suspended.drain(until="closed")
            assert suspended.inspect().draining


def test_a_stop_at_once_that_is_killed_after_its_hold_still_ends_the_node(make_cluster):
    layout = make_cluster({("a", "b"): FAST}).layout
    words = "-c", KILLED_AT, "cli.steering.end", "stop", "b", "--now", "--dir", layout.directory
    assert subprocess.run([sys.executable, *words], check=False).returncode == 9
    eventually(lambda: not locks.is_running(layout, "b"))
    assert layout.hold("b", "stopped").exists()


@fails_if("is_suspended", "the command keeps the time of its own drain")
def test_the_drain_of_a_restore_ends_with_its_timeout(make_cluster, tmp_path, is_suspended):
    cluster, backup = make_cluster({("a", "b"): FAST}), tmp_path / "b.zip"
    assert command(cluster.layout, "backup", "b", backup) == 0
    with in_the_drain(cluster, "restore", "b", backup, "--timeout", "2") as (process, operator, _):
        if is_suspended:
            process.send_signal(signal.SIGSTOP)
            time.sleep(4)
        else:
            assert process.wait() == 2
        assert not operator.inspect().draining


@pytest.mark.parametrize("word", ["stop", "restart"])
def test_a_node_that_is_too_old_to_drain_itself_is_named(make_cluster, monkeypatch, capsys, word):
    """Release 0.5.0 hangs up on a question that it cannot read, and reports no marks."""
    layout, call, ask = make_cluster({("a", "b"): FAST}).layout, desk.call, desk.ask

    def unreadable(layout, name, question):
        return call(layout, name, replace(question, what="new") if question.wish else question)

    monkeypatch.setattr(desk, "call", unreadable)
    monkeypatch.setattr(desk, "ask", lambda *args: replace(ask(*args), marks=None))
    assert command(layout, word, "b") == 2
    assert "b runs release 0.5.0 or earlier" in capsys.readouterr().err
