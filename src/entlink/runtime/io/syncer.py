"""Runs a node's syncs on a thread, so that the node can hand pairs over meanwhile."""

from collections.abc import Callable
from functools import partial

from entlink.runtime.io.loop import Loop
from entlink.runtime.io.side_thread import SideThread
from entlink.runtime.linux import now_ns
from entlink.storage.interface import DiskError

Sync = Callable[[], None]


class Syncer(SideThread[DiskError | None]):
    """One sync at a time. `done` is called on the loop's thread, with its error and the time."""

    def __init__(self, loop: Loop, done: Callable[[DiskError | None, int], None]) -> None:
        super().__init__(loop, "syncs", done)

    def run(self, sync: Sync) -> None:
        """Here and now, which saves two wake-ups."""
        self._done(_attempt(sync), now_ns())

    def start(self, sync: Sync) -> None:
        self.submit(partial(_attempt, sync))


def _attempt(sync: Sync) -> DiskError | None:
    try:
        sync()
    except DiskError as error:
        return error
    return None
