"""The heralding protocol, as two nodes see it over their channels."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from entlink.audit.records import MeasuredBatch
from entlink.model.physics import Z
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.device_messages import Begin, Outcomes, Release, SetBases
from entlink.wire.station_messages import MAX_BATCH, Light, Measured, Stored
from tests.support.midpoint import ENDS, FOLLOWER, LEAD, MANY, Rig, stream


def heralds_after(rig, duration_ns=SECOND):
    rig.run(duration_ns)
    return len(rig.heralds())


def test_nothing_is_attempted_until_both_ends_arm_the_same_plan():
    rig = Rig()
    plan = rig.arm(rig.plan(3), [LEAD])
    assert heralds_after(rig) == 0
    rig.arm(replace(plan, keep_until=4), [FOLLOWER])
    assert heralds_after(rig) == 0
    rig.arm(rig.plan(3))
    assert heralds_after(rig) == 3
    assert [herald.seq for herald in rig.heralds()] == [1, 2, 3]
    assert rig.messages(object, FOLLOWER) == []


def test_the_newest_common_plan_runs_while_one_end_is_ahead():
    rig = Rig()
    plans = [rig.arm(rig.plan(count), [LEAD]) for count in (1, 2, 3, 4, 5)]
    for index in (0, 2, 4):
        rig.arm(plans[index], [FOLLOWER])
        assert heralds_after(rig) == index + 1


def test_an_older_version_never_runs_again():
    rig = Rig()
    older, newer = rig.plan(5), rig.plan(1)
    rig.arm(newer)
    rig.arm(older)
    assert heralds_after(rig) == 1


@pytest.mark.parametrize("end", ENDS)
def test_a_new_session_voids_that_ends_arms(end):
    rig = Rig()
    plan = rig.arm(rig.plan(3))
    rig.redial("station", end)
    assert heralds_after(rig) == 0
    rig.arm(plan, [end])
    assert heralds_after(rig) == 3


@pytest.mark.parametrize("end", ENDS)
def test_both_devices_must_have_begun_the_epoch(end):
    rig = Rig()
    rig.command(Begin(rig.nonce + 1, []), [end])
    rig.arm(rig.plan(3))
    assert heralds_after(rig) == 0
    rig.command(Begin(rig.nonce, []), [end])
    assert heralds_after(rig) == 3


def test_numbers_restart_with_each_epoch_and_a_left_epoch_is_never_entered_again():
    rig = Rig()
    first = rig.arm(rig.plan(2))
    rig.run(SECOND)
    rig.new_epoch()
    assert [herald.seq for herald in rig.fill(2)] == [1, 2]
    rig.command(Begin(first.nonce, []))
    rig.arm(replace(first, version=99, keep_until=5))
    assert heralds_after(rig) == 4


def test_an_expired_plan_stops_the_attempts():
    rig = Rig()
    plan = rig.measure(stream(1), for_ns=100 * MS)
    rig.run(SECOND)
    assert rig.seqs(1)
    assert rig.records(MeasuredBatch)[-1].until - rig.now + rig.link_now < plan.expires


def test_the_lead_hears_of_the_light_at_each_session_and_change():
    rig = Rig()
    rig.midpoint.set_dark(True, rig.now)
    rig.arm(rig.plan(3))
    assert heralds_after(rig) == 0
    rig.midpoint.set_dark(False, rig.now)
    rig.exchange()
    assert heralds_after(rig) == 3
    rig.redial("station", LEAD)
    assert [light.lit for light in rig.messages(Light)] == [True, False, True, True]


def test_successes_go_to_urgent_streams_then_to_memory_then_to_the_rest():
    rig = Rig()
    rig.measure(stream(1, until=8, first_until=3), keep_until=2)
    rig.run(SECOND)
    assert [batch.seqs for batch in rig.messages(Measured)] == [[1, 2, 3], [6, 7, 8, 9, 10]]
    assert [herald.seq for herald in rig.heralds()] == [4, 5]


def test_streams_share_by_weight_even_if_the_plan_keeps_changing():
    rig = Rig()
    for _ in range(600):
        rig.measure(stream(1, weight=9), stream(2, weight=1))
        rig.run(2 * MS)
    rig.measure()
    rig.run(SECOND)
    assert len(rig.seqs(2)) > 30
    assert {later - earlier for earlier, later in pairwise(rig.seqs(2))} == {10}


def test_a_stream_needs_bases_at_both_ends():
    rig = Rig()
    rig.command(SetBases(1, (Z,)), [LEAD])
    rig.arm(rig.plan(streams=[stream(1, until=5, first_until=5)], keep_until=1))
    assert heralds_after(rig) == 1
    assert rig.seqs(1) == []
    rig.command(SetBases(1, (Z,)), [FOLLOWER])
    rig.run(SECOND)
    assert len(rig.seqs(1)) == 5


@pytest.mark.parametrize(("forgotten", "total"), [(False, 8), (True, 13)])
def test_a_stream_that_leaves_the_plan_keeps_its_count_while_it_has_bases(forgotten, total):
    rig = Rig()
    rig.measure(stream(1, until=5))
    rig.run(SECOND)
    rig.arm(rig.plan())
    if forgotten:
        rig.command(SetBases(1, ()))
    rig.measure(stream(1, until=8))
    rig.run(SECOND)
    assert len(rig.seqs(1)) == total


@pytest.mark.parametrize(
    "interruption",
    [
        lambda rig: rig.arm(rig.plan()),
        lambda rig: rig.measure(stream(1, until=1, batch_ns=NEVER)),
        lambda rig: rig.command(SetBases(1, ()), [FOLLOWER]),
        lambda rig: rig.new_epoch(),
    ],
    ids=["dropped", "cut short", "bases forgotten", "new epoch"],
)
def test_an_interrupted_stream_closes_its_batch(interruption):
    rig = Rig()
    rig.measure(stream(1, batch_ns=NEVER))
    rig.run(100 * MS)
    assert rig.readings() == []
    interruption(rig)
    rig.run(MS)
    assert len(rig.messages(Measured)) == 1
    assert len(rig.readings()) > 10


def test_a_batch_closes_by_age_and_its_outcomes_go_first():
    rig = Rig(km=0)
    rig.measure(stream(1, batch_ns=30 * MS))
    rig.received.clear()
    rig.run(SECOND)
    assert [type(message) for *_, message in rig.received[:3]] == [Outcomes, Outcomes, Measured]
    for at, *_, message in rig.received:
        assert at - rig.now + rig.link_now == message.first_at + 30 * MS


def test_a_batch_closes_when_it_is_full():
    rig = Rig(success_prob=0.5)
    rig.measure(stream(1, until=2 * MAX_BATCH + 7, batch_ns=SECOND))
    rig.run(100 * MS)
    assert [len(batch.seqs) for batch in rig.messages(Measured)] == [MAX_BATCH, MAX_BATCH, 7]


def report_sizes(rig):
    return [len(report.heralds) for report in rig.messages(Stored)]


def test_stored_pairs_are_reported_together_up_to_the_wanted_count_and_then_singly():
    rig = Rig(km=0)
    rig.arm(rig.plan(7), report_at=5, report_within_ns=SECOND)
    rig.run(SECOND)
    assert report_sizes(rig) == [5, 1, 1]


def test_a_herald_waits_no_longer_than_the_lead_allows():
    rig = Rig(qubits=3)
    rig.arm(rig.plan(MANY), report_at=MANY, report_within_ns=200 * MS)
    rig.run(SECOND)
    at, *_, report = rig.received[-1]
    assert report_sizes(rig) == [3]
    assert at - rig.now + rig.link_now == report.heralds[0].at + 200 * MS


def test_only_the_leads_wishes_count_and_they_apply_before_agreement():
    rig = Rig()
    rig.arm(rig.plan(MANY), report_at=MANY, report_within_ns=NEVER)
    rig.run(SECOND)
    plan = rig.arm(rig.plan(MANY), [FOLLOWER])
    assert report_sizes(rig) == []
    rig.arm(replace(plan, version=plan.version + 1), [LEAD])
    assert report_sizes(rig) == [8]


def test_a_report_holds_every_success_up_to_its_time():
    rig = Rig(qubits=50, km=400)
    rig.arm(rig.plan(MANY))
    for _ in range(20):
        rig.run(20 * MS)
        rig.command(Release([herald.at for herald in rig.heralds()], True))
    assert len(rig.messages(Stored)) > 50
    for earlier, later in pairwise(rig.messages(Stored)):
        assert earlier.heralds[-1].at <= earlier.as_of < later.heralds[0].at
