"""A command's drain ends with the command, and a finished move's lasts until the node has gone."""

import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from entlink import Client
from entlink.runtime.parts import locks
from tests.runtime.test_draining import read
from tests.runtime.test_moves import NEW, OLD, OTHER, SMALL, answers, await_link, client, make_hosts
from tests.support.cluster import CHAIN, FAST, eventually
from tests.support.commands import command

__all__ = ["make_hosts"]

SUSPENDED_ONCE_DRAINED = """
import signal, sys
from entlink import cli
from entlink.cli import steering
steering.end = lambda *_: signal.raise_signal(signal.SIGSTOP)
cli.main(sys.argv[1:])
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


@pytest.mark.parametrize("is_of_last_release", [True, False])
def test_a_move_returns_if_its_node_reports_no_pause(make_hosts, monkeypatch, is_of_last_release):
    def without_pause(*args):
        report = inspect(*args)
        reports.append(report)
        assert len(reports) < 500, "the move asks for ever"
        links = [replace(link, is_paused=False) for link in report.links]
        return replace(report, links=links, wire_version=4 if is_of_last_release else 5)

    first = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first
    inspect, reports = Client.inspect, []
    monkeypatch.setattr(Client, "inspect", without_pause)
    timeout_s, status = (60, 0) if is_of_last_release else (1, 2)
    assert command(first, "move", "b", "--to", NEW, "--timeout", timeout_s) == status


@contextmanager
def suspended_restart(layout):
    words = sys.executable, "-c", SUSPENDED_ONCE_DRAINED, "restart", "b", "--dir", layout.directory
    with client(layout, "b", "operator") as operator, subprocess.Popen(words) as restart:
        try:
            eventually(lambda: operator.inspect().draining)
            yield operator
        finally:
            restart.kill()


def test_an_undo_succeeds_only_if_the_node_admits_orders(make_cluster):
    layout = make_cluster({("a", "b"): FAST}).layout
    with suspended_restart(layout) as operator:
        assert (command(layout, "drain", "b", "--undo") != 0) == operator.inspect().draining
    eventually(lambda: command(layout, "drain", "b", "--undo") == 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its connection ends the drain")
def test_an_undo_ends_the_drain_of_a_suspended_command(make_cluster):
    layout = make_cluster({("a", "b"): FAST}).layout
    with suspended_restart(layout):
        assert command(layout, "drain", "b", "--undo") == 0
