"""Carries out the wishes that this host's parts move. Each has a thread beside the warden's loop.

A node is drained, then stopped, and only then moved. So no process of it can take on an order while
the version is on its way to etcd, whatever restarts and whichever disk fails. It runs here again
only once that write can no longer happen.
"""

import logging
import os
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from threading import Lock, Thread

from msgspec.structs import replace

from entlink.model.names import link_name
from entlink.runtime import leaving
from entlink.runtime.config.board import LOST_VERSIONS, Board, Notices, Version
from entlink.runtime.config.etcd import EtcdRefused
from entlink.runtime.config.incarnations import check_unmoved
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.moves import WITHDRAWN, Move
from entlink.runtime.config.network import Network
from entlink.runtime.departure import Departure, Depth, connected, credential, left_by_force
from entlink.runtime.errors import NetworkError, listed
from entlink.runtime.linux import now_ns
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import Question
from entlink.runtime.takeover import local_nodes, rules
from entlink.runtime.takeover.custody import Custody
from entlink.runtime.takeover.errands import Errand
from entlink.runtime.takeover.past_wishes import NewWishes, PastWishes
from entlink.wire.client_messages import Report

PATIENCE_S = 5.0
"""Paused nodes wait this long for a neighbour, a standby or another wish."""
_STOPS_WITHIN_S = 30
_RETRY_S = 0.2

log = logging.getLogger(__name__)


