"""When a station has test pairs measured, how many, and of which kind.

Pairs that expire unused cost nothing. A share of the attempts makes up for too few of those. One
sample a period does on an idle link, and a busy one takes one small sample after another. A sample
that looks bad is followed at once by a larger one, and so is any while the evidence grows old.
"""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import compress, repeat
from operator import and_, getitem, mod, mul, xor
from zlib import crc32

from entlink.hardware.device import MAX_TEST_PAIRS, Sample, Sampled
from entlink.hardware.optics import Optics, SampledPairs
from entlink.model.physics import MAX_LOSS, OVERDUE, STALE_DECAYS, Calibration, Measurements
from entlink.model.time import MS, NEVER, SECOND
from entlink.station.fidelity_meter import STEP, YARDSTICK_LOSS, FidelityMeter, Tests
from entlink.station.rate_meter import FEWEST_SHOWN, TICK_NS
from entlink.wire.station_messages import LinkHealth

PAIRS_A_PERIOD = 6000
"""A period is the time in which the link could make this many: 30 s at 200 a second."""
LOOKS_A_SAMPLE, LOOKS_A_PERIOD = 5, 20
USUAL_WORTH, URGENT_WORTH = 3.5, 14.0
"""For each period, and for each urgent sample: its evidence of the yardstick's loss, on average."""
LEAST_WORTH = 0.03
"""Of a new pair, for sizing a share. One that is worth less has little fidelity left to lose."""
NOTICE_PERIODS = 5
"""A fall of the yardstick's size is to be noticed within so many periods."""
FREE_FACTOR = 2
"""Of expiring pairs, it asks for that many times the worth."""
MAX_SHARE = 0.05
"""Of the attempts that the link could make."""
HOPEFUL_SHARE = 0.15
"""While a noisy link seems to have recovered, which takes more pairs to show than a fall."""
LAPSED_SHARE = 0.5
"""While the link vouches for nothing, and so can serve hardly any order."""
LEAST_LEFT, LEFT_AT_LAST = 0.5, 0.1
"""Held qubits do not attempt, so the same pairs can be most of those that are made. This part is
left to orders, and it shrinks as the evidence's time runs out."""
_ACTIVITY_LOOKS, _LAPSED_LOOKS = 4, 75
_YEAR_NS = 365 * 86_400 * SECOND
_FEWEST_EXPIRING = 24
_SHORTEST_LOOK_NS = 10 * MS
_SHORTEST_CALM_LOOK_NS = 300 * MS
"""Each look at whether a sample has its pairs is a wake-up, so a quick link waits for its end."""
_MOST_SLACK_NS = 5 * SECOND

_DIFFER = [(bell & 1, (bell >> 1) ^ (bell & 1) ^ 1, bell >> 1) for bell in range(4)]
"""By Bell label: whether the outcomes of a perfect pair differ in X, Y and Z."""


