"""A node's real disk, on which the fault `disk_slow` makes every flush take longer."""

from pathlib import Path
from threading import Lock

from entlink.runtime.faults import Timeline
from entlink.runtime.linux import now_ns
from entlink.storage.directory import Directory


class SlowDisk(Directory):
    def __init__(self, path: Path, node: str) -> None:
        super().__init__(path)
        self._node = node
        self.timeline = Timeline((), 0)
        self._asking = Lock()  # Two threads ask, and a timeline moves on when it is asked.

    def extra_flush_ns(self) -> int:
        with self._asking:
            timeline, now = self.timeline, now_ns()
            return timeline.slow_sync_ns(self._node, now) if timeline.active(now) else 0
