"""Hours of virtual time on a small, troubled network: does anything that a process keeps grow?

python -m benchmarks.growth [HOURS [SEED]]
"""

import logging
import sys

from tests.support.growth import SURVIVORS, Census, Churn, caps, grown, overfull

ROUNDS = 6
SLACK = 40
"""Objects. Counters and recent samples come and go by about that many."""


def main(hours: float = 3, seed: int = 1) -> bool:
    logging.disable()
    churn, censuses = Churn(seed), []
    print("objects / kB after a rest, without the capped tables + kB in those")
    print(f"{'hours':>5} {'orders':>7}", *(f"{name:>20}" for name in SURVIVORS))
    for _ in range(ROUNDS):
        churn.run(hours * 3600 / ROUNDS, orders_per_s=1.5, faults_per_s=0.05)
        churn.rest()
        censuses.append(churn.census())
        cells = (f"{_cell(censuses[-1][name]):>20}" for name in SURVIVORS)
        print(f"{churn.cluster.now_s / 3600:5.1f} {churn.orders:7}", *cells, flush=True)
    growth = grown(censuses[0], censuses[-1], SLACK)
    for (process, holder), count in sorted(growth.items()):
        print(f"GROWS: {process} has {count} more objects in {holder}")
    too_long = {key: count for each in censuses for key, count in overfull(each).items()}
    for (process, holder), count in sorted(too_long.items()):
        print(f"PAST ITS CAP: {process} has {count} entries in {holder}")
    if not (growth or too_long):
        print(f"Nothing grew without a bound, in any of {len(censuses[-1])} processes.")
    return not (growth or too_long)


def _cell(counts: Census) -> str:
    objects, size, *_ = counts
    count = sum(count for holder, count in objects.items() if holder not in caps())
    capped = sum(size[holder] for holder in caps())
    return f"{count} / {(sum(size.values()) - capped) // 1000} + {capped // 1000}"


if __name__ == "__main__":
    sys.exit(not main(*map(float, sys.argv[1:2]), *map(int, sys.argv[2:])))
