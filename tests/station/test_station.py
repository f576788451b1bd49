"""The heralding protocol, as two nodes see it over their channels."""

import pytest
from msgspec.structs import replace

from entlink.hardware.device import Release, Rule
from entlink.lab.audit.records import Born
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, SECOND
from entlink.policy import admission, standing_admission
from entlink.station.station import REMEMBERED_GRANTS
from entlink.wire.channel import Pace
from entlink.wire.station_messages import (
    BatchMeasured,
    Counted,
    Dropped,
    Herald,
    LinkHealth,
    Withdraw,
)
from tests.support.midpoint import ENDS, FOLLOWER, HOUR, LEAD, Rig, recipe, stream

ONE_BY_ONE = recipe(batch=1)


def attempting(**hardware):
    rig = Rig(**hardware)
    rig.command(Rule(HOUR))
    return rig


def bound_after(rig, arm=None, duration_ns=SECOND):
    rig.run(duration_ns)
    return len(rig.halves(arm))


def count_of(rig, arm, end=LEAD):
    rig.send("station", end, Withdraw(arm.grant.stamp, asks_count=True))
    return rig.messages(Counted, end)[-1].count


@pytest.mark.parametrize("first", ENDS)
def test_a_grant_is_bound_only_once_both_ends_have_armed_it_and_both_hear_the_same(first):
    rig = attempting()
    arm = rig.arm(rig.grant(3), [first, first])
    assert bound_after(rig) == 0
    rig.arm(arm, [1 - first])
    assert bound_after(rig) == 3
    assert rig.messages(Herald, LEAD) == rig.messages(Herald, FOLLOWER)


def test_arms_that_differ_bind_nothing():
    rig = attempting()
    arm = rig.arm(rig.grant(3), [LEAD])
    rig.arm(replace(arm, grant=replace(arm.grant, seq=99)), [FOLLOWER])
    assert bound_after(rig) == 0


def test_each_position_is_bound_once_even_if_both_ends_arm_again():
    rig = Rig()
    arm = rig.order(3, ONE_BY_ONE)
    rig.next_herald(arm)
    for _ in range(2):
        rig.arm(arm)
        assert bound_after(rig) == 3
    assert [(born.seq, born.bell) for born in rig.records(Born)] == [(1, 0), (2, 1), (3, 2)]


def test_two_runs_of_the_station_cannot_each_use_an_ends_one_arm():
    rig = attempting()
    arm = rig.arm(rig.grant(3), [LEAD])
    rig.start()
    rig.begin()
    rig.command(Rule(HOUR))
    rig.arm(arm, [FOLLOWER])
    assert bound_after(rig) == 0


@pytest.mark.parametrize("end", ENDS)
def test_a_new_session_voids_all_arms_but_not_their_counts(end):
    rig = Rig(qubits=2, emitters=2)
    arm, half_armed = rig.order(3, ONE_BY_ONE), rig.arm(rig.grant(1), [end])
    assert bound_after(rig) == 2
    rig.redial("station", end)
    rig.arm(half_armed, [1 - end])
    rig.command(Release(rig.halves(), True))
    assert bound_after(rig) == 2
    assert (count_of(rig, arm, end), count_of(rig, half_armed, end)) == (2, 0)


@pytest.mark.parametrize("end", ENDS)
def test_either_end_can_withdraw_a_grant_and_learn_how_far_it_got(end):
    rig = Rig()
    arm, following = rig.order(5, ONE_BY_ONE), rig.order(2)
    rig.next_herald(arm)
    assert count_of(rig, arm, end) == 1
    assert (bound_after(rig, arm), len(rig.halves(following))) == (1, 2)
    assert (count_of(rig, following, end), count_of(rig, rig.grant(1), end)) == (2, None)


def test_a_grant_that_was_withdrawn_half_armed_is_never_bound():
    rig = attempting()
    arm = rig.arm(rig.grant(1), [LEAD])
    assert count_of(rig, arm, FOLLOWER) == 0
    rig.arm(arm)
    assert bound_after(rig) == 0


