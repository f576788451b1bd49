"""`drain`, `restart` and `stop` say only what holds, and leave no drain behind when they fail."""

import signal
import subprocess
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Thread

import pytest

from entlink import Client, EntlinkError, Reason, Refused
from entlink.cli import restart, steering
from entlink.runtime.config.export import export_host
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from tests.runtime.test_revocation import move
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.traffic import link_state

PAIR = {("a", "b"): FAST}
HELD = {"pairs": 1, "min_fidelity": 0.5, "deadline_ms": 20e3, "hold_ms": 50e3}


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(PAIR, tls=True)


@contextmanager
def clients(cluster):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
        Client(cluster.credential("b", "operator")) as operator,
    ):
        bob.accept("*/alice", max_pairs=10**6)
        yield alice, bob, operator


def read(order):
    def take_all():
        with suppress(EntlinkError):
            list(order)

    Thread(target=take_all, daemon=True).start()


@pytest.mark.parametrize("word", ["restart", "stop"])
def test_a_command_that_gives_up_ends_its_drain(cluster, word):
    with clients(cluster) as (alice, bob, operator):
        next(alice.create_keep("b", "bob", **HELD)), next(bob.receive())
        assert command(cluster.layout, word, "b", "--timeout", 0) == 2
        assert not operator.inspect().draining


def test_standing_orders_whose_holds_overlap_do_not_keep_a_node_from_restarting(cluster):
    terms = {"pairs": 1, "min_fidelity": 0.5, "periods": 300, "confidence": 0.5}
    with clients(cluster) as (alice, bob, operator):
        for period_ms in (700, 1000, 1100):
            read(alice.create_standing("b", "bob", period_ms=period_ms, hold_ms=period_ms, **terms))
            read(bob.receive())
        eventually(lambda: operator.inspect().links[0].held_qubits > 1)
        assert command(cluster.layout, "restart", "b") == 0


def test_all_running_nodes_restart_but_never_two_neighbours_at_once(make_cluster, monkeypatch):
    def have_it_end(layout, node, *wish):
        overlaps.append({node, *busy})
        busy.add(node)
        return real(layout, node, *wish)

    def await_links(layout, args, down):
        down = await_really(layout, args, down)
        busy.remove(args.node)
        return down

    real, await_really, busy, overlaps = steering.have_it_end, restart._await_links, set(), []
    monkeypatch.setattr(steering, "have_it_end", have_it_end)
    monkeypatch.setattr(restart, "_await_links", await_links)
    monkeypatch.setattr(restart.os, "sched_getaffinity", lambda _: range(64))
    before = (cluster := make_cluster()).supervisor.pids()
    assert command(cluster.layout, "restart", "--all") == 0
    assert {part for part, _ in before.items() - cluster.supervisor.pids().items()} == {*"abc"}
    assert overlaps[2:] == [{"b"}] and set().union(*overlaps[:2]) == {"a", "c"}


def test_a_drain_outlasts_a_crash(cluster):
    with clients(cluster) as (alice, bob, operator), ThreadPoolExecutor(1) as pool:
        next(alice.create_keep("b", "bob", **HELD)), next(bob.receive())
        drain = pool.submit(command, cluster.layout, "drain", "b")
        eventually(lambda: operator.inspect().draining)
        cluster.kill_and_restart("b")
        assert drain.result() == 2 or operator.inspect().draining


def test_a_drained_follower_takes_no_order_that_its_lead_admits_unawares(cluster):
    with clients(cluster) as (alice, _, operator):
        cluster.supervisor.set_faults([Fault(0, "delay", "b>a", 600, 300)], now_ns())
        operator.drain()
        with pytest.raises(Refused) as refused:
            alice.create_keep("b", "bob", **HELD)
        assert refused.value.reason == Reason.DRAINING


