"""A link that trades rate against fidelity: 400 pairs a second of 0.97 at the setting 1."""

from collections import Counter
from statistics import mean

import pytest
from msgspec.structs import replace

from entlink.hardware.device import Keep, Release, Rule
from entlink.lab.audit import records
from entlink.model.slot import Handicap, Ramp
from entlink.model.time import MS, SECOND
from entlink.wire.station_messages import Dropped, Herald
from tests.support.midpoint import FOLLOWER, LEAD, Rig, recipe, stream


def tunable(**more):
    return Rig(best_fidelity=1.0, **more)


def order(rig, count, ramp, life_ns, ends=(LEAD, FOLLOWER)):
    handicap = Handicap.on(rig.config.calibration, ramp.first)
    arm = rig.grant(count, replace(recipe(life_ns), ramp=ramp, handicap=handicap))
    rig.command(Rule(life_ns, ramp=ramp), ends)
    return rig.arm(arm)


@pytest.mark.parametrize("setting", [0.25, 1, 8])
def test_a_setting_multiplies_the_rate_and_the_errors(setting):
    rig = tunable()
    rig.measure(replace(stream(1), setting=setting))
    rig.run(int(50 * SECOND / setting))
    readings = rig.readings()
    assert len(readings) == pytest.approx(20_000, rel=0.03)
    errors = mean(a ^ b != bell >> 1 for bell, _, a, _, b in readings)
    assert errors == pytest.approx(0.02 * setting, rel=0.1, abs=0.004)
    assert {batch.setting for batch in rig.records(records.MeasuredBatch)} == {setting}
    assert rig.rate() == 1


def test_streams_that_share_the_link_each_have_their_own_setting():
    rig = tunable()
    rig.measure(replace(stream(1), setting=1), replace(stream(2, weight=4), setting=4))
    rig.run(20 * SECOND)  # Each has half of the time.
    assert rig.count(1) == pytest.approx(4000, rel=0.03)
    assert rig.count(2) == pytest.approx(16_000, rel=0.03)
    made = {
        (b.setting, b.fidelity and round(b.fidelity, 9)) for b in rig.records(records.MeasuredBatch)
    }
    assert made == {(1, None), (4, 0.88)}
    assert rig.rate() == 1


def test_ends_whose_settings_differ_make_no_pair():
    rig = tunable()
    rig.command(Rule(SECOND, ramp=Ramp(2, 2)), [FOLLOWER])
    arm = order(rig, 1, Ramp(3, 3), SECOND, [LEAD])
    rig.run(SECOND)
    assert rig.halves() == []
    rig.command(Rule(SECOND, ramp=Ramp(3, 3)), [FOLLOWER])
    assert rig.next_herald(arm).settings == [3]


def test_the_setting_rises_from_a_rounds_first_success_and_its_halves_expire_together():
    rig, ramp, waits = tunable(decay_ms=10), Ramp(1, 3, 6 * MS, 4), []
    life_ns = ramp.rise_ns + rig.config.calibration.herald_delay_ns
    for _ in range(600):
        started = rig.link_now
        herald = rig.next_herald(order(rig, 4, ramp, life_ns))
        rig.command(Release(herald.halves, True))
        waits.append(rig.link_now - started)
        opened = herald.halves[0]
        assert herald.settings == pytest.approx(
            [1 + (at - opened) / (3 * MS) for at in herald.halves]
        )
        assert herald.limit <= opened + life_ns
    # A round gives 4.8 successes on average, and needs 3.
    assert mean(waits) == pytest.approx(7.2 * MS, rel=0.1)
    assert rig.rate() == 1


def test_a_pair_from_a_higher_setting_counts_as_older():
    rig = tunable(qubits=1, emitters=1)
    rig.command(Rule(50 * MS, ramp=Ramp(5, 5)))
    handicap = Handicap.on(rig.config.calibration, 1)
    assert handicap.age_ns(5) == pytest.approx(18.23 * MS, rel=0.001)  # 0.72 has fallen to 0.6
    herald = rig.next_herald(rig.arm(rig.grant(1, replace(recipe(20 * MS), handicap=handicap))))
    assert herald.limit == herald.halves[0] + 20 * MS - handicap.age_ns(5)
    rig.command(Keep(herald.halves, rig.link_now))
    rig.arm(rig.grant(1, replace(recipe(18 * MS), handicap=handicap)))
    rig.run(SECOND)
    assert len(rig.messages(Herald)) == 1


def test_poor_halves_make_way_for_a_lower_setting():
    rig = tunable()
    rig.command(Rule(50 * MS, ramp=Ramp(15, 15)))
    rig.run(20 * MS)
    assert not rig.messages(Dropped)
    rig.command(Rule(50 * MS, ramp=Ramp(1, 1)))
    assert rig.messages(Dropped)


def test_a_long_idle_time_leaves_the_memory_as_a_short_one_does():
    def stored(idle_ns, seed):
        rig, ramp = tunable(seed=seed), Ramp(1, 3, 6 * MS, 4)
        rig.command(Rule(7 * MS, ramp=ramp))
        rig.run(idle_ns)
        rig.arm(rig.grant(8, recipe(7 * MS, batch=1)))
        return len(rig.halves())

    short, long = (
        Counter(stored(ns, seed) for seed in range(400)) for ns in (50 * MS, 3600 * SECOND)
    )
    assert mean(long.elements()) == pytest.approx(mean(short.elements()), rel=0.15)
