"""A7 (docs/scenarios.md, "The results"): the bench report's plots and text disagree, and a rival policy has "0 of 0 failed".

Steps: (1) replay 60 single orders and a standing order of 4 s, with no fault. The text leaves the standing order out
of waits and chances, but the plots have it as a wait of 4 s, and as an order "that a fault or stall excuses". This
part needs matplotlib, and is skipped without it. (2) Replay orders that partly fail with `--policy admit-all`.
The control has no standing order, and the default policy.
Cause: (1) bench/report/plots.py:123 and :146 do not leave standing orders out, as figures.py:120 and
audit/promises/chances.py:39 do. (2) audit/promises/chances.py:35-38 skips an order below its confidence before it is
added to `chances.all`, and the rivals state a chance of 0.
"""

import re

from common import *

LINKS = [f"a,b,{FAST}"]


def check(folder):
    singles = [f"{n / 10},app,a,b,keep,1,0.8,2000,false,5,," for n in range(60)]
    standing = [] if CONTROL else ["0.5,loop,a,b,keep,2,0.8,8000,true,10,100,40"]
    _, out = folder.bench(LINKS, singles + standing)
    page, figures = (out / "report.html").read_text(), json.loads((out / "report.json").read_text())
    plotted = sum(
        int(count) for count in re.findall(r">(\d+) orders (?:tested|that a fault|on links)", page)
    )
    if plotted and plotted != (counted := figures["chances"]["all"]["orders"]):
        yield (
            f"the plot of chances has {plotted} orders, with no fault in the run",
            f"{counted}, as in the text",
        )
    if waits := re.search(r'aria-label="Wait for fulfilled stored orders".*?</svg>', page, re.S):
        top_ms = max(float(tick) for tick in re.findall(r">([\d.]+)</text>", waits[0]))
        if top_ms > 2 * figures["wait_ms"]["max"] + 100:
            yield (
                f"the plot of waits reaches {top_ms:.0f} ms",
                f"the text's worst of {figures['wait_ms']['max']} ms",
            )

    tight = [f"{n / 50},app,a,b,keep,8,0.9,200,true,5,," for n in range(150)]
    policy = () if CONTROL else ("--policy", "admit-all")
    text, out = folder.bench(
        ["a,b,20,20,10,100000,0.0001,0.98,700"], tight, options=policy, name="rival"
    )
    figures = json.loads((out / "report.json").read_text())
    orders, chances = figures["orders"], figures["chances"]["all"]
    if (chances["orders"], chances["failed"]) != (
        orders["fulfilled"] + orders["failed"],
        orders["failed"],
    ):
        line = next(line for line in text.splitlines() if line.startswith("Chances"))
        yield (
            line,
            f"{orders['failed']} of {orders['fulfilled'] + orders['failed']} failed, as in the table",
        )


main(check, Folder)
