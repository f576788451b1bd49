"""Copy a node's disk to a file. A running node stands still while its files are read.

The copy holds the measurement outcomes that applications had not yet saved, so keep it secret.
"""

import argparse
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from entlink.cli import steering
from entlink.runtime import linux
from entlink.runtime.parts import locks
from entlink.runtime.supervision import disks


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser)
    parser.add_argument("file", type=Path, help="the zip file to write")


def run(args: argparse.Namespace) -> int:
    layout = steering.own_layout(args)
    with _paused(locks.holder(layout, args.node), args.timeout):
        snapshot = disks.copy(layout.node_disk(args.node))
    disks.save(snapshot, args.node, args.file)
    print(f"Wrote {args.file}: {args.file.stat().st_size:,} bytes.")
    return 0


@contextmanager
def _paused(pid: int | None, timeout_s: float) -> Iterator[None]:
    """Signals wait meanwhile: were this command to end, the node would stay paused."""
    if pid is None or linux.stands_still(pid):
        yield
        return
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        os.kill(pid, signal.SIGSTOP)
        running = [f"process {pid}"]
        steering.wait_for(
            lambda: [] if linux.stands_still(pid) else running, timeout_s, "cannot pause", 0.001
        )
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
