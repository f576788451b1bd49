"""Ticket books on real processes: double kills, lost disks, clean stops and planned moves."""

import os
import signal
from contextlib import ExitStack, contextmanager

import pytest

from entlink import Client, EntlinkError
from entlink.client.events import TicketsInDoubt
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import save_network
from entlink.runtime.supervisor import Supervisor
from tests.runtime.test_moves import NEW, OLD, OTHER, Hosts
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import command

SHORT = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 1000, "confidence": 0.5}
STAR = {("a", "b"): FAST, ("a", "c"): FAST}
PEER = {"a": "b", "b": "a"}


class Lane:
    """A requester at one end of a:b, and its receiver at the other."""

    def __init__(self, stack, layout, node):
        self.notices, self.peer = [], PEER[node]
        credentials = layout.credential(node, "alice"), layout.credential(self.peer, "bob")
        self.alice = stack.enter_context(Client(credentials[0], timeout_s=PATIENCE_S))
        self.bob = stack.enter_context(
            Client(credentials[1], timeout_s=PATIENCE_S, on_event=self._note)
        )
        self.bob.accept("*/alice")

    def _note(self, event):
        if isinstance(event, TicketsInDoubt):
            self.notices.append(event)

    def _try(self):
        try:
            ours = self.alice.create_keep(self.peer, "bob", **SHORT)
            while (theirs := self.bob.receive(timeout_s=2)).name != ours.name:
                pass
        except EntlinkError:
            return None
        return ours, theirs

    def place(self):
        return eventually(self._try)

    def fulfil(self):
        """The link then has a book, and the receiver has had any notice that was due."""

        def is_fulfilled():
            ours, theirs = self.place()
            next(ours, None), next(theirs, None)
            return ours.outcome().fulfilled and theirs.outcome().fulfilled

        for _ in range(2):
            eventually(is_fulfilled)

    def settled(self, name):
        def states():
            found = {client.look_up(name).state for client in (self.alice, self.bob)}
            return found.isdisjoint(("running", "catching_up")) and found

        return eventually(states)


@contextmanager
def lane(layout, node):
    with ExitStack() as stack:
        yield Lane(stack, layout, node)


def set_workers(layout, count):
    with changes.editing(layout) as network:
        network.nodes["a"].workers = count
        save_network(layout, network)


def kill_both(supervisor, pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for node in "ab":
        supervisor.kill(node)


@pytest.mark.parametrize(("node", "loses_disk"), [("a", ""), ("b", ""), ("b", "a"), ("b", "b")])
def test_a_holder_restores_the_order_that_two_kills_have_lost(make_cluster, node, loses_disk):
    """A sync may happen to save the order first, so this goes on until one has not."""
    cluster = make_cluster(STAR)
    supervisor = cluster.supervisor

    def is_restored():
        both.fulfil()
        pids = [supervisor.pids()[end] for end in "ab"]
        ours, theirs = both.place()
        next(theirs, None)
        kill_both(supervisor, pids)
        for end in loses_disk:
            supervisor.wipe(end)
        set_workers(cluster.layout, 2 - len(both.notices) % 2)
        for end in "ab":
            supervisor.start(end)
        assert (ours.outcome().state, theirs.outcome().state) == ("failed", "failed")
        assert both.settled(ours.name) == {"failed"}
        both.fulfil()
        return any(ours.name in notice.orders for notice in both.notices)

    with lane(cluster.layout, node) as both:
        eventually(is_restored)


def test_the_notes_outlast_a_kill_of_both_ends_but_not_of_their_supervisor(make_cluster):
    cluster = make_cluster(STAR)
    supervisor = cluster.supervisor
    with lane(cluster.layout, "b") as both:
        both.fulfil()
        kill_both(supervisor, [supervisor.pids()[end] for end in "ab"])
        for end in "ab":
            supervisor.start(end)
        both.fulfil()
        assert both.notices == []
        kill_both(supervisor, [supervisor.pids()[end] for end in "ab"])
        supervisor.close()
        supervisor.deaths = list  # It can no longer be asked.
        with Supervisor(cluster.layout):
            both.fulfil()
            (notice,) = both.notices
            eventually(lambda: both.settled(max(notice.orders)) == {"unknown"})


@pytest.mark.parametrize("workers", [1, 2])
def test_a_clean_stop_of_one_end_leaves_no_doubt_though_the_other_was_killed(make_cluster, workers):
    cluster = make_cluster(STAR)
    set_workers(cluster.layout, workers)
    cluster.supervisor.restart("a")
    with lane(cluster.layout, "a") as both:
        both.fulfil()
        cluster.supervisor.kill("b")
        cluster.supervisor.close()
        cluster.supervisor.deaths = list
        with Supervisor(cluster.layout):
            both.fulfil()
            assert both.notices == []


def test_a_planned_move_leaves_no_doubt(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, {("a", "b"): FAST}, a=OTHER, b=OLD)
        both = Lane(stack, hosts.first, "a")
        both.fulfil()
        assert command(hosts.first, "move", "b", "--to", NEW) == 0
        for host in OLD, OTHER:
            hosts.kill(host)
        assert command(hosts.first, "vouch", "a:b", "--yes") == 0
        for host in OTHER, NEW:
            hosts.start(host)
        both.fulfil()
        assert both.notices == []
