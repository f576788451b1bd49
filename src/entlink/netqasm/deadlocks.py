"""Tells when none of an application's threads can go on."""

import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext

DEADLOCK_AFTER_S = 1
"""A thread looks for a deadlock once it has waited so long."""


class Deadlocks:
    """The threads that start after it is made are the application's."""

    def __init__(self) -> None:
        self._runners_threads = {*threading.enumerate()}
        self._runners_unlisted = _unlisted_threads()
        self._waits: dict[threading.Thread, Callable[[], object]] = {}

    def watch_joins(self) -> None:
        """From now on, a `join` without a timeout is a wait for that thread."""
        join = threading.Thread.join

        def watched(thread: threading.Thread, timeout: float | None = None) -> None:
            wait = self.waiting(lambda: thread in self._threads())
            with wait if timeout is None else nullcontext():
                join(thread, timeout)

        threading.Thread.join = watched  # type: ignore[assignment]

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
        if _unlisted_threads() - self._runners_unlisted:
            return False
        others = self._threads() - {threading.current_thread()}
        are_stuck = all(thread in waits and waits[thread]() for thread in others)
        return are_stuck and bool(is_caller_stuck()) and waits == self._waits

    def _threads(self) -> set[threading.Thread]:
        return {*threading.enumerate()} - self._runners_threads


def _unlisted_threads() -> set[int]:
    """Those that run Python, though `threading` did not start them. One that waits is listed."""
    return {*sys._current_frames()}.difference(thread.ident for thread in threading.enumerate())
