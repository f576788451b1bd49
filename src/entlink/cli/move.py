"""Put nodes or stations on another host, or move everything off a host that is lost.

entlink move n0007 --to 10.0.0.4
entlink move --from 10.0.0.2 --to 10.0.0.4
entlink move --from 10.0.0.2                  spread its parts over the other hosts

Run it in the network's first folder. Nodes that still run are drained first. With take-over their
host does that and moves them, even if this command is killed. A moved node gets its links' history
from its neighbours, and they shut its former process out.
"""

import argparse
import asyncio
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import permutations

from msgspec.structs import replace

from entlink import Client, EntlinkError, InvalidRequest
from entlink.cli import copies, revocation, steering, wishes
from entlink.cli.errors import CommandError
from entlink.cli.init import name_new_stores, warn_of_exposed_links
from entlink.cli.options import add_directory, first_layout_of
from entlink.cli.reload import MAX_NAMED, announce, reload_here
from entlink.cli.signals import tidying_on_signals
from entlink.cli.takeover import keep_ways_back
from entlink.cli.telling import listens
from entlink.model.names import ends_of
from entlink.monitor.hosts import unfit_destinations
from entlink.monitor.probe import NoAnswer, NodeProbe, Reading, ask_each
from entlink.runtime import leaving
from entlink.runtime.config import application_ids, changes, incarnations, placement
from entlink.runtime.config.addresses import machine
from entlink.runtime.config.board import Board
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.departure import Depth, left_by_force
from entlink.runtime.errors import listed
from entlink.runtime.linux import raise_open_file_limit
from entlink.runtime.recorder.leaving import records_at_stake, stayers
from entlink.runtime.takeover.rules import best_standby
from entlink.wire.client_messages import LinkReport, Report

