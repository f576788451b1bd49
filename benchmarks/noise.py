"""How soon test pairs show that a link is noisy or has recovered, and what they take of it.

python -m benchmarks.noise [--runs 300] [--years 12]

A station and its simulator run in virtual time, on a link of 200 pairs a second whose fidelity
falls from 0.97 to 0.80. False alarms are counted on the meter alone, with samples of like sizes.
"""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from statistics import quantiles

from entlink.hardware.device import MIN_CUTOFF_NS, Keep, Rule, Sample
from entlink.model.time import MS, SECOND
from entlink.station.fidelity_meter import Tests
from entlink.station.sampler import Sampler
from entlink.wire.station_messages import LinkHealth
from tests.support.midpoint import Rig, link_config, recipe, stream

HARDWARE = {"qubits": 20, "emitters": 20, "success_prob": 1e-4, "fidelity": 0.97, "decay_ms": 782}
SENSING = recipe(80 * MS)
LOSS, WORKERS, YEAR_S = 0.17, 6, 365 * 86_400


def idle(rig):
    rig.command(Rule(MIN_CUTOFF_NS))
    rig.run(SECOND)


def warm(rig):
    rig.command(Rule(SENSING.cutoff_ns))
    rig.run(SECOND)


def gathering(rig):
    """Sets of 8, one after another, as under overload."""
    until = rig.now + SECOND
    while rig.now < until:
        herald = rig.next_herald(rig.order(8, SENSING))
        rig.command(Keep(herald.halves, rig.link_now + 5 * MS))


def measuring(rig):
    """No pair ever expires."""
    rig.measure(stream(1, batch_ns=SECOND))
    rig.run(SECOND)


LOADS = idle, warm, gathering, measuring


def seconds_until(rig, load, condition, limit_s=2000):
    start = rig.now
    while not condition(rig.measured()) and rig.now < start + limit_s * SECOND:
        load(rig)
        lights = [entry for entry in rig.received if type(entry[-1]) is LinkHealth]
        rig.received = [e for e in rig.received if type(e[-1]) is Sample] + lights[-1:]
    return (rig.now - start) / SECOND


def spell(load, seed, loss=LOSS):
    """Seconds until it is noticed, the lowest loss stated, and seconds until it is seen to end."""
    rig, stated = Rig(seed=seed, relays=True, **HARDWARE), []
    seconds_until(rig, load, lambda _: False, Random(seed).uniform(60, 120))
    rig.impair(fidelity_loss=loss)
    noticed_s = seconds_until(rig, load, lambda found: found.fidelity_loss)
    seconds_until(rig, idle, lambda found: stated.append(found.fidelity_loss), 60)
    rig.impair()
    return noticed_s, stated, seconds_until(rig, idle, lambda found: not found.fidelity_loss)


def share_taken(load, seconds, seed=1):
    rig = Rig(seed=seed, relays=True, **HARDWARE)
    seconds_until(rig, load, lambda _: False, seconds)
    samples = rig.messages(Sample)
    return sum(s.share * (s.until - s.number) for s in samples) / SECOND / seconds, len(samples)


def false_alarms(seed):
    """In a year. Half of the links have samples of fresh pairs, and half of expired ones."""
    sampler = partial(Sampler, "a:b", link_config(**HARDWARE).calibration, None, 0)
    rng, meter = Random(seed), sampler().meter
    rate, usual, large = (0.02, 6, 75) if seed % 2 else (0.0667, 127, 500)
    periods = alarms = 0
    while periods < YEAR_S / (7.5 if seed % 2 else 30):
        count = large if meter.is_suspicious else usual
        errors, at = 0, 0
        while (at := at + 1 + int(rng.expovariate(-math.log1p(-rate)))) <= count:
            errors += 1
        periods += not meter.is_suspicious
        meter.read(Tests(count, errors, count * rate, count * 2 / 3))
        if meter.loss:  # The same evidence must not be counted again.
            alarms, meter = alarms + 1, sampler().meter
    return alarms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=300)
    parser.add_argument("--years", type=int, default=12)
    args = parser.parse_args()
    with ProcessPoolExecutor(WORKERS) as pool:
        shares = pool.map(partial(share_taken, seconds=3600), LOADS)
        for load, (share, samples) in zip(LOADS, list(shares), strict=True):
            runs = list(pool.map(partial(spell, load), range(args.runs)))
            noticed, over = (quantiles([run[at] for run in runs], n=100) for at in (0, 2))
            first, last = (quantiles([run[1][at] for run in runs], n=2)[0] for at in (0, -1))
            print(
                f"{load.__name__:10} noticed in {noticed[49]:.0f} s, p99 {noticed[98]:.0f} s;",
                f"loss stated {first:.2f}, a minute later {last:.2f},",
                f"least {min(min(run[1]) for run in runs):.2f};",
                f"recovered in {over[49]:.0f} s, p99 {over[98]:.0f} s;",
                f"{share:.3%} of the link in {samples} samples an hour",
            )
        print(
            f"{sum(pool.map(false_alarms, range(args.years)))} false alarms in {args.years} years"
        )


if __name__ == "__main__":
    main()
