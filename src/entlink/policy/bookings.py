"""Long measured orders. Each has a line: the pairs that it is owed by each moment.

They fill the link's gaps, and are counted by the pairs that really come. One that has fallen to its
line gets an instalment: a place in the queue, by when those pairs are due, until it has them. Every
other order's chance allows for the instalments that can go before it.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.duration import NOTHING, Cumulants
from entlink.policy.job import Job

BOOKING_NS = 5 * SECOND
"""A measured order with a later deadline than this has a line, and is not queued."""
ROUND_NS = SECOND
"""An instalment is for this much of a line, and gaps put a booking at most so far ahead."""
MAX_BATCH_NS = 3 * SECOND
_QUIET_NS, SOON_NS = MAX_BATCH_NS + 200 * MS, 500 * MS
"""However slow its line, a booking that has had no pair for so long is owed one so soon.
No instalment is due sooner."""
_NEARLY_DUE_NS = 20 * MS
"""Without this, a booking that the gaps keep just on its line would be reviewed all the time."""
_WELL_AHEAD = 1.5
"""Gaps that give a booking so many times its pace leave its reviews nothing to find."""
_LAST_BATCHES = 2
_TRICKLE = 1 / 6
"""At most this part of the link goes to those single pairs."""
_GAP_WASTES = 4
"""The queue's turn between two instalments is this many times what an interruption costs it."""
_UNIT_WEIGHT, _MOST_WEIGHT = 1 << 24, 1 << 52
_LEAST_UNBOOKED = 0.05


