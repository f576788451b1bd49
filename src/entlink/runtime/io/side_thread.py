"""A thread that takes one slow job at a time off an event loop."""

import logging
import os
import signal
from collections.abc import Callable
from queue import SimpleQueue
from threading import Thread
from typing import Generic, TypeVar

from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns
from entlink.system.libc import libc

Result = TypeVar("Result")
_ALL_SIGNALS = b"\xff" * 128

log = logging.getLogger(__name__)


class SideThread(Generic[Result]):
    """`done` is called on the loop's thread, with the job's result and the time."""

    _result: Result

    def __init__(self, loop: Loop, jobs: str, done: Callable[[Result, int], None]) -> None:
        """`jobs` names the work, in the plural."""
        self.is_busy = False
        self._name = jobs
        self._done = done
        self._jobs: SimpleQueue[Callable[[], Result]] = SimpleQueue()
        self._error: BaseException | None = None
        self._has_thread = self._has_complained = False
        self._finished = os.eventfd(0, os.EFD_CLOEXEC)
        loop.watch(self._finished, self.finish)

    def get_thread(self) -> bool:
        """Returns whether there is one. At a limit on tasks, the caller must do its jobs itself."""
        if not self._has_thread:
            try:
                Thread(target=self._work, name=self._name, daemon=True).start()
            except RuntimeError as error:
                if not self._has_complained:
                    log.warning(
                        "%s, so %s hold up this node until one can start", error, self._name
                    )
                self._has_complained = True
            else:
                self._has_thread = True
        return self._has_thread

    def submit(self, job: Callable[[], Result]) -> None:
        """Whatever the job raises is raised again on the loop's thread."""
        assert self._has_thread
        self.is_busy = True
        self._jobs.put(job)

    def finish(self, _events: int = 0) -> None:
        """Waits for the job that was submitted."""
        os.read(self._finished, 8)  # Unlike `eventfd_read`, it goes on after a signal.
        self.is_busy, error, self._error = False, self._error, None
        if error:
            raise error
        self._done(self._result, now_ns())

    def _work(self) -> None:
        libc.sigprocmask(signal.SIG_BLOCK, _ALL_SIGNALS, None)  # Only a job may wake it.
        while True:
            try:
                self._result = self._jobs.get()()
            except BaseException as error:
                self._error = error
            os.eventfd_write(self._finished, 1)
