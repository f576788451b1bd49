"""The shipped front and workers as one virtual process, with delays between them."""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import nullcontext
from random import Random
from typing import Generic, TypeVar

from entlink.hub.front import Front
from entlink.hub.messages import ToFront, ToWorker
from entlink.hub.seats import Seats
from entlink.hub.shares import share_out
from entlink.hub.worker import Worker
from entlink.model.config import NodeConfig
from entlink.model.time import NEVER
from entlink.node.express import Send
from entlink.node.node import Output
from entlink.node.strain import CpuUse
from entlink.storage.interface import Ledger
from entlink.virtual.timing import Span
from entlink.wire.client_messages import LinkState

_SEATS = 1 << 12

T = TypeVar("T")


class _Pipe(Generic[T]):
    def __init__(self, delay_ns: Callable[[], int]) -> None:
        self._delay_ns = delay_ns
        self._batches: deque[tuple[int, list[T]]] = deque()

    @property
    def due_at(self) -> int:
        return self._batches[0][0] if self._batches else NEVER

    def send(self, messages: list[T], now: int) -> None:
        if messages:
            self._batches.append((now + self._delay_ns(), messages))

    def receive(self, now: int) -> Iterator[T]:
        while self.due_at <= now:
            yield from self._batches.popleft()[1]


class _Member:
    def __init__(self, worker: Worker, delay_ns: Callable[[], int]) -> None:
        self.worker = worker
        self.inward, self.outward = _Pipe[ToWorker](delay_ns), _Pipe[ToFront](delay_ns)
        self.wants_sync = False
        self.wake_at = 0


class Hub:
    """It is driven as a `Node` is. So one worker's sync holds up the others, unlike real ones."""

    def __init__(
        self,
        config: NodeConfig,
        ledgers: list[Ledger],
        delay: Span,
        rng: Random,
        now: int,
        send: Send,
    ) -> None:
        self._front = front = Front(config, len(ledgers), now)
        seats = Seats([0] * _SEATS, nullcontext())
        self._members = [
            _Member(
                Worker(share, ledger, seats, rng.randbytes, now, CpuUse, send),
                lambda: delay.draw(rng),
            )
            for share, ledger in zip(share_out(config, len(ledgers)), ledgers, strict=True)
        ]
        self.datagram_received = front.datagram_received
        self.client_connected = front.client_connected
        self.client_data = front.client_data
        self.client_closed = front.client_closed
        self.reconfigure = front.reconfigure

    def advance(self, now: int) -> Output:
        members = self._members
        for number, member in enumerate(members):
            for reply in member.outward.receive(now):
                self._front.receive(number, reply)
        front = self._front.advance(now)
        for number, messages in front.to_workers:
            members[number].inward.send(messages, now)
        output = Output([], front.writes, front.closes, wake_at=front.wake_at)
        for member in members:
            if min(member.wake_at, member.inward.due_at) <= now:
                for message in member.inward.receive(now):
                    member.worker.receive(message, now)
                out = member.worker.advance(now)
                member.outward.send(out.to_front, now)
                member.wants_sync, member.wake_at = out.sync, 0 if out.sync else out.wake_at
                output.datagrams += out.datagrams
                output.sync |= out.sync
            due_at = min(member.wake_at, member.inward.due_at, member.outward.due_at)
            output.wake_at = min(output.wake_at, due_at)
        return output

    def sync(self) -> None:
        for member in self._members:
            if member.wants_sync:
                member.worker.node.sync()

    def link_states(self) -> dict[str, LinkState]:
        shares = (member.worker.node.link_states() for member in self._members)
        return {peer: state for states in shares for peer, state in states.items()}
