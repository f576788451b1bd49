"""Each script shows one open bug on real processes, and so is expected to fail."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

SCRIPTS = sorted(Path(__file__).parent.glob("*-*.py"))
RIGHT, BUG, TOO_SLOW = 0, 1, 3
LIMIT_S = 400


def cores_of_this_worker():
    cores = sorted(os.sched_getaffinity(0))
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return cores[worker % workers :: workers] or cores


def run(script, output):
    """The script's exit code, or None if it takes too long. Nothing of its group outlives it."""
    cores = cores_of_this_worker()

    def prepare():
        os.sched_setaffinity(0, cores)
        for number in (signal.SIGINT, signal.SIGHUP):  # A background job ignores these.
            signal.signal(number, signal.SIG_DFL)

    command = [sys.executable, "-B", script]
    with subprocess.Popen(
        command, stdout=output, stderr=output, start_new_session=True, preexec_fn=prepare
    ) as child:
        with suppress(subprocess.TimeoutExpired):
            child.wait(LIMIT_S)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        return child.returncode


@pytest.mark.timeout(0)
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_the_bug_is_gone(script, tmp_path):
    log = tmp_path / "output"
    with log.open("w") as output:
        code = run(script, output)
    said = log.read_text(errors="replace")[-2000:].strip()
    if code in (TOO_SLOW, None):
        pytest.skip(f"{script.stem} needs a faster machine: {said}")
    # Python also exits with 1 if an import fails.
    if code != RIGHT and not (code == BUG and "\nBUG" in said):
        pytest.fail(f"{script.stem} cannot set up: {said}")
    assert code == RIGHT, said
