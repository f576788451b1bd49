"""Replay a built-in scenario's orders on the link model, without its faults.

python -m benchmarks.planner.replay overload --seconds 300 [--load 2] [--policy fcfs] [--ideal]
"""

import argparse
import gc
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from random import Random

from benchmarks.planner.link_model import NO_DELAYS, Costs, Delays, LinkModel, Request
from entlink.model.physics import Calibration
from entlink.model.time import SECOND
from entlink.planner import policies
from entlink.scenario import builtin

WORKERS = 8
DRAIN_NS = 10 * SECOND
MESSAGE_COSTS_MS = {
    "reports": 0.5,
    "timers": 0.25,
    "arms": 0.3,
    "drops": 1.2,
    "plans": 1.0,
    "commits": 2.5,
    "batches": 2.5,
}
"""Rough CPU, over all processes, of what a decision sets off."""


@dataclass
class Trial:
    link: Calibration
    requests: list[Request]
    seconds: float
    seed: int = 1
    policy: str = "entlink"
    delays: Delays = Delays()  # noqa: RUF009 (frozen)
    costs: Costs | None = None


def play(trial: Trial) -> Trial:
    policy = policies.create(trial.policy, trial.link, Random(trial.seed))
    model = LinkModel(trial.link, policy, trial.seed, trial.delays)
    gc.freeze()  # or a collection of the model's own objects is timed as the policy's
    model.run(trial.requests, int(trial.seconds * SECOND) + DRAIN_NS)
    trial.costs = model.costs
    return trial


def play_all(trials: list[Trial]) -> list[Trial]:
    with ProcessPoolExecutor(WORKERS) as pool:
        return list(pool.map(play, trials, chunksize=len(trials) // 64 + 1))


def scenario_trials(
    name: str, seed: int, seconds: float, load: float, policy: str, delays: Delays
) -> list[Trial]:
    scenario = builtin.build(name, seed, seconds, load)
    requests = defaultdict(list)
    for order in scenario.orders:
        flow = f"{order.node}/{order.app}"
        requests[order.link].append(Request(int(order.at_s * SECOND), flow, order.terms))
    return [
        Trial(link.calibration, requests[link.name], seconds, seed * 10_000 + i, policy, delays)
        for i, link in enumerate(scenario.links)
    ]


def summarise(trials: list[Trial]) -> None:
    seconds = trials[0].seconds
    kinds = defaultdict(list)
    for trial in trials:
        for request in trial.requests:
            kinds[request.flow.partition("/")[2].partition("-")[0]].append(request)
    for kind, requests in sorted(kinds.items()):
        ended = [r for r in requests if r.admitted and r.ended]
        running = [r for r in requests if r.admitted and not r.ended]
        fulfilled = sum(r.fulfilled for r in ended)
        line = f"{kind:10} {len(requests):7} orders, {fulfilled / len(requests):.4f} fulfilled"
        line += f" ({fulfilled / seconds:.1f}/s)"
        if ended:
            stated = math.fsum(r.quote.chance for r in ended) / len(ended)
            line += f", kept {fulfilled / len(ended):.4f}, stated {stated:.4f}"
        if running:
            span_ns = seconds * SECOND + DRAIN_NS
            paced = sum(r.pairs / r.terms.pairs >= span_ns / r.terms.deadline_ns for r in running)
            still_s = max(r.longest_standstill for r in running) / SECOND
            line += f", {paced} of {len(running)} open are on pace, still for {still_s:.1f} s"
        refused = [r.quote for r in requests if not r.admitted]
        reasons = Counter(quote.reason.value for quote in refused)
        bare = sum(not quote.counter_offers for quote in refused)
        print(line, dict(reasons) or "", f"{bare} without an offer" if bare else "")
    counts = sum((trial.costs.counts for trial in trials), Counter())
    cores = sum(counts[name] * ms for name, ms in MESSAGE_COSTS_MS.items()) / seconds / 1000
    print(
        "a second:", {name: round(n / seconds) for name, n in counts.items()}, f"~{cores:.2f} cores"
    )
    admits = sorted(ns / 1000 for trial in trials for ns in trial.costs.admit_ns)
    decide_us = sum(trial.costs.decide_ns for trial in trials) / counts["decisions"] / 1000
    median, p99, worst = (admits[(len(admits) - 1) * percent // 100] for percent in (50, 99, 100))
    print(f"admit: median {median:.0f} us, p99 {p99:.0f} us, worst {worst:.0f} us")
    print(f"decide: mean {decide_us:.1f} us")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=builtin.SCENARIOS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--load", type=float, default=1)
    parser.add_argument("--policy", choices=policies.NAMES, default="entlink")
    parser.add_argument("--ideal", action="store_true", help="no protocol delay at all")
    args = parser.parse_args()
    delays = NO_DELAYS if args.ideal else Delays()
    trials = scenario_trials(args.scenario, args.seed, args.seconds, args.load, args.policy, delays)
    summarise(play_all(trials))


if __name__ == "__main__":
    main()
