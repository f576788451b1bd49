"""report.html: one file that works offline."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from html import escape
from string import Template

import numpy as np

from entlink.bench.report.figures import Figures
from entlink.bench.report.plots import BLUE, GREEN, GREY, ORANGE, RED, Axis, Series, plot
from entlink.bench.report.results import Result
from entlink.bench.report.summary import KIND_COLUMNS, headlines, kind_rows, verdict

TIME_BINS = 60
CHANCE_BINS = 8
MIN_ORDERS_PER_CHANCE_BIN = 200
MAX_TABLE_ROWS = 200
SHORTEST_MS = 0.1
OUTCOME_COLOURS = {"fulfilled": GREEN, "refused": ORANGE, "failed": RED, "unanswered": GREY}

PAGE = Template("""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>entlink bench: $title</title>
<style>
:root { color-scheme: light dark }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 1140px; margin: 2em auto; padding: 0 1em }
h1 { margin: 0; font-size: 1.6em } h2 { margin: 1.6em 0 .4em; font-size: 1.15em }
.verdict { padding: .6em 1em; border-left: 5px solid #009e73; background: #009e7320 }
.verdict.bad { border-color: #d55e00; background: #d55e0020 }
.scroll { overflow-x: auto }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .25em 1.4em .25em 0; border-bottom: 1px solid #8884; text-align: left }
.numbers :is(td, th):not(:first-child) { text-align: right }
.plots { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(440px, 100%), 1fr));
  gap: 1.5em 2em; margin-top: 2em }
