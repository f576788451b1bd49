"""The follower times the link's test pairs too, in case the lead's and the station's clocks end."""

from entlink.link.end import End
from entlink.model.physics import Calibration
from entlink.model.time import NEVER


class Vouching:
    """Until when the findings vouch for the link's calibration, on this node's clock."""

    def __init__(self, end: End) -> None:
        self._end = end
        self._calibration: Calibration | None = None
        self._lapses_at = -NEVER

    def note(self) -> None:
        """Call when the findings may have changed."""
        found, clock = self._end.book.found, self._end.clock
        if found is None:
            return
        is_sound = not found.measurements.fidelity_loss
        if not is_sound or found.calibration != self._calibration:
            self._calibration, self._lapses_at = found.calibration, -NEVER
        if is_sound and found.clock == clock.name and clock.known:
            vouched_until = found.evidence.tested_at + found.calibration.vouching_ns
            if vouched_until > 0:
                self._lapses_at = max(self._lapses_at, clock.local_before(vouched_until))

    def tested_at(self, now: int) -> int:
        """The earliest that the link can have been last tested, on the link's present clock."""
        self.note()
        end, calibration = self._end, self._end.config.calibration
        if now < self._lapses_at and end.clock.known and calibration == self._calibration:
            return end.clock.at_least(self._lapses_at) - calibration.vouching_ns
        return -NEVER
