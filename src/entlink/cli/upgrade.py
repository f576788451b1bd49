"""Switch all hosts together to the release that is installed on them.

First install the new release on every host, while the old one runs. Then run this in the network's
first folder. Each host tries the installed release, and if all find the same one in good order,
they restart at the same moment. The network must use etcd.
"""

import argparse
import secrets
import time
from contextlib import suppress

from entlink.cli import numbers, steering
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, first_layout_of
from entlink.cli.reload import announce
from entlink.cli.signals import tidying_on_signals
from entlink.cli.takeover import network_with_takeover
from entlink.runtime.config import changes
from entlink.runtime.config.board import LOST_VERSIONS, Board, HostReport, Upgrade
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError, listed

_OF_0_5_0 = 5
"""The wire version of the earliest release from which running hosts can switch."""
_STARTING_S = 15
"""For this long after the switch, parts that have yet to serve count as planned work."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_directory(parser)
    parser.add_argument("--dry-run", action="store_true", help="only have the hosts try it")
    parser.add_argument("--force", action="store_true", help="leave out the hosts that are down")
    parser.add_argument(
        "--timeout",
        type=numbers.seconds,
        default=60,
        metavar="SECONDS",
        help="for each wait (default: 60)",
    )


@tidying_on_signals()
def run(args: argparse.Namespace) -> int:
    layout = first_layout_of(args)
    board = Board(layout, network_with_takeover(layout))
    hosts, upgrade = _running_hosts(board, args), Upgrade(secrets.token_hex(8))
    lasts_s = int(min(args.timeout, 3600)) + 2
    afterwards = None
    try:
        board.announce(upgrade, lasts_s)
        before = _await_trials(board, hosts, upgrade, args.timeout)
        release = _agreed_release(before)
        print(f"{release} is installed on {numbers.counted(host=len(hosts))}.", flush=True)
        if args.dry_run:
            return 0
        began_s = time.monotonic()
        afterwards = Upgrade(upgrade.id, switches=True)  # Once one host may have heard, all must.
        board.announce(afterwards, lasts_s)
        _await_restarts(board, before, args.timeout)
    finally:
        with suppress(NetworkError):
            if afterwards:
                board.announce(afterwards, _STARTING_S)
            else:
                board.withdraw(upgrade)
    print(f"All have restarted with it, within {time.monotonic() - began_s:.1f} s.")
    if not load_network(layout).recorders:
        changes.add_recorders(layout)
        announce(layout, [])
    else:  # An earlier run may have saved their version, and failed to send it.
        changes.follow_addresses(layout)
    return 0


def _running_hosts(board: Board, args: argparse.Namespace) -> set[str]:
    if (latest := board.latest()) is None:
        raise CommandError(LOST_VERSIONS)
    hosts, leased = latest.network.hosts.keys(), (notices := board.notices()).leased
    if not hosts & leased:
        raise CommandError("no host is running")
    if (down := sorted(hosts - leased)) and not args.force:
        raise CommandError(f"these hosts are down: {', '.join(down)}. Start them, or add --force")
    if args.dry_run and notices.upgrade and not notices.upgrade.switches:
        raise CommandError("another `entlink upgrade` is trying the hosts: wait until it has ended")
    if old := sorted(host for host, at in notices.wire_versions.items() if at < _OF_0_5_0):
        raise CommandError(
            f"these hosts run a release before 0.5.0, which cannot switch to this one: "
            f"{', '.join(old)}. Install 0.5.0 and upgrade to that first, or restart them all"
        )
    return hosts & leased


def _await_trials(
    board: Board, hosts: set[str], upgrade: Upgrade, timeout_s: float
) -> dict[str, HostReport]:
    """All must show it at once, since a warden that restarts forgets its trial."""
    tried: dict[str, HostReport] = {}

    def late() -> list[str]:
        nonlocal tried
        if (notices := board.notices()).upgrade not in (upgrade, None):
            raise CommandError("nothing was switched, as another `entlink upgrade` has begun")
        own = ((host, notices.reports[host]) for host in hosts & notices.reports.keys())
        tried = {host: at for host, at in own if at.trial and at.trial.id == upgrade.id}
        return sorted(hosts - tried.keys())

    steering.wait_for(late, timeout_s, "nothing was switched, as there is no answer from")
    return tried


def _await_restarts(board: Board, before: dict[str, HostReport], timeout_s: float) -> None:
    def late() -> list[str]:
        reports = board.notices().reports
        return sorted(host for host, at in before.items() if reports.get(host, at).run == at.run)

    steering.wait_for(late, timeout_s, "these hosts have not restarted:")


def _agreed_release(reports: dict[str, HostReport]) -> str:
    trials = {host: report.trial for host, report in sorted(reports.items()) if report.trial}
    problems = [f"on {host}: {trial.error}" for host, trial in trials.items() if trial.error]
    releases = {trial.release for trial in trials.values()}
    if len(releases) > 1 and not problems:
        problems = [f"{host} has {trial.release} installed" for host, trial in trials.items()]
    if problems:
        raise CommandError(f"nothing was switched. {listed(problems)}")
    return releases.pop()
