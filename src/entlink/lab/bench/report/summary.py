"""The figures in words, for the terminal and for the top of the HTML report."""

from collections import Counter

from entlink.lab.audit.summary import calibration_in_words, chances_in_words, fairness_in_words
from entlink.lab.bench.report.figures import HOPELESS_KIND, Figures
from entlink.lab.bench.report.shares import FulfilledShares
from entlink.lab.bench.report.spread import Spread

MAX_LISTED = 10
KIND_COLUMNS = (
    "applications", "orders", "fulfilled", "refused", "failed", "no answer", "cancelled",
    "kept", "on pace",
)  # fmt: skip


def summary(figures: Figures) -> str:
    kinds = kind_rows(figures)
    width = max(len(row[0]) for row in (KIND_COLUMNS, *kinds))
    table = [
        f"{name:{width}}" + "".join(f"{cell:>10}" for cell in cells)
        for name, *cells in (KIND_COLUMNS, *kinds)
    ]
    lines = [f"{label:11}{text}" for label, text in headlines(figures)]
    examples = figures.violation_details[: max(MAX_LISTED, len(figures.violation_kinds))]
    problems = [f"  {detail}" for detail in examples]
    return "\n".join([*table, "", *lines, "", verdict(figures), *problems])


def verdict(figures: Figures) -> str:
    if figures.violations:
        kinds = _counts(figures.violation_kinds)
        found = f"The audit FAILED. Violations: {figures.violations:,} ({kinds})."
    else:
        found = f"The audit found no broken promise in {figures.orders.orders:,} orders."
    return " ".join([found, *reservations(figures)])


def reservations(figures: Figures) -> list[str]:
    """Sentences about what went wrong without counting as a violation, or was not checked."""
    untested = figures.chances.all.failed - figures.chances.tested.failed
    excused = {
        "pairs worse than promised, by noise too recent to be noticed": (
            figures.pairs_off_calibration
        ),
        "outcomes that came late to a frozen application": figures.late_while_frozen,
    }
    unanswered = figures.orders.unanswered
    sentences = {
        "No answer came to": unanswered and f"{unanswered:,} of the orders",
        "It excused": "; ".join(f"{n:,} {what}" for what, n in excused.items() if n),
        "Its test of chances left out": untested and f"{untested:,} failed orders",
        "It left unverified": _counts(figures.unverified).replace("_", " "),
    }
    return [f"{start} {rest}." for start, rest in sentences.items() if rest]


def kind_rows(figures: Figures, limit: int = 2 * MAX_LISTED) -> list[tuple[str, ...]]:
    """The kinds of application with the most orders, then all together."""

    def row(name: str, shares: FulfilledShares) -> tuple[str, ...]:
        return (
            name,
            f"{shares.orders:,}",
            percent(shares.fulfilled_share),
            f"{shares.refused:,}",
            f"{shares.failed:,}",
            f"{shares.unanswered:,}",
            f"{shares.cancelled:,}",
            percent(shares.kept_share),
            percent(shares.on_pace_share) if shares.cancelled else "-",
        )

    busiest = sorted(figures.kinds.items(), key=lambda kind: -kind[1].orders)[:limit]
    return [*(row(*kind) for kind in busiest), row("all", figures.orders)]


