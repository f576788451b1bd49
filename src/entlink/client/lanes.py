"""The IDs that a client makes up, and the end of its lanes of tickets. See `model/tickets.py`."""

from collections import Counter
from collections.abc import Container, Iterable
from itertools import count

from msgspec import Struct

from entlink.client.outbox import Outbox
from entlink.model.names import MADE_UP
from entlink.model.orders import Terms
from entlink.model.tickets import lane_prefix, may_use_ticket, parse_ticket
from entlink.model.time import NEVER, SECOND
from entlink.wire import client_messages as wire

MAX_LANES = 1024
"""Of one connection. Orders for further receivers wait for the disks."""
MAX_OLD_LANES = 2 * MAX_LANES
"""Past this the oldest is never retired, and any doubt about it lasts for the retention time."""
MAX_RETIRING = 32
"""For one link. They wait at the node while that is down."""
RETRY_NS = SECOND


class _Lane(Struct, gc=False):
    peer: str
    number: int
    prefix: str
    last: int = 0
    unsettled: list[str] = []  # Once it is old: the orders that may be open or unrecorded.
    due_at: int = 0  # It is NEVER while this connection has yet to answer its `retire`.


class Lanes:
    def __init__(self, out: Outbox, client_id: str) -> None:
        self.are_used = True
        """A client that places a single order gains nothing by tickets, and may clear this."""
        self.old: dict[int, _Lane] = {}
        """By their numbers, the lanes of earlier connections that are yet to be retired."""
        self._current: dict[tuple[str, str], _Lane] = {}
        self._retiring: dict[int, _Lane] = {}  # by `ref`
        self._lane_numbers, self._plain_numbers = count(1), count(1)
        self._out, self._client_id = out, client_id

    def made_up_id(self, suffix: object = None) -> str:
        """An ID that no other client can place, and that is no ticket's."""
        return f"{self._client_id}{MADE_UP}{suffix or next(self._plain_numbers)}"

    def next_id(self, peer: str, receiver: str, terms: Terms) -> str:
        """A ticket's, if the order can use one."""
        if not may_use_ticket(terms):
            return self.made_up_id()
        if (lane := self._current.get((peer, receiver))) is None:
            if len(self._current) >= MAX_LANES or not self.are_used:
                return self.made_up_id()
            number = next(self._lane_numbers)
            lane = _Lane(peer, number, lane_prefix(self._client_id, peer, number))
            self._current[peer, receiver] = lane
        lane.last += 1
        return f"{lane.prefix}{lane.last}"

    def end_all(self, unsettled: Iterable[str]) -> None:
        """The connection is lost. `unsettled` names the orders that are open or unrecorded."""
        old, self._retiring = self.old, {}
        old.update((lane.number, lane) for lane in self._current.values())
        self._current = {}
        for number in list(old)[:-MAX_OLD_LANES]:
            del old[number]
        for lane in old.values():
            lane.unsettled, lane.due_at = [], 0
        for name in unsettled:
            if its_lane := old.get(self._lane_of(name)):
                its_lane.unsettled.append(name)

    def never_retire(self, name: str) -> None:
        """This order's verdict may never be recorded, so its ticket must not pass for unused."""
        number = self._lane_of(name)
        self.old.pop(number, None)
        self._current = {key: lane for key, lane in self._current.items() if lane.number != number}

    def retire_due(self, running: Container[str], unrecorded: Container[str], now: int) -> None:
        """A lane waits until the nodes have every verdict on it."""
        under_way = Counter(lane.peer for lane in self._retiring.values())
        for lane in self.old.values():
            names = lane.unsettled
            while names and not (names[-1] in running or names[-1] in unrecorded):
                names.pop()
            if not names and lane.due_at <= now and under_way[lane.peer] < MAX_RETIRING:
                under_way[lane.peer] += 1
                ref, lane.due_at = self._out.next_ref(), NEVER
                self._retiring[ref] = lane
                self._out.send(wire.Retire(lane.peer, lane.number, lane.last, ref=ref, now=now))

    def answered(self, ref: int, *, is_done: bool, now: int) -> None:
        if lane := self._retiring.pop(ref, None):
            lane.due_at = now + RETRY_NS
            if is_done:
                self.old.pop(lane.number, None)

    def _lane_of(self, name: str) -> int:
        ticket = parse_ticket(name)
        return ticket.lane if ticket and ticket.client == self._client_id else 0
