"""The report's plots, as inline SVG. They need the `plots` extra."""

import io
import re
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from html import escape

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from entlink.lab.bench.report.figures import Figures
from entlink.lab.bench.report.results import OrderResult

TIME_BINS = 60
CHANCE_BINS = 8
MIN_ORDERS_PER_CHANCE_BIN = 200
SHORTEST_MS = 0.1
GREEN, ORANGE, RED, BLUE, GREY = "#009e73", "#e69f00", "#d55e00", "#0072b2", "#8a8f98"
OUTCOME_COLOURS = {"fulfilled": GREEN, "refused": ORANGE, "failed": RED, "unanswered": GREY}


def plots(figures: Figures, results: Sequence[OrderResult], overstated: Collection[str]) -> str:
    """`overstated` names the links whose chances the audit found untrue."""
    drawn = (
        *_over_time(figures, results),
        _tails(results),
        _calibration(results, overstated),
        _growth(figures),
    )
    return "".join(_svg(axes) for axes in drawn if axes.get_legend_handles_labels()[0])


def _axes(title: str, x: str, y: str) -> Axes:
    axes = Figure(figsize=(6, 3.4)).add_axes((0.12, 0.15, 0.84, 0.75))
    axes.set(title=title, xlabel=x, ylabel=y)
    axes.grid(alpha=0.3)
    return axes


def _svg(axes: Axes) -> str:
    axes.legend(fontsize="small")
    if axes.get_yscale() == "linear":
        axes.set_ylim(bottom=0)
    out = io.StringIO()
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "entlink"}):
        metadata = dict.fromkeys(("Creator", "Date", "Format", "Type"))
        axes.figure.figure.savefig(out, format="svg", metadata=metadata)
    body = re.sub(r' xmlns(:xlink)?="[^"]*"', "", out.getvalue().partition("<svg")[2])
    return f'<svg role="img" aria-label="{escape(axes.get_title())}"{body}'


def _over_time(figures: Figures, results: Sequence[OrderResult]) -> Iterator[Axes]:
    """By the time at which each order was due."""
    count = max(1, min(TIME_BINS, len(results) // 20, round(figures.seconds)))
    width_s = max(figures.seconds, 1) / count
    middles_s = (np.arange(count) + 0.5) * width_s
    bins: list[list[OrderResult]] = [[] for _ in range(count)]
    for result in results:
        bins[min(int(result.order.at_s / width_s), count - 1)].append(result)

    note, x = " (outages are shaded)" if figures.faults else "", "time of the order, s"
    outcomes = _axes(f"Outcomes{note}", x, "orders/s")
    counts = [Counter[str](r.outcome for r in members if not r.cancelled) for members in bins]
    for outcome, colour in OUTCOME_COLOURS.items():
        if any(rates := [each[outcome] / width_s for each in counts]):
            outcomes.plot(middles_s, rates, ".-", color=colour, label=outcome)
    if figures.capacity:
        outcomes.axhline(figures.capacity.orders_per_s, color=BLUE, label="physical capacity")

    waits = _axes("Wait for fulfilled stored orders", x, "ms")
    times_ms = [_waits_ms(members, "keep") for members in bins]
    for level, colour, label in (50, BLUE, "median"), (99, RED, "99th percentile"):
        if any(times_ms):
            levels = [np.percentile(each, level) if each else np.nan for each in times_ms]
            waits.plot(middles_s, levels, ".-", color=colour, label=label)

    for axes in outcomes, waits:
        axes.set_xlim(0, count * width_s)
        spans = [(fault.at_s, max(fault.for_s, width_s / 20)) for fault in figures.faults]
        axes.broken_barh(spans, (0, 1), transform=axes.get_xaxis_transform(), color="#8882", lw=0)
        yield axes


def _growth(figures: Figures) -> Axes:
    axes = _axes("Memory and disk", "minute", "MB")
    sampled = {m.from_s / 60 + 1: m.footprint for m in figures.minutes if m.footprint}
    series = {
        ("nodes' memory", BLUE): [each.nodes_memory_mb for each in sampled.values()],
        ("stations' memory", GREEN): [each.stations_memory_mb for each in sampled.values()],
        ("nodes' disks", ORANGE): [each.nodes_disk_mb for each in sampled.values()],
    }
    for (label, colour), sizes_mb in series.items() if len(sampled) > 1 else ():
        axes.plot(list(sampled), sizes_mb, color=colour, label=label)
    return axes


def _tails(results: Sequence[OrderResult]) -> Axes:
    axes = _axes("How many took longer", "ms", "% of orders")
    samples = {
        ("answer", BLUE): [r.answer_ms for r in results if r.answer_ms is not None],
        ("hand-over", GREEN): [r.handover_ms for r in results if r.handover_ms is not None],
        ("wait, stored", ORANGE): _waits_ms(results, "keep"),
        ("wait, measured", RED): _waits_ms(results, "measure"),
        ("generator's lateness", GREY): [r.submit_ms for r in results if r.submit_ms],
    }
    for (label, colour), times_ms in samples.items():
        if times_ms:
            slower = np.geomspace(1, max(1 / len(times_ms), 1e-4), 120)
            quantiles_ms = np.maximum(np.quantile(times_ms, 1 - slower), SHORTEST_MS)
            axes.loglog(quantiles_ms, 100 * slower, color=colour, label=label)
    for axis in axes.xaxis, axes.yaxis:
        axis.set_major_formatter("{x:,.10g}")
    axes.minorticks_off()
    return axes


def _calibration(results: Sequence[OrderResult], overstated: Collection[str]) -> Axes:
    """Admitted orders in groups of like chance, kept apart as the audit judged them."""
    axes = _axes("Were the stated chances true?", "stated chance of failure, %", "failed, %")
    ended = [r for r in results if r.acknowledged and not (r.cancelled or r.order.periods)]
    tested = [r for r in ended if r.tested]
    kinds = {
        ("tested by the audit", BLUE): [r for r in tested if r.order.link not in overstated],
        ("on links that failed the audit", RED): [r for r in tested if r.order.link in overstated],
        ("that a fault or stall excuses", GREY): [r for r in ended if not r.tested],
    }
    for (label, colour), members in kinds.items():
        risks = [(1 - r.chance, r.outcome == "failed") for r in members if r.chance is not None]
        if risks:
            risks.sort(key=lambda risk: risk[0])
            count = max(1, min(CHANCE_BINS, len(risks) // MIN_ORDERS_PER_CHANCE_BIN))
            stated, failed = np.array([g.mean(axis=0) for g in np.array_split(risks, count)]).T
            luck = 2 * np.sqrt(stated * (1 - stated) * count / len(risks))
            text = f"{len(risks):,} orders {label}"
            axes.errorbar(100 * stated, 100 * failed, 100 * luck, fmt="o", color=colour, label=text)
    if ended:
        axes.axline((0, 0), slope=1, color="black", lw=1, label="as stated; bars show 2σ of luck")
        axes.set_xlim(left=0)
    return axes


def _waits_ms(results: Sequence[OrderResult], mode: str) -> list[float]:
    fulfilled = (r for r in results if r.outcome == "fulfilled" and r.order.mode == mode)
    return [r.outcome_ms for r in fulfilled if r.outcome_ms is not None and not r.order.periods]
