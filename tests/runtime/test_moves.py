"""Parts move between hosts, each of which runs from its own exported folder."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from entlink import Client, EntlinkError, Reason
from entlink.runtime.config.export import export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.recorder.asking import asking_store
from entlink.runtime.recorder.lines import GetHealth, Health
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.support.cluster import APPS, CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, await_ready, command
from tests.support.hosts import as_0_5_0_left_it, edit_hosts, leave_mark
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, key_order, link_state

OLD, OTHER, NEW = "127.0.0.2", "127.0.0.3", "127.0.0.4"
TRIANGLE = CHAIN | {("a", "c"): FAST}
SMALL = {"pairs": 10, "min_fidelity": 0.9, "deadline_ms": 60_000}


class Hosts:
    def __init__(self, folder, stack, links, **placed):
        """Each link has its own station, on its lead's host."""
        apps = dict.fromkeys(placed, APPS)
        self.first = create_network(folder / "first", links, apps, links_per_station=1, tls=True)
        self.running = {}
        self._folder, self._stack = folder, stack
        stations = {e.station: placed[k[0]] for k, e in load_network(self.first).links.items()}
        hosts = sorted(set(placed.values()))
        edit_hosts(
            self.first, placed | stations | {"recorder.0": hosts[0], "recorder.1": hosts[-1]}
        )
        for host in hosts:
            self.start(host)
        for supervisor in self.running.values():
            supervisor.wait_ready()

    def layout(self, host):
        return Layout(self._folder / host)

    def export(self, host):
        return export_host(self.first, host, self._folder / host)

    def start(self, host, *, with_old_files=False):
        layout = self.layout(host) if with_old_files else self.export(host)
        self.running[host] = self._stack.enter_context(Supervisor(layout, host))

    def kill(self, host):
        supervisor = self.running.pop(host)
        for part in supervisor.pids():
            supervisor.kill(part)
        supervisor.close()

    def reload(self, *hosts):
        for host in hosts:
            assert command(self.export(host), "reload") == 0

    def status(self, capsys, layout=None):
        capsys.readouterr()
        command(layout or self.first, "status")
        return capsys.readouterr().out


@pytest.fixture
def make_hosts(tmp_path):
    with ExitStack() as stack:
        yield lambda links, **placed: Hosts(tmp_path, stack, links, **placed)


def client(layout, node, app):
    return Client(layout.credential(node, app), timeout_s=PATIENCE_S)


def fulfil(layout, node, peer, id):
    await_ready(layout, node, peer)
    with client(layout, node, "alice") as alice, client(layout, peer, "bob") as bob:
        bob.accept("*/alice")
        ours, theirs = alice.create_measure(peer, "bob", id=id, **SMALL), bob.receive()
        with ThreadPoolExecutor() as pool:
            list(pool.map(list, (ours, theirs)))
        assert ours.outcome().fulfilled and theirs.outcome().fulfilled


def state_of(layout, node, id):
    with client(layout, node, "alice") as alice:
        return alice.look_up(id).state


def is_stopped_for_good(layout, part):
    return layout.successor(part).exists() and not locks.is_running(layout, part)


def is_in_step(layout, recorder):
    with asking_store(layout, load_network(layout), PATIENCE_S, fresh=False) as store:
        health = store.ask(GetHealth(), Health)
        return store.client.recorder.name == recorder and not health.is_filling


def answers(layout, node):
    try:
        Client(layout.credential(node, "operator"), timeout_s=1).connect().close()
    except EntlinkError:
        return False
    return True


def move_host(hosts, how, old, new):
    if how == "by command":
        assert command(hosts.first, "move", "--from", old, "--to", new, "--force") == 0
    else:
        edit_hosts(hosts.first, dict.fromkeys(load_network(hosts.first).parts_on(old), new))


