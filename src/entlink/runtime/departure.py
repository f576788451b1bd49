"""Brings nodes to rest, so that they can stop or move at one moment and lose nothing.

The drain deepens only as far as it must, and each depth waits until the last has emptied, so that
no order stands still behind other work. It rests on the caller's connections, and ends with them.
"""

import math
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from enum import IntEnum
from typing import Literal

from msgspec.structs import replace

from entlink.client.blocking import Client
from entlink.client.credential import Credential, CredentialSource
from entlink.client.errors import EntlinkError
from entlink.runtime import leaving
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import OPERATOR
from entlink.runtime.errors import NetworkError
from entlink.wire.client_messages import Report

POLL_S = 0.004, 0.05
"""The pause grows with the wait, as the nodes refuse orders meanwhile."""
NEIGHBOURS_ANSWER_S = 0.5
READY_FOR_S = 1
"""A node that is ready stays paused this long for one that is late."""
_MAX_NAMED = 10
_UNSEEN = sys.maxsize
_SETTLING = "the last batches of its paused orders"
_ADD_FORCE = "all of orders that have ended. To give them up, add --force"


class Depth(IntEnum):
    DRAINED = 1
    """New orders are refused."""
    WITHOUT_SETS = 2
    """Standing orders miss their periods too. A stop needs this."""
    PAUSED = 3
    """Measured orders get no pairs either. A move needs this."""


@dataclass
class _Node:
    client: Client
    depth: Depth | None = None
    run: int | None = None
    asked_at_s: float = 0
    ready_at_s: float = math.inf
    """Since when it has had nothing to lose, in this pause."""
    saves_in_s: float | None = None
    """How long that took in its last pause."""
    given_up: int = 0
    """So many outcomes of ended orders have outlasted a whole wait."""
    least_ended: int = _UNSEEN
    """So many have been there throughout the present one."""

    def is_late(self, now_s: float) -> bool:
        due_s = self.asked_at_s + (self.saves_in_s or 0) + READY_FOR_S
        return self.ready_at_s == math.inf and now_s > due_s