def batch_ns(job: Job, now: int) -> int:
    """A restart loses the open batch, so a batch lasts only a small part of the time left."""
    return min(max((job.deadline - now) // 5, 0), MAX_BATCH_NS)


@dataclass(slots=True)
class BookingLine:
    """A booking's progress. It is kept as a *moment*: the time until which its pairs last."""

    booked: float
    """The part of the link that the booking was given. It may need less, but is owed no more."""
    ends: float
    slack_ns: float
    """Pairs are due this long after their moment."""
    starts: int
    """The booking is owed no pace before this time."""
    heard_at: int
    made: int
    early_ns: float = 0.0
    """If it falls behind, the line may end so much later."""
    counted: float = 0.0
    """The moment that the committed pairs have reached."""
    expected: float = 0.0
    """The same with a guess at the open batch. It decides only reviews and newcomers' chances."""
    need: float = 0.0
    """The pairs a nanosecond with which the booking would end in time."""
    pace: float = 0.0
    """The pairs a nanosecond that the booking is owed."""
    weighed: float = 0.0
    """The booking's pairs in the link's gaps are in proportion to this."""
    last_batch: int = 0
    attended: bool = True
    is_owed: bool = True
    """If False, the booking gets only the link's gaps."""
    through: float = 0.0
    """The moment at which the booking's instalment ends, if it has one."""


class Bookings:
    def __init__(self) -> None:
        self.unit_rate = 0.0
        """The link's pairs a nanosecond, at the setting 1."""
        self.speed = 1.0
        """The part of that rate which held qubits leave, over the next few seconds."""
        self.lines: dict[Job, BookingLine] = {}
        self.part = 0.0
        """The part of the link that all the bookings are owed together."""
        self.active, self.active_part = 0, 0.0
        """How many bookings have their readers, and the part of the link that those are owed."""
        self._quiet_ns: float = _QUIET_NS
        self._ahead_ns: float = ROUND_NS

    def set_rate(self, unit_rate: float) -> None:
        assert unit_rate >= 0
        self.unit_rate = unit_rate

    def set_speed(self, speed: float) -> None:
        assert speed > 0
        self.speed = speed

    def rate_of(self, job: Job) -> float:
        return self.unit_rate * job.setting

    @property
    def booked(self) -> float:
        """The part of the link that all the bookings were given together."""
        return sum([line.booked for line in self.lines.values()])

    def add(self, job: Job, line: BookingLine) -> None:
        assert job not in self.lines and line.booked >= 0
        self.lines[job], line.counted, line.expected = line, line.starts, line.starts
        line.need = job.remaining / max(line.ends - line.counted, MS)
        self.part += line.booked

    def remove(self, job: Job) -> None:
        del self.lines[job]

    @contextmanager
    def supposing(self, job: Job, line: BookingLine) -> Iterator[None]:
        """The bookings as if they had this line too."""
        part, line.pace = self.part, line.booked * self.rate_of(job)
        self.add(job, line)
        yield
        self.remove(job)
        self.part = part

    def count(self, job: Job, attended: bool, now: int) -> None:
        """Count the job's new pairs. It gives up time only for those that cannot be lost."""
        line = self.lines[job]
        if not (attended and line.attended):
            line.counted = line.expected = max(now, line.starts)
            line.heard_at, line.attended = now, attended
        elif job.made > line.made and line.pace:
            counted = line.counted + (job.made - line.made) / line.pace
            line.counted = line.expected = max(
                self._capped(line, counted, now), now - 2 * line.slack_ns
            )
            line.heard_at, line.last_batch = now, job.made - line.made
        line.made, job.batch_ns = job.made, _shortened(job.batch_ns, batch_ns(job, now))
        if line.early_ns and (pace := line.booked * self.rate_of(job)):
            late_ns = min(max(line.counted + job.remaining / pace - line.ends, 0), line.early_ns)
            line.ends, line.early_ns = line.ends + late_ns, line.early_ns - late_ns
        line.need = job.remaining / max(line.ends - line.counted, MS)
        may_need = (job.remaining + job.unsure) / max(line.ends - line.counted, MS)
        if may_need * 1.01 < line.booked * self.rate_of(job):
            line.booked = may_need / self.rate_of(job)
        # A new weight sends the devices a table, so a job that is nearly done keeps a higher one.
        least = 0.75 * (job.remaining > _LAST_BATCHES * line.last_batch)
        if not least < (weight := self._weight(job)) / (line.weighed or math.inf) < 1.1:
            line.weighed = weight
        if job.made >= job.owed_until or not (attended and job.remaining):
            job.rank = job.owed_until = 0
            job.stream_weight = int(min(line.weighed * _UNIT_WEIGHT, _MOST_WEIGHT)) + 1

    def _weight(self, job: Job) -> float:
        """Each booking gets its booked part of the gaps. Flows divide the rest by their weights.

        The scale is that of those weights, so a booking that comes or goes changes it little.
        Beside another flow, none gets more than its limit.
        """
        weights, own, own_booked, booked = {}, 0, 0.0, 0.0
        for other, line in self.lines.items():
            if other is job or line.attended:
                weights[other.flow], booked = other.weight, booked + line.booked
                own += other.flow == job.flow
                own_booked += line.booked * (other.flow == job.flow)
        scale = sum(weights.values()) / max(1 - booked, _LEAST_UNBOOKED)
        weight = job.weight / own + self.lines[job].booked * scale
        if job.max_share < (part := job.weight / scale + own_booked) < 1 and len(weights) > 1:
            weight *= job.max_share / (1 - job.max_share) * (1 - part) / part
        return weight * job.setting

    def share_out(self, most: float) -> None:
        """Each booking is owed what it booked. The rest of `most` goes to the smallest needs."""
        slow = sum([line.need * _QUIET_NS < 1 for line in self.lines.values()])
        self._quiet_ns = max(_QUIET_NS, slow / _TRICKLE / self.unit_rate)
        wants, self.part, self.active = [], 0.0, 0
        for job, line in self.lines.items():
            rate, is_active = self.rate_of(job), line.attended and job.remaining > 0
            line.pace = min(line.need, line.booked * rate)
            self.part += line.pace / rate
            self.active += is_active
            more = max(line.need, 1 / self._quiet_ns) - line.pace
            if is_active and line.is_owed and more > 0:
                wants.append((more / rate, rate, line))
        for more, rate, line in sorted(wants, key=lambda want: want[0]):
            more = max(min(more, most - self.part), 0)
            line.pace, self.part = line.pace + more * rate, self.part + more
        lines = self.lines.items()
        self.active_part = sum([ln.pace / self.rate_of(job) for job, ln in lines if ln.attended])

    def served(self, time_ns: float, rank: int, now: int) -> float:
        """Credit the instalments before `rank` with so much link time. Returns what they took.

        With no rank and no instalments, it went to all by their weights. No last pair is guessed
        at, as the lead hears of that at once.
        """
        if owed := [(job, line) for job, line in self._instalments() if job.rank < rank]:
            job, line = owed[0]
            ahead = line.expected + time_ns * self.rate_of(job) / line.pace
            line.expected = max(min(ahead, line.through - 1 / line.pace), line.expected)
            return time_ns
        if rank == NEVER:
            total = self._total_weight()
            for job, line in self._in_gaps() if total else ():
                ahead = line.expected + time_ns * line.weighed / total / line.pace
                ahead = min(ahead, line.counted + (job.remaining - 1) / line.pace)
                line.expected = max(self._capped(line, ahead, now), line.expected)
        return 0.0

    def behind_ns(self, now: int) -> float:
        """The link time by which all the bookings together are behind their lines."""
        return sum(
            [
                (now - line.expected) * line.pace / self.rate_of(job)
                for job, line in self.lines.items()
                if line.attended
            ]
        )

    def can_spare(self, time_ns: float, speed: float, behind_ns: float) -> bool:
        """Whether the bookings stay within their slack if the link has this speed for so long."""
        parts = [(line.pace / self.rate_of(job), line) for job, line in self.lines.items()]
        spare_ns = sum([part * (line.slack_ns - time_ns) for part, line in parts if line.attended])
        return behind_ns <= spare_ns + speed * time_ns

    def review_at(self, waste_ns: float, gaps: float, since: int) -> int:
        """When a booking is next due an instalment. The lines are counted up to `since`.

        From then on, that part of the link's time is `gaps`. A booking that they keep well ahead
        can only be due its last pair, or one after a silence.
        """
        round_ns, soonest = self._round_ns(waste_ns), float(NEVER)
        quiet_ns = max(self._quiet_ns, round_ns)
        total = self._total_weight() if gaps and not self._instalments() else math.inf
        for at, job, line in self._starts(round_ns):
            if at > since and gaps * self.speed * line.weighed > _WELL_AHEAD * line.pace * total:
                last_at = line.counted + (job.remaining - 1) / line.pace
                at = max(at, min(last_at, line.heard_at + quiet_ns))
            soonest = min(soonest, at)
        return int(soonest)

    def review(self, waste_ns: float, now: int) -> list[Job]:
        """Give instalments to the jobs returned. They come together, to interrupt less often."""
        round_ns = self._ahead_ns = self._round_ns(waste_ns)
        starts = self._starts(round_ns)
        if all(at > now + _NEARLY_DUE_NS for at, _, _ in starts):
            return []
        due = [(job, line) for at, job, line in starts if at <= now + ROUND_NS / 2]
        for job, line in due:
            quiet_at = line.heard_at + max(self._quiet_ns, round_ns)
            pairs = math.ceil((now + round_ns - line.counted) * line.pace)
            is_trickle = quiet_at <= now + SOON_NS or line.pace * round_ns < 1
            pairs = 1 if is_trickle else max(min(pairs, job.remaining), 1)
            line.through = line.counted + pairs / line.pace
            rank = max(line.through, now) + line.slack_ns
            if pairs == 1:
                rank = min(rank, max(quiet_at, now) + SOON_NS)
            rank = min(max(rank, now + SOON_NS), job.deadline)
            job.rank, job.stream_weight, job.owed_until = int(rank), 0, job.made + pairs
        return [job for job, _ in due]

    def claim(self, until: int, waste_ns: float, now: int) -> Cumulants:
        """The time that an order which ends by `until` must leave to the bookings.

        Each interruption also wastes so much of its own.
        """
        if not self.lines:
            return NOTHING
        round_ns, speed = self._round_ns(waste_ns), self.speed
        mean = later = owed_ns = pair_ns = 0.0
        first: float = NEVER
        for job, line in self._instalments():  # Later instalments must still be in time.
            work_ns = max(line.through - line.expected, 0) * line.pace / self.rate_of(job) / speed
            if job.rank < until:
                mean += work_ns
            else:
                owed_ns += work_ns
                later = max(later, owed_ns - (job.rank - until))
        for job, line in self.lines.items():
            since = max(line.expected, line.through) if job.owed_until else line.expected
            since, rate = since if line.attended else now + ROUND_NS, self.rate_of(job) * speed
            line_ns = min(until - line.slack_ns, job.deadline) - since
            mean += max(line_ns, 0) * line.pace / rate
            if line.pace and line.attended:
                quiet_at = max(line.heard_at + max(self._quiet_ns, round_ns), now) + SOON_NS
                first = min(first, max(since, now) + round_ns + line.slack_ns, quiet_at)
                mean += (quiet_at < until and line_ns * line.pace < 1) / rate
            pair_ns = max(pair_ns, 1 / rate)
        mean += later
        wasted_ns = waste_ns * (1 + (until - first) / round_ns) if until > first else 0.0
        return mean + wasted_ns, mean * pair_ns, 2 * mean * pair_ns**2

    def wishes(self, for_ns: int) -> dict[str, float]:
        """The part of the link that each flow's bookings could use for so long, and may."""
        parts: dict[str, float] = {}
        for job, line in self._in_gaps():
            if line.is_owed:
                part = parts.get(job.flow, 0) + job.remaining / self.rate_of(job) / for_ns
                parts[job.flow] = min(part, job.max_share)
        return parts

    def soonest_end_ns(self, now: int) -> float:
        """How soon the first booking ends, if those with readers have the link to themselves."""
        lines = self.lines.items()
        total = sum([line.need / self.rate_of(job) for job, line in lines if line.attended])
        ends = [
            min(job.remaining / line.need * total if line.attended else NEVER, job.deadline - now)
            for job, line in lines
            if line.need
        ]
        return min(ends, default=0.0)

    def _in_gaps(self) -> list[tuple[Job, BookingLine]]:
        return [(job, line) for job, line in self.lines.items() if line.attended and line.pace]

    def _total_weight(self) -> float:
        return sum([line.weighed / self.rate_of(job) for job, line in self._in_gaps()])

    def _round_ns(self, waste_ns: float) -> float:
        return max(ROUND_NS, _GAP_WASTES * waste_ns / max(1 - self.part / self.speed, 0.1))

    def _capped(self, line: BookingLine, moment: float, now: int) -> float:
        return min(moment, max(now, line.starts) + max(self._ahead_ns, 1 / line.pace))

    def _starts(self, round_ns: float) -> list[tuple[float, Job, BookingLine]]:
        quiet_ns = max(self._quiet_ns, round_ns)
        return [
            (
                min(line.expected + min(0.5 / line.pace, quiet_ns), line.heard_at + quiet_ns),
                job,
                line,
            )
            for job, line in self.lines.items()
            if line.attended and line.pace and not job.owed_until
        ]

    def _instalments(self) -> list[tuple[Job, BookingLine]]:
        owed = [(job, line) for job, line in self.lines.items() if job.owed_until and line.pace]
        return sorted(owed, key=lambda each: each[0].rank)


def _shortened(batch_ns: int, most_ns: int) -> int:
    """A batch is shortened in few steps, as each step sends the devices a new table."""
    return max(most_ns, ROUND_NS // 2) if batch_ns > 2 * max(most_ns, ROUND_NS // 2) else batch_ns
