"""Plans with a cut-off: the hardware keeps a memory warm, and gathers sets, with no message."""

import msgspec
import pytest
from msgspec.structs import replace

from entlink.audit.records import Born
from entlink.model.physics import Z
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.device_messages import Measure, Release
from entlink.wire.station_messages import Light, Plan, Stored
from tests.support.midpoint import ENDS, FOLLOWER, LEAD, Rig, stream

CUTOFF_NS = 40 * MS


def warm_rig(for_ns=3600 * SECOND, **hardware):
    """Its 8 qubits are nearly always full."""
    rig = Rig(**{"emitters": 8, "success_prob": 1e-2} | hardware)
    rig.arm(rig.plan(cutoff_ns=CUTOFF_NS, for_ns=for_ns))
    rig.run(SECOND)
    return rig


def ages_of_new(rig, count, **cutoff):
    """How old the halves are that a plan for `count` more gets; below 0 if they are made for it."""
    before, asked_at = len(rig.heralds()), rig.link_now
    rig.arm(rig.plan(before + count, **{"cutoff_ns": CUTOFF_NS} | cutoff))
    rig.run(200 * MS)
    return [asked_at - herald.at for herald in rig.heralds()[before:]]


def test_a_warm_memory_sends_nothing_records_nothing_and_wakes_nobody():
    rig = warm_rig()
    rig.wake_ups = 0
    rig.run(600 * SECOND)
    assert (rig.wake_ups, rig.heralds(), rig.truth) == (0, [], [])
    assert min(ages_of_new(rig, 4)) >= 0


def test_a_plan_gets_the_youngest_halves_with_their_true_times_and_the_rest_are_reset():
    all_of_them, rig = ages_of_new(warm_rig(), 8), warm_rig()
    stored = [age for age in all_of_them if age >= 0]
    assert len(stored) > 3
    assert max(stored) < CUTOFF_NS
    assert ages_of_new(rig, 3) == stored[-3:]
    assert [born.timed_ns for born in rig.records(Born)] == stored[-3:]
    assert [herald.seq for herald in rig.heralds()] == [1, 2, 3]
    assert rig.midpoint.occupied() == (3, 3)


def test_a_heralded_half_is_never_cut_off():
    rig = warm_rig(decay_ms=1e9)
    ages_of_new(rig, 2)
    rig.run(5 * SECOND)
    for end in ENDS:
        assert None not in rig.operate(end, [Measure(herald.at, Z) for herald in rig.heralds()])


@pytest.mark.parametrize("cutoff_ns", [0, -5, 10 * MS])
def test_a_plan_takes_only_halves_within_its_own_cutoff(cutoff_ns):
    ages = ages_of_new(warm_rig(), 8, cutoff_ns=cutoff_ns)
    assert len(ages) == 8
    assert max(ages) < max(cutoff_ns, 0)


@pytest.mark.parametrize("km", [0, 300])
def test_a_set_is_heralded_whole_once_it_is_alive_at_once_for_one_wake_up(km):
    rig = Rig(emitters=8, success_prob=3e-4, km=km)
    rig.run(SECOND)
    rig.wake_ups = 0
    for number in range(1, 41):
        rig.arm(rig.plan(6 * number, cutoff_ns=CUTOFF_NS, gather=True))
        while len(rig.messages(Stored)) < number:
            rig.run(min(rig.wake_at - rig.now, SECOND))
        halves = [herald.at for herald in rig.messages(Stored)[-1].heralds]
        assert len(halves) == 6
        assert halves[-1] - halves[0] < CUTOFF_NS
        assert rig.link_now - halves[-1] == km * 4897
        rig.command(Release(halves, True))
    assert rig.wake_ups == 40


@pytest.mark.parametrize(("count", "cutoff_ns"), [(9, CUTOFF_NS), (NEVER, NEVER), (8, 1)])
def test_a_set_that_cannot_come_costs_little(count, cutoff_ns):
    rig = Rig()
    rig.arm(rig.plan(count, cutoff_ns=cutoff_ns, gather=True))
    rig.run(SECOND)
    assert rig.heralds() == []
    assert rig.wake_ups <= 110


def test_heralded_halves_leave_fewer_qubits_to_keep_warm():
    rig = warm_rig()
    ages_of_new(rig, 6)
    assert len(ages_of_new(rig, 8)) == 2


def test_measured_orders_get_every_emitter_and_the_memory_is_cold_after_them():
    rig = warm_rig()
    rig.measure(stream(1), cutoff_ns=CUTOFF_NS)
    rig.run(SECOND)
    assert len(rig.seqs(1)) > 0.9 * 8000
    assert max(ages_of_new(rig, 4)) < 0


def darken(rig):
    for dark in (True, False):
        rig.midpoint.set_dark(dark, rig.now)


def redial(rig):
    rig.redial("station", FOLLOWER)


@pytest.mark.parametrize("interrupt", [darken, redial, Rig.new_epoch, Rig.begin])
def test_no_timed_half_outlives_an_interruption(interrupt):
    rig = warm_rig()
    interrupt(rig)
    assert max(ages_of_new(rig, 4)) < 0


def test_warmth_lapses_with_its_plan():
    assert max(ages_of_new(warm_rig(for_ns=SECOND - MS), 4)) < 0


@pytest.mark.parametrize("ends", [(LEAD, FOLLOWER), (FOLLOWER, LEAD)])
def test_a_follower_that_knows_no_cutoffs_still_agrees(ends):
    rig = Rig(emitters=8, success_prob=1e-2)
    plan = rig.plan(cutoff_ns=CUTOFF_NS, gather=True)
    for end in ends:
        rig.arm(plan if end == LEAD else replace(plan, cutoff_ns=0, gather=False), [end])
    rig.run(SECOND)
    assert min(ages_of_new(rig, 4)) >= 0


def test_the_messages_of_version_0_1_0_are_read_both_ways():
    class OldPlan(msgspec.Struct, array_like=True):
        epoch: int
        nonce: int
        version: int
        expires: int
        keep_until: int
        streams: tuple[()]

    class OldLight(msgspec.Struct, array_like=True, tag=4):
        lit: bool

    def read(message, kind):
        return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=kind)

    terms = 1, 2, 3, 4, 5, ()
    assert read(Plan(*terms, CUTOFF_NS, True), OldPlan) == OldPlan(*terms)
    assert read(OldPlan(*terms), Plan) == Plan(*terms, 0, False)
    assert read(Light(True, True), OldLight) == OldLight(True)
    assert read(OldLight(True), Light) == Light(True, False)


def test_a_set_that_is_ready_before_its_order_has_a_quarter_of_its_cutoff_to_spare():
    rig, ages = Rig(emitters=8, success_prob=1e-2), []
    for _ in range(10):
        ages += ages_of_new(rig, 8, gather=True)
        rig.command(Release([herald.at for herald in rig.heralds()], True))
        rig.run(SECOND)
    assert 0.6 * CUTOFF_NS < max(ages) < 0.75 * CUTOFF_NS
