"""Whatever an application says, no node tells anyone what it knows to be false."""

import pytest

from entlink.lab.audit.records import HalvesEnded
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason
from entlink.model.time import US
from entlink.wire import client_messages as wire
from tests.support.disks import copy_disks, restart
from tests.support.raw_client import RawClient, pair_ids, terms
from tests.support.virtual import link, occupied

STORED = terms("keep", 2, 2000, together=True, hold_ms=500)
MEASURED = terms(pairs=20)
ENDLESS = terms(pairs=10_000)


class Parties:
    """A requester and a receiver that say only what a test makes them say."""

    def __init__(self, here, there):
        self.cluster = cluster = Cluster([link()], ("raw",), seed=1)
        self.here, self.there, self.name = here, there, f"{here}/raw/1"
        cluster.inject("kill_app", "*", for_s=10_000)
        self.connect()
        self.receiver.send("accept", ref=1, senders=["*"])
        cluster.run(0.1)

    def connect(self):
        self.requester = RawClient(self.cluster, self.here, "raw")
        self.receiver = RawClient(self.cluster, self.there, "raw")

    def order(self, wanted, **fields):
        fields = {"submitted": self.cluster.loop.now} | fields
        self.requester.send(
            "order", id="1", peer=self.there, receiver="raw", terms=wanted, **fields
        )

    def get_pairs(self, wanted):
        self.order(wanted)
        count = min(wanted["pairs"], 20)
        self.cluster.run_until(
            lambda: all(len(pair_ids(end)) >= count for end in (self.requester, self.receiver))
        )

    def ack(self, client, through, *runs):
        """Each run is a position and a count, with IDs that no pair has."""
        lost = [{"position": p, "count": n, "first_pair": "x", "last_pair": "y"} for p, n in runs]
        client.send("ack", order=self.name, through=through, lost=lost)
        self.cluster.run(0.01)

    def verdict(self, outcome, reason=None):
        """What the receiver and both operators are then told, if they agree."""
        said = {"outcome": outcome, "reason": reason, "hurry": True}
        self.requester.send("verdict", order=self.name, peer=self.there, **said)
        self.cluster.run(1)
        assert self.requester.of_type("recorded")
        told = {(event["state"], event.get("reason")) for event in self.receiver.of_type("ended")}
        (only,) = told | {(status.state, status.reason) for status in map(self.look_up, "ab")}
        return only

    def look_up(self, node):
        return self.cluster.operator(node).ask(wire.LookUp, order=self.name)

    def voids(self):
        """As the requester last heard them, each with whether its IDs are those of its pairs."""
        self.cluster.run(15)
        ids = pair_ids(self.requester)
        return [
            (at, count, (first, last) == (ids[at], ids[at + count - 1]))
            for void in self.requester.of_type("void")[-1:]
            for at, count, first, last in map(dict.values, void["lost"])
        ]


@pytest.fixture(params=["ab", "ba"])
def parties(request):
    return Parties(*request.param)


def test_a_true_fulfilment_is_believed_without_a_reason(parties):
    parties.get_pairs(STORED)
    parties.ack(parties.receiver, 2)
    assert parties.verdict("fulfilled", "deadline") == ("fulfilled", None)


@pytest.mark.parametrize("loser", ["requester", "receiver"])
def test_an_order_that_lost_a_stored_pair_is_not_fulfilled(parties, loser):
    parties.get_pairs(STORED)
    parties.ack(getattr(parties, loser), 2, (0, 2))
    parties.ack(parties.receiver, 2)
    assert parties.verdict("fulfilled") == ("failed", "handover_missed")
    assert "fulfilled" not in parties.cluster.inspect(parties.here).links[0].counters


@pytest.mark.parametrize("wanted", [STORED, MEASURED, ENDLESS])
def test_an_order_is_not_fulfilled_before_its_receiver_has_every_pair(parties, wanted):
    parties.get_pairs(wanted)
    parties.ack(parties.requester, 20)
    assert parties.verdict("fulfilled") == ("failed", "cancelled")


def test_nor_after_both_nodes_restart_once_its_holder_has_resumed_without_them(parties):
    parties.get_pairs(ENDLESS)
    parties.cluster.inject("kill", "*", for_s=0.1)
    parties.cluster.run(1)
    parties.connect()
    parties.requester.send("resume", order=parties.name, peer=parties.there, through=0)
    assert parties.verdict("fulfilled") == ("failed", "cancelled")


