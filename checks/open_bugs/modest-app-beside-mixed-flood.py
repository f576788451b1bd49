"""C25: beside a flood of mixed orders, a modest application gets far too few of its own.

Steps: the independent check's load for 100 s, with no faults. Its check 5.5 counts the modest
application's orders, and wants 85% of them fulfilled. It needs about 8 idle cores, and has no control.
Cause: where hand-overs take 6 ms or more, even an idle link must refuse its orders. Below that,
applications within their shares keep out a sixth of them, and the flood a tenth. So on a small
machine it fails with no flood too. journal/bugs/easy-orders-excuse-a-flood.md has the figures.
"""

import subprocess
import sys
from pathlib import Path

from common import main, need, verdict

COUNT = "5.5 modest beside a flood (modest)"


def scenario(net):
    words = ["run", "--out", net.root / "run", "--seed", "72003", "--seconds", "100"]
    done = subprocess.run(
        [sys.executable, "-m", "checks.independent", *words, "--fault-gap", "0"],
        capture_output=True,
        text=True,
        cwd=Path(__file__).parents[2],
    )
    counts = [line for line in done.stdout.splitlines() if line.startswith(COUNT)]
    need(counts, done.stdout[-500:] + done.stderr[-500:])
    return verdict("BROKEN 5.5" in done.stdout, counts[0], "no more failures than allowed for")


main(scenario)
