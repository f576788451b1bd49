"""What the commands that drain, stop and start a node share."""

import argparse
import fcntl
import math
import os
import signal
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from itertools import starmap
from typing import Literal

from msgspec.structs import replace

from entlink import Client, Credential, EntlinkError
from entlink.cli import numbers
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, credential_of, layout_of
from entlink.cli.signals import tidying_on_signals
from entlink.client.credential import CredentialSource
from entlink.model.config import History
from entlink.runtime import leaving
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import OPERATOR
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.control import STOP_GRACE_S
from entlink.runtime.parts.desk import DeskAnswer, Question
from entlink.system.paths import exists
from entlink.wire.client_messages import LinkReport, Report

POLL_S = 0.05
LEAST_WAIT_S = 2
NEIGHBOURS_ANSWER_S = 0.5
SAVED_WITHIN_S = 1
"""A node that has saved all stays paused this long for those that have not."""
PAUSED_FOR_GAP_S = 1
"""With all its nodes paused, a move waits this long for standing orders to let go of qubits."""
HEARD_WITHIN_S = 5
"""A neighbour that a node has not heard this long after its start counts as down."""
UNHEARD = ("away", "interrupted")

Until = Literal["closed"] | None
Ends = Mapping[Client, Until]


def add_node_options(parser: argparse.ArgumentParser, metavar: str = "node") -> None:
    parser.add_argument("node", metavar=metavar)
    add_directory(parser)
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
    host = load_network(layout).node(node).host
    if locks.is_running(layout, node):
        return True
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
    """One command at a time copies, replaces, stops or starts a node."""
    fd = os.open(layout.node_disk(args.node), os.O_RDONLY | os.O_DIRECTORY)

    def take() -> list[str]:
        with suppress(BlockingIOError):
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return []
        return [args.node]

    try:
        wait_for(take, args.timeout, "another command is still at work on")
        with tidying_on_signals():
            yield
    finally:
        os.close(fd)


def report(layout: Layout, node: str, timeout_s: float) -> DeskAnswer | None:
    """From a node that runs here, once it has started."""
    return desk.ask(layout, node, Question("report"), max(timeout_s, LEAST_WAIT_S))


@contextmanager
def operator(args: argparse.Namespace, node: str | None = None) -> Iterator[Client]:
    """A node that has been given another port is still at its old one."""
    node = node or args.node
    try:
        path = credential_of(args, node, OPERATOR)
        source: CredentialSource = path
        if (here := report(Layout(args.dir), node, 0)) and here.notes and here.address:
            source = replace(Credential.load(path), host=here.address.host, port=here.address.port)
        with Client(source) as client:
            yield client
    except EntlinkError as error:
        raise CommandError(str(error)) from error


def drain(
    ends: Ends, timeout_s: float, complaint: str, *, is_move: bool = False, is_forced: bool = False
) -> int:
    """Returns the qubits that running standing orders still hold.

    A move pauses long orders last, so that none stands still behind other work. Only a pause shows
    which nodes are slow to save. The others then run on, and the quickest are paused again last.
    """
    nodes = _Drain(ends, timeout_s, complaint, is_move=is_move, is_forced=is_forced)
    standing = nodes.await_rest(paused=())
    if is_move:
        ever_slower = [[*ends]]
        while len(ever_slower[-1]) > 1 and (slow := nodes.slow_to_save(ever_slower[-1])):
            ever_slower.append(slow)
        for paused in reversed(ever_slower):
            standing = nodes.await_rest(paused)
    return standing