@pytest.mark.parametrize("how", ["by command", "by hand"])
def test_a_link_whose_ends_both_move_waits_and_never_serves_in_two_places(make_hosts, capsys, how):
    hosts = make_hosts(TRIANGLE, a=OLD, b=OLD, c=OTHER)
    first, old = hosts.first, hosts.layout(OLD)
    fulfil(first, "a", "c", "outer")
    hosts.kill(OLD)
    move_host(hosts, how, OLD, NEW)
    hosts.reload(OTHER)
    hosts.start(NEW)
    await_link(first, "a", "c")
    await_link(first, "b", "c")
    eventually(lambda: "`entlink vouch a:b`" in hosts.status(capsys))
    assert link_state(first, "a", "b") == link_state(first, "b", "a") == "down"
    assert state_of(first, "a", "outer") == "fulfilled"

    hosts.start(OLD, with_old_files=True)
    eventually(lambda: is_stopped_for_good(old, "a") and is_stopped_for_good(old, "b"))
    assert "a has been replaced on another host" in hosts.status(capsys, old)
    assert "had been replaced were told to stop on a:c, b:c" in hosts.status(capsys)
    assert link_state(first, "a", "b") == "down"

    assert command(first, "vouch", "--all", "--yes") == 0
    hosts.reload(NEW)
    await_link(first, "a", "b")
    hosts.kill(OTHER)  # Nobody is left to tell the old host, and it needs no telling.
    hosts.kill(OLD)
    hosts.start(OLD, with_old_files=True)
    assert hosts.running[OLD].pids().keys().isdisjoint("ab")


def test_an_order_that_failed_with_its_host_is_not_fulfilled_when_that_returns(make_hosts):
    hosts = make_hosts(TRIANGLE, a=OLD, b=OLD, c=OTHER)
    first, old = hosts.first, hosts.layout(OLD)
    terms = SMALL | {"pairs": 100_000, "deadline_ms": 300_000, "id": "key"}
    with client(first, "a", "alice") as alice, client(first, "b", "bob") as bob:
        bob.accept("*/alice")
        order = alice.create_measure("b", "bob", **terms)
        next(order)
        hosts.kill(OLD)
        move_host(hosts, "by hand", OLD, NEW)
        assert command(first, "vouch", "a:b", "--yes") == 0
        hosts.reload(OTHER)
        hosts.start(NEW)
        list(order)
        assert (order.outcome().state, order.outcome().reason) == ("failed", Reason.HISTORY_LOST)

    hosts.start(OLD, with_old_files=True)
    eventually(lambda: is_stopped_for_good(old, "a") and is_stopped_for_good(old, "b"))
    assert not answers(old, "a")
    await_link(first, "a", "b")


def test_a_returned_host_that_nobody_can_tell_is_the_only_one_to_serve(make_hosts, capsys):
    hosts = make_hosts({("a", "b"): FAST}, a=OLD, b=OLD)
    hosts.kill(OLD)
    move_host(hosts, "by hand", OLD, NEW)
    hosts.start(NEW)
    hosts.start(OLD, with_old_files=True)
    await_link(hosts.layout(OLD), "a", "b")
    eventually(lambda: "`entlink vouch a:b`" in hosts.status(capsys))
    assert link_state(hosts.first, "a", "b") == "down"

    hosts.reload(OLD)
    assert hosts.running[OLD].pids() == {}


def test_a_key_order_outlives_a_planned_move_and_the_move_back(make_hosts):
    hosts = make_hosts(KEY_CHAIN, a=OTHER, b=OLD, c=OTHER)
    with key_order(hosts.first, 4 * KEY_PAIRS, restarts=True) as key:
        key.await_progress()
        assert command(hosts.first, "move", "--from", OLD, "--to", NEW) == 0
        hosts.reload(OTHER, OLD)
        hosts.start(NEW)
        hosts.running[NEW].wait_ready()
        key.await_progress()
        assert command(hosts.first, "move", "--from", NEW, "--to", OLD) == 0
        hosts.reload(OTHER, NEW, OLD)
    await_link(hosts.first, "b", "c")


