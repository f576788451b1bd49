"""Break the shipped node or client on purpose, and see the audit catch it.

Each run is played twice on the virtual cluster, with one seed: intact, when the audit must be
silent, and with a defect patched in from here. The product has no switch for any of them.
"""

import pytest
from msgspec import structs

from entlink.client import events
from entlink.hardware.device import Discard, Kept, Rotate
from entlink.lab.audit import records
from entlink.lab.audit.report import Kind
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.draw import PERFECT_DECAY_MS
from entlink.link.end import End
from entlink.link.hardware.grants import Grants
from entlink.link.hardware.heralds import Heralds
from entlink.link.hardware.operations import Operations
from entlink.link.hardware.qubits import Qubits
from entlink.link.lead import admissions, epochs
from entlink.link.lead.lead import Lead
from entlink.link.lead.streams import MeasuredStreams
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.node.connection import ClientConnection
from entlink.simulator import device
from entlink.simulator.memory import Memory
from entlink.simulator.nature import Nature
from entlink.station.station import Station
from entlink.storage.ledger import DiskLedger
from entlink.wire import client_messages as wire
from entlink.wire.records import GrantClosed
from tests.support.defects import tamper, withhold, wrap
from tests.support.virtual import delivered, recorded

LINK = Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 690)  # 80 ms above 0.9
SENSING = Terms("keep", 4, 0.9, 200, together=True, hold_ms=5)
SINGLY = Terms("keep", 300, 0.9, 10_000, hold_ms=1)
"""More than one grant has."""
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


def used_later(cluster):
    terms = structs.replace(SENSING, hold_ms=40, use_within_ms=40, confidence=0)
    for pairs in (4, 8) * 10:
        cluster.app("a").order("b", structs.replace(terms, pairs=pairs))
        cluster.run(0.3)


def used_later_by_a_slow_receiver(cluster):
    """The requester never frees its own halves."""
    cluster.app("a").habits = Habits(hoard=1)
    cluster.app("b").habits = Habits(dawdle=1, dawdle_ns=60 * MS)
    used_later(cluster)


def all_disks_emptied(cluster):
    sensing(cluster)
    for _ in range(3):  # A start takes one epoch or two, as the parts happen to meet.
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


def long_holds(cluster):
    cluster.app("a").order("b", structs.replace(SENSING, hold_ms=500))
    cluster.run(1)


def power_cut_in_a_regrant(cluster):
    """The disks are full, and only the receiver's end would get to hand anything over."""
    cluster.app("a").order("b", SINGLY)
    cluster.run_until(lambda: delivered(cluster, "a"))
    cluster.inject("disk_full", "*", for_s=3)
    cluster.run_until(lambda: len(delivered(cluster, "a")) == 256)
    cluster.run(0.015)
    cluster.inject("cut", "*>a", for_s=0.2)
    cluster.run(0.15)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(12)


def follower_never_arms(cluster):
    """It has the grant on its disk, but does not hear that the lead has too."""
    cluster.inject("disk_slow", "a", for_s=60, value=3)
    sensing(cluster)  # Only a lead that knows its disk to be slow sends a grant before its sync.
    cluster.app("a").order("b", SINGLY)
    cluster.run(0.002)
    cluster.inject("cut", "*>b", for_s=0.2)
    cluster.run(0.15)
    cluster.inject("rekey", "b", for_s=0)
    cluster.run(5)


def cancels_with_heralds_on_their_way(cluster):
    cluster.inject("delay", "*", for_s=60, value=15)
    for _ in range(5):
        order = cluster.app("a").order("b", structs.replace(SINGLY, min_fidelity=0.7))
        cluster.run(0.3)
        cluster.app("a").cancel(order)
        cluster.run(0.3)
    cluster.run(60)


def follower_dies_in_a_grant(cluster):
    cluster.app("a").order("b", SINGLY)
    cluster.run_until(lambda: recorded(cluster, records.Stored))
    cluster.inject("kill", "b", for_s=0.2)
    cluster.run(5)


# The defects