class _Drain:
    """The nodes leave at one moment, so each wait watches them all."""

    def __init__(
        self, ends: Ends, timeout_s: float, complaint: str, *, is_move: bool, is_forced: bool
    ) -> None:
        self._ends, self._timeout_s, self._complaint = ends, timeout_s, complaint
        self._is_move, self._is_forced = is_move, is_forced
        self._paused: Collection[Client] = ()
        self._give_up_s = math.inf
        self._given_up: dict[Client, int] = {}
        """How many outcomes of ended orders have outlasted a whole wait."""

    def await_rest(self, paused: Collection[Client]) -> int:
        """Standing orders' sets go on coming, so it waits only a while for a moment with none."""
        standing, gap_by_s = 0, math.inf
        is_all_paused = len(paused) == len(self._ends)

        def obstacles() -> list[str]:
            nonlocal standing, gap_by_s
            reports = {client: self._report(client) for client in self._ends}
            if in_use := [*filter(None, starmap(self._obstacles, reports.items()))]:
                return in_use[0]
            standing = sum(_standing_qubits(end) for at in reports.values() for end in at.links)
            if standing and gap_by_s == math.inf:
                periods = starmap(_longest_period_s, reports.items())  # 0 if an order has ended
                wait_s = PAUSED_FOR_GAP_S if is_all_paused else max(periods) or self._timeout_s
                gap_by_s = min(time.monotonic() + wait_s, self._give_up_s)
            return ["standing orders hold qubits"] * (standing > 0 and time.monotonic() < gap_by_s)

        self._begin_wait(paused)
        wait_for(obstacles, self._timeout_s + NEIGHBOURS_ANSWER_S, "")
        return standing

    def slow_to_save(self, paused: list[Client]) -> list[Client]:
        """Those that still have unsaved outcomes a while after the first has none."""
        slow = paused

        def unsaved(client: Client) -> list[str]:
            found = self._report(client)
            return leaving.unsaved_outcomes(found) and self._obstacles(client, found)

        def obstacles(most_left: int) -> list[str]:
            nonlocal slow
            left = {client: unsaved(client) for client in slow}
            slow = [client for client in slow if left[client]]
            return left[slow[0]] if len(slow) > most_left else []

        self._begin_wait(paused)
        wait_for(partial(obstacles, len(paused) - 1), self._timeout_s + NEIGHBOURS_ANSWER_S, "")
        until_s = time.monotonic() + SAVED_WITHIN_S
        while obstacles(0) and time.monotonic() < until_s:
            time.sleep(POLL_S)
        return slow

    def _begin_wait(self, paused: Collection[Client]) -> None:
        newly_paused = [client for client in paused if client not in self._paused]
        self._paused = paused
        for client in self._ends:
            self._ask(client)  # Even a drained node then asks its neighbours anew.
        _await_last_batches(newly_paused)
        self._give_up_s = time.monotonic() + self._timeout_s

    def _ask(self, client: Client) -> None:
        client.drain(pause=client in self._paused, until=self._ends[client])

    def _report(self, client: Client) -> Report:
        is_paused = client in self._paused
        while not leaving.is_drained(found := client.inspect(), is_move=is_paused):
            if time.monotonic() > self._give_up_s + LEAST_WAIT_S:
                why = f"after {self._timeout_s:g} s {found.node} does not stay drained"
                raise CommandError(why)
            self._ask(client)  # after a restart
            _await_last_batches([client] * is_paused)
            time.sleep(POLL_S)
        return found if is_paused else leaving.without_open_outcomes(found)

    def _obstacles(self, client: Client, found: Report) -> list[str]:
        if not (in_use := leaving.obstacles(found, is_move=self._is_move)):
            return []
        if not leaving.obstacles(leaving.without_ended_outcomes(found), is_move=self._is_move):
            ended = sum(end.ended_outcomes for end in found.links + found.removed_links)
            if self._is_forced and time.monotonic() >= self._give_up_s:
                self._given_up[client] = ended
            if ended <= self._given_up.get(client, 0):
                return []
            in_use.append("all of orders that have ended. To give them up, add --force")
        return [f"{self._complaint.format(node=found.node)} {in_use[0]}", *in_use[1:]]


def _await_last_batches(paused: Iterable[Client]) -> None:
    if any(link.open_orders for client in paused for link in client.inspect().links):
        time.sleep(leaving.PAUSE_TAKES_S)


@contextmanager
def drained(layout: Layout, args: argparse.Namespace) -> Iterator[None]:
    """For a node of this machine that is about to stop."""
    if getattr(args, "now", False) or not locks.is_running(layout, args.node):
        yield
        return
    with draining(layout, args, [args.node]):
        yield


@contextmanager
def draining(
    layout: Layout, args: argparse.Namespace, nodes: Iterable[str], *, is_move: bool = False
) -> Iterator[dict[str, Client]]:
    """Drain running nodes on any machine, for as long as this command is connected to them."""
    with ExitStack() as stack:
        ends = dict(stack.enter_context(_for_a_drain(layout, args, node)) for node in nodes)
        complaint = "{node} runs on, as it still has"
        drain(ends, args.timeout, complaint, is_move=is_move, is_forced=is_move and args.force)
        yield {client.credential.node: client for client in ends}


@contextmanager
def _for_a_drain(
    layout: Layout, args: argparse.Namespace, node: str
) -> Iterator[tuple[Client, Until]]:
    """A client, and until when it should drain. A failure ends that drain at once."""
    is_here = locks.is_running(layout, node)
    with operator(args, node) as client:
        before = client.inspect()
        until: Until = None if before.awaits_upgrade else "closed"
        try:
            yield client, until
        except BaseException:
            if not is_here or locks.is_running(layout, node):
                is_wanted = before.draining or exists(layout.hold(node, "drained"))
                with suppress(EntlinkError):
                    client.drain(is_wanted and not until, until=until)
            raise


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

    def signal_it() -> list[str]:
        if locks.holder(layout, node) != pid:
            return []
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM if time.monotonic() < kill_at_s else signal.SIGKILL)
            os.kill(pid, signal.SIGCONT)
        return [locks.process(pid)]

    wait_for(signal_it, timeout_s, f"{node} has not stopped: see")


def await_start(layout: Layout, args: argparse.Namespace) -> None:
    """Until it has opened its disk and its ports."""

    def obstacle() -> list[str]:
        if report(layout, args.node, args.timeout):
            return []
        for name in filter(locks.is_supervisor, locks.running(layout)):
            if (answer := report(layout, name, 0)) and args.node in answer.failing:
                return [answer.failing[args.node]]
        return ["see its log, and whether `entlink up` or systemd runs it"]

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


def _standing_qubits(link: LinkReport) -> int:
    return max(link.standing_qubits, link.far_standing_qubits)


def _longest_period_s(client: Client, found: Report) -> float:
    peers = [link.peer for link in found.links if _standing_qubits(link)]
    orders = (
        order for peer in peers for link in client.inspect(peer).links for order in link.queue
    )
    return max(((order.terms.period_ms or 0) for order in orders if order.terms), default=0) / 1000
