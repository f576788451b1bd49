"""Set up unattended take-over, or deal with an etcd that is down or was restored.

entlink takeover setup --etcd URL,... --standby HOST    begin, or choose the standbys afresh
entlink takeover restore        give a restored or emptied etcd the newest network file,
                                or a first folder from a backup new secrets for those that it lacks
entlink takeover trust-files    on a host: start with its own files, although etcd is down
"""

import argparse
from collections.abc import Callable, Container
from pathlib import Path

from msgspec.structs import replace

from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, confirm, first_layout_of, layout_of
from entlink.cli.reload import MAX_NAMED, announce
from entlink.model.names import ends_of
from entlink.monitor.overview import survey
from entlink.monitor.probe import DEFAULT_TIMEOUT_S
from entlink.runtime.config import changes, files, publishing, standbys, versions
from entlink.runtime.config.board import Board, HostReport
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, NodeEntry, Revision, Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.vault import load_outdated
from entlink.runtime.errors import first_of
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import Question
from entlink.runtime.setup import TakeoverPlan

OPTIONS = "etcd", "standby", "survive", "capacity", "etcd_ca", "etcd_cert", "etcd_key", "etcd_user"
_ANSWER_WITHIN_S = 30


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    setup = actions.add_parser("setup", help="begin to use take-over, or choose standbys afresh")
    add_takeover_options(setup)
    restore = actions.add_parser("restore", help="give etcd the newest version that any host has")
    restore.add_argument("-y", "--yes", action="store_true", help="do not ask")
    trust = actions.add_parser("trust-files", help="let this host start without etcd")
    for action in (setup, restore, trust):
        add_directory(action)


def add_takeover_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("take-over")
    group.add_argument(
        "--etcd", type=words, metavar="URL,...", help="move a lost host's parts through this etcd"
    )
    group.add_argument(
        "--standby",
        type=words,
        metavar="HOST,...",
        help="spare hosts that take those parts (default: the other hosts share them)",
    )
    group.add_argument(
        "--survive",
        type=numbers.count,
        metavar="HOSTS",
        help="give each part this many standbys, so that any so many hosts may be lost (default 2)",
    )
    group.add_argument(
        "--capacity",
        type=numbers.count,
        metavar="NODES",
        help="a take-over leaves no host with more nodes (default: no limit)",
    )
    for name, text in (
        ("ca", "the authority of etcd's certificates (default: the public ones)"),
        ("cert", "a client certificate for etcd"),
        ("key", "that certificate's key"),
        ("user", "a file with NAME:PASSWORD, if etcd asks for a user"),
    ):
        group.add_argument(f"--etcd-{name}", type=Path, metavar="FILE", help=text)


def words(text: str) -> list[str]:
    return text.replace(",", " ").split()


def plan_of(args: argparse.Namespace, present: Takeover | None = None) -> TakeoverPlan | None:
    if not (args.etcd or present):
        if given := [name for name in OPTIONS if getattr(args, name) is not None]:
            raise CommandError(f"--{given[0].replace('_', '-')} needs --etcd with a URL")
        return None
    settings = present or Takeover(())
    settings = replace(settings, etcd=tuple(args.etcd or settings.etcd))
    tls_files = args.etcd_ca, args.etcd_cert, args.etcd_key
    return TakeoverPlan(
        settings, args.standby, args.capacity, tls_files, args.etcd_user, args.survive
    )


def network_with_takeover(layout: Layout) -> Network:
    if not (network := load_network(layout)).takeover:
        raise CommandError("this network does not use etcd: see `entlink takeover setup --help`")
    return network


def run(args: argparse.Namespace) -> int:
    {"setup": _set_up, "restore": _restore, "trust-files": _trust_files}[args.action](args)
    return 0