def test_grants_are_served_by_rank_and_then_by_age():
    rig = Rig()
    arms = [rig.arm(rig.grant(2, rank=rank)) for rank in (5, 3, 9, 3)]
    rig.command(Rule(HOUR))
    rig.run(SECOND)
    assert [h.stamp for h in rig.messages(Herald)] == [arms[n].grant.stamp for n in (1, 3, 0, 2)]
    assert rig.halves() == sorted(rig.halves())


def test_a_grant_keeps_its_place_however_many_others_pass_it():
    rig = Rig()
    patient = rig.order(8, rank=1)
    for _ in range(REMEMBERED_GRANTS + 10):
        rig.command(Release(rig.next_herald(rig.order(1)).halves, True))
    assert bound_after(rig, patient) == 8


def test_a_new_session_loses_the_count_of_no_grant_that_a_link_can_have_open():
    rig = Rig()
    rig.impair(lit=False)
    arms = [rig.order(1) for _ in range(3 * (admission.PLACES + standing_admission.PLACES))]
    rig.redial("station", LEAD)
    assert [count_of(rig, arm) for arm in (arms[0], arms[-1])] == [0, 0]


def test_an_expired_grant_gives_way_at_once():
    rig = Rig()
    hopeless, following = rig.order(9, for_ns=130 * MS), rig.order(2)
    assert rig.next_herald(following).bound_at == hopeless.slot.expires
    assert count_of(rig, hopeless) == 0


def test_a_grant_is_bound_only_in_its_own_epoch():
    rig = Rig()
    old = rig.grant(1)
    rig.new_epoch()
    rig.command(Rule(HOUR))
    rig.arm(old)
    assert bound_after(rig) == 0


def test_an_urgent_arm_is_answered_at_once_although_no_pair_is_ready():
    rig = Rig()
    rig.send("station", LEAD, rig.grant(1), Pace.URGENT)
    assert not rig.channels["station", LEAD].backlog


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_a_herald_with_time_to_spare_is_repeated_only_if_its_hold_ends_in_silence(is_acknowledged):
    rig = Rig()
    rig.command(Rule(HOUR))
    herald = rig.next_herald(rig.arm(replace(rig.grant(1), hold_ns=5 * MS)))
    ends = [rig.channels["station", end] for end in ENDS]
    heard_at = [end.heard_at for end in ends]
    rig.run(6 * MS)
    for end in ends if is_acknowledged else ():
        end.acknowledge()
    rig.run(3 * MS)
    assert not herald.is_urgent
    assert ([end.heard_at for end in ends] == heard_at) == is_acknowledged


def test_only_the_last_acknowledgement_of_a_herald_needs_a_turn():
    rig, needs_turn = attempting(), []
    rig.next_herald(rig.arm(replace(rig.grant(1), hold_ns=5 * MS)))
    for end in ENDS:
        rig.channels["station", end].acknowledge()
        rig.channels["station", end].transmit(rig.now, sent := [])
        needs_turn.append(rig.midpoint.datagram_received(sent[0][1], rig.now, rig.now))
    assert needs_turn == [False, True]


def test_the_station_asks_for_an_arm_whose_datagrams_were_lost():
    rig = attempting()
    arm, follower = rig.arm(rig.grant(1), [LEAD]), rig.channels["station", FOLLOWER]
    follower.send(arm, Pace.TWICE)
    follower.transmit(rig.now, [])
    assert bound_after(rig, arm, 20 * MS) == 1


@pytest.mark.parametrize("margin_ms", [0, 10])
def test_a_set_is_bound_whole_with_its_margin_and_t_precedes_every_reset(margin_ms):
    rig = Rig(emitters=8, success_prob=3e-4)
    how = recipe(40 * MS, margin_ns=margin_ms * MS, grace_ns=MS, patience_ns=40 * MS)
    margins = []
    for _ in range(60):
        herald = rig.next_herald(rig.order(6, how))
        assert len(herald.halves) == 6
        assert herald.limit == herald.halves[0] + 40 * MS
        margins.append(herald.limit - herald.bound_at)
        rig.command(Release(herald.halves, True))
    assert margin_ms * MS <= min(margins) < (margin_ms + 2) * MS


