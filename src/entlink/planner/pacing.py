"""Keeps measured orders on pace: they fill every gap, and are owed enough gaps."""

import math

from entlink.model.time import MS, NEVER, SECOND
from entlink.planner.backlog import Entry
from entlink.planner.interface import Job, Share

AIM = 0.85
"""An order is paced to finish within this part of the time that it has left."""
MIN_PACE = 0.02
MAX_DEBT_NS = SECOND // 2
"""While measured orders are owed more than this, greedy flows are refused."""
MAX_CREDIT_NS = 2 * SECOND
TURN_AFTER_NS = SECOND
"""Measured orders that are owed time, and get no gap for this long, interrupt stored ones."""
MAX_BATCH_NS = 1 << 32  # about 4.3 s
MIN_BATCH_NS = 1 << 21
FULL_WEIGHT = 256


class Pacer:
    def __init__(self, rate: float) -> None:
        self.debt_ns = 0.0
        """Link time that measured orders should have had by now, and have not."""
        self._rate = rate
        self._pace = 0.0
        self._blocked_since: int | None = None
        self._as_of = 0
        self._weights: dict[Job, int] = {}
        self._weights_until = 0

    def needed(self, queue: list[Entry], now: int) -> float:
        """The fraction of the link that the measured orders need, with slack."""
        paces = [self._pace_of(e.job, now) for e in queue if not e.stored and not e.stalled]
        return min(max(sum(paces), MIN_PACE), 1.0) if paces else 0.0

    def behind(self, now: int) -> bool:
        return self._debt_at(now) > MAX_DEBT_NS

    def account(self, queue: list[Entry], now: int, *, blocked: bool) -> None:
        """From now on stored orders have the link, or not."""
        self.debt_ns, self._as_of = self._debt_at(now), now
        self._pace = self.needed(queue, now)
        if not blocked or not self._pace:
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
        self.debt_ns = max(self._debt_at(now) - link_ns, -MAX_CREDIT_NS)
        self._as_of = self._blocked_since = now

    def shares(self, queue: list[Entry], now: int) -> list[Share]:
        """The schedule of the measured orders. It changes seldom, as each change costs messages."""
        jobs = [e.job for e in queue if not e.stored and not e.stalled]
        if now >= self._weights_until or jobs != list(self._weights):
            self._weigh(jobs, now)
        shares, stored_waits = [], False
        for entry in reversed(queue):
            job = entry.job
            if entry.stalled:
                continue
            if entry.stored:
                stored_waits = True
                continue
            first = job.remaining if stored_waits else max(job.remaining - entry.turn_until, 0)
            shares.append(Share(job, self._weights[job], first, batch_ns(job, now)))
        return shares[::-1]

    def _weigh(self, jobs: list[Job], now: int) -> None:
        """Each gets its own pace in queue order, while the link lasts, and never nothing."""
        paces, left = [], 1.0
        for job in jobs:
            paces.append(max(min(self._pace_of(job, now), left), MIN_PACE / len(jobs)))
            left -= paces[-1]
        top = max(paces, default=1.0)
        self._weights = {
            job: max(_coarse(FULL_WEIGHT * pace / top), 1)
            for job, pace in zip(jobs, paces, strict=True)
        }
        self._weights_until = now + min((batch_ns(job, now) for job in jobs), default=0)

    def _pace_of(self, job: Job, now: int) -> float:
        pairs = job.remaining + 4 * math.sqrt(job.remaining) + 4
        return pairs / self._rate / max(AIM * (job.deadline - now), MS)

    def _debt_at(self, now: int) -> float:
        if not self._pace:
            return 0.0
        getting = 1.0 if self._blocked_since is None else 0.0
        debt_ns = self.debt_ns + (self._pace - getting) * max(now - self._as_of, 0)
        return min(max(debt_ns, -MAX_CREDIT_NS), 4 * MAX_DEBT_NS)


def batch_ns(job: Job, now: int) -> int:
    """Large batches are cheap, but an order must be seen to fall behind in time to help it."""
    eighth = max((job.deadline - now) // 8, MIN_BATCH_NS)
    return min(1 << (eighth.bit_length() - 1), MAX_BATCH_NS)


def _coarse(weight: float) -> int:
    """The nearest power of √2."""
    return round(2 ** (round(2 * math.log2(weight)) / 2))
