"""The memory that a node's workers share: numbers about connections and drains, and marks of names.

Every cell has one writer, and there is no lock, so a worker that is paused holds nobody up.
"""

import mmap
from collections import deque
from collections.abc import Callable
from threading import Lock

SLOTS_PER_WORKER = 4096
TAKING_CELLS = 512
APP_KEY_BYTES = 16
MARKS = 1 << 23
"""With an hour of a busy worker's orders, a tenth of these are in use."""
_TICKET_SHIFT = 24
_COUNT_MASK = (1 << _TICKET_SHIFT) - 1
_DRAWING = -1
_LOOKS_AT_A_DRAW = 200
"""A draw takes microseconds. A worker that is paused in one counts as having come first."""


class Board:
    """Make it before the workers fork. A connection's row has a cell for each worker."""

    def __init__(self, workers: int, random_bytes: Callable[[int], bytes]) -> None:
        self.first_ref = (1 << 60) + int.from_bytes(random_bytes(7))
        """A switchboard's own `ref`s count up from this secret, so no client's can match them."""
        self._width = workers
        self._cells = _shared_numbers(workers * SLOTS_PER_WORKER * self._width)
        self.occupants = _shared_numbers(workers * SLOTS_PER_WORKER)
        """The number of each slot's connection at its home, until the home has seen it close."""
        self.drains = _shared_numbers(4 * workers)
        """The cells of `DrainWishes`."""
        # marks.py explains these three, which have an item for each worker.
        self.marks = [mmap.mmap(-1, MARKS) for _ in range(workers)]
        self.moduli, self.rounds = _shared_numbers(workers), _shared_numbers(workers)
        self.copying = _shared_numbers(workers)
        """Whether each worker may lack some of its orders, and so their marks."""
        self.takings = [_shared_numbers(TAKING_CELLS) for _ in range(workers)]
        """The cells of each worker's `Takings`."""
        self.unread_accepts = [_shared_numbers(workers) for _ in range(workers)]
        """By worker and home, how many `accept`s the home has answered without that worker."""
        self.app_keys = [mmap.mmap(-1, APP_KEY_BYTES * SLOTS_PER_WORKER) for _ in range(workers)]
        self.wildcards = [_shared_numbers(SLOTS_PER_WORKER) for _ in range(workers)]
        """By home, a digest of each application's name, and its connections' wildcards there."""

    def slots_of(self, worker: int) -> deque[int]:
        """The slots for the connections that this worker takes."""
        return deque(range(worker * SLOTS_PER_WORKER, (worker + 1) * SLOTS_PER_WORKER))

    def counts(self, slot: int) -> memoryview:
        """How many of the connection's incoming orders each worker has."""
        return self._cells[slot * self._width : (slot + 1) * self._width]


class SharedIncoming(set[str]):
    """A connection's incoming orders at one worker. The others can see how many there are.

    A cell has a worker's count, and above it the *ticket* with which it has reserved another place.
    """

    def __init__(self, counts: memoryview, worker: int, reserving: list["SharedIncoming"]) -> None:
        """The worker calls `publish` on all that are in `reserving`, at the end of each turn."""
        super().__init__()
        self._counts, self._worker, self._reserving = counts, worker, reserving
        self._published = 0

    def add(self, name: str) -> None:
        super().add(name)
        self.publish()

    def discard(self, name: object) -> None:
        super().discard(name)
        self.publish()

    def clear(self) -> None:
        super().clear()
        self.publish()

    def elsewhere(self, reserves: bool = True) -> int:
        """How many places the other workers have, or have reserved before this one.

        Tickets put the workers that ask at once in one order, as in Lamport's bakery.
        """
        if not reserves:
            return (sum(self._counts) - self._published) & _COUNT_MASK
        own = self._published >> _TICKET_SHIFT or self._draw(), self._worker
        for _ in range(_LOOKS_AT_A_DRAW):
            if min(cells := self._counts.tolist()) >= 0:
                break
        tickets = [(cell >> _TICKET_SHIFT, worker) for worker, cell in enumerate(cells)]
        ahead = sum(each < own for each in tickets if each[0])
        return ((sum(cells) - self._published) & _COUNT_MASK) + ahead

    def _draw(self) -> int:
        self._reserving.append(self)
        self.publish(_DRAWING)
        finish_writes()
        self.publish(ticket := (max(0, *self._counts) >> _TICKET_SHIFT) + 1)
        finish_writes()
        return ticket

    def publish(self, reserved: int = 0) -> None:
        """`reserved` is this worker's ticket."""
        # The cell may also count for the slot's last connection, until its lane is seen to close.
        value = len(self) + (reserved << _TICKET_SHIFT)
        self._counts[self._worker] += value - self._published
        self._published = value


def _shared_numbers(count: int) -> memoryview:
    return memoryview(mmap.mmap(-1, 8 * count)).cast("q")


_fence = Lock()
_fence.acquire()


def finish_writes() -> None:
    """A CPU may read before its earlier writes show, but not across a release and an acquire."""
    _fence.release()
    _fence.acquire()
