"""The memory that a node's workers share: numbers about connections and drains, and marks of names.

Every cell has one writer, and there is no lock, so a worker that is paused holds nobody up.
"""

import mmap
from collections import deque
from collections.abc import Callable
from threading import Lock

SLOTS_PER_WORKER = 4096
MARKS = 1 << 23
"""With an hour of a busy worker's orders, a tenth of these are in use."""


class Board:
    """Make it before the workers fork. A connection's row has a cell for each worker."""

    def __init__(self, workers: int, random_bytes: Callable[[int], bytes]) -> None:
        self.first_ref = (1 << 60) + int.from_bytes(random_bytes(7))
        """A switchboard's own `ref`s count up from this secret, so no client's can match them."""
        self._width = workers
        self._cells = _shared_numbers(workers * SLOTS_PER_WORKER * self._width)
        self.occupants = _shared_numbers(workers * SLOTS_PER_WORKER)
        """The number of each slot's connection at its home, until the home has seen it close."""
        self.drains = _shared_numbers(3 * workers)
        """The cells of `DrainWishes`."""
        # marks.py explains these three, which have an item for each worker.
        self.marks = [mmap.mmap(-1, MARKS) for _ in range(workers)]
        self.moduli, self.rounds = _shared_numbers(workers), _shared_numbers(workers)
        self.copying = _shared_numbers(workers)
        """Whether each worker has archives to copy, whose names it has yet to mark."""
        self.releases = _shared_numbers(workers)
        """How many `ReleaseHalves` the worker that runs programs has sent to each."""

    def slots_of(self, worker: int) -> deque[int]:
        """The slots for the connections that this worker takes."""
        return deque(range(worker * SLOTS_PER_WORKER, (worker + 1) * SLOTS_PER_WORKER))

    def counts(self, slot: int) -> memoryview:
        """How many of the connection's incoming orders each worker has."""
        return self._cells[slot * self._width : (slot + 1) * self._width]


class SharedIncoming(set[str]):
    """A connection's incoming orders at one worker. The others can see how many there are."""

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

    def elsewhere(self) -> int:
        """How many the other workers have.

        This worker first reserves a place, so two that ask at once cannot both take the last one.
        """
        self.publish(reserved=1)
        self._reserving.append(self)
        finish_writes()
        return sum(self._counts) - self._published

    def publish(self, reserved: int = 0) -> None:
        # The cell may also count for the slot's last connection, until its lane is seen to close.
        count = len(self) + reserved
        self._counts[self._worker] += count - self._published
        self._published = count


def _shared_numbers(count: int) -> memoryview:
    return memoryview(mmap.mmap(-1, 8 * count)).cast("q")


_fence = Lock()
_fence.acquire()


def finish_writes() -> None:
    """A CPU may read before its earlier writes show, but not across a release and an acquire."""
    _fence.release()
    _fence.acquire()