def headlines(figures: Figures) -> list[tuple[str, str]]:
    """Labelled lines. Those with nothing to say are left out."""
    possible, left = figures.possible_stored_orders, figures.leftovers
    apart = Counter(figures.unanswered_reasons) + Counter(cancelled=figures.orders.cancelled)
    waits = _times(figures.wait_ms, "stored "), _times(figures.measured_wait_ms, "measured ")
    but = f" (leaving out the kind {HOPELESS_KIND})" if HOPELESS_KIND in figures.kinds else ""
    heralds = figures.heralds_per_s
    lines = {
        "Stored": possible.orders
        and f"{percent(possible.fulfilled_share)} of orders fulfilled{but}, "
        f"{figures.stored_fulfilled_per_s:,.1f} a second, {percent(possible.kept_share)} kept",
        "Capacity": figures.capacity
        and f"{figures.capacity.fulfilled_share:.3f} of the physical "
        f"{figures.capacity.orders_per_s:,.1f} orders a second fulfilled, "
        f"{figures.capacity.offered_share:.2f} offered",
        "Standing": (periods := figures.periods)
        and f"{percent(periods.served / periods.reported)} of {periods.reported:,} periods served, "
        f"{percent(periods.stated / periods.reported)} stated; "
        f"longest gap {periods.longest_gap_ms:,.0f} ms",
        "Links": _range_of_links(figures),
        "Pairs": f"{figures.pairs_delivered:,} delivered, {figures.pairs_one_sided:,} one-sided"
        + ("" if heralds is None else f", {heralds:,.0f} heralds a second"),
        "Refused": _counts(figures.refusal_causes),
        "Failed": _counts(Counter(figures.failure_reasons) - apart),
        "No answer": _counts(figures.unanswered_reasons),
        "Answer": _times(figures.answer_ms),
        "Hand-over": _times(figures.handover_ms),
        "Wait": "; ".join(filter(None, waits)),
        "Service": _costs(figures),
        "Generator": not figures.virtual and _punctuality(figures),
        "Simulator": not figures.virtual and _times(figures.simulator_late_ms, "late "),
        "Clocks": figures.hosts > 1
        and f"{figures.hosts} hosts, related to within {figures.clock_error_ms:.2f} ms",
        "Faults": _recovery(figures),
        "Hosts": figures.settings.hosting and not figures.virtual and _take_overs(figures),
        "Impaired": _counts(Counter(fault.action for fault in figures.impairments)),
        "Left over": (left.held_qubits or left.open_orders or left.silent_nodes)
        and f"{left.held_qubits} qubits and {left.open_orders} orders "
        f"({', '.join(left.links[:MAX_LISTED])}); {left.silent_nodes} nodes did not answer",
        "Crashes": "; ".join(figures.crashes[:MAX_LISTED]),
        "Chances": chances_in_words(figures.chances),
        "Fairness": fairness_in_words(figures.owed_orders, figures.owed_unserved),
        "Hardware": calibration_in_words(figures.chances, figures.pairs_off_calibration),
        "Unverified": _counts(figures.unverified),
    }
    return [(label, text) for label, text in lines.items() if text and isinstance(text, str)]


def percent(share: float | None) -> str:
    return "-" if share is None else f"{share:.2%}"


def _range_of_links(figures: Figures) -> str:
    ranked = sorted((each.fulfilled_share or 0, link) for link, each in figures.by_link.items())
    if len(ranked) < 2:
        return ""
    (least, worst), (most, _) = ranked[0], ranked[-1]
    return f"from {percent(least)} of orders fulfilled ({worst}) to {percent(most)}"


def _counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.items())


def _times(spread: Spread, prefix: str = "") -> str:
    if spread.p50 is None:
        return ""
    return f"{prefix}p50 {spread.p50:.2f} ms, p99 {spread.p99:.2f} ms, worst {spread.max:.1f} ms"


def _costs(figures: Figures) -> str:
    if not figures.cores:
        return ""
    ready = "" if figures.startup_s is None else f", ready in {figures.startup_s:.1f} s"
    return (
        f"{figures.service_cores:.2f} cores (nodes {figures.cores.nodes:.2f}, stations "
        f"{figures.cores.stations:.2f}, recorders {figures.cores.recorders:.2f}), "
        f"{figures.service_memory_mb:,.0f} MB in {figures.processes} processes{ready}"
    )


def _punctuality(figures: Figures) -> str:
    parts = [
        _times(figures.generator_late_ms, "late "),
        f"{figures.cores.generator:.2f} cores" if figures.cores else "",
        f"{figures.generator_stalls:,} stalls" if figures.generator_stalls else "",
        f"{figures.late_while_frozen} outcomes late in them" if figures.late_while_frozen else "",
    ]
    return "; ".join(filter(None, parts))


def _take_overs(figures: Figures) -> str:
    told = [
        f"{each.action} at {each.at_s:g} s: {each.moved} of {each.parts} parts moved"
        + (f" after {each.moved_after_s:.1f} s" if each.moved_after_s else "")
        + (f", and served after {each.serving_after_s:.1f} s" if each.serving_after_s else "")
        for each in figures.host_outages[:MAX_LISTED]
    ]
    return "; ".join([*told, f"{figures.mistaken_moves} moved by mistake"])


def _recovery(figures: Figures) -> str:
    if not figures.faults:
        return ""
    seen = [fault for fault in figures.faults if fault.last_unserved_ms is not None]
    if not seen:
        return f"{len(figures.faults)}; no order found a link out of service after one had ended"
    worst = max(seen, key=lambda fault: fault.last_unserved_ms or 0)
    return (
        f"{len(figures.faults)}; a link was last seen out of service {worst.last_unserved_ms:.0f} "
        f"ms after the end of one ({worst.action} {worst.target} at {worst.at_s:g} s)"
    )
