"""A node's real disk, on which the fault `disk_slow` makes every sync take longer."""

import time
from collections.abc import Callable
from pathlib import Path

from entlink.model.time import SECOND
from entlink.runtime.faults import Timeline
from entlink.runtime.linux import now_ns
from entlink.storage.directory import Directory
from entlink.storage.disk import File


class SlowDisk(Directory):
    """A checkpoint syncs three times: the archive, the new log, and the old log once erased."""

    def __init__(self, path: Path, node: str) -> None:
        super().__init__(path)
        self._node = node
        self.timeline = Timeline((), 0)

    def open(self, name: str) -> File:
        return _SlowFile(super().open(name), self._wait)

    def _wait(self) -> None:
        timeline, now = self.timeline, now_ns()
        if timeline.active(now) and (extra_ns := timeline.slow_sync_ns(self._node, now)):
            time.sleep(extra_ns / SECOND)


class _SlowFile:
    def __init__(self, real: File, wait: Callable[[], None]) -> None:
        self._real, self._wait = real, wait
        self.is_in_place, self.truncate, self.close = real.is_in_place, real.truncate, real.close

    def put(self, offset: int, data: bytes | memoryview) -> None:
        self._real.put(offset, data)
        self._wait()