class Moves:
    def __init__(self, layout: Layout, host: str, custody: Custody) -> None:
        self._layout, self._host, self._custody = layout, host, custody
        self._claim = os.urandom(8).hex()
        self._threads: dict[str, Thread] = {}
        self._open: set[str] = set()
        self._past, self._new = PastWishes(layout), NewWishes()
        self._writing, self._returning = Lock(), Errand(_RETRY_S)
        self._has_heritage = custody.is_confirmed
        """Whether an earlier warden of this supervisor may have left nodes stopped."""

    def tend(self, board: Board, notices: Notices) -> bool:
        """Claim this host's wishes. Returns whether it has, as the notices are then out of date."""
        own = [at for at in notices.moves.values() if at.host == self._host and not at.is_over]
        self._open = self._past.sift({wish.id for wish in own if not wish.is_return})
        revived = [at for at in own if not (at.is_return or at.id in self._open)]
        own, abandoned = self._new.look(own, time.monotonic())
        if revived := revived + abandoned:
            log.warning("withdraws a wish that had ended, or whose command is gone")
            for wish in revived:
                board.withdraw_move(wish)
            return True
        if unclaimed := [wish for wish in own if wish.claim != self._claim]:
            for wish in unclaimed:
                claimed = replace(wish, claim=self._claim, may_be_written=bool(wish.claim))
                with suppress(EtcdRefused):  # A full etcd still deletes.
                    if not wish.is_return:
                        board.change_move(claimed, provided=wish)
                        continue
                board.withdraw_move(wish)
            return True
        self._threads = {id: at for id, at in self._threads.items() if id in self._open}
        with suppress(RuntimeError):  # No thread can be started now.
            if self._has_heritage:
                Thread(target=self._take_up_heritage, daemon=True).start()
                self._has_heritage = False
            for wish in (wish for wish in own if not (wish.is_return or wish.id in self._threads)):
                (thread := Thread(target=self._carry_out, args=[wish], daemon=True)).start()
                self._threads[wish.id] = thread
        return False

    @property
    def is_writing(self) -> bool:
        return self._writing.locked() or self._returning.is_busy

    def send_back(self, network: Network, unserved: Mapping[str, list[str]], seen_at: int) -> None:
        """These nodes are drained until they restart, and two standbys often race for a version.

        So they run on during the write, and are only kept from starting again.
        """
        nodes = {node: network.incarnation(node).number for node in unserved}
        wish = Move(
            os.urandom(8).hex(), self._host, nodes, [], 0, is_return=True, claim=self._claim
        )
        version = Version.of(rules.after_return(network, unserved, self._custody.holds()))

        def write() -> None:
            with suppress(NetworkError, OSError), self._turn_to_write():
                try:
                    (board := self._new_board()).change_move(wish)
                    self._custody.doubt_version(True)
                    self._tell_supervisor(Question("withhold", nodes=nodes, since_ns=seen_at))
                    if board.append(version, network.revision, wished=wish):
                        log.warning("sends back %s, whose links wait", " ".join(nodes))
                finally:
                    self._settle(replace(wish, why=WITHDRAWN))

        self._returning.start_if_due(write)

    def _take_up_heritage(self) -> None:
        with self._writing:
            self._release()

    def _carry_out(self, wish: Move) -> None:
        log.info("begins to move %s", " ".join(wish.parts))
        with ExitStack() as turn:
            try:
                network = self._custody.version.network
                self._await_nodes(wish, network)
                credentials = {
                    node: credential(self._layout, node, network.nodes[node])
                    for node in wish.drained
                }
                with connected(credentials) as clients:
                    Departure(
                        clients.values(), Depth.PAUSED, wish.timeout_s, is_forced=wish.is_forced
                    ).await_rest(lambda: self._check_stands(wish, self._custody.version.network))
                    turn.enter_context(self._turn_to_write())
                    network, left = self._stop_nodes(wish)
                    claimed, wish = wish, replace(wish, may_be_written=True, left=left)
                    self._write(claimed, network)
            except Exception as error:
                is_expected = isinstance(error, NetworkError | OSError)
                wish = replace(wish, why=str(error) if is_expected else repr(error))
                log.warning("gives the move up: %s", error, exc_info=not is_expected)
            self._settle(replace(wish, is_over=True))

    def _await_nodes(self, wish: Move, network: Network) -> None:
        """The host may be starting."""
        silent, until_s = {*wish.drained}, time.monotonic() + max(wish.timeout_s, PATIENCE_S)
        while silent:
            self._check_stands(wish, self._custody.version.network)
            if time.monotonic() > until_s:
                raise NetworkError(f"{min(silent)} does not answer, so it cannot be drained")
            silent -= {report.node for report in self._reports(network, [*silent])}
            time.sleep(_RETRY_S * bool(silent))

    def _check_stands(self, wish: Move, network: Network) -> None:
        """This host's own version may be older than the wish."""
        if wish.id not in self._open:
            raise NetworkError(WITHDRAWN)
        for part, number in wish.parts.items():
            if network.incarnation(part).number > number:
                raise NetworkError(f"{part} has just moved")

    @contextmanager
    def _turn_to_write(self) -> Iterator[None]:
        """It ends only after the wish is settled."""
        if not self._writing.acquire(timeout=PATIENCE_S):
            raise NetworkError("etcd has yet to answer for another move from this host")
        try:
            yield
        finally:
            self._release()
            self._writing.release()

    def _stop_nodes(self, wish: Move) -> tuple[Network, list[str]]:
        """Returns the version that allows the move, and what force gives up."""
        board, until_s = self._new_board(), time.monotonic() + PATIENCE_S
        while True:
            network, since_ns = _latest(board), now_ns()
            self._check_stands(wish, network)
            check_unmoved(network, wish.stayers)
            reports = {at.node: at for at in self._reports(network, wish.drained)}
            left = left_by_force({n: reports.get(n) for n in wish.drained}, wish.is_forced)
            problems = _unfit_standbys(wish, network, board.notices())
            problems += (why for at in reports.values() for why in _at_stake(wish, network, at))
            if wish.is_forced or not problems:
                break
            if time.monotonic() > until_s:
                raise NetworkError(listed(problems))
            time.sleep(_RETRY_S)
        if trouble := board.why_unchangeable():
            raise NetworkError(trouble)
        self._custody.doubt_version(True)
        nodes = {node: wish.parts[node] for node in wish.drained}
        self._tell_supervisor(Question("withhold", nodes=nodes, since_ns=since_ns, stops=True))
        return network, left

    def _write(self, wish: Move, checked: Network) -> None:
        """Another version may come first. It is in the way only if it concerns these parts."""
        board, network = self._new_board(), checked
        while True:
            after = rules.after_move(
                network, [*wish.parts], self._custody.holds(), wish.destinations(network)
            )
            if board.append(Version.of(after), network.revision, wished=wish):
                log.info("has moved %s", " ".join(wish.parts))
                return
            if board.notices().moves.get(wish.id) != wish:
                raise NetworkError(WITHDRAWN)
            self._check_stands(wish, network := _latest(board))
            check_unmoved(network, wish.stayers)
            if rules.surroundings(network, wish.parts) != rules.surroundings(checked, wish.parts):
                raise NetworkError("their links, neighbours or standbys have just changed")

    def _settle(self, wish: Move) -> None:
        """Once this returns, no write for the wish can happen."""
        while True:
            with suppress(NetworkError, OSError):
                board = self._new_board()
                with suppress(EtcdRefused):
                    if wish.why != WITHDRAWN:
                        board.change_move(wish)
                        return
                board.withdraw_move(wish)
                return
            time.sleep(_RETRY_S)

    def _release(self) -> None:
        """Let the nodes that have not moved run again. No write may be on its way."""
        while True:
            with suppress(NetworkError, OSError):
                network = _latest(self._new_board())
                own = network.nodes.keys() & network.parts_on(self._host)
                nodes = {node: network.incarnation(node).number for node in own}
                self._tell_supervisor(Question("release", nodes=nodes))
                self._custody.doubt_version(False)
                return
            time.sleep(_RETRY_S)

    def _tell_supervisor(self, question: Question) -> None:
        name = locks.supervisor_name(self._host)
        answer = desk.ask(self._layout, name, question, _STOPS_WITHIN_S)
        if answer is None or answer.error:
            raise NetworkError((answer and answer.error) or "the host's supervisor does not answer")

    def _reports(self, network: Network, nodes: list[str]) -> list[Report]:
        reports: list[Report] = []
        known = filter(network.nodes.__contains__, nodes)
        local_nodes.inspect(self._layout, network, known, reports.append, fresh=True)
        return reports

    def _new_board(self) -> Board:
        return Board(self._layout, self._custody.version.network)


def _latest(board: Board) -> Network:
    """A host whose disk is full takes on no version, and must still be able to give parts away."""
    if (latest := board.latest()) is None:
        raise NetworkError(LOST_VERSIONS)
    return latest.network


def _unfit_standbys(wish: Move, network: Network, notices: Notices) -> list[str]:
    reports, standbys = rules.current_reports(network, notices), wish.destinations(network)
    unfit = (
        (at, rules.unfitness(network, notices, reports.get(at), [n])) for n, at in standbys.items()
    )
    return sorted({f"{host} {why}" for host, why in unfit if why})


def _at_stake(wish: Move, network: Network, report: Report) -> Iterator[str]:
    """The command has asked the neighbours, but a drain can take minutes.

    A node whose disk fails cannot keep in step with them, so their answer is enough for it.
    """
    for end in report.links:
        why = leaving.why_unshared(network, end, wish.parts) if not report.disk_trouble else None
        if why := why if end.hears_peer else f"{end.peer} does not answer":
            yield f"{link_name(report.node, end.peer)} would wait, as {why}"
    removed = [at if at.hears_peer else replace(at, copied_by=None) for at in report.removed_links]
    yield from leaving.unshared_records(network, report.node, removed, wish.parts)
