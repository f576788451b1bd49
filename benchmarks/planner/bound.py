"""What the best controller could fulfil on an overloaded link, at the same delays.

python -m benchmarks.planner.bound [--seconds 100] [--links 16] [--delays brisk] [--load 1.5]

`Oracle` admits on a Monte-Carlo chance, which takes milliseconds and knows only sensing orders. It
hears every herald at once, is always warm, and knows the spread of the hand-overs.
"""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from statistics import NormalDist

import numpy as np

from benchmarks.planner.calibration import hardware, poisson
from benchmarks.planner.fairness import SENSING
from benchmarks.planner.link_model import DELAYS, Delays, LinkModel
from benchmarks.planner.replay import WORKERS
from entlink.model.orders import Quote, Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.planner.interface import Decision, Job, View
from entlink.planner.planner import Planner
from entlink.scenario.capacity import physical_limit

LINK = hardware(20, 20, 80)
LIFE_NS = LINK.life_ns(SENSING.min_fidelity)
RUNS = (100, 500, 2500)
"""Each is tried only if the last leaves the answer in doubt."""
ORACLES = {
    "exact chance": {},
    "and commits with a 10% risk of a miss": {"miss": 0.1},
    "and drops an idle memory's surplus 5 ms early": {"miss": 0.1, "early_ns": 5 * MS},
    "or 15 ms early": {"miss": 0.1, "early_ns": 15 * MS},
}


class Oracle:
    def __init__(self, delays: Delays, miss: float | None = None, early_ns: int = 0) -> None:
        margin_ns = delays.slow_handover_ns
        if miss:
            sigmas = NormalDist().inv_cdf(1 - miss)
            margin_ns = int(delays.handover_ns * math.exp(sigmas * delays.handover_spread))
        self._delays, self._usable_ns, self._early_ns = delays, LIFE_NS - margin_ns, early_ns
        self._queue: list[Job] = []
        self._random = np.random.default_rng(0)

    def admit(self, job: Job, view: View) -> Quote:
        for runs in RUNS:
            chance = self._chance([*self._queue, job], view, runs)
            if abs(chance - 0.95) > 3 * math.sqrt(0.05 / runs):
                break
        if chance < job.terms.confidence:
            return Quote(chance, Reason.OVERLOADED)
        self._queue.append(job)
        return Quote(chance)

    def remove(self, job: Job) -> None:
        self._queue.remove(job)

    def missed(self, flow: str, now: int) -> None:
        pass

    def decide(self, view: View) -> Decision:
        decision, halves, pairs = Decision(stock=LINK.qubits), view.halves, SENSING.pairs
        while halves:
            early_ns = self._early_ns if not self._queue and len(halves) > pairs else 0
            if (stale_at := halves[0] + self._usable_ns - early_ns) > view.now:
                decision.wake_at = stale_at
                break
            decision.drop.append(halves.pop(0))
        for job in self._queue:
            if view.now > self._last_commit(job):
                decision.fail.append((job, Reason.DEADLINE))
            elif job.ready and len(halves) >= pairs:
                decision.assign.append((job, halves[:pairs]))
                halves = halves[pairs:]
                decision.wake_at = halves[0] + self._usable_ns if halves else NEVER
        return decision

    def _last_commit(self, job: Job) -> int:
        return job.deadline - self._delays.handover_ns - self._delays.ready_ns

    def _chance(self, queue: list[Job], view: View, runs: int) -> float:
        """Each row is a run. It holds when each qubit's half was or will be made, from now."""
        delays, pairs, random = self._delays, SENSING.pairs, self._random
        mean_ns, now = SECOND / LINK.emitter_rate, view.now
        away = [until - now for until, count in view.held for _ in range(count)]
        free = [-delays.message_ns] * (LINK.qubits - len(view.halves) - len(away))
        made = away + free + random.exponential(mean_ns, (runs, len(away + free)))
        made = np.hstack([np.tile([half - now for half in view.halves], (runs, 1)), made])
        dues = np.array([self._last_commit(job) - now for job in queue])
        earliest = np.array([0 if job.ready else delays.ready_ns for job in queue])
        turn, fulfilled = np.zeros(runs, int), 0
        while count := len(turn):
            made.sort()
            at = np.maximum(made[:, pairs - 1] + delays.message_ns, earliest[turn])
            left = made[:, 0] + LIFE_NS - at
            late = at > dues[turn]
            stale = left < LIFE_NS - self._usable_ns
            served = ~late & ~stale
            made[stale, 0] += self._usable_ns + delays.plan_ns
            made[stale, 0] += random.exponential(mean_ns, stale.sum())
            took = delays.handover_ns * random.lognormal(0, delays.handover_spread, count)
            back = (at + took + SENSING.hold_ns + delays.release_ns)[served, None]
            made[served, :pairs] = back + random.exponential(mean_ns, (len(back), pairs))
            fulfilled += np.sum(served & (turn == len(queue) - 1) & (took < left))
            turn += ~stale
            made, turn = made[turn < len(queue)], turn[turn < len(queue)]
        return fulfilled / runs


def play(name: str, delays: Delays, load: float, seconds: float, seed: int) -> tuple[int, int]:
    rng, rate = Random(seed), load * physical_limit(LINK, SENSING).sets_per_s / 2
    requests = [r for end in "ab" for r in poisson(rng, end, SENSING, rate, seconds)]
    policy = Oracle(delays, **ORACLES[name]) if name in ORACLES else Planner(LINK)
    LinkModel(LINK, policy, seed, delays).run(requests, int((seconds + 1) * SECOND))
    return sum(r.fulfilled for r in requests), sum(r.admitted for r in requests)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=100)
    parser.add_argument("--links", type=int, default=16)
    parser.add_argument("--delays", choices=DELAYS, default="brisk")
    parser.add_argument("--load", type=float, default=1.5)
    parser.add_argument("--only", choices=["entlink", *ORACLES])
    args = parser.parse_args()
    capacity = physical_limit(LINK, SENSING).sets_per_s * args.seconds * args.links
    for name in [args.only] if args.only else ["entlink", *ORACLES]:
        trial = partial(play, name, DELAYS[args.delays], args.load, args.seconds)
        with ProcessPoolExecutor(WORKERS) as pool:
            fulfilled, admitted = map(sum, zip(*pool.map(trial, range(args.links)), strict=True))
        print(f"| {name} | {fulfilled / capacity:.4f} | {fulfilled / admitted:.2%} |", flush=True)


if __name__ == "__main__":
    main()
