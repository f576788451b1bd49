"""A client's connection as a hub's front sees it: the same one at every worker."""

from typing import cast

import msgspec

from entlink.hub import messages
from entlink.hub.messages import WINDOW_BYTES, ToWorker
from entlink.hub.polls import Answer, Poll
from entlink.model.config import NodeConfig
from entlink.model.names import origin_of
from entlink.node.service.connection import Connection
from entlink.wire.client_messages import Event

_MAX_SOURCES = 1024
_ANSWERS = frozenset({"ok", "error", "status", "links", "report"})
_PAIRS = frozenset({"stored_pairs", "measured_pairs", "lost_pairs"})


class _Head(msgspec.Struct):
    """As much of an event as the front needs to read."""

    type: str
    ref: int | None = None
    order: str = ""


_decode_head = msgspec.json.Decoder(_Head).decode
_decode_answer = msgspec.json.Decoder(Answer).decode


class Guest:
    def __init__(
        self, connection: Connection, outboxes: list[list[ToWorker]], reading: dict[int, bool]
    ) -> None:
        self.connection = connection
        self.sources: dict[str, int] = {}
        """The worker that last sent it pairs of each order placed here. It wants the `ack`."""
        self._reading = reading  # where it says that it should not be read, or should again
        self._is_ahead = self._has_left = False
        self._outboxes = outboxes
        self._everyone = range(len(outboxes))
        self._waiting = [0] * len(outboxes)  # bytes
        self._pingers: list[int] = []  # each gets the pong to its own ping, which it times
        self._polls: dict[int, list[Poll]] = {}  # by `ref`, which a careless client may repeat

    def tell(self, worker: int, line: bytes) -> None:
        self._outboxes[worker].append(messages.Said(self.connection.number, line))
        self._waiting[worker] += len(line)
        if self._waiting[worker] > WINDOW_BYTES:
            self._is_ahead, self._reading[self.connection.number] = True, False

    def tell_all(self, line: bytes) -> None:
        for worker in self._everyone:
            self.tell(worker, line)

    def ask_all(self, ref: int, line: bytes, *, first_suffices: bool = False) -> None:
        self._polls.setdefault(ref, []).append(Poll(len(self._everyone), first_suffices))
        self.tell_all(line)

    def pong(self, line: bytes) -> None:
        if self._pingers:
            self.tell(self._pingers.pop(0), line)
        else:
            self.tell_all(line)

    def hold(self) -> None:
        """One of its requests must wait for the workers to say whose it is."""
        self.connection.park()

    def release(self) -> None:
        self.connection.parked -= 1
        if self._has_left:
            self.leave()

    def leave(self) -> None:
        """The workers hear of it only after all that the client had said."""
        self._has_left, connection = True, self.connection
        if not connection.parked:
            for outbox in self._outboxes:
                outbox.append(messages.Closed(connection.number, connection.rejected))

    def taken(self, worker: int, size: int) -> None:
        self._waiting[worker] -= size
        if self._is_ahead and max(self._waiting) <= WINDOW_BYTES:
            self._is_ahead, self._reading[self.connection.number] = False, True

    def relay(self, worker: int, lines: bytes, config: NodeConfig) -> None:
        """Pass a worker's events on as they are, but for those that the client expects once."""
        for line in lines.splitlines():
            head = _decode_head(line)
            if head.type in _PAIRS and origin_of(head.order) == config.name:
                self._note_source(head.order, worker)
            if head.type == "ping":
                if worker in self._pingers:
                    continue
                self._pingers.append(worker)
            if head.type != "welcome" and not self._takes_answer(worker, head, line, config):
                self.connection.send(cast(Event, msgspec.Raw(line)))

    def _takes_answer(self, worker: int, head: _Head, line: bytes, config: NodeConfig) -> bool:
        if head.ref not in self._polls or head.type not in _ANSWERS:
            return False
        polls = self._polls[head.ref]
        poll = next((poll for poll in polls if worker not in poll.answers), None)
        if poll is None:
            return False
        if answer := poll.add(worker, _decode_answer(line), config):
            self.connection.send(answer)
        if poll.complete:
            polls.remove(poll)
            if not polls:
                del self._polls[head.ref]
        return True

    def _note_source(self, order: str, worker: int) -> None:
        self.sources[order] = worker
        if len(self.sources) > _MAX_SOURCES:
            del self.sources[next(iter(self.sources))]
