"""The physics of a link that trades rate against fidelity."""

from entlink.model.slot import Handicap, Ramp
from entlink.model.time import MS
from entlink.simulator.nature import Course, Nature, within_bounds

_UNTUNED = Ramp(1.0, 1.0)


class TunableNature(Nature):
    def settings(self, halves: list[int]) -> list[float]:
        settings = {at: setting for at, setting, _ in self._successes.unclaimed()}
        return [settings[at] for at in halves]

    def _choose(self, now: int) -> None:
        super()._choose(now)
        if self._storing and (pairs := self._successes.unclaimed()):
            age_ns = Handicap.on(self._calibration, self._course()[0]).age_ns
            most_ns = self.longest_cutoff_ns  # A set timer's extra time does not count.
            stays = (min(reset - at, most_ns) + age_ns(setting) for at, setting, reset in pairs)
            self.longest_cutoff_ns = max(self.cutoff_ns, max(stays) - MS)

    def _course(self) -> Course:
        """Streams that take turns each have their own fidelity, but succeed at their mean rate."""
        if turns := self._measuring.turns:
            shares = [(1 / each.share.stride, each.terms.setting) for each in turns.streams]
            time = sum([share / max(setting, 1e-30) for share, setting in shares])
            mean = sum([share for share, _ in shares]) / max(time, 1e-300)
            return mean, mean, 0, 0
        ramp = self._ends[0].rule.ramp or _UNTUNED
        if ramp.last > ramp.first:
            return ramp.first, ramp.last, within_bounds(ramp.rise_ns), within_bounds(ramp.pairs)
        return ramp.first, ramp.first, 0, 0
