"""Every step of planning runs here, so that a defect in one stops no node and no admitted order."""

import logging
from collections.abc import Callable
from enum import Enum
from typing import Any, Final, Literal, TypeVar

from entlink.link.end import End
from entlink.model.orders import Quote, Reason
from entlink.model.time import MS, NEVER
from entlink.policy.windows import Slices

UNPLANNABLE = Quote(0.0, Reason.CATCHING_UP, retry_after_ms=1000.0)
"""The answer to a request that has met a defect."""
_REBUILDS_EVERY_NS = 250 * MS
"""The orders that go back into a new policy may meet the same defect at once."""
_log = logging.getLogger("entlink.policy")
_Result = TypeVar("_Result")


class _Defect(Enum):
    MET = 1


DEFECT: Final = _Defect.MET


class Guard:
    def __init__(self, end: End, slices: Slices, rebuild: Callable[[None, int], None]) -> None:
        self.is_spoilt = False
        """Whether a defect may have left the policy half changed. A rebuild clears this."""
        self._end, self._slices, self._rebuild = end, slices, rebuild
        self._read_at = self._rebuild_at = -NEVER

    def read_clock(self, now: int) -> int:
        """The wall clock's time. It is read once in a turn, so all steps see the same windows."""
        if self._read_at != now:
            self._read_at = now
            self._slices.set_clock(self._end.host.wall_ns(), self._end.clock.at_least(now))
        return self._slices.wall_ns

    def forget_clock(self) -> None:
        """The link's clock may be another."""
        self._read_at = -NEVER

    def run(
        self, subject: str, now: int, step: Callable[..., _Result], *args: Any
    ) -> _Result | Literal[_Defect.MET]:
        try:
            if self._slices.all:
                self.read_clock(now)
            return step(*args)
        except Exception:
            if not self.is_spoilt:
                _log.exception("%s could not be planned, so the schedule is rebuilt", subject)
                self.is_spoilt = True
            if (self._rebuild, None) not in self._end.alarms:
                self._rebuild_at = max(now, self._rebuild_at + _REBUILDS_EVERY_NS)
                self._end.alarms[self._rebuild, None] = self._rebuild_at
            return DEFECT
