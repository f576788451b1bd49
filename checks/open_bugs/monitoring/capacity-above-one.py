"""A7: the bench report says that several times the physical capacity was fulfilled.

Steps: replay 30 sets of 8, all ordered in the first 0.3 s with 10 s to spare, on a link that makes 19 sets a second.
The control spreads them over 3 s.
Cause: bench/report/shares.py:78 takes the capacity only up to the last order's submission, but :82 counts orders that
were fulfilled after it. `stored_fulfilled_per_s` (figures.py:153) does the same.
"""

from common import *


def check(folder):
    gap_s = 0.1 if CONTROL else 0.01
    orders = [f"{round((n + 1) * gap_s, 2)},app,a,b,keep,8,0.9,10000,true,5,," for n in range(30)]
    text, out = folder.bench(["a,b,20,20,10,100000,0.0001,0.98,700"], orders)
    capacity = json.loads((out / "report.json").read_text())["capacity"]
    if capacity and capacity["fulfilled_share"] > 1.3:
        yield (
            next(line for line in text.splitlines() if line.startswith("Capacity")),
            "at most about 1, or null",
        )


main(check, Folder)
