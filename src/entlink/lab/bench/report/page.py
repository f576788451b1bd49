"""report.html: one file that works offline."""

from collections.abc import Collection, Iterable, Sequence
from html import escape
from importlib.util import find_spec
from string import Template

from entlink.lab.bench.report.figures import Figures
from entlink.lab.bench.report.results import OrderResult
from entlink.lab.bench.report.summary import (
    KIND_COLUMNS,
    headlines,
    kind_rows,
    reservations,
    verdict,
)

NO_PLOTS = "<p>Plots need matplotlib: install entlink's <code>plots</code> extra.</p>"

GLOSSARY = (
    ("kept", "The share that was fulfilled, of the admitted orders that were not cancelled."),
    ("cancelled", "Still open when the replay ended, as a long key order usually is."),
    ("on pace", "Fulfilled, or cancelled with its share of pairs for the time that it had."),
    ("one-sided", "A pair that only one application received. The other end reports it as lost."),
    ("stated", "What the chances given at admission predict."),
    ("excused", "Gone wrong under a fault that the promise leaves out, so it is no violation."),
    ("unverified", "The records cannot decide it. It counts as neither passed nor failed."),
)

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
.verdict.qualified { border-color: #e69f00; background: #e69f0020 }
.verdict.bad { border-color: #d55e00; background: #d55e0020 }
.scroll { overflow-x: auto }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .25em 1.4em .25em 0; border-bottom: 1px solid #8884; text-align: left }
.words td:first-child:not(:only-child) { white-space: nowrap }
.numbers :is(td, th):not(:first-child) { text-align: right }
.plots { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(440px, 100%), 1fr));
  gap: 1.5em 2em; margin-top: 2em }
svg { width: 100%; height: auto }
</style>
<h1>$title</h1>
<p>$setting</p>
<p class="verdict $mood">$verdict</p>
$body
</html>
""")


def page(
    title: str, figures: Figures, results: Sequence[OrderResult], overstated: Collection[str]
) -> str:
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
    impairments = [
        (f"{f.action} {f.target}", f.at_s, f.for_s, f.value) for f in figures.impairments
    ]
    fault_columns = ("fault", "at, s", "for, s", "links", "served again, ms", "last unserved, ms")
    drawings = NO_PLOTS
    if find_spec("matplotlib"):
        from entlink.lab.bench.report.plots import plots

        drawings = plots(figures, results, overstated)
    details = figures.violation_details
    kinds = [
        (*each, one) for each, one in zip(figures.violation_kinds.items(), details, strict=False)
    ]
    body = (
        _table("Violations by kind, with an example", (), kinds),
        _table("Figures", (), headlines(figures)),
        _table("Orders", KIND_COLUMNS, kind_rows(figures, len(figures.kinds))),
        _table("What the words mean", (), GLOSSARY),
        f'<div class="plots">{drawings}</div>',
        _table("After each fault's end", fault_columns, faults),
        _table("Other faults", (*fault_columns[:3], "value"), impairments),
        _table(f"{len(details)} of the violations", (), [(detail,) for detail in details]),
    )
    return PAGE.substitute(
        title=escape(title),
        setting=escape(setting),
        mood="bad" if figures.violations else "qualified" if reservations(figures) else "good",
        verdict=escape(verdict(figures)),
        body="\n".join(body),
    )


def _table(heading: str, columns: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    if not rows:
        return ""

    def line(tag: str, cells: Iterable[object]) -> str:
        texts = ("-" if cell is None else escape(str(cell)) for cell in cells)
        return "<tr>" + "".join(f"<{tag}>{text}</{tag}>" for text in texts) + "</tr>"

    lines = [line("th", columns), *(line("td", row) for row in rows)]
    return (
        f'<h2>{escape(heading)}</h2><div class="scroll">'
        f'<table class="{"numbers" if columns else "words"}">{"".join(lines)}</table></div>'
    )
