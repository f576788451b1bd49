"""Keeps measured orders on pace: they fill every gap, and are owed enough gaps."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from entlink.model.time import MS, NEVER, SECOND
from entlink.planner.backlog import Entry
from entlink.planner.interface import Job, Share

AIM = 0.85
"""An order is paced to finish within this part of the time that it has left."""
MIN_PACE = 0.02
MAX_SHORT_PACE = 0.3
CROWDED = 0.4
"""Below this load measured orders share by pace; above it the nearest deadline comes first."""
MAX_DEBT_NS = SECOND // 2
"""While measured orders are owed more than this, greedy flows are refused."""
MAX_CREDIT_NS = 2 * SECOND
AHEAD = (0.2, 0.3)
"""Parts of their greatest credit: from the second until the first, they can spare the gaps."""
TURN_AFTER_NS = SECOND
"""Measured orders that are owed time, and get no gap for this long, interrupt stored ones."""
MAX_BATCH_NS = 3 * SECOND
FIRST_BATCH_NS = SECOND // 2
MIN_BATCH_NS = 1 << 21
FULL_WEIGHT = 1 << 32
SHORT_NS = 2 * SECOND
"""An order of less work than this is finished off first when time is tight."""
TRICKLE = 0.01
"""What the measured orders further back get in all, however urgent those in front are."""


@dataclass(slots=True)
class _Account:
    """What the long measured orders are owed, or the short ones."""

    pace: float = 0.0
    getting: float = 0.0
    """Both are fractions of the link."""
    debt_ns: float = 0.0
    """The link time of the pairs that they should have had by `as_of`, and have not."""
    unreported_ns: float = 0.0
    """The link time that they have had since their last batch, which will tell what it gave."""
    as_of: int = 0

    @property
    def max_credit_ns(self) -> float:
        return MAX_CREDIT_NS * min(10 * self.pace, 1)

    def debt_at(self, now: int) -> float:
        since_ns = (self.pace - self.getting) * max(now - self.as_of, 0)
        return self._bounded(self.debt_ns - self.unreported_ns + since_ns)

    def proceed(self, now: int, pace: float, getting: float, reported_ns: float) -> None:
        elapsed_ns = max(now - self.as_of, 0)
        self.debt_ns += self.pace * elapsed_ns
        self.unreported_ns += self.getting * elapsed_ns
        self.as_of, self.pace, self.getting = now, pace, getting
        if reported_ns or not pace:
            self.debt_ns, self.unreported_ns = self._bounded(self.debt_ns - reported_ns), 0.0

    def _bounded(self, debt_ns: float) -> float:
        return min(max(debt_ns, -self.max_credit_ns), 4 * MAX_DEBT_NS) if self.pace else 0.0


class Pacer:
    def __init__(self, rate: float) -> None:
        self._rate = rate
        self._long, self._short = _Account(), _Account()
        self._blocked_since: int | None = None
        self._weights: dict[Job, int] = {}
        self._weights_until = 0
        self._long_part = 1.0  # of those weights
        self._ahead = False

    def needed(self, queue: list[Entry], now: int) -> float:
        """The fraction of the link that the measured orders need, with slack."""
        return min(sum(self._paces(queue, now)), 1.0)

    def _paces(self, queue: list[Entry], now: int) -> tuple[float, float]:
        """Long and short. Short ones count up to a limit, or a flood of them would claim it all."""
        long = short = 0.0
        for entry in queue:
            if not entry.stored and not entry.stalled:
                if self.is_short(entry.job):
                    short += max(2 * self._pace_of(entry.job, now), MIN_PACE)
                else:
                    long += max(self._pace_of(entry.job, now), MIN_PACE)
        return min(long, 1.0), min(short, MAX_SHORT_PACE)

    def competes(self, entry: Entry) -> bool:
        """Whether it takes time from the paced orders, and is not one of them."""
        return entry.stored or self.is_short(entry.job)

    def is_short(self, job: Job) -> bool:
        return job.terms.pairs < SHORT_NS * self._rate

    @property
    def pace(self) -> float:
        """What `needed` was at the last `account`."""
        return min(self._long.pace + self._short.pace, 1.0)

    def owed_ns(self, now: int) -> float:
        return max(self._long.debt_at(now), 0) + max(self._short.debt_at(now), 0)

    def behind(self, now: int) -> bool:
        return self.owed_ns(now) > min(MAX_DEBT_NS, 2 * TURN_AFTER_NS * self.pace)

    def spares_gaps(self, queue: list[Entry], now: int) -> bool:
        """Whether the measured orders are all long, and far enough ahead to do without for now."""
        if any(not entry.stored and self.is_short(entry.job) for entry in queue):
            return False
        least = AHEAD[0] if self._ahead else AHEAD[1]
        self._ahead = -self._long.debt_at(now) > least * self._long.max_credit_ns
        return self._ahead

    def account(self, queue: list[Entry], now: int, *, blocked: bool) -> None:
        """From now on stored pairs have the link, or not."""
        long, short = self._paces(queue, now)
        part = self._long_part if long and short else float(long > 0)
        reported = [0, 0]  # long, short
        for entry in queue:
            if not entry.stored:
                reported[self.is_short(entry.job)] += max(entry.accounted - entry.job.remaining, 0)
                entry.accounted = entry.job.remaining
        self._long.proceed(now, long, 0 if blocked else part, reported[0] / self._rate)
        self._short.proceed(now, short, 0 if blocked else 1 - part, reported[1] / self._rate)
        if not blocked or not (long or short):
            if self._blocked_since is not None:
                self._weights_until = now  # they may have lost their slack meanwhile
            self._blocked_since = None
        elif self._blocked_since is None:
            self._blocked_since = now

    @property
    def turn_at(self) -> int:
        """When measured orders should interrupt the stored ones, if nothing changes."""
        if self._blocked_since is None:
            return NEVER
        return self._blocked_since + TURN_AFTER_NS

    def took_turn(self, now: int, link_ns: float) -> None:
        self.repay(link_ns)
        self._blocked_since = now

    def repay(self, link_ns: float) -> None:
        """They get this much of the link out of turn; or, if it is negative, lose it again."""
        self._long.unreported_ns += link_ns * self._long_part
        self._short.unreported_ns += link_ns * (1 - self._long_part)

    def shares(self, queue: list[Entry], head: Entry | None, now: int) -> list[Share]:
        """The schedule of the measured orders, of which those in front of `head` go before it.

        It changes seldom, as each change costs messages.
        """
        jobs = [e.job for e in queue if not e.stored and not e.stalled]
        if now >= self._weights_until or jobs != list(self._weights):
            self._weigh(jobs, now)
        shares, in_front = [], head is not None
        for entry in queue:
            job = entry.job
            in_front &= entry is not head
            if not entry.stored and not entry.stalled:
                first = job.remaining if in_front else max(job.remaining - entry.turn_until, 0)
                weight, batch = self._weights[job], batch_ns(job, now)
                if job.remaining == entry.first_remaining and not self.is_short(job):
                    batch = min(batch, FIRST_BATCH_NS)  # show that it runs
                if entry.starved:  # the short batch brings any pair that it has already
                    weight, first, batch = FULL_WEIGHT, max(first, 1), MIN_BATCH_NS
                shares.append(Share(job, weight, first, batch))
        return shares

    def _weigh(self, jobs: list[Job], now: int) -> None:
        paces = [max(self._pace_of(job, now), MIN_PACE) for job in jobs]
        if any(total > CROWDED for total in self._loads(jobs, now)):
            paces = self._by_deadline(jobs, paces)
        top = max(paces, default=1.0)
        self._weights = {
            job: max(_coarse(FULL_WEIGHT * pace / top), 1)
            for job, pace in zip(jobs, paces, strict=True)
        }
        long = sum(weight for job, weight in self._weights.items() if not self.is_short(job))
        self._long_part = long / max(sum(self._weights.values()), 1)
        self._weights_until = now + min((batch_ns(job, now) for job in jobs), default=0)

    def _loads(self, jobs: list[Job], now: int) -> Iterator[float]:
        """For each, the part of its time that it and those in front of it need."""
        pairs = 0
        for job in jobs:
            pairs += job.remaining
            yield _with_slack(pairs) / self._rate / max(job.deadline - now, MS)

    def _by_deadline(self, jobs: list[Job], paces: list[float]) -> list[float]:
        """Each gets its pace in queue order, while the link lasts, and never nothing."""
        granted, left, next_in_line = [], 1.0, 0.75 * TRICKLE
        for job, pace in zip(jobs, paces, strict=True):
            if left <= 0:  # each takes over at once when those in front finish, with no new plan
                pace, next_in_line = next_in_line, next_in_line / 4
            elif self.is_short(job) or pace > left:
                pace = max(left, TRICKLE)
            granted.append(pace)
            left -= pace
        return granted

    def _pace_of(self, job: Job, now: int) -> float:
        return _with_slack(job.remaining) / self._rate / max(AIM * (job.deadline - now), MS)


def batch_ns(job: Job, now: int) -> int:
    """Large batches are cheap, but an order must be seen to fall behind in time to help it."""
    eighth = max((job.deadline - now) // 8, MIN_BATCH_NS)
    return min(1 << (eighth.bit_length() - 1), MAX_BATCH_NS)


def _with_slack(pairs: int) -> float:
    """How many successes to expect in a time that all but surely brings `pairs`."""
    return pairs + 4 * math.sqrt(pairs) + 4


def _coarse(weight: float) -> int:
    """The nearest power of √2."""
    return round(2 ** (round(2 * math.log2(weight)) / 2))
