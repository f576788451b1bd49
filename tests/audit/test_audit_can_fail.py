"""Break the shipped node or client on purpose, and see the audit catch it.

Each run is played twice on the virtual cluster, with one seed: intact, when the audit must be
silent, and with a defect patched in from here. The product has no switch for any of them.
"""

import pytest
from msgspec import structs

from entlink.audit.report import Kind
from entlink.client import events
from entlink.client.session import Session
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.node.end import End
from entlink.node.lead import epochs, queue
from entlink.node.lead.attempts import Attempts
from entlink.node.service import handover
from entlink.node.service.connection import Connection
from entlink.scenario import Link
from entlink.storage.ledger import DiskLedger
from entlink.virtual.cluster import Cluster
from entlink.virtual.player import Habits
from entlink.wire import client_messages as wire

LINK = Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 690)  # 80 ms above 0.9
SENSING = Terms("keep", 4, 0.9, 200, together=True, hold_ms=5)
KEY = Terms("measure", 1000, 0.9, 30_000)
SETTLE_S = 4


# What happens to the cluster


def sensing(cluster):
    for _ in range(5):
        cluster.app("a").order("b", SENSING)
        cluster.run(0.3)


def key_stream(cluster):
    order = cluster.app("a").order("b", KEY)
    cluster.run_until(lambda: order.is_over)


def two_key_streams(cluster):
    cluster.app("a").order("b", KEY)
    key_stream(cluster)


def slow_receiver(cluster):
    cluster.app("b").habits = Habits(dawdle=1, dawdle_ns=SECOND)
    sensing(cluster)


def all_disks_emptied(cluster):
    sensing(cluster)
    cluster.run(SETTLE_S)
    cluster.inject("wipe", "*", for_s=0.1)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    cluster.run(2)
    sensing(cluster)


def power_cut_at_both_ends(cluster):
    order = cluster.app("a").order("b", KEY)
    cluster.run(0.5)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run_until(lambda: order.is_over)


def requester_s_node_dies(cluster):
    cluster.app("a").order("b", SENSING)
    cluster.run(0.005)
    cluster.inject("kill", "a", for_s=1)
    cluster.run(2)


def overload(cluster):
    for _ in range(150):
        cluster.app("a").order("b", structs.replace(SENSING, pairs=8))
        cluster.run(0.02)


def key_order_beside_sensing(cluster):
    order = cluster.app("a").order("b", structs.replace(KEY, pairs=300, deadline_ms=15_000))
    while not order.is_over:
        sensing(cluster)


# The defects


def wrap(patch, owner, name, replacement):
    """`replacement` gets the original, and then its arguments."""
    original = getattr(owner, name)
    patch.setattr(owner, name, lambda *args, **kwargs: replacement(original, *args, **kwargs))


def tamper(patch, kind, change, nodes="ab"):
    """Alter, or with None withhold, what nodes are about to send to their applications."""

    def pairs_for(original, end, *args):
        pairs = original(end, *args)
        here = "a" if end.leads else "b"
        return change(pairs) if isinstance(pairs, kind) and here in nodes else pairs

    wrap(patch, handover, "pairs_for", pairs_for)


def reuse_an_epoch(patch):
    """Epochs are only counted, so empty disks start again from the same one."""
    wrap(patch, epochs, "Epoch", lambda epoch, number, nonce, *rest: epoch(number, 7, *rest))


def skip_the_sync(patch):
    patch.setattr(DiskLedger, "begin_sync", lambda self: lambda: None)


def hand_over_late(patch):
    tamper(patch, wire.StoredPairs, lambda p: structs.replace(p, deliver_by=p.deliver_by + SECOND))


def overstate_the_bound(patch):
    tamper(patch, wire.StoredPairs, lambda p: structs.replace(p, born=[t + MS for t in p.born]))


def discard_a_committed_half(patch):
    def take(original, end, order, commit, now):
        original(end, order, commit, now)
        if end.leads:
            end.memory.drop(commit.attempts)

    wrap(patch, End, "take", take)


def swap_two_pairs(patch):
    def swapped(values):
        return [*values[1::-1], *values[2:]]

    def swap(pairs):
        return structs.replace(pairs, seqs=swapped(pairs.seqs), bells=swapped(pairs.bells))

    tamper(patch, wire.StoredPairs, swap, nodes="b")


