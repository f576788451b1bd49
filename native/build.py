"""Compiles `entlink._native`. `make` runs this file, and the build backend runs it through hook.py.

It takes `CC`, `CFLAGS` and `LDFLAGS` from the environment.
"""

import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

SOURCES = Path(__file__).resolve().parent
MODULE = "entlink/_native.abi3.so"
IN_PLACE = SOURCES.parent / "src" / MODULE
FLAGS = ("-std=gnu11", "-O2", "-g", "-Wall", "-Wextra", "-shared", "-fPIC", "-fvisibility=hidden")
HARDENING = ("-fstack-protector-strong", "-Wl,-z,relro,-z,now")

ADVICE = """entlink has one small module in C, and cannot build it: {}.
  Debian and Ubuntu: apt install gcc libc6-dev python3-dev
  Fedora and RHEL:   dnf install gcc python3-devel
Or install a wheel that `make wheel` has built on another machine. For the client library alone,
which does not use the module, set ENTLINK_CLIENT_ONLY=1."""


def build(target: Path) -> None:
    """Processes that have loaded an earlier build keep it."""
    compiler = shlex.split(os.environ.get("CC") or "cc")
    headers = Path(sysconfig.get_path("include"))
    if not shutil.which(compiler[0]):
        sys.exit(ADVICE.format(f"there is no C compiler `{compiler[0]}`"))
    if not (headers / "Python.h").exists():
        sys.exit(ADVICE.format(f"Python's headers are not in {headers}"))
    fresh = target.with_name(f"{os.getpid()}.{target.name}")
    own = shlex.split(f"{os.environ.get('CFLAGS', '')} {os.environ.get('LDFLAGS', '')}")
    command = [*compiler, *FLAGS, *HARDENING, f"-I{headers}", *own, "-o", fresh]
    if subprocess.call([*command, *sorted(SOURCES.glob("*.c")), "-lm", "-pthread"]):
        sys.exit(ADVICE.format("the compiler failed, as it says above"))
    fresh.replace(target)


if __name__ == "__main__":
    build(Path(sys.argv[1]) if sys.argv[1:] else IN_PLACE)