def reuse_an_epoch(patch):
    """Epochs are only counted, so empty disks start again from the same one."""
    wrap(patch, epochs, "Epoch", lambda epoch, number, nonce, *rest: epoch(number, 7, *rest))


def skip_the_sync(patch):
    wrap(patch, DiskLedger, "begin_sync", lambda begin, ledger: begin(ledger) and (lambda: None))


def hand_over_late(patch):
    tamper(patch, wire.StoredPairs, lambda p: structs.replace(p, deliver_by=p.deliver_by + SECOND))


def ignore_the_time_of_use(patch):
    def plain(job, flow, weight, terms, *rest):
        return job(flow, weight, structs.replace(terms, use_within_ms=None), *rest)

    wrap(patch, admissions, "Job", plain)
    patch.setattr(Terms, "min_at_delivery", lambda terms, _: terms.min_fidelity)


def reclaim_too_soon_for_use(patch):
    def reclaim(original, qubits, hold, now):
        hold.heard_there_at = 0
        original(qubits, hold, now)

    wrap(patch, Qubits, "reclaim", reclaim)


def overstate_the_bound(patch):
    tamper(patch, wire.StoredPairs, lambda p: structs.replace(p, born=[t + MS for t in p.born]))


def discard_a_bound_half(patch):
    def hold(original, qubits, order, grant, end, herald, *rest):
        qubits._commands.release(herald.halves[:1], by_application=False)
        return original(qubits, order, grant, end, herald, *rest)

    wrap(patch, Qubits, "hold", hold)


def let_a_discard_overtake_its_herald(patch):
    def keep(original, waiting, herald, *args):
        waiting._device.send(Discard(herald.bound_at))
        original(waiting, herald, *args)

    wrap(patch, Heralds, "keep", keep)
    patch.setattr(device, "Kept", lambda first, _: Kept(first, True))


def never_keep(patch):
    patch.setattr(Nature, "keep", lambda *_: None)


def arm_before_the_sync(patch):
    def opened(original, end, order, slot, now):
        original(end, order, slot, now)
        if slot:
            end.grants.arm(order.record.grant.stamp)

    wrap(patch, End, "opened", opened)


def bind_on_one_arm(patch):
    def arm(original, station, end, *args):
        for each in (0, 1) * (end == 0):
            original(station, each, *args)

    wrap(patch, Station, "_arm", arm)


def hand_over_after_a_fence(patch):
    fenced = {}

    def fence(original, grants, order):
        before = dict(grants.queue)
        is_fenced = original(grants, order)
        if is_fenced and order.side:
            fenced[grants] = before
        return is_fenced

    def heralded(original, grants, herald):
        if late := fenced.get(grants, {}).get(herald.stamp):
            late.order.heralded += len(herald.halves)
            return late.order, late.grant
        return original(grants, herald)

    wrap(patch, Grants, "fence", fence)
    wrap(patch, Grants, "heralded", heralded)
    wrap(
        patch, End, "_take_herald", lambda take, end, herald, _, *rest: take(end, herald, 0, *rest)
    )


def misstate_closings(patch, change):
    """`change` gets the closing, and the grant that it closes."""

    def decide(original, lead, fact):
        if isinstance(fact, GrantClosed):
            fact = change(fact, lead._end.book.open[fact.name].record.grant)
        original(lead, fact)

    wrap(patch, Lead, "_decide", decide)


def close_too_low(patch):
    misstate_closings(patch, lambda closed, grant: structs.replace(closed, ceiling=grant.position))


def doubt_without_cause(patch):
    misstate_closings(patch, lambda c, grant: structs.replace(c, ceiling=grant.end, in_doubt=True))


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


def hide_lost_pairs(patch):
    withhold(patch, lambda event: isinstance(event, events.PairsReported) and event.block.lost)


def never_tell_of_voids(patch):
    def send(original, connection, event):
        if not isinstance(event, wire.Void):
            original(connection, event)

    wrap(patch, ClientConnection, "send", send)


def drop_the_outcome(patch):
    withhold(patch, lambda event: isinstance(event, events.OrderEnded) and event.order.holding)


def give_up_after_the_deadline(patch):
    patch.setattr(Terms, "verdict_margin_ns", property(lambda terms: -MS))


