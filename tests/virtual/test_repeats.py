"""A repeated ID spares a live holder, and a take-over leaves no client in the dark."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import audited, key, link, run_to_end

STORED = Terms("keep", 2000, 0.9, 60_000, hold_ms=0)
MODES = pytest.mark.parametrize("wanted", [key(2000), STORED], ids=["measured", "stored"])


class Ends:
    def __init__(self, here, there):
        self.cluster = Cluster([link()], seed=1)
        self.here, self.there, self.name = here, there, f"{here}/app/o1"

    def order(self, wanted):
        return acknowledged(self.cluster, self.here, self.there, wanted)

    def client(self, name):
        return RawClient(self.cluster, self.here, "app", name)

    def raw_holder(self):
        holder = self.client("holder")
        asked = {"terms": terms(pairs=2000), "submitted": self.cluster.loop.now}
        holder.send("order", id="o1", peer=self.there, receiver="app", **asked)
        self.cluster.run_until(lambda: holder.of_type("acknowledged"))
        return holder

    def resumption(self, client, **fields):
        return client.line("resume", order=self.name, peer=self.there, through=0, **fields)

    def inherits(self, client, *, stored=False):
        """Whether the node lets it take the order over, or cancel it."""
        if stored:
            cancel = client.line("cancel", ref=1, order=self.name, if_abandoned=True)
            return client.answer_to(cancel)["type"] == "ok"
        claim = self.resumption(client, take_over=True, if_abandoned=True)
        return client.answer_to(claim).get("holding", False)

    def seconds_to_inherit(self, client, within_s, **mode):
        start = self.cluster.now_s
        while self.cluster.now_s < start + within_s:
            if self.inherits(client, **mode):
                return self.cluster.now_s - start
            self.cluster.run(0.1)
        return None

    def give_up_holder(self, client):
        question = client.line("look_up", ref=1, order=self.name)
        self.cluster.run(0.01)
        while client.answer_to(question).get("awaited"):
            self.cluster.run(0.1)

    def restart(self):
        self.cluster.inject("kill", self.here, for_s=0.1)
        self.cluster.run(0.2)


@pytest.fixture(params=["ab", "ba"])
def ends(request):
    return Ends(*request.param)


def holds(client):
    """What it was told, in turn."""
    return [each.get("holding", False) for each in client.of_type("status") if "ref" not in each]


@MODES
def test_a_connected_holder_keeps_its_order_however_long_it_is_paused(ends, wanted):
    order = ends.order(wanted)
    ends.cluster.inject("pause_app", ends.here, for_s=10)
    assert ends.seconds_to_inherit(ends.client("repeat"), 9, stored=wanted is STORED) is None
    assert "cancelled" not in run_to_end(ends.cluster, order)[0] and order.holding


@MODES
@pytest.mark.parametrize("late_s", [0.3, 1, 2.5])
def test_a_holder_that_is_slow_to_find_its_restarted_node_keeps_its_order(ends, wanted, late_s):
    order = ends.order(wanted)
    wakes_s = ends.cluster.now_s + late_s
    ends.cluster.inject("pause_app", ends.here, for_s=late_s)
    ends.restart()
    repeat, stored = ends.client("repeat"), wanted is STORED
    assert ends.seconds_to_inherit(repeat, wakes_s - ends.cluster.now_s, stored=stored) is None
    (outcome,) = run_to_end(ends.cluster, order)
    assert outcome == "fulfilled" or (stored and outcome == "failed: handover_missed")
    audited(ends.cluster)


def test_a_pause_of_the_node_does_not_count_against_a_holder_that_is_redialling(ends):
    holder, repeat = ends.raw_holder(), ends.client("repeat")
    holder.close()
    ends.cluster.run(0.01)
    assert not ends.inherits(repeat)
    ends.cluster.inject("pause", ends.here, for_s=1)
    assert not ends.inherits(repeat)
    holder = ends.client("holder")
    assert holder.answer_to(ends.resumption(holder))["holding"]


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize(("restarts", "least_s"), [(False, 0.5), (True, 3)])
def test_a_holder_that_stays_away_is_given_up(ends, stored, restarts, least_s):
    ends.raw_holder().close()
    if restarts:
        ends.restart()
    ends.cluster.run(5)
    took_s = ends.seconds_to_inherit(ends.client("repeat"), 5, stored=stored)
    assert least_s <= took_s < least_s + 0.2


def test_a_take_over_that_a_restart_of_the_lead_undid_spares_a_holder_that_is_back():
    ends = Ends("b", "a")
    ends.raw_holder().close()
    ends.give_up_holder(repeat := ends.client("repeat"))
    ends.cluster.inject("kill", "a", for_s=0.5)
    repeat.write(ends.resumption(repeat, take_over=True, if_abandoned=True))
    ends.cluster.run(0.1)
    holder = ends.client("holder")
    holder.write(ends.resumption(holder))
    ends.cluster.run(3)
    assert (holds(holder), holds(repeat)) == ([True], [False])


def test_a_replaced_holder_is_told_at_once(ends):
    order, heir = ends.order(key(2000)), ends.client("heir")
    assert heir.answer_to(ends.resumption(heir, take_over=True))["holding"]
    assert run_to_end(ends.cluster, order, within_s=0.01) == ["unconfirmed"]


def test_it_is_told_even_if_its_heir_is_gone_before_the_answer(ends):
    order, heir = ends.order(key(2000)), ends.client("heir")
    ends.cluster.inject("pause", ends.there, for_s=0.2)
    heir.write(ends.resumption(heir, take_over=True))
    ends.cluster.run(0.05)
    heir.close()
    assert run_to_end(ends.cluster, order, within_s=1) == ["unconfirmed"]


def test_a_failure_that_it_declared_before_it_heard_is_everyones_outcome(ends):
    holder, heir = ends.raw_holder(), ends.client("heir")
    assert heir.answer_to(ends.resumption(heir, take_over=True))["holding"]
    holder.send("verdict", order=ends.name, peer=ends.there, outcome="failed", reason="cancelled")
    ends.cluster.run(0.1)
    assert [(e["state"], e["reason"]) for e in heir.of_type("ended")] == [("failed", "cancelled")]


def test_a_take_over_of_a_sealed_order_leaves_it_with_its_holder(ends):
    holder, heir = ends.client("holder"), ends.client("heir")
    asked = {"terms": terms(deadline_ms=2000), "submitted": ends.cluster.loop.now}
    holder.send("order", id="o1", peer=ends.there, receiver="app", **asked)
    ends.cluster.run(1)
    holder.send("ack", order=ends.name, through=10)
    ends.cluster.run_until(lambda: holder.of_type("complete"))
    assert not heir.answer_to(ends.resumption(heir, take_over=True)).get("holding")
    heir.close()
    ends.cluster.run(10)
    found = ends.cluster.operator(ends.there).ask(wire.LookUp, order=ends.name)
    assert found.state == "catching_up" and holds(holder) == []


@pytest.mark.parametrize(
    "rivals", [["holder"], ["other"], ["holder", "other"], ["other", "holder"]]
)
def test_every_claim_is_answered_and_one_client_ends_up_the_holder(ends, rivals):
    ends.raw_holder().close()
    ends.cluster.inject("pause", ends.there, for_s=0.3)
    clients = []
    for name in ("heir", *rivals):
        clients.append(client := ends.client(name))
        client.answer_pings()
        client.write(ends.resumption(client, take_over=name != "holder"))
        ends.cluster.run(0.02)
    ends.cluster.run(1)
    assert [holds(client)[-1] for client in clients].count(True) == 1
