"""Drills on what the client's manual and the table of limits say."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import entlink

from ...checker import odds
from ...checker.outcomes import TIMER
from ...checker.service import NOT_NOW
from ..load import X, Y, Z
from ..probes import ONE_PAIR, STREAM
from ..record import now
from .stage import MS, Stage

QUEUE, FLOODED_QUEUE = 128, 48
AXES = {"x": X, "y": Y, "z": Z}


def phi_plus_frame(stage: Stage) -> None:
    """In each of the three ways, outcomes agree along Z and X and differ along Y."""
    with stage.clients() as (client, receiver), ThreadPoolExecutor(1) as other_end:
        for way in ("correct", "measure", "stream"):
            for axis, angles in AXES.items():
                basis = entlink.Basis(*angles)
                terms = {"pairs": 100, "min_fidelity": 0.8, "deadline_ms": 5000}
                receiver.accept("*/probe", bases=[basis])
                if way == "stream":
                    order = client.create_measure(stage.a, "probe", bases=[basis], **terms)
                else:
                    order = client.create_keep(stage.a, "probe", hold_ms=200, **terms)
                theirs = other_end.submit(_bits, receiver, receiver.receive(), way, basis)
                here, there = _bits(client, order, way, basis), theirs.result()
                both = here.keys() & there.keys()
                wrong = sum((here[pair] != there[pair]) != (axis == "y") for pair in both)
                risks = [2 * (1 - terms["min_fidelity"]) / 3] * len(both)
                holds = both and odds.at_least(wrong, risks) >= odds.SIGNIFICANCE
                summary = f"{way}, along {axis}: {wrong} of {len(both)} wrong"
                stage.record.observe("2.11 the Φ+ frame", holds, summary)


def _bits(client, order, way: str, basis) -> dict[str, int]:
    bits = {}
    for block in (block for block in order if not block.lost):
        if way == "correct":
            client.correct(block)
        if way == "stream":
            results = block.phi_plus_outcomes()
        else:
            results = client.measure(block, basis, phi_plus=way == "measure")
        bits |= {i: bit for i, bit in zip(block.ids, results, strict=True) if bit is not None}
    return bits


def full_queue(stage: Stage) -> None:
    """A link's queue is bounded, and another application is answered all the same."""
    check, line = "6.4 input limits", stage.connect(stage.b)
    for app in ("probe", "stranger"):
        stage.connect(stage.a, app).ask("accept", senders=["*/*"], max_open=1000)
    terms = STREAM | {"pairs": 10_000, "deadline_ms": 7 * 86_400_000}
    answers = [line.order_once(stage.a, terms) for _ in range(QUEUE + 10)]
    fates = Counter(answer.get("quote", {}).get("reason", "admitted") for answer in answers)
    holds = FLOODED_QUEUE <= fates["admitted"] <= QUEUE and fates.keys() <= {"admitted", *NOT_NOW}
    stage.record.observe(check, holds, f"a full queue: {fates}")
    answer = stage.connect(stage.b, "stranger").order_once(stage.a, ONE_PAIR, receiver="stranger")
    stage.expect(check, "beside a full queue", answer, "acknowledged", *NOT_NOW)


def unanswered(stage: Stage) -> None:
    """With its node paused, an order fails at the wider margin, and never sooner."""
    with stage.clients() as (client, _):
        stage.parts[stage.b].pause()
        for deadline_ms, margin_ms in (40, 10), (200, 20), (1500, 30):
            early = []
            for _ in range(9):
                terms, asked = entlink.Terms(**ONE_PAIR | {"deadline_ms": deadline_ms}), now()
                try:
                    client.create(stage.a, "probe", terms)
                except entlink.Unanswered:
                    early.append(round(deadline_ms - (now() - asked) / MS, 1))
                else:
                    raise RuntimeError("a paused node answered")
            holds = median(early) > margin_ms - TIMER / MS and max(early) <= margin_ms
            stage.record.observe("3.18 unanswered in good time", holds, f"ms early: {early}")
        stage.parts[stage.b].resume()


DRILLS = {"frame": phi_plus_frame, "queue": full_queue, "unanswered": unanswered}
