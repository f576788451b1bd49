"""Each end's device knows only what its own node tells it, and when that arrives."""

import math
from itertools import pairwise

import pytest

from entlink.hardware.device import (
    MAX_BATCH,
    Begin,
    Discard,
    Keep,
    Measure,
    Outcomes,
    Release,
    Rotate,
    Rule,
    Streams,
)
from entlink.lab.audit.records import HalvesEnded
from entlink.model.physics import Basis, X, Z
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.wire.station_messages import BatchMeasured
from tests.support.midpoint import ENDS, FOLLOWER, HOUR, LEAD, Rig, recipe, stream

BRIEF = recipe(30 * MS, grace_ns=2 * MS)


def resets(rig, node):
    """On the link's clock, by attempt time."""
    rig.occupied()
    offset = rig.link_now - rig.now
    return {
        born + offset: record.t + offset
        for record in rig.records(HalvesEnded)
        for born in record.born
        if record.node == node and not record.by_application
    }


@pytest.mark.parametrize("late_ns", [-US, US, NEVER], ids=["in time", "late", "lost"])
def test_a_herald_pins_nothing_and_each_end_keeps_its_own_half(late_ns):
    rig = Rig()
    (half,) = rig.next_herald(rig.order(1, BRIEF)).halves
    keep, reset_at = Keep([half], half + SECOND), half + BRIEF.cutoff_ns
    rig.command(keep, [LEAD])
    if late_ns < NEVER:
        rig.run(reset_at + late_ns - rig.link_now)
        rig.command(keep, [FOLLOWER])
    rig.run(2 * SECOND)
    assert resets(rig, "a") == {half: keep.until}
    assert resets(rig, "b") == {half: keep.until if late_ns < 0 else reset_at}


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize(
    "astray", [Rule(), Rule(31 * MS), Rule(BRIEF.cutoff_ns, shared=1), Begin(1, 7, [], 0)]
)
def test_no_pair_comes_while_the_ends_rules_differ(end, astray):
    rig = Rig()
    arm = rig.order(3, BRIEF)
    rig.command(astray, [end])
    rig.run(SECOND)
    assert rig.halves() == []
    agreed_at = rig.link_now
    rig.begin()
    rig.command(Rule(BRIEF.cutoff_ns))
    assert min(rig.next_herald(arm).halves) > agreed_at


def test_no_pair_is_measured_while_the_ends_streams_differ():
    rig = Rig()
    rig.measure(stream(1, until=5))
    rig.command(Streams((stream(1, until=6),), [(Z,)]), [LEAD])
    rig.run(SECOND)
    assert rig.count(1) == 0
    rig.command(Streams((stream(1, until=6),), [(X,)]), [FOLLOWER])
    rig.run(SECOND)
    assert rig.count(1) == 6


def test_begin_shortens_only_this_ends_timers_and_spares_the_halves_it_names():
    rig = Rig()
    spared, soon, other = rig.fill(3).halves
    rig.command(Keep([soon], rig.link_now + MS))
    began_at = rig.link_now
    rig.begin([spared], within_ns=200 * MS, ends=[LEAD])
    rig.run(SECOND)
    assert resets(rig, "a") == {soon: began_at + MS, other: began_at + 200 * MS}
    assert resets(rig, "b") == {soon: began_at + MS}


def test_discard_spares_halves_that_were_kept_or_are_newer():
    rig = Rig()
    kept, old, _ = rig.next_herald(rig.order(3)).halves
    rig.command(Keep([kept], rig.link_now + HOUR))
    rig.command(Discard(old), [FOLLOWER])
    assert (resets(rig, "a"), resets(rig, "b")) == ({}, {old: rig.link_now})


def test_dropped_halves_block_their_qubits_until_both_ends_have_discarded_them():
    rig = Rig(success_prob=0.1)
    rig.command(Rule(HOUR))
    rig.run(SECOND)
    arm = rig.order(1, BRIEF)
    for end in ENDS:
        rig.run(SECOND)
        assert rig.halves() == []
        rig.command(Discard(rig.link_now), [end])
    assert len(rig.next_herald(arm).halves) == 1


def test_a_stale_command_cannot_hit_a_qubits_next_occupant():
    rig = Rig(qubits=1, emitters=1)
    (old,) = rig.fill(1).halves
    rig.command(Release([old], False))
    rig.fill(1)
    rig.command(Release([old, old], False))
    rig.command(Keep([old], 0))
    assert rig.operate(LEAD, [Rotate(old, "x", 1), Measure(old, Z)]) == [None, None]
    assert rig.occupied() == (1, 1)
    assert len(rig.records(HalvesEnded)) == 2


