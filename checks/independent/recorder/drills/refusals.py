"""Drills on what is refused and why: the reserve, counter-offers, and floods that order nothing."""

import itertools
import multiprocessing
import time
from collections import Counter
from functools import partial
from random import Random

from ...checker import odds
from ...checker.service import NEVER
from ..network import Layout
from ..probes import ONE_PAIR, STREAM, Line
from ..record import now
from .sharing import PAIRS_PER_S, SENSING, expect_served
from .stage import Stage
from .traffic import Flow, chances_hold, side_by_side

RESERVE, QUBITS, PLACES = 0.25, 20, 128
HOUR_MS = 3_600_000
OTHERS = ("queue", "qubits", "share", "places")  # the causes that need another order
STALE_OFFERS = 0.02  # the link's measured delays move between two quotes
IN_FLIGHT, MOST_PER_S = 50, 5000  # half of what a connection may send


def reserve(stage: Stage, hoard: dict, most: int, newcomer: dict, count: int) -> None:
    """One application takes all that it can get, which is `most` orders. Another is then let in."""
    check = "5.21 a reserve for newcomers"
    receiver = stage.connect(stage.a)
    receiver.ask("accept", senders=["*/*"], max_open=1000)
    hoarder, taken = stage.connect(stage.b, "stranger"), 0
    for _ in range(most + 10):
        answer = hoarder.order_once(stage.a, hoard)
        taken += answer["type"] == "acknowledged"
        if answer["type"] == "acknowledged" and hoard["mode"] == "keep":
            for line in (hoarder, receiver):
                line.wait("stored_pairs", order=answer["order"])
                line.send("ack", order=answer["order"], through=1)
    stage.record.observe(check, most / 2 <= taken <= most, f"{taken} of {hoard} got in")
    line = stage.connect(stage.b)
    answers = [line.order_once(stage.a, newcomer) for _ in range(count)]
    fates = Counter(answer.get("quote", {}).get("reason", "admitted") for answer in answers)
    stage.record.observe(check, fates["admitted"] == count, f"{newcomer}: {fates}")


def idle_link(stage: Stage, **calibration) -> None:
    """It blames no other order. What it will never admit gets an offer that it would.

    An offer that is refused only because these quotes have filled the node is left out.
    """
    check, line = "5.22 an idle link's refusals", stage.connect(stage.a)
    stage.recalibrate(**calibration)
    offers, refused = 0, []
    shapes = ("keep", True), ("keep", False), ("measure", False)
    sizes = (1, 3, 8, 24, 5000), (0.6, 0.9, 0.96, 0.99), (30, 200, 3000), (0.5, 0.8, 0.95)
    for (mode, together), *values in itertools.product(shapes, *sizes):
        names = "pairs", "min_fidelity", "deadline_ms", "confidence"
        terms = {"mode": mode, "together": together} | dict(zip(names, values, strict=True))
        quote = line.ask("get_quote", peer=stage.b, terms=terms)["quote"]
        if not quote.get("reason"):
            continue
        final = quote["reason"] in NEVER or quote["retry_after_ms"] is None
        holds = quote.get("cause") not in OTHERS and (quote["counter_offers"] or not final)
        stage.record.observe(check, holds, (calibration, terms, quote))
        for offer in quote["counter_offers"]:
            again = line.ask("get_quote", peer=stage.b, terms=offer["terms"])["quote"]
            if again.get("cause") == "cpu":  # This drill's own pace may be too much for it.
                time.sleep(again["retry_after_ms"] / 1000)
                again = line.ask("get_quote", peer=stage.b, terms=offer["terms"])["quote"]
            offers += 1
            refused += [(offer["terms"], again)] * bool(again.get("reason"))
    holds = offers and odds.at_least(len(refused), [STALE_OFFERS] * offers) >= odds.SIGNIFICANCE
    stage.record.observe(check, holds, f"{len(refused)} of {offers} offers refused: {refused[:1]}")


def flood_of(stage: Stage, request: str, node: str) -> None:
    """A modest application beside one that keeps asking for what it will not get, on new terms."""
    sent = multiprocessing.Value("i", 0)
    peer = stage.b if node == stage.a else stage.a
    flood = multiprocessing.Process(target=_flood, args=(stage.layout, request, node, peer, sent))
    flood.start()
    try:
        (modest,) = side_by_side(stage.layout, [Flow("probe", "a", "b", SENSING, 2)], seconds=40)
        stage.record.observe("6.6 floods", flood.is_alive(), f"the flood of {request}")
    finally:
        flood.kill()
    expect_served(stage, modest, f"{sent.value} of {request} at {node}")
    stage.record.observe("5.2 chances are true", *chances_hold(modest))


def _flood(layout: Layout, request: str, node: str, peer: str, sent) -> None:
    line, rng = Line(layout, node, "stranger"), Random(request)
    receiver = Line(layout, peer, "stranger")
    receiver.ask("accept", senders=["*/stranger"])
    while True:
        for n in range(sent.value, sent.value + IN_FLIGHT):
            terms = SENSING | {"pairs": rng.randint(15, QUBITS), "deadline_ms": rng.uniform(20, 40)}
            terms["min_fidelity"] = rng.uniform(0.9, 0.96)
            order = {"id": str(n), "receiver": "stranger", "submitted": now()}
            line.send(
                request, peer=peer, terms=terms, **order if request == "order" else {"ref": n}
            )
        for _ in range(IN_FLIGHT):
            if line.wait("quoted", "refused", "ended")["type"] in ("error", "closed"):
                return
        line.seen.clear()
        sent.value += IN_FLIGHT
        time.sleep(IN_FLIGHT / MOST_PER_S)


def _booking(part: float) -> dict:
    return STREAM | {"pairs": round(part * PAIRS_PER_S * HOUR_MS / 1000), "deadline_ms": HOUR_MS}


def _reserve(hoard: dict, total: int, newcomer: dict, count: int):
    most = round((1 - RESERVE) * total)
    return partial(reserve, hoard=hoard, most=most, newcomer=newcomer, count=count)


HELD = ONE_PAIR | {"hold_ms": 60_000}
DRILLS = {
    "reserve-time": _reserve(_booking(0.05), 20, _booking(0.15), 1),
    "reserve-qubits": _reserve(HELD, QUBITS, ONE_PAIR | {"pairs": 5, "together": True}, 1),
    "reserve-places": _reserve(_booking(0.001), PLACES, _booking(0.001), 20),
    "idle-usual": idle_link,
    "idle-serial": partial(idle_link, emitters=1),
    "idle-fleeting": partial(idle_link, decay_ms=60, success_prob=0.0005),
    "flood-quotes-lead": partial(flood_of, request="get_quote", node="a"),
    "flood-quotes-follower": partial(flood_of, request="get_quote", node="b"),
    "flood-hopeless": partial(flood_of, request="order", node="a"),
}
