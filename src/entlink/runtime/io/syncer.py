"""Runs a node's syncs on a thread, so that the node can hand pairs over meanwhile."""

import logging
import os
from collections.abc import Callable
from queue import SimpleQueue
from threading import Thread

from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns
from entlink.storage.interface import DiskError

Sync = Callable[[], None]

log = logging.getLogger(__name__)


class Syncer:
    """One sync at a time. `done` is called on the loop's thread, with its error and the time."""

    def __init__(self, loop: Loop, done: Callable[[DiskError | None, int], None]) -> None:
        self.is_busy = False
        self._done = done
        self._syncs: SimpleQueue[Sync] = SimpleQueue()
        self._has_thread = self._has_complained = False
        self._error: DiskError | None = None
        self._finished = os.eventfd(0, os.EFD_CLOEXEC)
        loop.watch(self._finished, self.finish)

    def run(self, sync: Sync) -> None:
        """Here and now, which saves two wake-ups."""
        self._done(_attempt(sync), now_ns())

    def get_thread(self) -> bool:
        """Returns whether there is one. At a limit on tasks, the caller must `run` its syncs."""
        if not self._has_thread:
            try:
                Thread(target=self._work, name="syncer", daemon=True).start()
            except RuntimeError as error:
                if not self._has_complained:
                    log.warning("%s, so syncs hold up this node until one can start", error)
                self._has_complained = True
            else:
                self._has_thread = True
        return self._has_thread

    def start(self, sync: Sync) -> None:
        assert self._has_thread
        self.is_busy = True
        self._syncs.put(sync)

    def finish(self, _events: int = 0) -> None:
        """Waits for the sync that was started."""
        os.read(self._finished, 8)  # Unlike `eventfd_read`, it goes on after a signal.
        self.is_busy = False
        self._done(self._error, now_ns())

    def _work(self) -> None:
        while True:
            self._error = _attempt(self._syncs.get())
            os.eventfd_write(self._finished, 1)


def _attempt(sync: Sync) -> DiskError | None:
    try:
        sync()
    except DiskError as error:
        return error
    return None
