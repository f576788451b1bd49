"""Drills on promise 5, each with a load of its own."""

import math
import os
import threading
import time
from collections import Counter
from functools import partial
from itertools import pairwise

from ...checker import odds
from ...checker.service import MODEST_SHARE_FULFILLED, STANDSTILL
from ..load import SENSING
from ..probes import ONE_PAIR, STREAM
from ..record import now
from ..relay import Relay
from .stage import SECOND, Holder, Stage
from .traffic import Fate, Flow, chances_hold, side_by_side

PAIRS_PER_S = 200  # on a:b, while its memory is empty
SENSING = SENSING | {"hold_ms": 5}
BULK = {"mode": "measure", "pairs": 10, "min_fidelity": 0.9, "deadline_ms": 500}
TRICKLE = SENSING | {"together": False, "deadline_ms": 400, "hold_ms": 0}
TIGHT = {"min_fidelity": 0.9, "deadline_ms": 200}
NEAR_CAPACITY = 0.8
TOO_CAUTIOUS = 0.15
READ_AHEAD = 65_536


def full_machine(stage: Stage) -> None:
    """All parts share one CPU, and b:c is flooded. A patient application on a:b is still served."""
    check, one = "5.10 a full machine", BULK | {"pairs": 1}
    for process in stage.parts.values():
        process.confine(max(os.sched_getaffinity(0)))
    flows = [
        Flow("stranger", "b", "c", one, 1000, even=True),
        Flow("probe", "b", "a", one | {"deadline_ms": 10_000}, 4, even=True),
    ]
    flood, patient = side_by_side(stage.layout, flows, seconds=12)
    states = _states(flood)
    holds = states.keys() <= {"fulfilled", "failed", "overloaded", "over_share", "too_many_orders"}
    stage.record.observe(check, holds and states["overloaded"], f"the flood: {states}")
    for who, fates in {"flood": flood, "patient": patient}.items():
        holds, summary = chances_hold(fates)
        stage.record.observe(check, holds, f"{who}: {summary}")
    stage.record.observe(check, all(f.chance for f in patient), f"patient: {_states(patient)}")


def modest_beside(stage: Stage, rival: dict, per_s: float, dawdle_s: float = 0) -> None:
    """The rival is at the other end, and asks for far more than its share or reads too late."""
    rivalry = Flow("stranger", "b", "a", rival, per_s, dawdle_s=dawdle_s)
    flows = [Flow("probe", "a", "b", SENSING, 2), rivalry]
    modest, _ = side_by_side(stage.layout, flows, seconds=50, skip_s=12)
    expect_served(stage, modest, rival)


def expect_served(stage: Stage, modest: list[Fate], rival: object) -> None:
    missed = len(modest) - _states(modest)["fulfilled"]
    risks = [1 - MODEST_SHARE_FULFILLED] * len(modest)
    holds = odds.at_least(missed, risks) >= odds.SIGNIFICANCE
    stage.record.observe("5.13 modest beside any rival", holds, f"{_states(modest)} beside {rival}")


def overloaded_link(stage: Stage) -> None:
    """Two floods share a link by their weights, and fill it. A long stream does not stand still."""
    stage.change("app", "add", "stranger", "a", "b", "--weight", "3")
    stream, seconds, skip_s = Holder(stage, STREAM | {"pairs": 200}), 40, 5
    arrivals, until = [now()], now() + seconds * SECOND

    def read_stream() -> None:
        while now() < until and stream.line.wait("measured_pairs", "complete").get("seqs"):
            arrivals.append(now())

    reader = threading.Thread(target=read_stream)
    reader.start()
    flows = [Flow("probe", "a", "b", TRICKLE, 40), Flow("stranger", "b", "a", TRICKLE, 40)]
    both = side_by_side(stage.layout, flows, seconds, skip_s)
    reader.join()
    light, heavy = (_states(fates)["fulfilled"] for fates in both)
    used = (light + heavy) * TRICKLE["pairs"] / (PAIRS_PER_S * (seconds - skip_s))
    stage.record.observe("5.14 near capacity", used >= NEAR_CAPACITY, f"{used:.2f} of capacity")
    holds = 2 * light <= heavy <= 4.5 * light
    stage.record.observe("5.15 shares follow weights", holds, f"3 to 1 got {heavy} to {light}")
    stage.record.observe("5.2 chances are true", *chances_hold(both[0] + both[1]))
    gaps = [b - a for a, b in pairwise(arrivals)]
    holds = gaps and max(gaps) <= STANDSTILL
    stage.record.observe("5.3 no standstill", holds, f"{max(gaps, default=0) / SECOND:.1f} s")


