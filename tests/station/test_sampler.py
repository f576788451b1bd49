"""The station notices a link whose fidelity falls or recovers. It makes 200 pairs a second."""

from random import Random
from statistics import median

import pytest

from benchmarks import noise
from entlink.hardware.device import Rule, Sample, Sampled
from entlink.lab.audit.records import Born
from entlink.model.slot import Ramp
from entlink.model.time import MS, SECOND
from entlink.station import fidelity_meter
from tests.support.midpoint import FOLLOWER, HOUR, Rig

ERROR_RATE = 0.02


@pytest.mark.parametrize("load", noise.LOADS)
def test_noise_and_recovery_are_noticed_in_time_and_the_loss_is_never_understated(load):
    noticed_s, stated, recovered_s = zip(*(noise.spell(load, n) for n in range(7)), strict=True)
    assert median(noticed_s) < 60 and max(noticed_s) < 150
    assert all(noise.LOSS < min(losses) <= losses[-1] < 0.35 for losses in stated)
    assert max(recovered_s) < 30


@pytest.mark.parametrize(
    ("load", "least", "most"),
    [
        (noise.idle, 0, 0),
        (noise.warm, 0, 0),
        (noise.gathering, 0, 0.002),
        (noise.measuring, 0.003, 0.005),
    ],
)
def test_pairs_that_would_expire_go_first(load, least, most):
    """A run in which luck makes a sample look bad takes far more, to follow that up."""
    assert least <= median(noise.share_taken(load, 400, seed)[0] for seed in range(1, 12)) <= most


def test_the_share_is_taken_from_a_stream():
    rig = Rig(**noise.HARDWARE)
    noise.measuring(rig)
    rig.command(Sample(1, 0, 0.25, rig.link_now + HOUR))
    before = rig.count(1)
    rig.run(50 * SECOND)
    assert rig.count(1) - before == pytest.approx(7500, rel=0.05)
    assert rig.rate() == 1


def test_the_share_is_taken_from_an_idle_memory_too():
    rig = Rig(**noise.HARDWARE)
    noise.idle(rig)
    rig.command(Sample(1, 0, 0.05, rig.link_now + 50 * SECOND))
    rig.run(50 * SECOND)
    pairs = rig.midpoint._nature.sampled(1, rig.link_now)
    assert len(pairs.attempts) == pytest.approx(500, rel=0.15)


def test_test_pairs_are_in_all_three_bases_and_none_is_an_applications():
    rig = Rig(relays=True, **noise.HARDWARE)
    for _ in range(120):
        noise.gathering(rig)
    tested = {half for sampled in rig.messages(Sampled) for half in sampled.halves}
    assert len(tested) > 100 and {half % 3 for half in tested} == {0, 1, 2}
    assert len(rig.records(Born)) > 10_000 and tested.isdisjoint(rig.halves())


@pytest.mark.parametrize("ramp", [None, Ramp(12, 12), Ramp(2, 5, 40 * MS, 8)])
@pytest.mark.parametrize("cutoff_ms", [50, 1000])
def test_the_measured_fidelity_is_a_new_pairs_whatever_the_setting_and_age(ramp, cutoff_ms):
    rig = Rig(relays=True, best_fidelity=1.0, **noise.HARDWARE)
    rig.command(Rule(cutoff_ms * MS, ramp=ramp))
    rig.run(HOUR)
    measured = rig.measured()
    assert (measured.fidelity_loss, measured.test_pairs >= 1000) == (0, True)
    assert measured.fidelity == pytest.approx(0.97, abs=0.06)
    assert measured.pairs_per_s == pytest.approx(200, rel=0.1)


def test_a_sample_that_one_end_misses_yields_nothing():
    rig = Rig(**noise.HARDWARE)
    nature = rig.midpoint._nature
    noise.warm(rig)
    rig.command(Sample(1, 50, 0.01, rig.link_now + SECOND), [FOLLOWER])
    rig.run(2 * SECOND)
    assert nature.sampled(1, rig.link_now).attempts == []


def samples(meter, rng, count, size, loss=0.0):
    for _ in range(count):
        errors = sum(rng.random() < ERROR_RATE + loss * 2 / 3 for _ in range(size))
        meter.read(fidelity_meter.Tests(size, errors, size * ERROR_RATE, size * 2 / 3))
        yield meter.loss


def test_a_week_of_honest_luck_raises_no_alarm():
    assert not any(samples(fidelity_meter.FidelityMeter(15, 0.97), Random(1), 20_000, 24))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("noisy_for", [60, 600])
def test_a_small_loss_is_stated_ever_more_closely_and_is_over_when_it_ends(seed, noisy_for):
    meter, rng = fidelity_meter.FidelityMeter(15, 0.97), Random(seed)
    stated = [*filter(None, samples(meter, rng, noisy_for, 100, 0.05))]
    assert 0.05 <= min(stated) <= stated[-1] <= 0.13
    assert not [*samples(meter, rng, 80, 100)][-1]
