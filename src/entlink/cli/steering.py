"""What the commands that drain, stop and start a node share."""

import argparse
import os
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from functools import partial
from threading import Event

from msgspec import msgpack

from entlink import Client, EntlinkError
from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, credential_of, layout_of
from entlink.cli.signals import tidying_on_signals
from entlink.client.credential import CredentialSource
from entlink.model.config import History
from entlink.runtime import linux
from entlink.runtime.config.incarnations import runs_elsewhere
from entlink.runtime.config.layout import Layout, is_lasting
from entlink.runtime.config.network import OPERATOR
from entlink.runtime.config.network_file import load_network
from entlink.runtime.departure import Departure, Depth, connected, credential
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.control import STOP_GRACE_S
from entlink.runtime.parts.desk import DeskAnswer, Question, StopWish
from entlink.system.paths import exists

POLL_S = 0.05
LEAST_WAIT_S = 2
_ANSWER_WITHIN_S = 15
"""A node that carries a wish out may be silent this long, beyond its own waits."""
HEARD_WITHIN_S = 5
"""A neighbour that a node has not heard this long after its start counts as down."""
UNHEARD = ("away", "interrupted")


def add_node_options(parser: argparse.ArgumentParser, metavar: str = "node") -> None:
    parser.add_argument("node", metavar=metavar)
    add_directory(parser)
    add_timeout(parser)


def add_timeout(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--timeout",
        type=numbers.not_negative,
        default=60,
        metavar="SECONDS",
        help="for each wait (default: 60)",
    )


def add_stop_options(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)
    parser.add_argument("--now", action="store_true", help="do not drain it first")


def own_layout(args: argparse.Namespace) -> Layout:
    """The folder, if the node runs from it. A hold in any other would do nothing."""
    layout = layout_of(args)
    if not (is_placed_here(layout, args.node) and exists(layout.node_disk(args.node))):
        raise CommandError(f"{args.node} does not run from {args.dir}: do this on its own machine")
    return layout


def is_placed_here(layout: Layout, node: str) -> bool:
    """The first folder has every node's secrets, and the disks of those that have moved away."""
    host = (network := load_network(layout)).node(node).host
    if locks.is_running(layout, node):
        return True
    if runs_elsewhere(layout, network, node):
        return False
    supervisors = set(filter(locks.is_supervisor, locks.running(layout)))
    if supervisors and supervisors.isdisjoint(map(locks.supervisor_name, (host, None))):
        return False
    if not (layout.is_for(host) and exists(layout.secrets(node))):
        return False
    return not _answers(layout, node) or locks.is_running(layout, node)


def _answers(layout: Layout, node: str) -> bool:
    with suppress(EntlinkError), Client(layout.credential(node, OPERATOR), timeout_s=LEAST_WAIT_S):
        return True
    return False


@contextmanager
def alone(layout: Layout, args: argparse.Namespace) -> Iterator[None]:
    with locks.turn_at(layout, args.node, args.timeout), tidying_on_signals():
        yield


def report(layout: Layout, node: str, timeout_s: float) -> DeskAnswer | None:
    """From a node that runs here, once it has started."""
    return desk.ask(layout, node, Question("report"), max(timeout_s, LEAST_WAIT_S))


def _credential(args: argparse.Namespace, node: str) -> CredentialSource:
    """A node that has been given another port is still at its old one."""
    path = credential_of(args, node, OPERATOR)
    if (here := report(Layout(args.dir), node, 0)) and here.notes and here.address:
        return credential(Layout(args.dir), node, here.address)
    return path


@contextmanager
def operator(args: argparse.Namespace) -> Iterator[Client]:
    try:
        with Client(_credential(args, args.node)) as client:
            yield client
    except EntlinkError as error:
        raise CommandError(str(error)) from error


@contextmanager
def drained(layout: Layout, args: argparse.Namespace) -> Iterator[None]:
    """For a node of this machine that this command is about to stop."""
    nodes = [args.node] * (not args.now and locks.is_running(layout, args.node))
    with draining(args, nodes, Depth.WITHOUT_SETS):
        yield


@contextmanager
def draining(
    args: argparse.Namespace, nodes: Iterable[str], goal: Depth, *, is_forced: bool = False
) -> Iterator[dict[str, Client]]:
    """Drain running nodes on any machine, for as long as this command is connected to them."""
    with connected({node: _credential(args, node) for node in nodes}) as clients:
        Departure(clients.values(), goal, args.timeout, is_forced=is_forced).await_rest()
        yield clients