def test_a_holder_that_had_been_sent_them_all_is_believed_over_two_old_disks(parties):
    parties.get_pairs(STORED)
    old = copy_disks(parties.cluster)
    parties.ack(parties.receiver, 2)
    assert parties.requester.of_type("complete")
    restart(parties.cluster, old)
    parties.cluster.run(1)
    parties.connect()
    parties.requester.send("resume", order=parties.name, peer=parties.there, through=0, send_from=2)
    parties.ack(parties.requester, 2)
    assert parties.verdict("fulfilled") == ("fulfilled", None)


def test_so_is_one_whose_receiver_has_since_been_told_that_they_are_lost(parties):
    parties.get_pairs(MEASURED)
    old = copy_disks(parties.cluster)
    for client in (parties.requester, parties.receiver):
        parties.ack(client, 20)
    assert parties.requester.of_type("complete")
    restart(parties.cluster, old)
    parties.cluster.run(1)
    parties.connect()
    parties.receiver.send("resume", order=parties.name, peer=parties.here, through=0)
    parties.ack(parties.receiver, 20, (0, 20))
    parties.requester.send("resume", order=parties.name, peer=parties.there, through=20)
    assert parties.verdict("fulfilled") == ("fulfilled", None)


@pytest.mark.parametrize("reason", [None, *Reason])
def test_a_failure_has_only_a_reason_that_can_be_true(parties, reason):
    parties.get_pairs(ENDLESS)
    assert parties.verdict("failed", reason) == ("failed", "cancelled")


@pytest.mark.parametrize("reason", ["deadline", "node_unreachable"])
def test_a_time_out_is_believed_a_margin_before_the_deadline(parties, reason):
    parties.get_pairs(STORED)
    parties.cluster.run(2.1 - 0.04 - parties.cluster.now_s)
    assert parties.verdict("failed", reason) == ("failed", reason)


def test_a_new_holder_cannot_call_time_early_either(parties):
    parties.get_pairs(ENDLESS)
    parties.requester = RawClient(parties.cluster, parties.here, "raw", "heir")
    cursor = {"order": parties.name, "peer": parties.there, "through": 0}
    answer = parties.requester.answer_to(parties.requester.line("resume", take_over=True, **cursor))
    assert answer["holding"]
    assert parties.verdict("failed", "deadline") == ("failed", "cancelled")


def test_a_slow_disk_loses_no_pairs(parties):
    cluster = parties.cluster
    for client in (parties.requester, parties.receiver):
        client.answer_pings()  # A node keeps pairs back from a client that ignores its pings.
    parties.order(terms("keep", 8, 5000, together=True))
    cluster.run_until(lambda: parties.receiver.of_type("incoming"))
    cluster.inject("disk_slow", "*", for_s=1, value=300)  # longer than the pairs live
    cluster.run(2)
    for client in (parties.requester, parties.receiver):
        assert len(pair_ids(client)) == 8 and not client.of_type("lost_pairs")
        parties.ack(client, 8)
    assert parties.verdict("fulfilled") == ("fulfilled", None)


def test_pairs_that_the_node_called_lost_cannot_be_acknowledged_as_received(parties):
    cluster = parties.cluster
    parties.order(terms("keep", 8, 5000, together=True))
    cluster.run_until(lambda: parties.receiver.of_type("incoming"))
    cluster.inject("pause", "*", for_s=0.3)  # longer than the pairs live
    cluster.run_until(lambda: parties.receiver.of_type("lost_pairs"))
    cluster.run(2)
    for client in (parties.requester, parties.receiver):
        parties.ack(client, 8)
    assert not parties.requester.of_type("complete")
    assert parties.verdict("fulfilled")[0] == "failed"


@pytest.mark.parametrize("wanted", [STORED, MEASURED])
def test_pairs_cannot_be_acknowledged_before_they_are_sent(parties, wanted):
    cluster = parties.cluster
    parties.order(wanted)
    while len(pair_ids(parties.receiver)) < wanted["pairs"]:
        assert not parties.requester.of_type("complete") and cluster.now_s < 5
        parties.receiver.send("ack", order=parties.name, through=wanted["pairs"])
        cluster.run(0.0002)
    assert pair_ids(parties.receiver).keys() == set(range(wanted["pairs"]))