def order_of_service(rig):
    return [(m.stream, len(m.bells)) for m in rig.messages(BatchMeasured)]


def test_successes_go_to_the_first_streams_then_to_the_shared_ones_then_to_memory():
    rig = Rig()
    arm = rig.arm(rig.grant(2))
    streams = stream(1, 3, weight=0), stream(2, 4, weight=0), stream(3, 9, weight=0), stream(4)
    rig.measure(*streams, rule=Rule(HOUR, first=2, shared=5))
    halves = rig.next_herald(arm).halves
    rig.run(SECOND)
    assert order_of_service(rig) == [(1, 3), (2, 4), (4, 5)]
    assert max(batch.first_at for batch in rig.messages(BatchMeasured)) < halves[0]


@pytest.mark.parametrize(("second", "total"), [(8, 10), (7, 5)])
def test_rules_with_one_account_pay_their_toll_once(second, total):
    rig = Rig()
    for account in (7, second):
        rig.measure(stream(1), rule=Rule(shared=5, account=account))
        rig.run(SECOND)
        rig.command(Rule())
    assert rig.count(1) == total


def test_streams_share_by_weight_even_if_the_table_keeps_changing():
    rig = Rig()
    for until in range(1000, 1600):
        rig.measure(stream(1, until, 9, batch_ns=0), stream(2, until, 1, batch_ns=0))
        rig.run(2 * MS)
    turns = [batch.seq for batch in rig.messages(BatchMeasured) if batch.stream == 2]
    assert len(turns) > 30
    assert {later - earlier for earlier, later in pairwise(turns)} == {10}


@pytest.mark.parametrize(
    "interruption",
    [
        lambda rig: rig.measure(),
        lambda rig: rig.measure(stream(1, until=1, batch_ns=NEVER)),
        lambda rig: rig.measure(stream(1, batch_ns=NEVER), bases=((Z,), ())),
        lambda rig: rig.measure(stream(1, batch_ns=NEVER), bases=((Z,), (X,))),
        lambda rig: rig.new_epoch(),
    ],
    ids=["dropped", "cut short", "bases forgotten", "bases changed", "new epoch"],
)
def test_an_interrupted_stream_closes_its_batch(interruption):
    rig = Rig()
    rig.measure(stream(1, batch_ns=NEVER))
    rig.run(100 * MS)
    assert rig.readings() == []
    interruption(rig)
    rig.run(MS)
    assert len(rig.messages(BatchMeasured)) == 1
    assert len(rig.readings()) > 10


def test_a_batch_closes_by_age():
    rig = Rig(km=0)
    rig.measure(stream(1, batch_ns=30 * MS))
    rig.run(SECOND)
    ages = [
        at - m.first_at for at, *_, m in rig.received if isinstance(m, BatchMeasured | Outcomes)
    ]
    assert len(ages) > 60
    assert set(ages) == {30 * MS}


def test_a_batch_closes_when_it_is_full():
    rig = Rig(success_prob=0.5)
    rig.measure(stream(1, until=2 * MAX_BATCH + 7, batch_ns=SECOND))
    rig.run(100 * MS)
    assert order_of_service(rig) == [(1, MAX_BATCH), (1, MAX_BATCH), (1, 7)]


@pytest.mark.parametrize(
    "bases",
    [
        [],
        [()],
        [(Basis(math.nan),)],
        [(Basis(0, math.inf),)],
        [(Basis(weight=0),)],
        [(Basis(weight=math.nan),)],
        [(Basis(weight=-1), Z)],
        [(Z,) * 300],
    ],
)
def test_a_stream_without_usable_bases_gets_nothing_and_holds_up_no_other(bases):
    rig, streams = Rig(), (stream(1, until=5), stream(2))
    rig.measure(*streams)
    rig.command(Streams(streams, [(Z,), *bases]), [LEAD])
    rig.run(SECOND)
    assert order_of_service(rig) == [(1, 5)]


def test_an_action_with_a_senseless_angle_does_nothing():
    rig = Rig()
    (half,) = rig.fill(1).halves
    actions = [Rotate(half, "x", math.inf), Measure(half, Basis(math.nan))]
    assert rig.operate(LEAD, actions, corrections={half: 99, 5: 1}) == [None, None]
    assert rig.occupied() == (1, 1)