_ANSWER_WITHIN_S = 5
"""A node that is silent for this long counts as lost, and is not drained."""
_CARRY_IT = (
    "\nTo keep what no other node can have, back the node up, move it with --force, and restore "
    "the backup on its new host."
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("parts", nargs="*", metavar="PART", help="a node, station or recorder")
    parser.add_argument("--from", dest="source", metavar="HOST", help="move all of its parts")
    parser.add_argument(
        "--to", metavar="HOST", help="default: their standbys, or hosts without their neighbours"
    )
    add_directory(parser)
    parser.add_argument("--now", action="store_true", help="do not drain the nodes first")
    parser.add_argument(
        "--force",
        action="store_true",
        help="move even if links then wait for `entlink vouch`, records are left behind, or "
        "outcomes of ended orders are still unsaved after the timeout",
    )
    steering.add_timeout(parser)


def run(args: argparse.Namespace) -> int:
    layout = first_layout_of(args)
    changes.follow_addresses(layout)
    network = load_network(layout)
    hosts = _destinations(layout, network, _chosen_parts(network, args), args.to)
    changes.check_moves(network, hosts)
    if network.takeover:
        _make_standbys(layout, network, hosts)
        if not (args.force and args.to):
            _check_destinations(layout, network, hosts)
    readings = _ask_around(layout, network, hosts)
    reports = {node: each for node in hosts if isinstance(each := readings.get(node), Report)}
    application_ids.hear_nodes(layout, {n: each.first_generations for n, each in reports.items()})
    running = [*reports]
    if not network.takeover:
        revocation.hear_nodes(layout, running)
    have_run = incarnations.parts_that_may_have_run(layout, network) | {*running}
    were_held = [node for node in hosts if node in readings and _is_held(readings[node])]
    moving = hosts.keys() & have_run
    waiting, left = _check(network, moving, readings, is_forced=args.force)
    silent = sorted(moving & network.nodes.keys() - {*running})
    if not (args.now or args.force):
        _check_are_lost(layout, network, {node: readings[node] for node in silent})
    to_drain, failures = [] if args.now else running, list[str]()
    asked = {node: network.incarnation(node).number for node in readings}
    asked |= {} if args.force else stayers(network, hosts)
    with_records = {*running} | moving - network.nodes.keys()
    if network.takeover or not to_drain:
        left += _check_stores(layout, network, with_records, is_forced=args.force)
    with tidying_on_signals():
        if not to_drain:
            changes.move_parts(layout, hosts, running, asked)
        elif network.takeover:
            hosts, given_up, failures = _have_hosts_move(layout, hosts, to_drain, asked, args)
            running, silent = ([*filter(hosts.__contains__, each)] for each in (running, silent))
            left += given_up
        else:
            with steering.draining(args, running, Depth.PAUSED, is_forced=args.force) as clients:
                readings = _ask_around(layout, network, hosts)  # The drains can take minutes.
                waiting, left = _check(network, moving, readings, is_forced=args.force)
                left += _check_stores(layout, network, with_records, is_forced=args.force)
                left += left_by_force({node: readings[node] for node in running}, args.force)
                with _drained_until_moved(layout, network, clients, is_forced=args.force):
                    changes.move_parts(layout, hosts, running, asked)
    for part, host in hosts.items():
        print(f"{part} moves from {network.parts[part].host} to {host}.")
    for problem in left:
        print(f"Despite this: {problem}.")
    if were_held and not network.takeover:
        print(f"The drain or stop of {', '.join(were_held)} does not go along to another host.")
    if silent:
        print(f"Any outcomes that are unsaved at {', '.join(silent)} stay behind, with no drain.")
    name_new_stores(network, after := load_network(layout))
    warn_of_exposed_links(after)
    _say_what_follows(layout, network, hosts)
    if waiting:
        links = " ".join(waiting) if len(waiting) <= MAX_NAMED else "--all"
        print(
            "Some links wait until you see that their former hosts stay off, and run "
            f"`entlink vouch {links}`."
        )
    reload_here(layout)
    if network.takeover and not args.force:
        copies.await_copies(layout, running + silent, readings, args.timeout)
    elif running or silent:
        print(copies.KEEP_DISKS)
    if failures:
        raise CommandError(f"the other parts have not moved. {listed(failures)}")
    return 0


def _have_hosts_move(
    layout: Layout,
    hosts: dict[str, str],
    to_drain: list[str],
    unmoved: Mapping[str, int],
    args: argparse.Namespace,
) -> tuple[dict[str, str], list[str], list[str]]:
    """Returns the parts that have moved, what force has given up, and why others have stayed."""
    incarnations.check_unmoved(network := load_network(layout), unmoved)
    board, parts = Board(layout, network), network.parts
    ready = {part: host for part, host in hosts.items() if host in parts[part].standbys}
    heirs = {name: unmoved[name] for name in unmoved.keys() & network.recorders.keys()}
    asked = wishes.wishes_for(
        network, board.notices(), ready, to_drain, args.timeout, is_forced=args.force, stayers=heirs
    )
    moved = {part: at for part, at in hosts.items() if all(part not in w.parts for w in asked)}
    if moved:  # These go first, so that nothing is left for this command to do.
        changes.move_parts(layout, moved, (), unmoved)
    made, failures = wishes.see_through(board, asked)
    moved |= {part: hosts[part] for wish in made for part in wish.parts}
    if not moved:
        raise CommandError(f"nothing was moved. {listed(failures)}")
    changes.follow_addresses(layout)
    return moved, [note for wish in made for note in wish.left], failures


@contextmanager
def _drained_until_moved(
    layout: Layout, network: Network, clients: Mapping[str, Client], *, is_forced: bool
) -> Iterator[None]:
    """Without etcd, a node hears of its move only by an export, so its drain must last."""
    held = []
    try:
        for node, client in clients.items():
            left_by_force({node: (report := client.inspect())}, True)
            held += [] if report.is_moving else [node]
            _keep_drained(client, is_forced=is_forced)
        yield
    except BaseException:
        now = load_network(layout)
        for node in (node for node in held if now.incarnation(node) == network.incarnation(node)):
            try:
                with suppress(InvalidRequest):  # Its disk fails, but the drain has ended.
                    clients[node].drain(False, until="moved")
            except EntlinkError:
                print(
                    f"{node} stays drained. Repeat the move, or run `entlink drain {node} --undo`."
                )
        raise


def _keep_drained(client: Client, *, is_forced: bool) -> None:
    try:
        client.drain(until="moved")
    except InvalidRequest as error:
        if not is_forced:
            raise CommandError(
                f"nothing was moved, as {client.credential.node} cannot keep its drain ({error}). "
                "Add --force, and stop the node straight afterwards"
            ) from None


def _check(
    network: Network, moving: set[str], readings: Mapping[str, Reading], *, is_forced: bool
) -> tuple[list[str], list[str]]:
    """Returns the links that would wait, and what would be left behind. Either needs force."""
    waiting = dict(_links_that_would_wait(network, moving, readings))
    left = list(_left_of_removed_links(network, moving, readings))
    if (waiting or left) and not is_forced:
        problems = [f"{link} would wait, as {why}" for link, why in waiting.items()] + left
        raise CommandError(
            f"nothing was moved. {listed(problems)}.\nMove neighbours in turn, while their links "
            f"serve. If their host is lost, add --force.{_CARRY_IT if left else ''}"
        )
    return [*waiting], left


def _check_stores(
    layout: Layout, network: Network, parts: set[str], *, is_forced: bool
) -> list[str]:
    """Returns the records that force leaves behind."""
    if (at_stake := records_at_stake(layout, network, parts)) and not is_forced:
        raise CommandError(
            f"nothing was moved. {listed(at_stake)}.\nStart a recorder, and move the recorders in "
            "turn. To leave these records behind instead, add --force."
        )
    return at_stake


def _check_are_lost(layout: Layout, network: Network, silent: Mapping[str, Reading]) -> None:
    """A node that does not answer is not lost if it listens, is stopped, or its host is up."""
    leased = Board(layout, network).notices().leased if silent and network.takeover else ()
    with ThreadPoolExecutor(max(len(silent), 1)) as pool:
        listening = list(pool.map(listens, map(network.node, silent)))
    problems = [
        f"{node} cannot be drained ({reading.why})"
        for (node, reading), listens in zip(silent.items(), listening, strict=True)
        if isinstance(reading, NoAnswer)
        and (listens or reading.is_planned or network.nodes[node].host in leased)
    ]
    if problems:
        raise CommandError(
            f"nothing was moved. {listed(problems)}.\nStart the node, or export to its present "
            "host. To leave its unsaved outcomes behind instead, add --now."
        )


def _is_held(reading: Reading) -> bool:
    return reading.draining if isinstance(reading, Report) else reading.is_planned


def _left_of_removed_links(
    network: Network, moving: set[str], readings: Mapping[str, Reading]
) -> Iterator[str]:
    """A removed link never waits, but its orders and usage need an end that stays."""
    reports = {node: each for node, each in readings.items() if isinstance(each, Report)}
    ends = {(node, end.peer): end for node, each in reports.items() for end in each.removed_links}
    for node in sorted(moving & reports.keys()):
        own = [  # A node is slow to notice that the peer of an idle link has gone.
            end if end.peer in reports else replace(end, copied_by=None)
            for end in reports[node].removed_links
        ]
        yield from leaving.unshared_records(network, node, own, moving)
    silent = moving - reports.keys()
    for link in sorted(network.removals.keys() - network.links.keys()):
        for node, peer in permutations(ends_of(link)):
            copy = None if peer in moving else ends.get((peer, node))
            if node in silent and not (copy and _is_whole(network, peer, copy)):
                yield (
                    f"{node} would leave any orders and usage of {link} behind, "
                    "as no node that stays is known to have a copy"
                )


def _is_whole(network: Network, node: str, end: LinkReport) -> bool:
    return end.has_whole_history and end.incarnation == network.incarnation(node).number


def _to_standbys(layout: Layout, network: Network, hosts: Mapping[str, str]) -> dict[str, str]:
    """With etcd a move takes effect at once, so these parts go only to a standby that is ready."""
    parts, have_run = network.parts, incarnations.parts_that_may_have_run(layout, network)
    return {part: host for part, host in hosts.items() if part in have_run and parts[part].standby}


def _make_standbys(layout: Layout, network: Network, hosts: Mapping[str, str]) -> None:
    """A host that is new to a part replaces its first standby, and needs its secrets first."""
    parts, hosts = network.parts, _to_standbys(layout, network, hosts)
    if new := {part: host for part, host in hosts.items() if host not in parts[part].standbys}:
        if new.keys() & network.arrivals.keys():
            keep_ways_back(layout, lambda name, node: node.standbys[name in new :])
        announce(layout, changes.set_standbys(layout, new))
        raise CommandError(
            f"nothing has moved yet, but {min(new.values())} is now the standby of those parts. "
            "Export, hand out the rewritten credentials, and run this again"
        )


def _check_destinations(layout: Layout, network: Network, hosts: Mapping[str, str]) -> None:
    if unfit := unfit_destinations(layout, network, _to_standbys(layout, network, hosts)):
        why = ", and ".join(f"{host} {lack}" for host, lack in unfit.items())
        advice = f"First export to {', '.join(unfit)}, see that its disk has room, and start it"
        raise CommandError(f"nothing was moved, as {why}. {advice}")


def _say_what_follows(layout: Layout, before: Network, hosts: Mapping[str, str]) -> None:
    if before.takeover:
        announce(layout, [])
    else:
        print("Export the files to every host, the former ones too, and reload or start each.")
    if any(host not in before.parts[part].hosts for part, host in hosts.items()):
        print("Hand out the new credentials of the nodes that move.")


def _chosen_parts(network: Network, args: argparse.Namespace) -> list[str]:
    if bool(args.parts) == bool(args.source):
        raise CommandError("name either the parts to move, or their host with --from")
    if args.source:
        return network.placed_on(args.source)
    return list(dict.fromkeys(map(network.part_for, args.parts)))


def _destinations(
    layout: Layout, network: Network, parts: list[str], to: str | None
) -> dict[str, str]:
    """Without a given host, a station follows the leads of most of its links."""
    if to:
        return dict.fromkeys(parts, to)
    if all(network.parts[part].standby for part in parts):
        return _best_standbys(layout, network, parts)
    leaving = {machine(network.parts[part].host) for part in parts}
    fixed = {name: node.host for name, node in network.nodes.items() if name not in parts}
    others = [host for host in fixed.values() if machine(host) not in leaving]
    if not others:
        raise CommandError("the network has no other host with nodes: name one with --to")
    host_of = fixed | placement.place(network.links, others, fixed)
    for part in network.recorders.keys() & parts:
        twins = [host_of.get(name, at.host) for name, at in network.recorders.items()]
        host_of[part] = min(others, key=twins.count)
    for part in parts:
        leads = (ends_of(name)[0] for name, link in network.links.items() if link.station == part)
        votes = Counter(host_of[lead] for lead in leads)
        host_of.setdefault(part, max(others, key=votes.__getitem__))
    return {part: host_of[part] for part in parts}


def _best_standbys(layout: Layout, network: Network, parts: list[str]) -> dict[str, str]:
    notices, found = Board(layout, network).notices(), {}
    load = Counter(node.host for node in network.nodes.values())
    for part in parts:
        found[part] = best_standby(network, notices, part, load)
        load[found[part]] += part in network.nodes
    return found


def _ask_around(layout: Layout, network: Network, hosts: Mapping[str, str]) -> dict[str, Reading]:
    """Ask the nodes that move, and their present and former neighbours."""
    names = *network.links, *network.removed_links
    links = [ends for ends in map(ends_of, names) if not hosts.keys().isdisjoint(ends)]
    nodes = sorted({end for ends in links for end in ends} | hosts.keys() & network.nodes.keys())
    raise_open_file_limit()
    return asyncio.run(ask_each(layout, nodes, NodeProbe.inspect_afresh, _ANSWER_WITHIN_S))


def _links_that_would_wait(
    network: Network, moving: set[str], readings: Mapping[str, Reading]
) -> Iterator[tuple[str, str]]:
    """Each with the reason. A link serves on if the end that stays runs with its whole history."""
    for link in sorted(network.links):
        ends = set(ends_of(link))
        if ends <= moving:
            yield link, "both of its ends move"
        elif ends & moving:
            (moves,), (stays,) = ends & moving, ends - moving
            reading = readings[stays]
            if not isinstance(reading, Report):
                yield link, f"{stays} does not answer"
            elif not any(
                end.peer == moves and _is_whole(network, stays, end) for end in reading.links
            ):
                yield link, f"{stays} has not caught up with {moves} since it started or moved"
