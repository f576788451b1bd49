"""Tells when none of an application's threads can go on."""

import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any
from weakref import WeakKeyDictionary

DEADLOCK_AFTER_S = 1
"""A thread looks for a deadlock once it has waited so long."""


class Deadlocks:
    """The threads that start after it is made are the application's."""

    def __init__(self) -> None:
        self._runners_threads = {*threading.enumerate()}
        self._waits: dict[threading.Thread, Callable[[], object]] = {}

    def watch_threads(self) -> None:
        """From now on, a `join` or a `Condition`'s wait counts too, unless it has a timeout.

        Events, queues, semaphores, barriers and a pool's futures all wait on a `Condition`.
        """
        join, wait = threading.Thread.join, threading.Condition.wait
        callers = WeakKeyDictionary[threading.Condition, int]()  # Its own lock guards each count.

        def watched_join(thread: threading.Thread, timeout: float | None = None) -> None:
            with self._watching(timeout, lambda: thread in self._threads()):
                join(thread, timeout)

        def watched_wait(condition: Any, timeout: float | None = None) -> bool:
            callers[condition] = callers.get(condition, 0) + 1
            try:  # A caller that has been notified is no longer among the waiters.
                with self._watching(timeout, lambda: len(condition._waiters) == callers[condition]):
                    return wait(condition, timeout)
            finally:
                callers[condition] -= 1

        threading.Thread.join = watched_join  # type: ignore[assignment]
        threading.Condition.wait = watched_wait  # type: ignore[assignment]

    def _watching(
        self, timeout: float | None, is_stuck: Callable[[], object]
    ) -> AbstractContextManager[None]:
        is_new = timeout is None and threading.current_thread() not in self._waits
        return self.waiting(is_stuck) if is_new else nullcontext()

    @contextmanager
    def waiting(self, is_stuck: Callable[[], object]) -> Iterator[None]:
        """`is_stuck` is new for each wait. It says whether only another thread can end that."""
        self._waits[threading.current_thread()] = is_stuck
        try:
            yield
        finally:
            del self._waits[threading.current_thread()]

    def are_all_stuck(self, is_caller_stuck: Callable[[], object]) -> bool:
        """Whether all threads wait in vain, and none moved during this look."""
        waits = self._waits.copy()
        others = self._threads() - {threading.current_thread()}
        are_stuck = all(thread in waits and waits[thread]() for thread in others)
        return are_stuck and bool(is_caller_stuck()) and waits == self._waits

    def _threads(self) -> set[threading.Thread]:
        return {*threading.enumerate()} - self._runners_threads
