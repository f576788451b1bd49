"""docs/deployment.md: a `cp311-abi3` module that Python 3.13 built stops every node on 3.11 and 3.12.

Run it with a 3.11 or 3.12 venv, and $NEWER_PYTHON set to a Python 3.13 or later.
Steps: build the native module of a copy of the checkout with that Python, as `make wheel` would, and
start a network from the copy. Control: build it with this Python.

Cause: 3.13's headers no longer map `PyArg_ParseTuple` to its `_SizeT` form, which older interpreters
need for the format `y#` (native/channel.c:256). The wheel is tagged cp311 all the same
(native/hook.py:27).
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import entlink
from common import ENTLINK, FAST, HEADER, ends, free_ports, judge, need, run, spawn


def main(control):
    builder = (
        sys.executable if control else os.environ.get("NEWER_PYTHON") or shutil.which("python3.13")
    )
    need(
        builder and sys.version_info < (3, 13), "this needs Python 3.11 or 3.12, and $NEWER_PYTHON"
    )
    for folder in ("native", "src"):
        shutil.copytree(
            Path(entlink.__file__).parents[2] / folder,
            folder,
            ignore=shutil.ignore_patterns("*.so"),
        )
    subprocess.run([builder, "native/build.py"], check=True)
    Path("links.csv").write_text(HEADER + FAST)
    subprocess.run([ENTLINK, "init", "links.csv", "--base-port", str(free_ports(4))], check=True)
    node = spawn(
        ENTLINK, "node", "a", env={"PYTHONPATH": str(Path("src").resolve())}, stderr=subprocess.PIPE
    )
    if not ends(node, 5):
        return judge(True, "the node runs", "the node runs")
    return judge(
        False,
        f"exit {node.returncode}: {node.stderr.read().decode().splitlines()[-1]}",
        "the node runs",
    )


run(main)
