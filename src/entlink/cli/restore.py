"""Replace a node's disk with a copy from `entlink backup`.

A running node is drained and stopped first, and runs again afterwards. The command then waits
until it has learnt from its neighbours what has happened since the copy. The disk that it replaces
is kept, as it may hold the only record of something.

With a recorder's name, it adds a backup's records to that store, which loses none of its own.
"""

import argparse
import sys
import time
from pathlib import Path

from entlink.cli import steering
from entlink.cli.backup import own_store, scratch_in
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.model.names import ends_of, links_at
from entlink.runtime.config import files
from entlink.runtime.config.layout import RESTORES_HOLD, Layout, is_lasting
from entlink.runtime.config.network import RECORDER_PREFIX, Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import disk_swap, locks
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.recorder import backups as store_backups
from entlink.runtime.supervision import backups
from entlink.runtime.supervision.disks import Snapshot
from entlink.system.paths import exists

_WAS_RUNNING, _WAS_DOWN = RESTORES_HOLD + b"it was running\n", RESTORES_HOLD + b"it was down\n"
"""What this command's own hold says, so that it can be run again."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_stop_options(parser)
    parser.add_argument("file", type=Path, help="a backup, or the folder of a replaced disk")


def run(args: argparse.Namespace) -> int:
    if args.node.startswith(RECORDER_PREFIX):
        return _restore_store(args)
    layout, node = layout_of(args), args.node
    network, disk = load_network(layout), layout.node_disk(node)
    if not steering.is_placed_here(layout, node):
        raise CommandError(f"{node} cannot run from {args.dir}: do this on its own machine")
    snapshot = backups.load(node, args.file)
    files.make_private_directory(disk)
    files.flush([layout.directory, disk.parent])
    # One node at a time, so that each finds its neighbours running.
    with files.locked(disk.parent), steering.alone(layout, args):
        _check(network, snapshot, disk, args)
        with disk_swap.staged(disk, {**snapshot, Path(disk_swap.RESTORED): b""}):
            try:
                hold = _stop(layout, network, args)
                replaced = disk_swap.swap(disk)
            except (KeyboardInterrupt, SystemExit):
                print(f"The restore of {node} was interrupted: run it again.", file=sys.stderr)
                raise
            finally:
                if not is_lasting(path := layout.hold(node, "stopped")):
                    files.remove([path])  # A start finishes a swap that has begun.
        print(f"Restored {disk}.", flush=True)
        try:
            _await_return(layout, args, hold)
        finally:
            if replaced:
                print(
                    f"Its former disk is kept in {replaced}, as it may hold outcomes and orders "
                    "that no neighbour has. Restore that folder to go back, or else delete it."
                )
            if earlier := [str(each) for each in disk_swap.replaced_in(disk) if each != replaced]:
                print(
                    f"Disks that were replaced earlier are in {', '.join(earlier)}. If this "
                    "restore repeats one that was cut short, the way back may be among those."
                )
    return 0


def _restore_store(args: argparse.Namespace) -> int:
    place = own_store(layout := layout_of(args), args.node)
    with scratch_in(layout.store_file(args.node).parent, args.node) as scratch:
        if store_backups.restore(args.file, place, scratch):
            print(
                f"The store was damaged, and is kept as {place.damaged_file}. Its sound rows stay."
            )
    print(f"{place.shown} now has all records of {args.file}.")
    return 0


def _check(network: Network, snapshot: Snapshot, disk: Path, args: argparse.Namespace) -> None:
    with disk_swap.staged(disk, {}):
        owner = backups.check(snapshot, args.file, disk / disk_swap.STAGING)
    if owner not in ("", network.owner_of_disk(args.node)):
        theirs, _, node = owner.partition("/")
        if theirs == network.id:
            raise CommandError(f"{args.file} is not a backup of node {args.node}, but of {node}")
        raise CommandError(f"{args.file} is a backup from another network, whose id is {theirs}")


def _stop(layout: Layout, network: Network, args: argparse.Namespace) -> bytes:
    """Returns what its hold says."""
    node, path = args.node, layout.hold(args.node, "stopped")
    with steering.drained(layout, args):
        if disk_swap.data_in(layout.node_disk(node)):
            steering.wait_for(
                lambda: _catching_up(layout, network, node),
                args.timeout,
                f"nothing is replaced, as {node} must run until it has finished a catch-up with",
            )
        hold = _WAS_RUNNING if locks.is_running(layout, node) else _WAS_DOWN
        if exists(path):
            hold = path.read_bytes()
        else:
            files.write(path, hold, files.PRIVATE)
        steering.end(layout, node, args.timeout)
    return hold


def _catching_up(layout: Layout, network: Network, node: str) -> list[str]:
    """The peers that may need its disk, by its own word, its notes, or their word here."""
    ours = steering.report(layout, node, 0)
    peers = (
        {peer for peer, state in ours.histories.items() if state == "catching_up"}
        if ours
        else set()
    )
    for link in links_at(node, (*network.links, *network.removed_links)):
        (peer,) = {*ends_of(link)} - {node}
        if theirs := steering.report(layout, peer, 0):
            is_behind = theirs.histories.get(node) in ("catching_up", "interrupted")
        else:
            is_behind = exists(layout.loan(node, link))
        if is_behind:
            peers.add(peer)
    return sorted(peers)


def _await_return(layout: Layout, args: argparse.Namespace, hold: bytes) -> None:
    node = args.node
    if hold not in (_WAS_RUNNING, _WAS_DOWN):
        print(f"{node} stays stopped until `entlink start {node}`.")
        return
    if hold == _WAS_DOWN:
        print(f"{node} was not running. It catches up when it starts from {args.dir}.")
        return
    steering.await_start(layout, args)
    answer = _await_catch_up(layout, args)
    if answer.forgone:
        raise CommandError(
            f"{node} has caught up, but {', '.join(answer.forgone)} had already given up some "
            f"of the unsaved outcomes in {args.file}. To get those back, stop both ends of their "
            "links, restore both, and then start them"
        )
    if unheard := [peer for peer, state in answer.histories.items() if state in steering.UNHEARD]:
        print(f"{node} runs, but cannot reach {', '.join(unheard)}, and catches up when it does.")
    else:
        print(f"{node} has caught up.")


def _await_catch_up(layout: Layout, args: argparse.Namespace) -> DeskAnswer:
    since_s, last = time.monotonic(), DeskAnswer()

    def awaited() -> list[str]:
        nonlocal last
        if (answer := steering.report(layout, args.node, args.timeout)) is None:
            return ["its neighbours, as it does not answer"]
        last, histories = answer, answer.histories
        behind = {peer for peer, state in histories.items() if state not in ("merged", "whole")}
        return sorted(behind - steering.absent_peers(layout, histories, since_s))

    steering.wait_for(awaited, args.timeout, f"{args.node} has not caught up with")
    return last