def true_chance(stage: Stage, terms: dict, **calibration) -> None:
    """Orders that would be refused are let in by a low confidence, one at a time.

    Their stated chances are neither above what then happens, nor far below it.
    """
    stage.recalibrate(**calibration)
    gap_s = (terms["deadline_ms"] + terms["hold_ms"] + 80) / 1000
    flow = Flow("probe", "a", "b", terms | {"confidence": 0.01}, 1 / gap_s, even=True)
    (fates,) = side_by_side(stage.layout, [flow], seconds=55, skip_s=0)
    chances, fulfilled = [fate.chance for fate in fates if fate.chance], _states(fates)["fulfilled"]
    too_low = odds.at_least(fulfilled, [min(1, chance + TOO_CAUTIOUS) for chance in chances])
    holds = chances_hold(fates)[0] and too_low >= odds.SIGNIFICANCE
    summary = f"{fulfilled} of {len(chances)} fulfilled, {sum(chances):.1f} stated, for {terms}"
    stage.record.observe("5.16 a refusal's chance is true", holds, summary)


def distant_application(stage: Stage, node: str) -> None:
    """Its way takes a third of a pair's life. Its chances allow for that from the first order."""
    check, terms = "5.20 a distant application", SENSING | {"confidence": 0.01}
    Relay(stage.layout, node, "probe", delay_s=0.01)
    flows = [Flow(app, "a", "b", terms, 3, even=True) for app in ("stranger", "probe")]
    near, far = (side_by_side(stage.layout, [flow], seconds=15, skip_s=0)[0] for flow in flows)
    holds = far[0].chance and 1 - far[0].chance > 2 * (1 - near[0].chance)
    summary = f"first chances at {node}: {near[0].chance:.3f} near, {far[0].chance:.3f} far"
    stage.record.observe(check, holds, summary)
    stage.record.observe(check, *chances_hold(far))


def literal_reading(stage: Stage) -> None:
    """With one emitter, a sensing order is refused at once, with its Poisson tail."""
    stage.recalibrate(emitters=1)
    late, tail = (_poisson_tail(8, mean=10 * seconds) for seconds in (0.15, 0.2))
    line = stage.connect(stage.a)
    stage.connect(stage.b).ask("accept", senders=["*/probe"])
    for together, low, high in (False, late, tail), (True, 0, 5e-5):
        quote = line.order(stage.b, SENSING | {"together": together}).get("quote", {})
        holds = quote.get("reason") == "hopeless" and quote.get("counter_offers")
        holds = holds and low <= quote.get("chance", 0) <= high
        stage.record.observe("5.16 a refusal's chance is true", holds, quote)


def slow_reader(stage: Stage) -> None:
    """It stops its own order a window ahead, and no other. The order goes on once it reads."""
    check, pairs = "5.17 a slow reader slows itself", READ_AHEAD + 10_000
    stage.recalibrate(success_prob=0.01)
    holder = Holder(stage, STREAM | {"pairs": pairs, "deadline_ms": 30_000})
    time.sleep(1.5 * pairs / (100 * PAIRS_PER_S) + 3)
    flow = Flow("stranger", "a", "b", STREAM | {"deadline_ms": 1000}, 2, even=True)
    (others,) = side_by_side(stage.layout, [flow], seconds=3, skip_s=0)
    stage.record.observe(check, _states(others).keys() == {"fulfilled"}, _states(others))
    made = holder.line.ask("look_up", order=holder.name).get("committed", 0)
    stage.record.observe(check, 0 < made <= READ_AHEAD, f"{made} pairs, with none acknowledged")
    holder.receiver.ask("get_links")
    for line in (holder.line, holder.receiver):
        line.send("ack", order=holder.name, through=made)
    event = holder.line.wait("measured_pairs", "ended", position=made)
    stage.record.observe(check, event["type"] == "measured_pairs", event["type"])


def _poisson_tail(count: int, mean: float) -> float:
    return 1 - sum(math.exp(-mean) * mean**n / math.factorial(n) for n in range(count))


def _states(fates: list[Fate]) -> Counter[str]:
    return Counter(fate.state for fate in fates)


BOOKING = STREAM | {"pairs": round(0.15 * PAIRS_PER_S * 3 * 3600), "deadline_ms": 3 * 3_600_000}
DRILLS = {
    "rival-flood": partial(modest_beside, rival=SENSING, per_s=50),
    "rival-sets": partial(modest_beside, rival=TRICKLE | {"hold_ms": 1000}, per_s=10),
    "rival-singles": partial(modest_beside, rival=ONE_PAIR | {"hold_ms": 10_000}, per_s=10),
    "rival-bookings": partial(modest_beside, rival=BOOKING, per_s=2),
    "rival-patient": partial(modest_beside, rival=SENSING | {"deadline_ms": 5000}, per_s=50),
    "rival-dawdler": partial(modest_beside, rival=ONE_PAIR | TIGHT, per_s=2, dawdle_s=0.3),
    "distant-lead": partial(distant_application, node="a"),
    "distant-follower": partial(distant_application, node="b"),
    "chance-reuse": partial(
        true_chance, terms=TRICKLE | {"pairs": 24, "deadline_ms": 200, "hold_ms": 100}
    ),
    "chance-set": partial(true_chance, terms=SENSING, emitters=10),
    "overloaded-link": overloaded_link,
    "full-machine": full_machine,
    "slow-reader": slow_reader,
    "literal-reading": literal_reading,
}