def assume_the_label(patch):
    """Both ends agree, so only the truth can tell."""
    tamper(patch, wire.StoredPairs, lambda p: structs.replace(p, bells=[0] * len(p.bells)))


def flip_an_outcome(patch):
    def flip(pairs):
        return structs.replace(pairs, outcomes=[1 - pairs.outcomes[0], *pairs.outcomes[1:]])

    tamper(patch, wire.MeasuredPairs, flip, nodes="b")


def drift_by_one_herald(patch):
    """One end's queue has slipped, so it files pairs that belong to a neighbouring order."""

    def slip(pairs):
        return structs.replace(pairs, seqs=[seq + 1 for seq in pairs.seqs])

    tamper(patch, wire.MeasuredPairs, slip, nodes="b")


def withhold(patch, unwanted):
    def next_event(original, session):
        event = original(session)
        return next_event(original, session) if unwanted(event) else event

    wrap(patch, Session, "next_event", next_event)


def hide_lost_pairs(patch):
    withhold(patch, lambda event: isinstance(event, events.PairsReported) and event.block.lost)


def never_tell_of_voids(patch):
    def send(original, connection, event):
        if not isinstance(event, wire.Void):
            original(connection, event)

    wrap(patch, Connection, "send", send)


def drop_the_outcome(patch):
    withhold(patch, lambda event: isinstance(event, events.OrderEnded) and event.order.holding)


def give_up_after_the_deadline(patch):
    patch.setattr(Terms, "verdict_margin_ns", property(lambda terms: -MS))


def complete_without_the_receiver(patch):
    def send(original, connection, event):
        original(connection, event)
        if isinstance(event, wire.StoredPairs):
            original(connection, wire.Complete(event.order, event.position + len(event.seqs)))

    wrap(patch, Connection, "send", send)


def starve_key_orders(patch):
    def arm(original, attempts, decision, *times):
        decision.shares = []
        original(attempts, decision, *times)

    wrap(patch, Attempts, "arm", arm)


def overstate_chances(patch):
    """Admit whatever has any chance, and call it nearly sure."""

    def reckless(job, name, flow, weight, terms, *rest, **more):
        return job(name, flow, weight, structs.replace(terms, confidence=0), *rest, **more)

    wrap(patch, queue, "Job", reckless)
    wrap(patch, queue, "Record", lambda record, ticket, chance, *rest: record(ticket, 0.99, *rest))


def play(run):
    cluster = Cluster([LINK], seed=1)
    run(cluster)
    cluster.finish(SETTLE_S)
    return cluster.audit()


@pytest.mark.parametrize(
    ("defect", "run", "kind"),
    [
        (reuse_an_epoch, all_disks_emptied, Kind.PAIR_ID_REUSED),
        (assume_the_label, sensing, Kind.WRONG_LABEL),
        (flip_an_outcome, key_stream, Kind.WRONG_MEASUREMENT),
        (drift_by_one_herald, two_key_streams, Kind.PAIR_IN_TWO_ORDERS),
        (hide_lost_pairs, slow_receiver, Kind.UNREPORTED_PAIR),
        (never_tell_of_voids, slow_receiver, Kind.VOID_NOT_TOLD),
        (hand_over_late, slow_receiver, Kind.BELOW_MINIMUM),
        (discard_a_committed_half, sensing, Kind.BELOW_MINIMUM),
        (overstate_the_bound, sensing, Kind.BELOW_CLAIMED_BOUND),
        (skip_the_sync, power_cut_at_both_ends, Kind.ORDER_FORGOTTEN),
        (drop_the_outcome, sensing, Kind.NO_OUTCOME),
        (give_up_after_the_deadline, requester_s_node_dies, Kind.LATE_OUTCOME),
        (complete_without_the_receiver, slow_receiver, Kind.FALSE_FULFILMENT),
        (swap_two_pairs, sensing, Kind.OUT_OF_ORDER),
        (starve_key_orders, key_stream, Kind.STANDSTILL),
        (starve_key_orders, key_order_beside_sensing, Kind.STANDSTILL),
        (overstate_chances, overload, Kind.CHANCES_OVERSTATED),
    ],
    ids=lambda value: getattr(value, "__name__", None),
)
def test_the_audit_catches(defect, run, kind, monkeypatch):
    intact = play(run)
    assert (intact.violations, intact.unverified) == ([], {})
    defect(monkeypatch)
    assert kind in {violation.kind for violation in play(run).violations}
