"""Runs the shipped alerting rules in `promtool`, over scrapes of the dashboard's metrics."""

import json
import os
import shutil
import subprocess
from importlib import resources

import pytest

RULES = resources.files("entlink.monitor") / "alerts.yml"
_TIME = "entlink_snapshot_timestamp_seconds"


def require(program):
    """CI sets the variable, so that it cannot skip these tests unnoticed."""
    if not (shutil.which(program) or os.environ.get("ENTLINK_TEST_PROMTOOL")):
        pytest.skip(f"{program} is not installed")


def promtool(*words):
    require("promtool")
    ran = subprocess.run(["promtool", *map(str, words)], capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


def assert_fired(folder, scrapes, alerts, *, is_stuck=False, within="1d"):
    """Exactly these alerts fire `within` that time of the end, if scrapes are a minute apart."""
    minutes = [
        dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
        for text in scrapes
    ]
    for minute, samples in enumerate(minutes):
        if samples:
            samples[_TIME] = str(0 if is_stuck else 60 * minute)
    series = [
        {"series": name, "values": " ".join(samples.get(name, "stale") for samples in minutes)}
        for name in sorted({name for samples in minutes for name in samples})
    ]
    check = {
        "expr": f'group by (alertname) (count_over_time(ALERTS{{alertstate="firing"}}[{within}]))',
        "eval_time": f"{len(minutes) - 1}m",
        "exp_samples": [{"labels": f'{{alertname="Entlink{a}"}}', "value": 1} for a in alerts],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (path := folder / "alerts.json").write_text(
        json.dumps({"rule_files": [str(RULES)], "tests": [test]})
    )
    promtool("test", "rules", path)
