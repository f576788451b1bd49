"""Make the network's processes on this machine read its files again.

Parts that were removed stop. Under `entlink up`, those that were added start. It succeeds only
once every part has taken the files on. In the first folder of a network that uses etcd, it sends
edits that were made by hand to every host.
"""

import argparse
import sys
import time
from collections.abc import Container
from contextlib import ExitStack

from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.monitor.hosts import running_hosts, views
from entlink.runtime import linux
from entlink.runtime.config import changes, publishing, upkeep
from entlink.runtime.config.addresses import is_loopback
from entlink.runtime.config.board import Board
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.errors import NetworkError, first_of, listed
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import DeskAnswer, Question

MAX_NAMED = 8
TIMEOUT_S = 30
POLL_S = 0.02
RETRIES_S = 1
"""A new station fails until the old one has given up its link, and is soon started again."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_directory(parser)
    parser.add_argument(
        "--timeout",
        type=numbers.seconds,
        default=TIMEOUT_S,
        metavar="SECONDS",
        help="how long a part may take to answer (default: %(default)g)",
    )


def run(args: argparse.Namespace) -> int:
    is_running = reload_here(layout := layout_of(args), args.timeout)
    if publishing.is_draft(layout, peek_network(layout)):
        announce(layout, [])
    elif not is_running:
        raise CommandError(f"no process of {args.dir} runs on this machine")
    return 0


def reload_here(layout: Layout, timeout_s: float = TIMEOUT_S) -> bool:
    """Whether any process runs here. One part's trouble keeps no other from reloading."""
    linux.raise_open_file_limit()
    network, problems = peek_network(layout), []
    running, moved = locks.running(layout), []
    try:
        moved = changes.follow_addresses(layout)
    except (NetworkError, OSError) as error:
        if not running:
            raise
        problems.append(f"cannot rewrite the credentials of a node that has moved: {error}")
    if moved:
        print(f"The credentials of {', '.join(moved)} now have the new address: hand them out.")
    if not (running or problems):
        return False
    supervisors = [*filter(locks.is_supervisor, running)]
    answers = _ask_all(layout, dict.fromkeys(supervisors, Question("reload")), timeout_s)
    started = [part for answer in answers.values() for part in answer.started]
    questions = {
        part: Question("reload" if part in network.parts else "stop")
        for part in running
        if part not in supervisors
    }
    answers |= _ask_all(layout, questions, timeout_s)
    unheard = [part for part in started if part not in answers]
    answers |= _await_starts(layout, unheard, supervisors, timeout_s)
    upkeep.tidy_up(layout, network)
    for part, answer in answers.items():
        problems += [f"{part}: {answer.error}"] if answer.error else []
        for note in answer.notes:
            print(f"{part}: {note}.", file=sys.stderr)
    if problems:
        raise CommandError(f"not every part has taken the files on. {listed(problems)}")
    print(f"Reloaded {len(answers)} processes.")
    return True


def _ask_all(
    layout: Layout, questions: dict[str, Question], timeout_s: float
) -> dict[str, DeskAnswer]:
    """One that has ended gives no answer, as it reads the files when it starts."""
    deadline_s, answers = time.monotonic() + timeout_s, {}
    while questions:
        with ExitStack() as stack:
            calls = {name: desk.call(layout, name, asked) for name, asked in questions.items()}
            for name, caller in calls.items():
                if caller:
                    stack.callback(caller.close)
                    if answer := caller.answer(deadline_s - time.monotonic()):
                        answers[name] = answer
        questions = {
            name: asked
            for name, asked in questions.items()
            if name not in answers and locks.is_running(layout, name)
        }
        if time.monotonic() > deadline_s:
            return answers | dict.fromkeys(questions, _silence(timeout_s))
        time.sleep(POLL_S if questions else 0)
    return answers


def _await_starts(
    layout: Layout, parts: list[str], supervisors: list[str], timeout_s: float
) -> dict[str, DeskAnswer]:
    """The others have reloaded by now, so one that failed before that is tried again at once."""
    deadline_s, answers = time.monotonic() + timeout_s, {}
    of_supervisors = Question("reload")
    final_s = time.monotonic() + min(RETRIES_S, timeout_s / 2)
    while parts and (left_s := deadline_s - time.monotonic()) > 0:
        questions = dict.fromkeys(parts, Question("report"))
        reports = _ask_all(layout, questions | dict.fromkeys(supervisors, of_supervisors), left_s)
        of_supervisors = Question("report")
        failing = {part: why for each in reports.values() for part, why in each.failing.items()}
        for part in parts:
            if part in reports:
                answers[part] = reports[part]
            elif part in failing and time.monotonic() > final_s:
                answers[part] = DeskAnswer(f"{failing[part]}. It will be tried again")
        parts = [part for part in parts if part not in answers]
        time.sleep(POLL_S if parts else 0)
    return answers | dict.fromkeys(parts, _silence(timeout_s))


def _silence(timeout_s: float) -> DeskAnswer:
    return DeskAnswer(f"no answer in {timeout_s:.3g} s")


def announce(layout: Layout, changed: list[str], excused: Container[str] = ()) -> None:
    """Tell the operator what follows an edit. The `excused` hosts may stay cut off from etcd."""
    if changed:
        parts = ", ".join(changed) if len(changed) <= MAX_NAMED else f"{len(changed)} parts"
        print(f"The secrets of {parts} changed.")
    if (network := peek_network(layout)).takeover:
        _await_hosts(layout, network, excused)
    elif len(hosts := {part.host for part in network.parts.values()}) == 1 and is_loopback(*hosts):
        print("Run `entlink reload` for this to take effect.")
    else:
        print("Export the files to each other machine, and run `entlink reload` there.")


def _await_hosts(layout: Layout, network: Network, excused: Container[str]) -> None:
    """A host has a version before its parts do, so they must have all that concerns them."""
    board, number = Board(layout, network), network.revision.number
    deadline_s = time.monotonic() + TIMEOUT_S
    while True:
        hosts = views(network, notices := board.notices())
        behind = [host for host in hosts if (host.version or 0) < number]
        running = running_hosts(network, notices)
        late = [
            h for h in behind if h.state == "up" or (h.name in running and h.name not in excused)
        ]
        current = (h.name for h in hosts if h.state == "up" and h not in behind)
        reports = (notices.reports[at] for at in current if at not in excused)
        lagging = {part for report in reports for part in report.stale}
        if not (late or lagging) or time.monotonic() > deadline_s:
            break
        time.sleep(5 * POLL_S)
    print(f"{len(hosts) - len(behind)} of {len(hosts)} hosts have version {number}.")
    if away := [host.name for host in behind if host not in late]:
        print(f"These do not answer, and get it when they are back: {', '.join(away)}.")
    if needy := [host.name for host in hosts if host.needs_secrets or host.state == "unseen"]:
        print(f"These hosts need new secrets, so export to them: {', '.join(needy)}.")
    if late:
        names = ", ".join(host.name for host in late)
        raise CommandError(
            f"these running hosts have not taken it on, and serve as before: {names}. "
            "See `entlink status`"
        )
    if lagging:
        names = first_of(sorted(lagging), MAX_NAMED)
        raise CommandError(
            f"these parts have not reloaded, and serve as before: {names}. See their logs"
        )
