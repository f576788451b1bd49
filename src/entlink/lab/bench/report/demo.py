"""Tells what happened in the demo scenario, from the audited records."""

from collections.abc import Iterator

from entlink.lab.audit.records import Asked
from entlink.lab.audit.report import AuditReport, OrderFacts
from entlink.model.time import MS, SECOND


def tell(report: AuditReport) -> Iterator[str]:
    """A paragraph each for a sensing order, the key stream and the hopeless order."""
    for kind, describe in {"sense": _sensing, "key": _key_stream, "hopeless": _refusal}.items():
        orders = [order for order in report.orders if order.app.startswith(f"{kind}-")]
        orders.sort(key=lambda order: (order.outcome != "fulfilled", order.submitted))
        for order in orders[:1]:
            title, *lines = describe(order, report)
            lines = [f"asked on {order.link} for {_terms(order.terms)}", *lines]
            yield "\n  ".join([title, *lines])


def _sensing(order: OrderFacts, _: AuditReport) -> Iterator[str]:
    yield "A sensing order"
    yield from _course(order)
    if order.handover_ns is not None:
        yield f"both applications had the set {order.handover_ns / MS:.1f} ms after its last photon"


def _key_stream(order: OrderFacts, report: AuditReport) -> Iterator[str]:
    yield "A key stream"
    answer, *outcome = _course(order)
    yield answer
    for fault in report.faults:
        if fault.action == "kill" and fault.target in order.link.split(":"):
            yield (
                f"node {fault.target} was killed {(fault.t - order.submitted) / SECOND:.1f} s in, "
                f"and started again {(fault.until - fault.t) / SECOND:.1f} s later"
            )
            after = [at for at in report.deliveries.get(order.link, ()) if at > fault.until]
            if after:
                gap = _duration((after[0] - fault.until) / MS)
                yield f"the next batch of pairs came {gap} after that"
    yield from outcome


def _refusal(order: OrderFacts, _: AuditReport) -> Iterator[str]:
    yield "A hopeless order, on a link with one emitter"
    yield from _course(order)
    for offer in order.counter_offers:
        yield f"counter-offer: {_terms(offer.terms)} (chance {offer.chance:.3f})"


def _course(order: OrderFacts) -> Iterator[str]:
    if order.answered is None:
        yield f"never answered: {order.reason}"
        return
    answer = f"refused as {order.reason}" if order.outcome == "refused" else "admitted"
    after_ms = (order.answered - order.submitted) / MS
    yield f"{answer} after {after_ms:.1f} ms, with a chance of {order.chance:.4g}"
    if order.outcome != "refused" and order.ended is not None:
        outcome = f"failed ({order.reason})" if order.outcome == "failed" else order.outcome
        took = _duration((order.ended - order.submitted) / MS)
        yield f"{outcome} after {took}, with the same {order.pairs:,} pairs at both ends"


def _terms(terms: Asked) -> str:
    how = "measured" if terms.mode == "measure" else "stored"
    together = "" if terms.mode == "measure" else " together" if terms.together else " one by one"
    return (
        f"{terms.pairs:,} {how} pair{'s' * (terms.pairs > 1)}{together * (terms.pairs > 1)} above "
        f"{terms.min_fidelity:.3g} within {_duration(terms.deadline_ms)}"
    )


def _duration(ms: float) -> str:
    return f"{ms:.0f} ms" if ms < 1000 else f"{ms / 1000:.1f} s"
