"""Runs all of a node's writes on a thread, so that the node answers however slow its disk is."""

from collections.abc import Callable
from functools import partial

from entlink.runtime.io.loop import Loop
from entlink.runtime.io.side_thread import SideThread
from entlink.runtime.linux import now_ns
from entlink.storage.interface import DiskError
from entlink.storage.jobs import Job, attempt


class Syncer(SideThread[DiskError | None]):
    """One sync at a time. `done` is called on the loop's thread, with its error and the time."""

    def __init__(self, loop: Loop, done: Callable[[DiskError | None, int], None]) -> None:
        super().__init__(loop, "syncs", done)

    def run(self, sync: Job) -> None:
        """Here and now, for a process that cannot have another thread."""
        self._done(attempt(sync), now_ns())

    def start(self, sync: Job) -> None:
        self.submit(partial(attempt, sync))