class Departure:
    def __init__(
        self,
        clients: Iterable[Client],
        goal: Depth,
        timeout_s: float,
        *,
        is_forced: bool = False,
        until: Literal["closed"] | None = "closed",
        complaint: str = "{node} runs on, as it still has",
    ) -> None:
        """The timeout is for each wait. Force gives up ended orders' outcomes after one."""
        self._nodes = [*map(_Node, clients)]
        self._goal, self._timeout_s, self._is_forced = goal, timeout_s, is_forced
        self._until, self._complaint = until, complaint
        self._depth = Depth.DRAINED
        self._give_up_s = math.inf

    def await_rest(self, check: Callable[[], object] = tuple) -> list[Report]:
        """Returns the nodes' last reports. `check` is called at each look, and may raise."""
        try:
            return self._await_rest(check)
        except (NetworkError, KeyboardInterrupt, SystemExit):
            with suppress(EntlinkError):  # Closing ends the drains too, but only a moment later.
                for node in self._nodes if self._until else ():
                    node.client.drain(False, until=self._until)
            raise

    def _await_rest(self, check: Callable[[], object]) -> list[Report]:
        self._deepen(Depth.DRAINED)
        began_s = time.monotonic()
        while True:
            check()
            reports = [self._report(node) for node in self._nodes]
            found = [*map(self._obstacles, self._nodes, reports)]
            if self._depth == Depth.PAUSED and self._take_turns(found):
                continue
            if not any(found):
                if self._depth == self._goal:
                    return reports
                self._deepen(Depth(self._depth + 1))
                continue
            is_over = time.monotonic() > self._give_up_s and not self._give_up_outcomes(reports)
            if is_over and (left := next((at for at in found if at and at != [_SETTLING]), None)):
                raise NetworkError(f"after {self._timeout_s:g} s {', '.join(left[:_MAX_NAMED])}")
            time.sleep(min(POLL_S[0] + (time.monotonic() - began_s) / 5, POLL_S[1]))

    def _deepen(self, depth: Depth) -> None:
        self._depth = depth
        for node in self._nodes:
            self._ask(node, depth)
        self._begin_wait()

    def _begin_wait(self) -> None:
        self._give_up_s = time.monotonic() + self._timeout_s + NEIGHBOURS_ANSWER_S
        for node in self._nodes:
            node.least_ended = _UNSEEN

    def _ask(self, node: _Node, depth: Depth) -> None:
        skips, pauses = depth >= Depth.WITHOUT_SETS, depth == Depth.PAUSED
        node.run = node.client.inspect().run if node.run is None else node.run
        node.client.drain(skip_sets=skips, pause=pauses, until=self._until)
        node.depth, node.asked_at_s, node.ready_at_s = depth, time.monotonic(), math.inf

    def _report(self, node: _Node) -> Report:
        assert node.depth is not None
        while (report := node.client.inspect()).run != node.run:  # It has restarted.
            node.run = report.run
            self._ask(node, node.depth)
        if not leaving.is_drained(report, is_move=node.depth == Depth.PAUSED):
            raise NetworkError(f"{report.node} runs on, as its drain was undone or cut off")
        node.least_ended = min(node.least_ended, _ended_outcomes(report))
        return report

    def _obstacles(self, node: _Node, report: Report) -> list[str]:
        is_paused = node.depth == Depth.PAUSED
        if not is_paused:
            report = leaving.without_open_outcomes(report)
        has_orders = any(link.open_orders for link in report.links)
        if is_paused and has_orders and time.monotonic() < node.asked_at_s + leaving.PAUSE_TAKES_S:
            return [_SETTLING]
        found = self._in_use(report)
        if not self._in_use(leaving.without_ended_outcomes(report)):
            if not found or _ended_outcomes(report) <= node.given_up:
                return []
            found.append(_ADD_FORCE)
        return [f"{self._complaint.format(node=report.node)} {found[0]}", *found[1:]]

    def _in_use(self, report: Report) -> list[str]:
        found = leaving.obstacles(report, is_move=self._goal == Depth.PAUSED)
        return found + leaving.standing_sets(report) * (self._depth >= Depth.WITHOUT_SETS)

    def _give_up_outcomes(self, reports: list[Report]) -> bool:
        """Returns whether force has begun another wait, for outcomes of later orders."""
        pairs = zip(self._nodes, reports, strict=True)
        if not self._is_forced or all(_ended_outcomes(at) <= node.given_up for node, at in pairs):
            return False
        for node in self._nodes:
            node.given_up = node.least_ended * (node.least_ended != _UNSEEN)
        self._begin_wait()
        return True

    def _take_turns(self, found: list[list[str]]) -> bool:
        """Ready nodes run on while another is late. Then the slowest of them are paused again.

        Returns whether it has paused any.
        """
        now_s, paused = time.monotonic(), []
        for node, obstacles in zip(self._nodes, found, strict=True):
            if node.depth == Depth.PAUSED:
                paused.append(node)
                if obstacles:
                    node.ready_at_s = math.inf
                elif node.ready_at_s == math.inf:
                    if node.saves_in_s is None:
                        self._begin_wait()
                    node.ready_at_s, node.saves_in_s = now_s, now_s - node.asked_at_s
        if any(node.is_late(now_s) for node in paused):
            for node in paused:
                if now_s > node.ready_at_s + READY_FOR_S:
                    self._ask(node, Depth.WITHOUT_SETS)
            return False
        running = [node for node in self._nodes if node.depth != Depth.PAUSED]
        if not running or any(node.ready_at_s == math.inf for node in paused):
            return False
        slowest_s = max(node.saves_in_s or 0 for node in running)
        for node in running:
            if (node.saves_in_s or 0) + READY_FOR_S > slowest_s:
                self._ask(node, Depth.PAUSED)
        return True


def _ended_outcomes(report: Report) -> int:
    return sum(end.ended_outcomes for end in report.links + report.removed_links)


def left_by_force(reports: Mapping[str, object], is_forced: bool) -> list[str]:
    """Raise unless each node is still ready to move. Returns the outcomes that force gives up."""
    left: list[str] = []
    for node, report in reports.items():
        if not isinstance(report, Report) or not leaving.is_drained(report, is_move=True):
            raise NetworkError(f"{node} is no longer drained")
        needed = leaving.without_ended_outcomes(report) if is_forced else report
        if unsaved := leaving.unsaved_outcomes(needed):
            raise NetworkError(f"{node} now has {unsaved[0]}")
        left += (f"{node} has {what}" for what in leaving.unsaved_outcomes(report))
    return left


def credential(layout: Layout, node: str, address: Endpoint) -> Credential:
    """The operator's, for the process at that address. Its client follows to no standby."""
    known = Credential.load(layout.credential(node, OPERATOR))
    return replace(known, host=address.host, port=address.port, standby=None)


@contextmanager
def connected(credentials: Mapping[str, CredentialSource]) -> Iterator[dict[str, Client]]:
    try:
        with ExitStack() as stack:
            yield {node: stack.enter_context(Client(at)) for node, at in credentials.items()}
    except EntlinkError as error:
        raise NetworkError(str(error)) from error