def test_parts_move_back_to_a_host_that_was_only_paused(make_hosts):
    hosts = make_hosts(CHAIN, a=OTHER, b=OLD, c=OTHER)
    home = hosts.running[OLD]
    paused = list(home.pids())
    eventually(lambda: is_in_step(hosts.first, "recorder.0"))  # so its next round is far off
    for part in paused:
        home.pause(part)
    move_host(hosts, "by hand", OLD, NEW)
    hosts.reload(OTHER)
    hosts.start(NEW)
    await_link(hosts.first, "a", "b")
    fulfil(hosts.first, "b", "c", "while-away")
    for part in paused:
        home.resume(part)
    give_up_s = time.monotonic() + PATIENCE_S
    while running := [part for part in paused if not is_stopped_for_good(hosts.layout(OLD), part)]:
        assert time.monotonic() < give_up_s, f"{running} have not noticed that they were replaced"
        time.sleep(0.01)

    hosts.kill(NEW)
    move_host(hosts, "by hand", NEW, OLD)
    hosts.reload(OTHER, OLD)
    await_link(hosts.first, "a", "b")
    await_link(hosts.first, "b", "c")
    assert state_of(hosts.first, "b", "while-away") == "fulfilled"


def test_a_move_that_would_leave_a_link_waiting_is_refused(make_hosts, capsys):
    hosts = make_hosts(CHAIN, a=OTHER, b=OLD, c=OTHER)
    first = hosts.first

    def refusal(*parts):
        before = first.network_file.read_bytes()
        assert command(first, "move", *parts, "--to", NEW) == 2
        assert first.network_file.read_bytes() == before
        return capsys.readouterr().err

    assert "a:b would wait, as both of its ends move" in refusal("a", "b")
    hosts.running[OTHER].kill("c")
    assert "b:c would wait, as c does not answer" in refusal("b")
    hosts.running[OLD].kill("b")
    hosts.running[OTHER].start("c")
    eventually(lambda: answers(first, "c"))
    assert "b:c would wait, as c has not caught up with b" in refusal("b")


def test_a_move_that_would_leave_a_removed_links_orders_behind_is_refused(make_hosts, capsys):
    hosts = make_hosts(TRIANGLE, a=OLD, b=OLD, c=OTHER)
    first = hosts.first
    fulfil(first, "a", "b", "kept")
    assert command(first, "link", "remove", "a:b") == 0
    hosts.reload(OLD, OTHER)
    assert command(first, "move", "a", "b", "--to", NEW) == 2
    assert "of a:b behind, as b moves too" in capsys.readouterr().err
    assert command(first, "remove", "b") == 0
    hosts.reload(OLD, OTHER)
    assert command(first, "move", "a", "--to", NEW) == 2
    assert "of a:b behind, as b has left the network" in capsys.readouterr().err
    assert state_of(first, "a", "kept") == "fulfilled"
    assert command(hosts.layout(OLD), "backup", "a", backup := first.directory / "a.zip") == 0
    assert command(first, "move", "a", "--to", NEW, "--force") == 0
    hosts.reload(OLD, OTHER)
    hosts.start(NEW)
    await_link(first, "a", "c")
    assert command(hosts.layout(NEW), "restore", "a", backup) == 0
    eventually(lambda: state_of(first, "a", "kept") == "fulfilled")


@pytest.mark.parametrize("lost", ["a", "b", "ab"])
def test_a_removed_link_needs_an_end_that_stays_and_answers(make_hosts, capsys, lost):
    hosts = make_hosts(TRIANGLE, a=OLD, b=OLD, c=OTHER)
    fulfil(first := hosts.first, "a", "b", "kept")
    assert command(first, "link", "remove", "a:b") == 0
    hosts.reload(OLD, OTHER)
    for node in "ab":
        with client(first, node, "operator") as operator:
            eventually(lambda: any(k.copied_by == 0 for k in operator.inspect().removed_links))
    await_link(first, "a", "c")
    for node in lost:
        hosts.running[OLD].kill(node)
    if lost == "ab":
        assert command(first, "remove", "b") == 0
    assert command(first, "move", "a", "--to", NEW, "--now") == (2 if "b" in lost else 0)
    assert ("of a:b behind" in capsys.readouterr().err) == ("b" in lost)