@pytest.mark.parametrize("cutoffs_ms", [(20, 81), (81, 0, 20), (81, 20, 81)])
def test_t_precedes_every_reset_whatever_rules_ran_while_the_station_was_late(cutoffs_ms):
    rig, how = Rig(km=0, qubits=20), recipe(80 * MS, grace_ns=MS)
    for cutoff_ms in cutoffs_ms:
        rig.unseen(Rule(cutoff_ms * MS))
        rig.now += 5 * MS
    herald = rig.next_herald(rig.arm(rig.grant(7, how)))
    rig.run(herald.limit + MS - 1 - rig.link_now)
    assert rig.occupied() == (7, 7)


def test_pairs_that_would_block_the_memory_are_dropped_though_the_station_never_saw_their_rule():
    rig = Rig()
    rig.unseen(Rule(HOUR))
    rig.now += 100 * MS
    rig.unseen(Rule())
    rig.exchange()
    assert [len(rig.messages(Dropped, end)) for end in ENDS] == [1, 1]


def test_t_is_never_far_off_however_long_pairs_last():
    herald = Rig().fill(2)
    assert herald.limit == herald.bound_at + HANDOVER_LIMIT_NS


@pytest.mark.parametrize(("too_old", "passed_over"), [(0, 0), (2, 2), (7, 5)])
def test_with_pairs_to_spare_a_grant_takes_the_oldest_that_are_fresh(too_old, passed_over):
    twin, rig = attempting(), attempting()
    for each in (twin, rig):
        each.run(SECOND)
    halves = twin.next_herald(twin.order(8)).halves
    herald = rig.next_herald(rig.order(3, recipe(fresh_ns=rig.link_now - halves[too_old])))
    assert herald.halves == halves[passed_over : passed_over + 3]
    assert herald.spare == 5 - passed_over


def test_pairs_share_a_herald_up_to_the_batch_or_the_patience():
    rig = Rig(qubits=7)
    rig.order(9, recipe(batch=3, patience_ns=200 * MS))
    rig.run(SECOND)
    heralds = rig.messages(Herald)
    assert [len(herald.halves) for herald in heralds] == [3, 3, 1]
    assert heralds[-1].bound_at == heralds[-1].halves[0] + 200 * MS


def test_measured_pairs_are_numbered_afresh_in_each_epoch_and_only_the_lead_hears_of_them():
    rig = Rig()
    for _ in range(2):
        rig.measure(stream(1, until=2, batch_ns=0))
        rig.run(SECOND)
        rig.new_epoch()
    assert [batch.seq for batch in rig.messages(BatchMeasured)] == [1, 2, 1, 2]
    assert rig.messages(BatchMeasured, FOLLOWER) == []


def test_the_lead_hears_of_the_light_at_each_session_and_change():
    rig = Rig()
    rig.received.clear()
    rig.impair(lit=False)
    rig.order(3)
    assert bound_after(rig) == 0
    rig.impair(lit=True)
    assert bound_after(rig) == 3
    rig.redial("station", LEAD)
    assert [light.lit for light in rig.messages(LinkHealth)] == [False, True, True]


@pytest.mark.parametrize("discards", [False, True])
def test_a_failed_orders_halves_pass_to_the_next_unless_its_slot_discards_them(discards):
    rig = Rig(qubits=8)
    arm = rig.grant(9, for_ns=SECOND)
    rig.command(Rule(HOUR))
    rig.arm(replace(arm, slot=replace(arm.slot, discards=discards)))
    following = rig.order(1)
    rig.run(2 * SECOND)
    assert bool(rig.messages(Dropped)) == discards
    assert len(rig.halves(following)) == (not discards)
