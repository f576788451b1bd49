"""Copy a node's disk, or a recorder's store, to a file.

entlink backup n0007 n0007.zip
entlink backup recorder.0 records.db

A recorder works on meanwhile. A running node stands still while its files are read. Its
copy holds the measurement outcomes that applications had not yet saved, so keep it secret.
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
from entlink.cli.options import layout_of
from entlink.cli.signals import tidying_on_signals
from entlink.runtime.config import files, incarnations
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import RECORDER_PREFIX
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import desk, disk_swap, locks
from entlink.runtime.parts.desk import Question
from entlink.runtime.recorder import backups as store_backups
from entlink.runtime.recorder.asking import NoStore, asking_store
from entlink.runtime.recorder.lines import GetHealth, Health
from entlink.runtime.recorder.stores import Place, place_of
from entlink.runtime.supervision import backups, disks
from entlink.runtime.supervision.disks import Snapshot
from entlink.system.paths import matching


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_node_options(parser, "NODE|RECORDER")
    parser.add_argument("file", type=Path, help="the file to write")


def run(args: argparse.Namespace) -> int:
    if (path := args.file.absolute()).is_dir():
        raise CommandError(f"{args.file} is a folder: name the file to write")
    (_back_up_store if args.node.startswith(RECORDER_PREFIX) else _back_up_node)(args, path)
    files.flush([path.parent])
    print(f"Wrote {args.file}: {path.stat().st_size:,} bytes.")
    return 0


def own_store(layout: Layout, name: str) -> Place:
    """A recorder that works first fetches what the nodes have. One that has moved is not here."""
    if name not in (network := load_network(layout)).recorders:
        raise CommandError(f"the network has no recorder {name!r}")
    place, host = place_of(layout, network, name), network.recorders[name].host
    has_left = incarnations.runs_elsewhere(layout, network, name)
    network.recorders, answers = {name: network.recorders[name]}, False
    with suppress(NoStore), asking_store(layout, network, steering.LEAST_WAIT_S) as store:
        answers = bool(store.ask(GetHealth(), Health))
    is_elsewhere = (answers or has_left) and not locks.is_running(layout, name)
    if place.file and (not layout.is_for(host) or is_elsewhere):
        raise CommandError(f"{name} does not run from {layout.directory}: do this on {host}")
    return place


def _back_up_store(args: argparse.Namespace, path: Path) -> None:
    place = own_store(layout := layout_of(args), args.node)
    if path.resolve().is_relative_to(layout.store_file(args.node).parents[1].resolve()):
        raise CommandError(f"{args.file} is among the stores that it would copy")
    if not store_backups.is_replaceable(path, place.network):
        raise CommandError(f"{args.file} exists, and is no backup of this network's records")
    if place.file and not place.inode:
        raise CommandError(f"the record store {place.file} does not exist")
    with scratch_in(path.parent, f"{place.network}/{args.node}") as scratch:
        store_backups.save(place, draft := scratch / "backup.db")
        files.flush([draft])
        draft.replace(path)


def _back_up_node(args: argparse.Namespace, path: Path) -> None:
    layout = steering.own_layout(args)
    disk = layout.node_disk(args.node)
    if path.resolve().is_relative_to(disk.resolve()):
        raise CommandError(f"{args.file} is on the disk that it would copy")
    node, owner = args.node, load_network(layout).owner_of_disk(args.node)
    with scratch_in(path.parent, owner) as scratch:
        if not backups.is_replaceable(node, owner, path, scratch):
            raise CommandError(f"{args.file} exists, and is no backup of this network's {node}")
    with steering.alone(layout, args):
        snapshot = _copy(layout, node, max(args.timeout, steering.LEAST_WAIT_S))
    with scratch_in(path.parent, owner) as scratch:
        backups.check(snapshot, disk, scratch)
    with scratch_in(path.parent, owner) as scratch:
        backups.save(snapshot, node, draft := scratch / "backup.zip")
        draft.replace(path)


@contextmanager
def scratch_in(folder: Path, owner: str) -> Iterator[Path]:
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
