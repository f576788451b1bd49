"""Copy a node's disk to a file. A running node stands still while its files are read.

The copy holds the measurement outcomes that applications had not yet saved, so keep it secret.
"""

import argparse
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from entlink.cli import steering
from entlink.cli.errors import CommandError
from entlink.cli.signals import tidying_on_signals
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import desk, disk_swap
from entlink.runtime.parts.desk import Question
from entlink.runtime.supervision import backups, disks
from entlink.runtime.supervision.disks import Snapshot
from entlink.system.paths import matching


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser)
    parser.add_argument("file", type=Path, help="the zip file to write")


def run(args: argparse.Namespace) -> int:
    layout, path = steering.own_layout(args), args.file.absolute()
    disk = layout.node_disk(args.node)
    if path.is_dir():
        raise CommandError(f"{args.file} is a folder: name the file to write")
    if path.resolve().is_relative_to(disk.resolve()):
        raise CommandError(f"{args.file} is on the disk that it would copy")
    node, owner = args.node, load_network(layout).owner_of_disk(args.node)
    with _scratch_in(path.parent, owner) as scratch:
        if not backups.is_replaceable(node, owner, path, scratch):
            raise CommandError(f"{args.file} exists, and is no backup of this network's {node}")
    with steering.alone(layout, args):
        snapshot = _copy(layout, node, max(args.timeout, steering.LEAST_WAIT_S))
    with _scratch_in(path.parent, owner) as scratch:
        backups.check(snapshot, disk, scratch)
    with _scratch_in(path.parent, owner) as scratch:
        backups.save(snapshot, node, draft := scratch / "backup.zip")
        draft.replace(path)
        files.flush([path.parent])
    print(f"Wrote {args.file}: {path.stat().st_size:,} bytes.")
    return 0


@contextmanager
def _scratch_in(folder: Path, owner: str) -> Iterator[Path]:
    """A folder for all that is unfinished. Those of the node's killed backups are deleted first."""
    ending = f"{owner.replace('/', '-')}.entlink-backup"
    scratch = folder / f".{threading.get_native_id()}.{ending}"
    files.make_private_directory(folder)
    for left in matching(folder, f".*.{ending}"):
        if left == scratch or files.is_abandoned(left):
            shutil.rmtree(left, ignore_errors=True)
    with tidying_on_signals():
        try:
            scratch.mkdir(mode=0o700)
            yield scratch
        finally:
            shutil.rmtree(scratch, ignore_errors=True)


def _copy(layout: Layout, node: str, timeout_s: float) -> Snapshot:
    """With the disk's lock, or else while its holder stands still."""
    disk, deadline_s = layout.node_disk(node), time.monotonic() + timeout_s
    while (left_s := deadline_s - time.monotonic()) > 0:
        with suppress(disk_swap.DiskInUse), disk_swap.locked(disk):
            disk_swap.finish(disk)
            return disks.copy(disk)
        if caller := desk.call(layout, node, Question("stand_still", timeout_s)):
            with closing(caller):
                if caller.answer(left_s):
                    snapshot = disks.copy(disk)
                    if caller.send(Question("report")) and caller.answer(timeout_s):
                        return snapshot
        time.sleep(steering.POLL_S)
    raise CommandError(f"after {timeout_s:g} s {node} has not stood still for a whole copy")