def have_it_end(layout: Layout, node: str, wish: StopWish, interrupt: Event | None = None) -> bool:
    """Give a running node the wish, and watch. Returns False if it had not begun on that.

    An interrupt withdraws the wish. If this process is killed or suspended, the node carries on.
    No signal reaches a thread, so that is told through `interrupt`.
    """

    def receive(caller: desk.Caller) -> bytes | None:
        until_s = time.monotonic() + patience_s
        while not (interrupt and interrupt.is_set()):
            if (data := caller.receive(POLL_S)) is not None or time.monotonic() > until_s:
                return data
        raise KeyboardInterrupt

    pid = locks.holder(layout, node)
    if (caller := desk.call(layout, node, Question("leave", wish=wish))) is None:
        return False
    patience_s, has_begun = 2 * wish.timeout_s + _ANSWER_WITHIN_S, False
    with closing(caller), tidying_on_signals():
        try:
            while data := receive(caller):
                if error := msgpack.decode(data, type=DeskAnswer).error:
                    raise CommandError(error)
                has_begun = True
            if data is None:
                raise CommandError(f"after {patience_s:g} s {node} does not answer")
        except BaseException as error:
            if caller.send(Question("report")) and not isinstance(error, CommandError):
                while caller.receive(LEAST_WAIT_S):
                    pass
            raise
    if has_begun:
        is_there = partial(_is_still, layout, node, pid)
        _await_exit(is_there, pid, LEAST_WAIT_S, f"{node} has not stopped: run this again, and see")
    elif (answer := report(layout, node, 0)) and answer.marks is None:
        raise CommandError(
            f"{node} runs release 0.5.0 or earlier, which cannot drain itself. Finish the upgrade "
            f"first, or run `entlink drain {node}` and then `entlink stop {node} --now`"
        )
    return has_begun


def _await_exit(
    has_lock: Callable[[], list[str]], pid: int | None, timeout_s: float, complaint: str
) -> None:
    """The kernel frees a dying process's lock before its ports."""
    wait_for(has_lock, timeout_s, complaint)
    if pid:
        linux.await_end(pid, LEAST_WAIT_S)


def _is_still(layout: Layout, node: str, pid: int | None) -> list[str]:
    """In another container, a process is known only if a hold rules out its successor."""
    is_known = pid or (pid == 0 and exists(layout.hold(node, "stopped")))
    return [locks.process(pid)] if is_known and locks.holder(layout, node) == pid else []


def end(layout: Layout, node: str, timeout_s: float) -> None:
    """End the process that runs now. One that is paused or hangs is killed."""
    pid, timeout_s = locks.holder(layout, node), max(timeout_s, LEAST_WAIT_S)
    if pid is None:
        return
    if pid == 0:  # No signal reaches it.
        if caller := desk.call(layout, node, Question("stop")):
            with closing(caller):
                if caller.receive(timeout_s) is not None:
                    return
        if locks.is_running(layout, node):
            raise CommandError(f"{node} runs as {locks.process(pid)}, and has not stopped")
        return
    kill_at_s = time.monotonic() + min(timeout_s / 2, STOP_GRACE_S)
    saving_s = min(max(timeout_s - 2 * STOP_GRACE_S, 0), linux.SAVING_S)

    def signal_it() -> list[str]:
        if locks.holder(layout, node) != pid:
            return []
        with suppress(ProcessLookupError):
            has_time = time.monotonic() < kill_at_s + saving_s * linux.is_saving(pid)
            os.kill(pid, signal.SIGTERM if has_time else signal.SIGKILL)
            os.kill(pid, signal.SIGCONT)
        return [locks.process(pid)]

    _await_exit(signal_it, pid, timeout_s, f"{node} has not stopped: see")


def await_start(layout: Layout, args: argparse.Namespace) -> None:
    """Until it has opened its disk and its ports."""

    def obstacle() -> list[str]:
        if report(layout, args.node, args.timeout):
            return []
        if is_lasting(layout.hold(args.node, "stopped")):
            raise CommandError(f"another command has meanwhile stopped {args.node}")
        why = desk.failed_starts(layout, LEAST_WAIT_S).get(args.node)
        return [why or "see its log, and whether `entlink up` or systemd runs it"]

    wait_for(obstacle, args.timeout, f"{args.node} has not started:")


def absent_peers(layout: Layout, histories: Mapping[str, History], since_s: float) -> set[str]:
    """Those that a node which started at that time need not wait for."""

    def is_absent(peer: str) -> bool:
        if exists(layout.node_disk(peer)) and exists(layout.secrets(peer)):
            if locks.is_running(layout, peer):
                return time.monotonic() > since_s + 3 * HEARD_WITHIN_S
            if exists(layout.hold(peer, "stopped")):
                return True
        return time.monotonic() > since_s + HEARD_WITHIN_S

    return {p for p, state in histories.items() if state in UNHEARD and is_absent(p)}


def wait_for(
    obstacles: Callable[[], list[str]], timeout_s: float, complaint: str, poll_s: float = POLL_S
) -> None:
    deadline_s = time.monotonic() + timeout_s
    while remaining := obstacles():
        if time.monotonic() > deadline_s:
            why = f"{complaint} {', '.join(remaining[:10])}".lstrip()
            raise CommandError(f"after {timeout_s:g} s {why}")
        time.sleep(poll_s)
