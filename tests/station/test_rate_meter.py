"""The station notices a link that dims or recovers. The link makes 200 pairs a second."""

from random import Random

import pytest

from entlink.hardware.device import MIN_CUTOFF_NS, Keep, Rule
from entlink.model.time import MS, SECOND
from entlink.station.rate_meter import RateMeter
from entlink.wire.station_messages import Herald, LinkHealth
from tests.support.midpoint import Rig, link_config, recipe, stream

HARDWARE = {"qubits": 20, "emitters": 20, "success_prob": 1e-4}
SENSING = recipe(80 * MS)


def idle(rig, duration_ns):
    rig.command(Rule(MIN_CUTOFF_NS))
    rig.run(duration_ns)


def warm(rig, duration_ns):
    rig.command(Rule(SENSING.cutoff_ns))
    rig.run(duration_ns)


def measuring(rig, duration_ns):
    rig.measure(stream(1, batch_ns=5 * SECOND))
    rig.run(duration_ns)


def gathering(rig, duration_ns):
    until = rig.now + duration_ns
    while rig.now < until:
        heralds = len(rig.messages(Herald))
        rig.order(8, SENSING, for_ns=min(20 * MS, until - rig.now))
        rig.run(min(20 * MS, until - rig.now))
        for herald in rig.messages(Herald)[heralds:]:
            rig.command(Keep(herald.halves, rig.link_now + 5 * MS))


@pytest.mark.parametrize("work", [idle, warm, measuring, gathering])
@pytest.mark.parametrize(
    ("brightness", "within_ms", "at_most"), [(0.5, 2000, 0.7), (0.05, 300, 0.45), (0, 300, 0.4)]
)
def test_dimming_and_recovery_are_noticed_in_time(work, brightness, within_ms, at_most):
    for seed in range(12):
        rig = Rig(seed=seed, **HARDWARE)
        work(rig, Random(seed).randrange(SECOND, 2 * SECOND))
        rig.impair(brightness=brightness)
        work(rig, within_ms * MS)
        assert rig.rate() <= at_most
        work(rig, 5 * SECOND)
        assert rig.rate() == pytest.approx(brightness, rel=0.25, abs=0.03)
        rig.impair()
        work(rig, 2 * SECOND)
        assert rig.rate() > 0.85
        work(rig, 4 * SECOND)
        assert rig.rate() == 1
        assert len(rig.messages(LinkHealth)) < 20


def test_a_small_change_is_noticed_too():
    missed = 0
    for seed in range(100):  # Luck hides the change for this long in about one run of 250.
        rig = Rig(seed=seed, **HARDWARE)
        rig.impair(brightness=0.75)
        measuring(rig, 8 * SECOND)
        missed += not 0.6 < rig.rate() < 0.9
    assert missed <= 2


@pytest.mark.parametrize("qubits", [20, 1024])
def test_a_fast_idle_link_is_measured_though_most_of_its_time_is_skipped(qubits):
    rig = Rig(qubits=qubits, emitters=qubits, success_prob=0.1)
    rig.impair(brightness=0.05)
    idle(rig, 500 * MS)
    assert rig.rate() < 0.1
    rig.impair()
    idle(rig, 500 * MS)
    assert rig.rate() == 1


def test_qubits_that_are_held_are_not_taken_for_dimness():
    rig = Rig(qubits=1, emitters=1, success_prob=2e-3)
    for _ in range(400):
        rig.command(Keep(rig.next_herald(rig.order(1, SENSING)).halves, rig.link_now + SECOND))
    assert {light.rate for light in rig.messages(LinkHealth)} == {1}


def readings(random, count):
    expected, made, next_at = 0.0, 0, random.expovariate(1)
    for _ in range(count):
        expected += 20
        while next_at < expected:
            made, next_at = made + 1, next_at + random.expovariate(1)
        yield expected, made


def test_an_hour_of_honest_luck_raises_no_alarm():
    meter = RateMeter(link_config(**HARDWARE).calibration)
    for so_far in readings(Random(1), 36_000):
        meter.read(so_far)
        assert meter.rate == 1


def test_a_false_alarm_is_over_within_a_second():
    for seed in range(50):
        meter = RateMeter(link_config(**HARDWARE).calibration)
        meter.read((20, 0))
        assert meter.rate < 0.1
        for expected, made in readings(Random(seed), 10):
            meter.read((20 + expected, made))
        assert meter.rate > 0.8
