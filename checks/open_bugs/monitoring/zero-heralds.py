"""A7: the bench report says "0 heralds a second" beside thousands of delivered pairs.

Steps: replay a scenario whose only order, for 5,000 measured pairs, is at 0.1 s. The control adds a small order at 2 s.
Cause: the rate is taken only up to the last order's submission (audit/check.py:107; bench/report/figures.py:135), and
where that span is empty or has no pair the figure is 0.0. docs/scenarios.md promises `null` for what cannot be measured.
Stored pairs from a warm memory are left out too, as they were born before their order (audit/facts.py:64).
"""

from common import *


def check(folder):
    orders = ["0.1,key,a,b,measure,5000,0.8,60000,,,,"] + [
        "2,key,a,b,measure,10,0.8,60000,,,,"
    ] * CONTROL
    text, out = folder.bench([f"a,b,{FAST}"], orders)
    figures = json.loads((out / "report.json").read_text())
    need(figures["pairs_delivered"] >= 5000, text)
    if figures["heralds_per_s"] == 0:
        yield (
            next(line for line in text.splitlines() if line.startswith("Pairs")),
            "about 2,000 a second, or null",
        )


main(check, Folder)