figure { margin: 0 } figcaption b { display: block }
figcaption span { margin-right: 1em; font-size: .85em; white-space: nowrap }
figcaption i { display: inline-block; width: .8em; height: .8em; margin-right: .3em }
svg text { font-size: 12px; fill: currentColor } polyline { fill: none; stroke-width: 2 }
.grid { stroke: #8883 } .shade { fill: #8882 }
</style>
<h1>$title</h1>
<p>$setting</p>
<p class="verdict $mood">$verdict</p>
$body
</html>
""")


def page(title: str, figures: Figures, results: Sequence[Result]) -> str:
    settings = figures.settings
    setting = (
        f"{figures.nodes:,} nodes, {figures.links:,} links, {figures.seconds:.0f} s of orders, on "
        f"{'a virtual clock' if figures.virtual else 'real processes'}; "
        f"policy {settings.policy}, seed {settings.seed}."
    )
    faults = [
        (f"{f.action} {f.target}", f.at_s, f.for_s, f.links, f.served_again_ms, f.last_unserved_ms)
        for f in figures.faults
    ]
    fault_columns = ("fault", "at, s", "for, s", "links", "served again, ms", "last unserved, ms")
    plots = (
        *_over_time(figures, results),
        _tails(results),
        _calibration(results),
        _growth(figures),
    )
    body = (
        _table("Violations", (), [(detail,) for detail in figures.violation_details]),
        _table("Figures", (), headlines(figures)),
        _table("Orders", KIND_COLUMNS, kind_rows(figures, MAX_TABLE_ROWS - 1)),
        f'<div class="plots">{"".join(plots)}</div>',
        _table("After each fault's end", fault_columns, faults),
    )
    return PAGE.substitute(
        title=escape(title),
        setting=escape(setting),
        mood="bad" if figures.violations else "good",
        verdict=escape(verdict(figures)),
        body="\n".join(body),
    )


def _table(heading: str, columns: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    if not rows:
        return ""

    def line(tag: str, cells: Iterable[object]) -> str:
        texts = ("-" if cell is None else escape(str(cell)) for cell in cells)
        return "<tr>" + "".join(f"<{tag}>{text}</{tag}>" for text in texts) + "</tr>"

    lines = [line("th", columns), *(line("td", row) for row in rows[:MAX_TABLE_ROWS])]
    return (
        f'<h2>{escape(heading)}</h2><div class="scroll">'
        f'<table class="{"numbers" if columns else "words"}">{"".join(lines)}</table></div>'
    )


def _over_time(figures: Figures, results: Sequence[Result]) -> tuple[str, str]:
    """By the time at which each order was due."""
    count = max(1, min(TIME_BINS, len(results) // 20, round(figures.seconds)))
    x = Axis("time of the order, s", 0, max(figures.seconds, 1))
    width_s = x.high / count
    bins: list[list[Result]] = [[] for _ in range(count)]
    for result in results:
        bins[min(int(result.order.at_s / width_s), count - 1)].append(result)

    rates: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    waits: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)
    for index, members in enumerate(bins):
        middle_s = (index + 0.5) * width_s
        outcomes = Counter(result.outcome for result in members if not result.cancelled)
        for outcome in OUTCOME_COLOURS:
            rates[outcome].append((middle_s, outcomes[outcome] / width_s))  # type: ignore[index]
        if times_ms := _waits_ms(members):
            for level in (50, 99):
                waits[level].append((middle_s, float(np.percentile(times_ms, level))))

    outcome_series = [
        Series(outcome, colour, rates[outcome])
        for outcome, colour in OUTCOME_COLOURS.items()
        if any(rate for _, rate in rates[outcome])
    ]
    if figures.capacity:
        limit = [(at_s, figures.capacity.orders_per_s) for at_s in (x.low, x.high)]
        outcome_series.append(Series("physical capacity", BLUE, limit))
    wait_series = [Series("median", BLUE, waits[50]), Series("99th percentile", RED, waits[99])]
    shaded = [(fault.at_s, fault.at_s + fault.for_s) for fault in figures.faults]
    note = " (faults are shaded)" if shaded else ""
    return (
        plot(f"Outcomes{note}", x, _from_zero("orders/s", outcome_series), outcome_series, shaded),
        plot("Wait for stored orders", x, _from_zero("ms", wait_series), wait_series, shaded),
    )


def _growth(figures: Figures) -> str:
    sampled = [(m.from_s / 60 + 1, m.footprint) for m in figures.minutes if m.footprint]
    if len(sampled) < 2:
        return ""
    series = [
        Series("nodes' memory", BLUE, [(at, f.nodes_memory_mb) for at, f in sampled]),
        Series("stations' memory", GREEN, [(at, f.stations_memory_mb) for at, f in sampled]),
        Series("nodes' disks", ORANGE, [(at, f.nodes_disk_mb) for at, f in sampled]),
    ]
    x = Axis("minute", 0, len(figures.minutes))
    return plot("Memory and disk", x, _from_zero("MB", series), series)


def _tails(results: Sequence[Result]) -> str:
    samples = {
        ("answer", BLUE): [r.answer_ms for r in results if r.answer_ms is not None],
        ("hand-over", GREEN): [r.handover_ms for r in results if r.handover_ms is not None],
        ("whole wait", ORANGE): _waits_ms(results),
        ("generator's lateness", GREY): [r.submit_ms for r in results if r.submit_ms],
    }
    series = []
    for (label, colour), times_ms in samples.items():
        if times_ms:
            slower = np.geomspace(1, max(1 / len(times_ms), 1e-4), 120)
            points = zip(np.quantile(times_ms, 1 - slower), 100 * slower, strict=True)
            series.append(Series(label, colour, list(points)))
    longest_ms = max((each.points[-1][0] for each in series), default=0)
    x = Axis("ms", SHORTEST_MS, 10 ** math.ceil(math.log10(max(longest_ms, 1))), logarithmic=True)
    return plot("How many took longer", x, Axis("% of orders", 0.01, 100, logarithmic=True), series)


def _calibration(results: Sequence[Result]) -> str:
    """Admitted orders in groups of like chance. Points above the line broke more than stated."""
    risks = sorted(
        ((100 - 100 * r.chance, 100.0 * (r.outcome == "failed")) for r in results
         if r.chance is not None and r.acknowledged and not r.cancelled),
        key=lambda risk: risk[0],
    )  # fmt: skip
    if not risks:
        return ""
    count = max(1, min(CHANCE_BINS, len(risks) // MIN_ORDERS_PER_CHANCE_BIN))
    points = [tuple(group.mean(axis=0)) for group in np.array_split(np.array(risks), count)]
    top = 1.1 * max(1.0, *map(max, points))
    return plot(
        "Were the stated chances true?",
        Axis("stated chance of failure, %", 0, top),
        Axis("failed, %", 0, top),
        [
            Series("as stated", GREY, [(0, 0), (top, top)]),
            Series(f"groups of {len(risks) // count:,} admitted orders", BLUE, points, dots=True),
        ],
    )


def _waits_ms(results: Iterable[Result]) -> list[float]:
    return [r.outcome_ms for r in results if r.handover_ms is not None and r.outcome_ms is not None]


def _from_zero(label: str, series: Sequence[Series]) -> Axis:
    return Axis(label, 0, 1.1 * max([1.0, *(y for each in series for _, y in each.points)]))
