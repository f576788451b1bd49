"""A node or station that injects the faults of a schedule into itself: NETWORK NAME SEED."""

import sys
from pathlib import Path

import msgspec

from entlink.runtime.config.layout import Layout
from entlink.runtime.faults import Fault
from entlink.runtime.parts.control import READ_SCHEDULE, FaultSchedule, PartOptions
from entlink.runtime.parts.part import run_part

from .processes import Process
from .record import now

SCHEDULE = "faults.json"


class Impairments:
    def __init__(self, folder: Path, parts: list[Process]):
        self._path, self._parts = folder / SCHEDULE, parts
        self._schedule = FaultSchedule([], now())

    def add(self, action: str, target: str, for_s: float, value: float) -> None:
        at_s = (now() - self._schedule.start_ns) / 1e9
        self._schedule.faults.append(Fault(at_s, action, target, for_s, value))
        draft = self._path.with_suffix(".draft")
        draft.write_bytes(msgspec.json.encode(self._schedule))
        draft.replace(self._path)
        for part in self._parts:
            part.tell(READ_SCHEDULE)


if __name__ == "__main__":
    folder, name, seed = sys.argv[1:]
    run_part(
        Layout(Path(folder)), name, PartOptions(int(seed), True, False, Path(folder, SCHEDULE))
    )