@pytest.mark.parametrize(
    ("acks", "voids"),
    [
        ([(10, (2, 3))], [(2, 3)]),
        ([(5, (3, 2)), (10, (3, 4))], [(3, 4)]),
        ([(5,), (10, (2, 6))], [(5, 3)]),
        ([(10, (8, 9))], [(8, 2)]),
        ([(10, (-5, 7), (4, -2), (30, 1), (1 << 70, 1))], [(0, 2)]),
        ([(10, (6, 2), (1, 4), (2, 4))], [(1, 7)]),
    ],
    ids=["plain", "extended", "once received", "past the cursor", "no such pairs", "overlapping"],
)
def test_a_void_names_only_real_pairs_that_were_not_received(parties, acks, voids):
    parties.get_pairs(MEASURED)
    for ack in acks:
        parties.ack(parties.receiver, *ack)
    assert parties.voids() == [(*run, True) for run in voids]
    assert parties.look_up("a").committed == 20 + sum(count for _, count in voids)


@pytest.mark.parametrize(
    "claim", [{"through": 9999}, {"send_from": 9999}, {"settled": 9}, {"last_seen": [0, "x"]}]
)
def test_a_client_cannot_make_the_nodes_say_that_they_lost_an_order(parties, claim):
    parties.get_pairs(ENDLESS)
    parties.receiver.send("resume", order=parties.name, peer=parties.here, **{"through": 0} | claim)
    parties.cluster.run(1)
    assert [event["reason"] for event in parties.requester.of_type("ended")] == ["cancelled"]


def test_a_deadline_runs_from_no_later_than_the_order(parties):
    parties.order(MEASURED, submitted=1 << 60)
    parties.cluster.run(1)
    assert all(58_000 < parties.look_up(node).remaining_ms < 59_000 for node in "ab")


def test_an_id_that_is_repeated_with_other_bases_is_in_use(parties):
    parties.get_pairs(MEASURED)
    parties.order(MEASURED, bases=[{"theta": 1}])
    parties.cluster.run(0.1)
    assert [e["quote"]["reason"] for e in parties.requester.of_type("refused")] == ["id_in_use"]


def test_a_ref_does_not_give_the_results_of_other_actions(parties):
    parties.get_pairs(STORED)
    client = parties.requester

    def measure(pair):
        actions = [{"type": "measure", "pair": pair_ids(client)[pair], "basis": {}}]
        return client.answer_to(client.line("operate", ref=1, actions=actions))

    first = measure(0)
    assert first["results"] in ([0], [1])
    assert measure(1)["code"] == "invalid"
    assert measure(0) == first


def test_a_qubit_cannot_be_released_or_measured_before_it_is_handed_over(parties):
    cluster, client = parties.cluster, parties.requester
    parties.get_pairs(STORED)
    prefix = client.of_type("stored_pairs")[0]["prefix"]
    guesses = [f"{prefix}{seq:012x}" for seq in range(100)]
    guesses = [pair for pair in guesses if pair not in pair_ids(client).values()]
    cluster.inject("disk_slow", parties.there, for_s=1, value=5)
    now = cluster.loop.now
    client.send("order", id="2", peer=parties.there, receiver="raw", terms=STORED, submitted=now)

    def has_them():
        return len(client.of_type("stored_pairs")) == 2

    while not has_them():
        client.send("release", pairs=guesses)
        cluster.loop.run_until(cluster.loop.now + 500 * US, has_them)
    sent_after = cluster.loop.now - Timing().stream.longest_ns
    block = client.of_type("stored_pairs")[1]
    assert f"{prefix}{block['seqs'][0]:012x}" in guesses
    cluster.run(0.01)
    cluster.close()
    # The last release may have crossed the line with the pairs, and then it counts.
    assert all(r.t > sent_after for r in cluster.truth if isinstance(r, HalvesEnded))


@pytest.mark.parametrize("request_type", ["release", "operate"])
def test_nor_while_it_waits_for_a_receiver_that_is_away(parties, request_type):
    cluster, other = parties.cluster, RawClient(parties.cluster, parties.there, "raw", "other")
    parties.order(STORED)
    cluster.run_until(lambda: any(occupied(cluster)))
    cluster.inject("cut", "a:b", for_s=1)  # so that the grant stays
    parties.receiver.close()
    cluster.run_until(lambda: parties.requester.of_type("stored_pairs"))
    cluster.run(0.002)
    pairs = [*pair_ids(parties.requester).values()]
    assert cluster.inspect(parties.there).links[0].held_qubits == 2
    if request_type == "release":
        other.send("release", pairs=pairs)
    else:
        actions = [{"type": "measure", "pair": pair, "basis": {}} for pair in pairs]
        answer = other.answer_to(other.line("operate", ref=1, actions=actions))
        assert answer["results"] == [None, None]
    cluster.run(0.005)
    assert cluster.inspect(parties.there).links[0].held_qubits == 2
