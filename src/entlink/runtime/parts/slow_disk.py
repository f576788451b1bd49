"""A node's real disk, on which the fault `disk_slow` makes every sync take longer."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from entlink.model.time import SECOND
from entlink.runtime.faults import Timeline
from entlink.runtime.linux import now_ns
from entlink.storage.directory import Directory
from entlink.storage.disk import Archive, LogFile


class SlowDisk(Directory):
    """A checkpoint syncs three times: the new log, the archive, and the old log once erased."""

    def __init__(self, path: Path, node: str) -> None:
        super().__init__(path)
        self._node = node
        self.timeline = Timeline((), 0)

    def open(self) -> tuple[Archive, tuple[LogFile, LogFile]]:
        archive, (first, second) = super().open()
        wait = self._wait
        return _SlowArchive(archive, wait), (_SlowLog(first, wait), _SlowLog(second, wait))

    def _wait(self) -> None:
        if extra_ns := self.timeline.slow_sync_ns(self._node, now_ns()):
            time.sleep(extra_ns / SECOND)


class _Wrapper:
    def __init__(self, real: Any, wait: Callable[[], None]) -> None:
        self._real, self._wait = real, wait

    def __getattr__(self, name: str) -> Any:
        return getattr(self._real, name)


class _SlowLog(_Wrapper):
    def flush(self) -> None:
        # Afterwards, or the device would finish a hastened write during the wait.
        self._real.flush()
        self._wait()


class _SlowArchive(_Wrapper):
    def commit(self, *args: Any, **kwargs: Any) -> None:
        self._real.commit(*args, **kwargs)
        self._wait()
