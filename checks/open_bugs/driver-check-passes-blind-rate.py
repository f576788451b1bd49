"""`driver check` passes a station whose `attempts` counts nothing, or far too few expected pairs.

Promises: H4 (it catches a wrong rate). With such a driver a link cannot notice that it has gone dim
(C16), and `status` has no rate or a wrong one (M5).
Steps: a copy of the example driver returns (0.0, 0) from `attempts`, as a stub would. Another gives a
twentieth of the expected successes, as one that forgets its 20 emitters would. Both get "All passed."
Control: twenty times too many, which is caught.
Cause: `_time_pairs` (conformance/checks.py) tests only that `light.rate` is above 0.6. That starts at 1
and is never above it. The measured `pairs_per_s` is not looked at.
"""

import os
import shutil
import subprocess
from pathlib import Path

from common import BIN, CONTROL, main, need, verdict

EXAMPLE = Path(__file__).parents[2] / "examples" / "driver" / "tabletop"
SOUND = "return self._attempts"
WRONG = ["return 0.0, 0", "return self._attempts[0] / 20, self._attempts[1]"]


def passes(net, line):
    folder = net.root / "driver"
    shutil.copytree(EXAMPLE, folder / "tabletop", dirs_exist_ok=True)
    source = (EXAMPLE / "station.py").read_text()
    need(SOUND in source, "the example driver has changed")
    (folder / "tabletop" / "station.py").write_text(source.replace(SOUND, line))
    (about := folder / "faulty-1.dist-info").mkdir(exist_ok=True)
    (about / "METADATA").write_text("Metadata-Version: 2.1\nName: faulty\nVersion: 1\n")
    (about / "entry_points.txt").write_text("[entlink.drivers]\nfaulty = tabletop\n")
    command = [BIN / "entlink", "driver", "check", "faulty", net.csv("a:b")]
    environment = os.environ | {"PYTHONPATH": str(folder), "PYTHONDONTWRITEBYTECODE": "1"}
    done = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=100)
    is_caught = any("FAILED" in each and "rate" in each for each in done.stdout.splitlines())
    need(done.returncode == 0 or is_caught, done.stdout + done.stderr)
    return not is_caught


def scenario(net):
    lines = [WRONG[1].replace("/", "*")] if CONTROL else WRONG
    passed = [line for line in lines if passes(net, line)]
    return verdict(passed, f"the check passes {passed or 'none'}", "none")


main(scenario)