def test_force_gives_up_the_unsaved_outcomes_of_ended_orders_only(make_hosts, capsys):
    first = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first
    move = "move", "b", "--to", NEW, "--timeout", 0
    with client(first, "a", "alice") as alice, client(first, "b", "bob") as bob:
        alice.accept("*/bob")
        next(bob.create_measure("a", "alice", **SMALL | {"pairs": 100_000, "deadline_ms": 300_000}))
        assert command(first, *move, "--force") == 2
    with client(first, "b", "operator") as operator:
        eventually(lambda: operator.inspect().links[0].ended_outcomes)
    assert command(first, *move) == 2
    eventually(lambda: command(first, *move, "--force") == 0)
    assert "outcomes that no application has saved" in capsys.readouterr().out


def test_a_drain_keeps_a_moves_pause_and_a_move_that_gives_up_ends_it(make_hosts, capsys):
    first = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first
    with client(first, "a", "alice") as alice, client(first, "b", "bob") as bob:
        alice.accept("*/bob")
        next(bob.create_measure("a", "alice", **SMALL))
        bob.close(detach=True)
    with client(first, "b", "operator") as operator:
        operator.drain(pause=True, until="closed")
        assert command(first, "drain", "b") == 0 and operator.inspect().links[0].is_paused
        operator.drain(False, until="closed")
        assert command(first, "move", "b", "--to", NEW, "--timeout", 0) == 2
        assert "outcomes that no application has saved" in capsys.readouterr().err
        assert operator.inspect().draining and not operator.inspect().links[0].is_paused


def test_a_node_that_runs_but_cannot_be_drained_moves_only_with_now(make_hosts, capsys):
    first = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD).first
    path = first.credential("b", "operator")
    wrong = json.loads(first.credential("a", "operator").read_text())["token"]
    path.write_text(json.dumps(json.loads(path.read_text()) | {"token": wrong}))
    assert command(first, "move", "b", "--to", NEW) == 2
    assert "b cannot be drained" in capsys.readouterr().err
    assert command(first, "move", "b", "--to", NEW, "--now") == 0


def test_status_names_the_part_whose_files_lack_a_move(make_hosts, capsys):
    hosts = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD)
    assert command(hosts.first, "move", "b", "--to", NEW) == 0
    hosts.start(NEW)
    eventually(lambda: "b has moved, and a has older files" in hosts.status(capsys))
    hosts.reload(OTHER)
    await_link(hosts.first, "a", "b")
    eventually(lambda: is_stopped_for_good(hosts.layout(OLD), "b"))


def test_moved_parts_need_no_operator_after_a_power_cut_or_a_wiped_disk(make_hosts):
    hosts = make_hosts({("a", "b"): FAST}, a=OTHER, b=OLD)
    assert command(hosts.first, "move", "b", "--to", NEW) == 0
    hosts.reload(OTHER)
    hosts.start(NEW)
    await_link(hosts.first, "a", "b")
    fulfil(hosts.first, "a", "b", "kept")
    hosts.kill(OTHER)
    hosts.kill(NEW)
    shutil.rmtree(hosts.layout(OTHER).directory)
    hosts.start(OTHER)
    hosts.start(NEW)
    await_link(hosts.first, "a", "b")
    assert state_of(hosts.first, "a", "kept") == "fulfilled"


def test_a_node_moves_within_one_folder(cluster):
    assert command(cluster.layout, "move", "b", "b:c", "--to", NEW) == 0
    cluster.supervisor.wait_ready()
    await_link(cluster.layout, "b", "c")
    moved = json.loads(cluster.layout.network_file.read_text())["incarnations"]
    assert moved == {"b": 1, "station.0": 1}


@pytest.mark.parametrize(("mark", "first"), [("alice.4", 4), ("bob.4", 2)])
def test_an_application_of_0_5_0_has_the_same_orders_after_a_move(make_hosts, mark, first):
    hosts = make_hosts(CHAIN, a=OTHER, b=OLD, c=OTHER)
    as_0_5_0_left_it(hosts.first, {"generation": 5, "first": 2})
    leave_mark(hosts.layout(OLD), mark)
    hosts.reload(OLD)
    await_link(hosts.first, "b", "c")
    assert command(hosts.first, "move", "b", "--to", NEW) == 0
    assert read_node_settings(hosts.export(NEW), "b").ids.by_name["alice"] == (first, 5)
