"""Runs all of a node's writes on other threads, so that it answers however slow its disk is.

A native thread writes the usual frame of the log. A Python thread has every other job, in order.
"""

import os
from collections.abc import Callable
from functools import partial
from select import EPOLLET, EPOLLIN

from entlink._native import Writer
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.side_thread import SideThread
from entlink.runtime.linux import now_ns
from entlink.storage.directory import RealFile
from entlink.storage.disk import Put
from entlink.storage.interface import DiskError
from entlink.storage.jobs import Chore, Job, attempt

_Ended = tuple[bool, DiskError | None, int]
"""Whether it was a chore, its error, and its length."""


class Syncer:
    """It takes one sync at a time, and one chore beside that."""

    def __init__(
        self,
        loop: Loop,
        synced: Callable[[DiskError | None, int, int], None],
        did_chore: Callable[[DiskError | None, int], None],
    ) -> None:
        """On the loop's thread, these get the error and the time, and a sync's length."""
        self._synced, self._did_chore = synced, did_chore
        self._thread = SideThread(loop, "syncs", self._end_job)
        self._behind_chore: Job | None = None
        self._put: tuple[Put, RealFile] | None = None
        self._writer = Writer(ended := os.eventfd(0, os.EFD_CLOEXEC))
        loop.watch(ended, self._end_put, EPOLLIN | EPOLLET)  # which saves reading it

    @property
    def is_busy(self) -> bool:
        return self._put is not None or self._thread.is_busy

    def start(self, job: Job) -> bool:
        """Returns False if no thread could start, so that it has done the job itself."""
        if (
            type(job) is Put
            and type(file := job.file) is RealFile
            and file.begin(job, self._writer)
        ):
            self._put = job, file
        elif self._thread.is_busy:
            self._behind_chore = job
        elif self._thread.get_thread():
            self._thread.submit(partial(_timed, job))
        else:
            self._end_job(_timed(job), now_ns())
            return False
        return True

    def finish(self) -> None:
        """Waits for one job that was started."""
        self._end_put(0, waits=True) if self._put else self._thread.finish()

    def _end_put(self, _events: int, waits: bool = False) -> None:
        if self._put and (ended := self._writer.take(waits)):
            (put, file), self._put = self._put, None
            self._synced(file.end(put, ended[0]), now_ns(), ended[1])

    def _end_job(self, ended: _Ended, now: int) -> None:
        was_chore, error, took_ns = ended
        if not was_chore:
            self._synced(error, now, took_ns)
            return
        self._did_chore(error, now)
        if sync := self._behind_chore:
            self._behind_chore = None
            self.start(sync)


def _timed(job: Job) -> _Ended:
    began_at = now_ns()
    return type(job) is Chore, attempt(job), now_ns() - began_at