class Sampler:
    def __init__(self, link: str, calibration: Calibration, optics: Optics, since: int) -> None:
        """The link first ran at `since`."""
        self.due_at = 0
        """When to call `advance`."""
        self.toll = 0.0
        """The share that it takes, if that is too large for the orders' chances to leave out."""
        self._calibration = calibration
        self._optics = optics
        self._rate = calibration.emitters * calibration.emitter_rate / SECOND
        look_ns = min(PAIRS_A_PERIOD / LOOKS_A_PERIOD / self._rate, NEVER / 1000)
        self._tick_ns = TICK_NS if look_ns >= TICK_NS else _SHORTEST_LOOK_NS
        self._look_ns = max(round(look_ns / self._tick_ns), 1) * self._tick_ns
        self._slack_ns = 0  # for slow messages
        self._length_ns = self._look_ns * LOOKS_A_SAMPLE
        self._idle_ns = max(self._length_ns, SECOND)  # while the ends have no epoch
        self._period_ns = self._look_ns * LOOKS_A_PERIOD
        self._oldest_ns = int(calibration.decay_ms * MS * STALE_DECAYS)  # would drown the rest
        self._phase_ns = crc32(link.encode()) * TICK_NS
        self._vouching_ns = calibration.vouching_ns
        self._overdue_ns = int(OVERDUE * self._vouching_ns)
        if (notice_ns := NOTICE_PERIODS * self._period_ns) < self._vouching_ns:
            # A fast link's tests lapse too late to keep that time, so it hurries from half of it.
            self._overdue_ns = notice_ns // 2
        alarm = math.log(max(_YEAR_NS / self._period_ns, 1e5)) + 1.5
        self.meter = FidelityMeter(alarm, calibration.fidelity)
        self.meter.trusted_at = since
        fresh = SampledPairs([0], b"", [1.0], [0])
        self._fresh_worth = self._free_worth = _worth(self._sum(fresh, [True]))  # of one pair
        self._free_rate = math.inf  # the worth that expires in a nanosecond
        self._activity = 1.0  # the pairs that the link has lately made, over those that it could
        self._made_before = 0
        self._is_unanswered = False
        self._sample: Sample | None = None  # while the devices take it; its number is its start
        self._asked_in: int | None = None  # the nonce of the epoch in which it was last sent
        self._pairs: tuple[int, SampledPairs, list[bool]] | None = None  # and which are young
        self._bits: dict[int, dict[int, int]] = {}  # by end and attempt

    def measurements(self, pairs_per_s: float | None) -> Measurements:
        latest = self.meter.latest
        fidelity = min(max(self._calibration.fidelity - latest.loss, 0.25), 1)
        shown = round(fidelity, 4) if latest.pairs >= FEWEST_SHOWN or self.meter.loss else None
        return Measurements(pairs_per_s, shown, latest.pairs, round(self.meter.loss, 2))

    def assume(self, earlier: LinkHealth, now: int) -> None:
        """An earlier run of the station found this."""
        found, meter = earlier.measurements, self.meter
        meter.assume(found.fidelity_loss, found.fidelity, earlier.evidence)
        meter.trusted_at = min(meter.trusted_at, now)
        if self._sample is None and self._pairs is None:
            self.due_at = now if self._is_urgent(now) else self._next_sample(now)

    def redate(self, tested_at: int, now: int) -> None:
        """The earlier run's tests are known to be no older than this."""
        self.meter.trusted_at = max(self.meter.trusted_at, min(tested_at, now))

    def note_return(self, end: int, now: int) -> None:
        """An end has a new session. Its absence says nothing of slow messages or held qubits."""
        is_lost = self._pairs is not None and end not in self._bits
        if is_lost or (self._is_unanswered and self._slack_ns > self._look_ns):
            self._sample, self.due_at = None, self._after(0, now)
            self._slack_ns, self._is_unanswered = 0, False
            self._activity, self._free_rate = 1.0, math.inf

    def note_storing(self, now: int) -> None:
        """Pairs are stored again, so a link that vouches for nothing can be tested at once."""
        is_waiting = self._sample is None and self._pairs is None and self.due_at < NEVER
        if is_waiting and self._has_lapsed(now):
            self.due_at = now

    def advance(self, now: int, *, busy_at: int) -> Sample | None:
        """Returns a sample for both ends' devices, if it is time for one."""
        if not self.due_at:
            self.due_at = self._next_sample(now)
        elif sample := self._sample:
            self._look(sample, now)
            if self._sample and self._has_lapsed(now):
                return self._ask_again()
        elif self._optics.nonce is None:
            self.toll = 0.0
            self.due_at = self._after(TICK_NS if self._is_urgent(now) else self._idle_ns, now)
        else:
            return self._begin(now, is_busy=now - busy_at < self._length_ns)
        return None

    def take(self, end: int, sampled: Sampled, now: int) -> bool:
        """Returns whether the meter has had a sample."""
        if self._pairs is None or self._pairs[0] != sampled.number:
            return False
        self._bits[end] = dict(zip(sampled.halves, sampled.bits, strict=False))
        if len(self._bits) < 2:
            return False
        (_, pairs, young), self._pairs, (a, b) = self._pairs, None, self._bits.values()
        self._bits, self._is_unanswered, self._slack_ns = {}, False, self._slack_ns * 7 // 8
        attempts, meter = pairs.attempts, self.meter
        counted = list(map(and_, young, map((a.keys() & b.keys()).__contains__, attempts)))
        perfect = map(getitem, map(_DIFFER.__getitem__, pairs.bells), map(mod, attempts, repeat(3)))
        seen = map(xor, map(a.get, attempts, repeat(0)), map(b.get, attempts, repeat(0)))
        tests = self._sum(pairs, counted)._replace(
            errors=sum(compress(map(xor, perfect, seen), counted))
        )
        if tests.pairs:
            meter.read(tests, sampled.number)
        is_too_small = _worth(tests) < (URGENT_WORTH if meter.loss else USUAL_WORTH)
        if is_too_small or meter.is_suspicious or meter.is_hopeful or self.is_overdue(now):
            self.due_at = now if self._has_lapsed(now) else self._after(0, now)
        else:
            self.toll = 0.0
            self.due_at = (
                self._after(2 * self._look_ns, now) if meter.loss else self._next_sample(now)
            )
        return True

    def vouches(self, fidelity_loss: float, now: int) -> bool:
        """That new pairs lack no more than this."""
        return fidelity_loss >= (MAX_LOSS if self._has_lapsed(now) else self.meter.loss - STEP / 2)

    def is_overdue(self, now: int) -> bool:
        return now >= self.meter.tested_at + self._overdue_ns

    def _has_lapsed(self, now: int) -> bool:
        return now >= self.meter.tested_at + self._vouching_ns

    def _is_urgent(self, now: int) -> bool:
        return bool(self.meter.is_suspicious or self.meter.loss or self.is_overdue(now))

    def _length_for(self, now: int) -> int:
        """Shorter samples outlast fewer restarts, and date a recovery more closely."""
        if self.is_overdue(now) or self.toll:
            return self._look_ns
        return 2 * self._look_ns if self.meter.loss else self._length_ns

    def _begin(self, now: int, *, is_busy: bool) -> Sample:
        if self._is_unanswered:
            self._slack_ns = min(2 * self._slack_ns + TICK_NS, _MOST_SLACK_NS)
        length_ns = self._slack_ns + self._length_for(now)
        is_urgent = self._is_urgent(now)
        worth, within_ns = (
            (URGENT_WORTH, length_ns) if is_urgent else (USUAL_WORTH, self._period_ns)
        )
        time_left = 1 - (now - self.meter.tested_at) / self._vouching_ns
        factor = FREE_FACTOR if time_left > 0 else 1  # If not, orders are waiting for it.
        expiring = max(factor * worth / self._free_worth, _FEWEST_EXPIRING)
        if self._free_rate == math.inf and is_busy and is_urgent:
            self._free_rate = 0.0  # It has no time to find that out.
        share = max(worth / within_ns - self._free_rate, 0) / self._rate
        share /= max(self._fresh_worth, LEAST_WORTH)
        if time_left > 0:
            share = min(share, MAX_SHARE) if is_busy else MAX_SHARE * (share > 0)
        elif share:
            share = LAPSED_SHARE
        if share and self.meter.is_hopeful:
            share = max(share, HOPEFUL_SHARE)
        if is_busy or is_urgent:
            left = LEAST_LEFT * min(max(time_left, 0) / (1 - OVERDUE), 1) ** 2
            share = min(share / self._activity, 1 - max(left, LEFT_AT_LAST))
        self.toll = math.ceil(16 * share) / 16 if share > HOPEFUL_SHARE / 2 else 0.0
        if share and time_left <= 0:  # A sample with a share runs to its end, and orders wait.
            needed_ns = worth / max(self._fresh_worth, LEAST_WORTH) / (share * self._rate)
            length_ns = int(min(length_ns, self._slack_ns + needed_ns / self._activity))
        if share:
            self._made_before = self._optics.attempts(now)[1]
        self._sample = Sample(
            now, min(int(expiring), MAX_TEST_PAIRS), share, self._after(length_ns, now)
        )
        self._pairs, self._bits, self._is_unanswered = None, {}, True
        self._asked_in = self._optics.nonce
        self.due_at = self._sample.until if share else self._next_look(self._sample, now)
        return self._sample

    def _ask_again(self) -> Sample | None:
        """Once in each epoch, as an end that was down has not told its device."""
        before, self._asked_in = self._asked_in, self._optics.nonce
        return None if self._asked_in in (before, None) else self._sample

    def _next_look(self, sample: Sample, now: int) -> int:
        """While orders wait for it, a quick link looks more often than at each tick."""
        if self._has_lapsed(now):
            soon = now + max(self._look_ns // _LAPSED_LOOKS, _SHORTEST_LOOK_NS)
            return min(soon, self._after(0, now), sample.until)
        ns = (sample.until - sample.number) // LOOKS_A_SAMPLE
        ns = ns if self._is_urgent(now) else max(ns, _SHORTEST_CALM_LOOK_NS)
        return min(self._after(ns, now), sample.until)

    def _look(self, sample: Sample, now: int) -> None:
        pairs = self._optics.sampled(sample.number, now)
        if pairs is None and now < sample.until:
            self.due_at = self._next_look(sample, now)
            return
        # If an end's results do not come, it starts anew.
        self._sample, self.due_at = None, self._after(self._look_ns + self._slack_ns, now + TICK_NS)
        if pairs is not None:
            young = list(map(self._oldest_ns.__ge__, pairs.ages_ns))
            self._pairs, expired = (
                (sample.number, pairs, young),
                self._sum(pairs, map(mul, young, pairs.ages_ns)),
            )
            worth = _worth(expired)
            self._free_rate = worth / (now - sample.number)
            self._free_worth = worth / expired.pairs if expired.pairs else self._fresh_worth
            if sample.share and self._optics.lit:
                self._follow_activity(sample, pairs.ages_ns.count(0), now)

    def _follow_activity(self, sample: Sample, taken: int, now: int) -> None:
        made, took_ns = (
            self._optics.attempts(now)[1] - self._made_before + taken,
            now - sample.number,
        )
        seen = min(max(made / (self._rate * took_ns), 1e-6), 1)
        kept = math.exp(-took_ns / (_ACTIVITY_LOOKS * self._look_ns))
        self._activity = seen + kept * (self._activity - seen)

    def _sum(self, pairs: SampledPairs, chosen: Iterable[int]) -> Tests:
        """With no errors."""
        link, excess, left = self._calibration, 0.0, 0.0
        kinds = Counter(compress(zip(pairs.settings, pairs.ages_ns, strict=True), chosen))
        for (setting, age_ns), count in kinds.items():
            left += (kept := count * math.exp(-age_ns / (link.decay_ms * MS)))
            excess += (link.fresh(setting) - 0.25) * kept
        return Tests(kinds.total(), 0, kinds.total() / 2 - excess * 2 / 3, left * 2 / 3)

    def _next_sample(self, now: int) -> int:
        next_period = now + self._period_ns - (now - self._phase_ns) % self._period_ns
        return min(next_period, self._after(self.meter.tested_at + self._overdue_ns - now, now))

    def _after(self, ns: int, now: int) -> int:
        """On a tick, so that all of a process's links share a wake-up."""
        return now - now % self._tick_ns + max(ns, self._tick_ns)


def _worth(tests: Tests) -> float:
    return max(tests.with_loss(YARDSTICK_LOSS).against(0), 1e-9)