def _set_up(args: argparse.Namespace) -> None:
    layout = first_layout_of(args)
    present = (before := load_network(layout)).takeover
    if (plan := plan_of(args, present)) is None:
        raise CommandError("name etcd's members with --etcd")
    if present and args.standby is not None:
        keep_ways_back(layout, lambda _name, _node: ())
    elif present and args.survive:
        keep_ways_back(layout, lambda _name, node: node.standbys[: args.survive])
    changed = changes.use_takeover(layout, plan)
    if present and load_network(layout).etcd_tag != before.etcd_tag:
        print("Export to every host, as each needs the new files for etcd.")
        if args.standby is None and not (args.survive or args.capacity):
            return  # Until then, they may be unable to hear of this version.
    announce(layout, changed)
    if not present:
        print("Export to every host, and restart each.")
    elif present.etcd != plan.settings.etcd:
        print(
            "A host that reaches none of etcd's former addresses needs an export for the new ones."
        )
    if not present or args.standby is not None or args.survive:
        print("Hand out the rewritten credentials, which name the standbys.")
        if shortfall := standbys.shortfall(load_network(layout)):
            print(shortfall)


def keep_ways_back(layout: Layout, kept: Callable[[str, NodeEntry], Container[str]]) -> None:
    """A node returns only to a standby, so those that a link waits for must be among the `kept`."""
    overview, _ = survey(layout, (), DEFAULT_TIMEOUT_S)
    network = load_network(layout)
    for link in overview.links:
        ways = ((end, network.way_back(end, link.name)) for end in ends_of(link.name))
        is_cut = any(host and host not in kept(end, network.nodes[end]) for end, host in ways)
        if link.awaits_operator and is_cut and (hosts := network.lost_hosts_of(link.name)):
            raise CommandError(
                f"nothing was changed, as {link.name} waits for {' and '.join(hosts)}, and with "
                "new standbys its nodes could not return. First bring that back, or run "
                f"`entlink vouch {link.name}`"
            )


def _restore(args: argparse.Namespace) -> None:
    layout = first_layout_of(args)
    draft = network_with_takeover(layout)
    board = Board(layout, draft)
    if not (notices := board.notices()).has_lost(draft.revision):
        print(f"etcd has version {notices.head.number}, and no host has told of a later one.")
        _replace_outdated(layout, is_sure=args.yes)
        return
    known = board.latest(), versions.kept(layout, draft.revision)
    running = {host: at.revision for host, at in notices.reports.items() if host in notices.leased}
    found = [
        version
        for version in (*known, *map(board.offered_by, notices.reports))
        if version and all(map(version.revision.descends_from, (draft.revision, *running.values())))
    ]
    if (newest := max(found, key=lambda each: each.revision.number, default=None)) is None:
        numbers_of = ", ".join(f"{host} has {each.number}" for host, each in running.items())
        raise CommandError(
            f"no version descends from those of this folder and all running hosts ({numbers_of}): "
            "switch off any host that could not be asked at the last restore"
        )
    unasked = sorted(host for host in newest.network.hosts if host not in notices.leased)
    print(f"The newest version that was found is {newest.revision.number}.")
    if unasked:
        print(f"These hosts could not be asked, and may have a later one: {', '.join(unasked)}.")
        if not (args.yes or confirm("Will they stay off until their folders are replaced?")):
            print("Nothing was changed.")
            return
    for host in {*unasked} - notices.reports.keys():  # It may have run, so it is not `unseen`.
        board.report(host, HostReport(Revision()))
    if not board.append(newest, notices.head):
        raise CommandError("etcd has changed meanwhile: run this again")
    for host, report in notices.reports.items():
        if not newest.revision.descends_from(report.revision):
            board.report(host, replace(report, revision=Revision()))
    with files.locked(layout.directory):
        publishing.fetch(layout)
    print(f"etcd now has version {newest.revision.number}.")


def _replace_outdated(layout: Layout, *, is_sure: bool) -> None:
    with files.locked(layout.directory):
        publishing.fetch(layout)
    if parts := [*load_outdated(layout)]:
        print(f"This folder lacks the latest secrets of {first_of(parts, MAX_NAMED)}.")
        if is_sure or confirm("Issue new ones? The credentials that it lacks then stop working."):
            announce(layout, changes.replace_outdated(layout))
        else:
            print("Nothing was changed.")


def _trust_files(args: argparse.Namespace) -> None:
    network_with_takeover(layout := layout_of(args))
    supervisors = filter(locks.is_supervisor, locks.running(layout))
    if not any(desk.ask(layout, name, Question("trust"), _ANSWER_WITHIN_S) for name in supervisors):
        raise CommandError(f"`entlink up` does not run from {args.dir}: do this on the host")
    print("If the host was waiting for etcd, it now starts with its own files.")
