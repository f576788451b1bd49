"""What a session has to say, to its node and to its application."""

from collections import deque
from collections.abc import Iterable

from entlink.client.blocks import Block
from entlink.client.codec import decode_request, encode
from entlink.client.events import Event
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire

MAX_LONG_HOLDS = 4_096
"""Qubits that have not been freed: far more than a node can hold at once."""
MAX_UNSENT_RELEASES = 4_096
"""Releases that wait for a connection. The node reclaims any others when their hold is up."""
RELEASES_PER_LINE = 256


class Outbox:
    def __init__(self, drift: float) -> None:
        self.drift = drift
        """How much faster than the link's clock the client's may run."""
        self.events: deque[Event] = deque()
        self.online = False
        """Whether there is a connection to write to."""
        self.connected_at = 0
        self.welcomed = False
        """Whether the node has answered on it."""
        self.is_behind = False
        """Whether the last read was so long that more is likely to be waiting."""
        self.needs_sync = False
        """Whether something has been said, or is yet to be, that no `sync` covers."""
        self.lifeline = ""
        self.due_at = NEVER
        """When the lines that are waiting for company must go alone."""
        self._long_holds: dict[str, int] = {}  # until when, by pair
        self.unsent_releases: deque[str] = deque(maxlen=MAX_UNSENT_RELEASES)
        self._lines: list[bytes] = []
        self._drained = b""
        self._last_ref = 0

    def next_ref(self) -> int:
        self._last_ref += 1
        return self._last_ref

    def hold(self, block: Block, until: int) -> None:
        """These qubits are to be released if the client closes before then."""
        holds = self._long_holds
        while holds and holds[oldest := next(iter(holds))] <= block.at_ns:
            del holds[oldest]
        if len(holds) > 2 * MAX_LONG_HOLDS:
            kept = self.still_held(block.at_ns)[-MAX_LONG_HOLDS:]
            self._long_holds = {pair: holds[pair] for pair in kept}
        self._long_holds.update(dict.fromkeys(block.ids, until))

    def freed(self, pairs: Iterable[str]) -> None:
        if holds := self._long_holds:
            for pair in pairs:
                holds.pop(pair, None)

    def still_held(self, now: int) -> list[str]:
        return [pair for pair, until in self._long_holds.items() if until > now]

    def send(self, request: wire.Request, by: int = 0) -> None:
        """Dropped while offline: a new connection is told the state, not the backlog.

        With `by`, the line can wait until then for another, so that the node wakes only once.
        """
        if self.online:
            self._lines.append(encode(request))
            if by < self.due_at:
                self.due_at = by

    def release(self, pair_ids: Iterable[str], now: int) -> None:
        """Free delivered qubits. Never name a lost pair: the node reclaims those.

        A release goes at once, ahead of any lines that are only waiting for company.
        """
        pairs = list(pair_ids)
        if self._long_holds:
            self.freed(pairs)
        if not self.online:
            self.unsent_releases.extend(pairs)
            return
        while pairs:
            line = encode(wire.Release(pairs[:RELEASES_PER_LINE], now=now))
            self._lines.insert(0 if self.due_at else len(self._lines), line)
            self.due_at = 0
            del pairs[:RELEASES_PER_LINE]

    def advance(self, now: int) -> None:
        if now >= self.due_at:
            self.due_at = 0

    def hurry(self) -> None:
        if self._lines:
            self.due_at = 0

    def drain(self) -> bytes:
        if self.due_at:
            return b""
        self._drained = data = b"\n".join(self._lines) + b"\n"
        self._lines.clear()
        self.due_at = NEVER
        return data

    def keep_releases(self) -> None:
        """The latest lines may never be written. A new connection repeats all but the releases."""
        for request in map(decode_request, (*self._drained.splitlines(), *self._lines)):
            if type(request) is wire.Release:
                self.unsent_releases.extend(request.pairs)

    def disconnect(self) -> None:
        self.online = self.welcomed = False
        self._lines.clear()
        self.due_at = NEVER