def complete_without_the_receiver(patch):
    def send(original, connection, event):
        original(connection, event)
        if isinstance(event, wire.StoredPairs):
            original(connection, wire.Complete(event.order, event.position + len(event.seqs)))

    wrap(patch, ClientConnection, "send", send)


def starve_key_orders(patch):
    patch.setattr(MeasuredStreams, "_publish", lambda *_: None)


def overstate_chances(patch):
    """Admit whatever has any chance, and call it nearly sure."""

    def reckless(job, flow, weight, terms, *rest):
        return job(flow, weight, structs.replace(terms, confidence=0), *rest)

    def boastful(record, ticket, chance, *rest, **more):
        return record(ticket, 0.99, *rest, **more)

    wrap(patch, admissions, "Job", reckless)
    wrap(patch, admissions, "Record", boastful)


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
        (ignore_the_time_of_use, used_later, Kind.BELOW_MINIMUM_AT_USE),
        (reclaim_too_soon_for_use, used_later_by_a_slow_receiver, Kind.BELOW_MINIMUM_AT_USE),
        (arm_before_the_sync, power_cut_in_a_regrant, Kind.UNREPORTED_PAIR),
        (bind_on_one_arm, follower_never_arms, Kind.UNREPORTED_PAIR),
        (hand_over_after_a_fence, cancels_with_heralds_on_their_way, Kind.UNREPORTED_PAIR),
        (close_too_low, follower_dies_in_a_grant, Kind.UNREPORTED_PAIR),
        (doubt_without_cause, follower_dies_in_a_grant, Kind.PAIR_NEVER_MADE),
        (discard_a_bound_half, sensing, Kind.BELOW_MINIMUM),
        (let_a_discard_overtake_its_herald, sensing, Kind.BELOW_MINIMUM),
        (never_keep, long_holds, Kind.RESET_WITHIN_HOLD),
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


def found_in_readings(link, habits, rounds=1):
    cluster = Cluster([link], seed=1)
    for node in "ab":
        cluster.app(node).habits = habits
    for _ in range(rounds):
        sensing(cluster)
    assert len(cluster.app("a").notebook.flipped_bits) >= 20
    cluster.finish()
    return {violation.kind for violation in cluster.audit().violations}


@pytest.mark.parametrize("times", [0, 1, 2])
@pytest.mark.parametrize(
    ("link", "habits", "rounds"),
    [
        (structs.replace(LINK, fidelity=1, decay_ms=PERFECT_DECAY_MS), Habits(measure=1), 1),
        (LINK, Habits(measure=1), 2),
    ],
)
def test_a_label_that_is_not_corrected_exactly_once(link, habits, rounds, times, monkeypatch):
    """Only outcomes can show it. Each half is acted on twice."""

    def half_for(original, operations, pair, operation, command):
        for hold in operation.holds if times == 2 else ():
            hold.corrected = frozenset()
        half = original(operations, pair, operation, command)
        if times == 0:
            command.corrections.clear()
        return half

    wrap(monkeypatch, Operations, "_half_for", half_for)
    assert found_in_readings(link, habits, rounds) == ({Kind.WRONG_PARITY} if times != 1 else set())


def test_stored_qubits_whose_outcomes_are_inverted_at_both_ends(monkeypatch):
    """Their parities stay right."""

    def act(original, memory, end, action, now):
        result = original(memory, end, action, now)
        return result if isinstance(action, Rotate) else result ^ 1

    wrap(monkeypatch, Memory, "act", act)
    assert found_in_readings(LINK, Habits(measure=1)) == {Kind.WRONG_MEASUREMENT}


def test_a_half_that_loses_its_label_on_its_way_into_the_processor(monkeypatch):
    def leave(original, memory, end, at, now):
        memory.pairs[at].bell = 3
        return original(memory, end, at, now)

    assert found_in_readings(LINK, Habits(compute=1), 6) == set()
    wrap(monkeypatch, Memory, "_leave", leave)
    assert found_in_readings(LINK, Habits(compute=1), 6) == {Kind.WRONG_PARITY}
