"""Runs all of a node's writes on a thread, so that the node answers however slow its disk is."""

from collections.abc import Callable
from functools import partial

from entlink.runtime.io.loop import Loop
from entlink.runtime.io.side_thread import SideThread
from entlink.runtime.linux import now_ns
from entlink.storage.interface import DiskError
from entlink.storage.jobs import Job, attempt


class Syncer(SideThread[tuple[DiskError | None, int]]):
    """One sync at a time. On the loop's thread, `done` gets its error, the time and its length."""

    def __init__(self, loop: Loop, done: Callable[[DiskError | None, int, int], None]) -> None:
        super().__init__(loop, "syncs", lambda result, now: done(result[0], now, result[1]))

    def run(self, sync: Job) -> None:
        """Here and now, for a process that cannot have another thread."""
        self._done(_timed(sync), now_ns())

    def start(self, sync: Job) -> None:
        self.submit(partial(_timed, sync))


def _timed(sync: Job) -> tuple[DiskError | None, int]:
    began_at = now_ns()
    return attempt(sync), now_ns() - began_at
