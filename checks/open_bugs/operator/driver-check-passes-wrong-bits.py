"""`driver check` passes drivers that give applications wrong bits.

Promise: H4, it catches wrong rotations, repeats and streams. The limits in docs/hardware.md name none
of these mistakes.

Steps: copy the example driver with one mistake, and check it. Every check says ok. `--all` tries each
mistake in turn, and `--control` makes one that the check knows.

Cause: conformance/checks.py gives all streams the same bases, measures only along X, Y and Z, turns
only by +90 and 180 degrees, and repeats only the latest operation.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from common import BIN, CONTROL, main, need, verdict

EXAMPLE = Path(__file__).resolve().parents[3] / "examples" / "driver" / "tabletop"
MISTAKES = {
    "measures every stream in the first one's bases": (
        "table.py",
        "end.table.bases[end.table.streams.index(stream)]",
        "end.table.bases[0]",
    ),
    "drops the sign of an angle": ("device.py", "action.angle)", "abs(action.angle))"),
    "measures a tilted basis along the nearest axis": (
        "pairs.py",
        "factors = [left * _dot(axis, v)",
        "axis = [float(abs(x) == max(map(abs, axis))) for x in axis]\n        "
        "factors = [left * _dot(axis, v)",
    ),
    "remembers 1 operation, not 32": ("device.py", "> REMEMBERED_OPERATIONS:", "> 1:"),
}
KNOWN = {"turns left-handed": ("device.py", "action.angle)", "-action.angle)")}


def passes(net, file, right, wrong):
    site = net.root / "site"
    shutil.rmtree(site, ignore_errors=True)
    (site / "faulty").mkdir(parents=True)
    need(right in (EXAMPLE / file).read_text(), "the example has changed")
    for path in EXAMPLE.glob("*.py"):
        text = path.read_text().replace("from tabletop", "from faulty")
        text = text.replace(right, wrong) if path.name == file else text
        (site / "faulty" / path.name).write_text(text)
    (info := site / "faulty-1.dist-info").mkdir()
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: faulty\nVersion: 1\n")
    (info / "entry_points.txt").write_text("[entlink.drivers]\nfaulty = faulty\n")
    command = [BIN / "entlink", "driver", "check", "faulty", net.csv("a:b")]
    environment = os.environ | {"PYTHONPATH": str(site)}
    done = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=100)
    need(done.returncode in (0, 1), done.stderr)
    return done.returncode == 0


def scenario(net):
    mistakes = list((KNOWN if CONTROL else MISTAKES).items())[: None if "--all" in sys.argv else 1]
    passed = [mistake for mistake, edit in mistakes if passes(net, *edit)]
    return verdict(passed, f"it passes a driver that: {passed}", "exit 1 for each")


main(scenario)
