"""Watches the locks that an application makes, which its events, conditions and queues use too."""

import _thread
import sys
import threading
import time
from pathlib import Path
from types import FrameType
from typing import Any

from entlink.netqasm.application import ApplicationError
from entlink.netqasm.deadlocks import DEADLOCK_AFTER_S, Deadlocks

_LOOK_EVERY_S = 0.1
_GO_BETWEENS = frozenset({"threading", "queue", __name__})


def watch_own_locks(folder: Path, deadlocks: Deadlocks) -> None:
    """A library's locks stay as they are, since anything may end a wait for those."""
    module: Any = threading
    plain_rlock, prefix = threading.RLock, f"{folder.absolute()}/"

    def is_applications() -> bool:
        frame: FrameType | None = sys._getframe()
        while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
            frame = frame.f_back
        return frame is not None and frame.f_code.co_filename.startswith(prefix)

    class Lock:
        def __new__(cls) -> Any:
            return _WatchedLock(deadlocks) if is_applications() else _thread.allocate_lock()

    module.Lock = module._allocate_lock = Lock
    module.RLock = lambda: module._PyRLock() if is_applications() else plain_rlock()


class _WatchedLock:
    def __init__(self, deadlocks: Deadlocks) -> None:
        self._deadlocks = deadlocks
        self._lock = _thread.allocate_lock()
        self._releases = 0

    def __getattr__(self, name: str) -> Any:
        return getattr(self._lock, name)

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if not blocking or timeout != -1:
            return self._lock.acquire(blocking, timeout)
        releases, began = self._releases, time.monotonic()
        if self._lock.acquire(False):
            return True

        def is_stuck() -> bool:
            return self._releases == releases and self._lock.locked()

        with self._deadlocks.waiting(is_stuck):
            while True:
                seen = self._releases
                if self._lock.acquire(timeout=_LOOK_EVERY_S):
                    return True
                releases, is_long = seen, time.monotonic() - began > DEADLOCK_AFTER_S
                if is_long and self._deadlocks.are_all_stuck(is_stuck):
                    what = "its own lock, event or queue"
                    raise ApplicationError(f"it waits on {what}, and all others wait")

    def release(self) -> None:
        self._lock.release()
        self._releases += 1

    __enter__ = acquire

    def __exit__(self, *_: object) -> None:
        self.release()
