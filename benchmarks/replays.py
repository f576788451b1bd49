"""Runs `entlink bench` of any checkout, for the benchmarks that compare versions."""

import json
import subprocess
from pathlib import Path
from typing import Any

THIS_CHECKOUT = Path(__file__).resolve().parent.parent
DRAIN_S = 3

Report = dict[str, Any]


def replay(checkout: Path, scenario: Path, out: Path, *options: str) -> Report:
    """Returns the run's report.json. The checkout must have been built, as by `make check`."""
    command = checkout / ".venv/bin/entlink", "bench", scenario, "--out", out, f"--drain={DRAIN_S}"
    ended = subprocess.run([*command, *options], capture_output=True, text=True, check=False)
    if not (out / "report.json").exists():
        raise SystemExit(f"{checkout} could not replay {scenario}:\n{ended.stderr}")
    report: Report = json.loads((out / "report.json").read_text())
    return report