def test_draining_hides_no_dead_station_and_a_restart_does_not_wait_for_it(cluster):
    layout = cluster.layout
    assert command(layout, "drain", "a") == command(layout, "drain", "b") == 0
    cluster.supervisor.kill("a:b")
    eventually(lambda: link_state(layout, "a", "b") == link_state(layout, "b", "a") == "down")
    assert command(layout, "restart", "b") == 0


def test_a_restart_does_not_wait_for_a_neighbour_that_has_just_stopped(cluster, capsys):
    assert command(cluster.layout, "stop", "a") == command(cluster.layout, "restart", "b") == 0
    assert "links to a are down" in capsys.readouterr().out


@pytest.mark.parametrize("address", [{}, {"host": "127.0.0.2"}], ids=["port", "host"])
def test_a_node_that_is_moved_by_hand_is_reached_at_its_new_address(cluster, address):
    move(cluster.layout, "b", **address)
    assert command(cluster.layout, "reload") == command(cluster.layout, "restart", "b") == 0
    await_link(cluster.layout, "a", "b")


@pytest.mark.parametrize("node", "ab")
def test_a_drain_waits_for_qubits_that_only_the_other_end_holds(cluster, node, capsys):
    with clients(cluster) as (alice, bob, _):
        mine, yours = alice.create_keep("b", "bob", **HELD), bob.receive()
        ends = [(alice, next(mine)), (bob, next(yours))]
        assert mine.outcome().fulfilled and yours.outcome().fulfilled
        (near, measured), (far, held) = ends if node == "a" else reversed(ends)
        near.measure(measured)
        assert command(cluster.layout, "drain", node, "--timeout", 0.5) == 2
        assert "qubits held at the other end" in capsys.readouterr().err
        assert None not in far.measure(held)
        assert command(cluster.layout, "drain", node) == 0


def test_a_kept_drain_is_ended_from_any_folder(cluster, tmp_path):
    other = export_host(cluster.layout, "127.0.0.1", tmp_path / "other")
    assert command(cluster.layout, "drain", "a", "--keep") == 0
    assert command(other, "drain", "a", "--undo") == 0
    cluster.kill_and_restart("a")
    await_link(cluster.layout, "a", "b")
    log = cluster.layout.log("a").read_text()
    assert "drained it" in log and "ended its drain" in log


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_restart_that_a_signal_ends_leaves_no_drain(cluster, number):
    words = sys.executable, "-m", "entlink", "restart", "b", "--dir", cluster.layout.directory
    with clients(cluster) as (alice, bob, operator):
        next(alice.create_keep("b", "bob", **HELD)), next(bob.receive())
        with subprocess.Popen(["env", "--default-signal", *words]) as process:
            eventually(lambda: operator.inspect().draining)
            process.send_signal(number)
        assert (process.returncode, operator.inspect().draining) == (128 + number, False)


def test_a_restore_that_gives_up_leaves_a_drain_that_was_kept_meanwhile(cluster):
    args = Namespace(node="b", dir=cluster.layout.directory, timeout=PATIENCE_S, now=False)
    with suppress(KeyboardInterrupt), steering.drained(cluster.layout, args):
        assert command(cluster.layout, "drain", "b", "--keep") == 0
        raise KeyboardInterrupt
    assert cluster.layout.hold("b", "drained").exists()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupt_calls_off_what_a_restart_of_all_has_begun(cluster, number):
    words = sys.executable, "-m", "entlink", "restart", "--all", "--dir", cluster.layout.directory
    with (
        clients(cluster) as (alice, bob, _),
        Client(cluster.layout.credential("a", "operator")) as a,
    ):
        next(alice.create_keep("b", "bob", **HELD)), next(bob.receive())
        run = a.inspect().run
        with subprocess.Popen(["env", "--default-signal", *words]) as restarting:
            eventually(lambda: a.inspect().draining)
            restarting.send_signal(number)
            assert restarting.wait(PATIENCE_S) == 128 + number
        assert (a.inspect().draining, a.inspect().run) == (False, run)
