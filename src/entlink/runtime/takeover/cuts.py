"""The injected faults that a warden applies to itself in a replay."""

from pathlib import Path

from entlink.model.time import SECOND
from entlink.runtime.config import files
from entlink.runtime.faults import UNREACHABLE
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.control import FaultSchedule


class InjectedCuts:
    def __init__(self, schedule_file: Path | None) -> None:
        self._path, self._stamp = schedule_file, 0
        self._schedule = FaultSchedule([], 0)

    def read_if_new(self) -> None:
        if self._path and (stamp := files.stamp(self._path)) not in (0, self._stamp):
            whole, self._stamp = files.read(self._path, FaultSchedule), stamp
            cuts = [fault for fault in whole.faults if fault.action == UNREACHABLE]
            self._schedule = FaultSchedule(cuts, whole.start_ns)

    def hides(self, address: str) -> bool:
        schedule = self._schedule
        now_s = (now_ns() - schedule.start_ns) / SECOND
        return any(
            cut.target == address and cut.at_s <= now_s < cut.until_s for cut in schedule.faults
        )
