"""How far the closed form for a set's steady wait is from a simulation, over random hardware.

python -m benchmarks.planner.steady_wait [--links 200]

The error is regressed on the formula's two correction terms. Slopes near 0 mean that its
constants are still the best fit.
"""

import argparse
import math
import statistics
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from random import Random

from benchmarks.planner.calibration import hardware
from benchmarks.planner.replay import WORKERS
from entlink.planner.chances.physics import Source

EVENTS = 1_000_000
MIN_LATE_SETS = 1500


def measure(seed: int) -> tuple[float, float, float] | None:
    """The logarithmic error on one random link, and the two terms."""
    rng = Random(seed)
    while True:
        qubits = rng.choice((2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 30, 50, 100))
        source = Source(hardware(qubits, rng.choice((1, qubits // 2, qubits, qubits)), 50))
        pairs = rng.randint(2, min(qubits, rng.choice((4, 10, 50))))
        life = pairs / source.full_rate * math.exp(rng.uniform(-3, 1.7))
        wait = source.steady_wait(pairs, qubits, life, 0)
        if 0.004 < life / wait < 8:
            break
    now, squares, expiries = 0.0, [], deque()
    for _ in range(EVENTS):
        success = now + rng.expovariate(source.rate(qubits - len(expiries)))
        if expiries and expiries[0] < success:
            now = expiries.popleft()
            continue
        now = success
        expiries.append(now + life)
        if len(expiries) == pairs:
            if now > life:
                squares.append((now - life) ** 2)
            now, expiries = 0.0, deque()
    if len(squares) < MIN_LATE_SETS:
        return None
    last = source.rate(qubits - pairs + 1) * life
    simulated = math.sqrt(statistics.fmean(squares) / 2)  # an exponential with the same tail
    return math.log(simulated / wait), math.log1p(life / wait), last / (1 + last)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=200)
    with ProcessPoolExecutor(WORKERS) as pool:
        rows = filter(None, pool.map(measure, range(parser.parse_args().links)))
    errors, *terms = zip(*rows, strict=True)
    print(f"{len(errors)} links: mean error {statistics.fmean(errors):+.3f}", end=", ")
    print(f"sd {statistics.stdev(errors):.3f}, worst {max(errors, key=abs):+.3f}")
    print("slopes:", *(f"{statistics.linear_regression(t, errors).slope:+.3f}" for t in terms))


if __name__ == "__main__":
    main()
