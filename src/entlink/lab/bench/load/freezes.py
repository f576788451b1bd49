"""Tells the time in which this process was kept from running from the time that it took itself.

Once the event loop is overdue, an alarm signal comes twice a millisecond. Python handles it in the
middle of a busy loop or a blocking call too, so only a process that cannot run misses any.

A thawed process has a backlog, and each of its applications waits while the others work off theirs.
"""

import asyncio
import resource
import signal
import time
from collections.abc import Callable
from functools import partial
from typing import Self

from entlink.lab.audit.records import Frozen
from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime import linux

ALARM_EVERY_NS = MS // 2
SHORTEST_NS = 1 * MS
SHORTEST_WAIT_NS = MS // 10
"""While an outcome is due, briefer waits for a CPU count too, as a few can use up its margin."""
BACKLOG_AFTER_NS = 100 * MS
"""A shorter freeze leaves little backlog, and on a shared CPU many would excuse a slow client."""
LONGEST_DOUBTFUL_NS = 20 * MS
"""A virtual machine's host can stop it unseen, and the kernel then counts that as CPU time. A call
into C looks the same, unless it is long enough for the kernel's timer ticks to find it running."""
LONGEST_TICK_NS = 10 * MS
TICKS_CLOCK = -4
"""This clock of Linux adds up the ticks that have found the thread running, in the kernel too."""


class FreezeWatch:
    """It owns SIGALRM while it is entered."""

    def __init__(self, record: Callable[[Frozen], object]) -> None:
        self.count = self.longest_ns = 0
        self.thawed_at = -NEVER
        self.loop: asyncio.AbstractEventLoop | None = None
        """The one that its applications share."""
        self._record = record
        self._outcome_at = NEVER
        self._sleeps: int | None = None  # The thread had slept so often by the last alarm.
        self._since = NEVER, 0, 0
        """From when the process should be running, and its CPU time and ticks until then."""

    def __enter__(self) -> Self:
        signal.signal(signal.SIGALRM, self._on_alarm)
        return self

    def __exit__(self, *_: object) -> None:
        signal.setitimer(signal.ITIMER_REAL, 0)

    def expect(self, at: int, now: int, outcome_at: int = NEVER) -> None:
        """The loop will call this again by `at`, unless something holds it up.

        A client may have to tell an outcome at `outcome_at`.
        """
        if now > self._since[0] + ALARM_EVERY_NS:
            self._on_alarm()  # The alarm's timer may be on another CPU, which is still withheld.
        wait_ns = max(min(at, outcome_at) - now, 0)
        self._outcome_at, self._sleeps = outcome_at, _count_sleeps() if now >= outcome_at else None
        self._since = now + wait_ns, time.thread_time_ns(), time.clock_gettime_ns(TICKS_CLOCK)
        first_s, every_s = (wait_ns + ALARM_EVERY_NS) / SECOND, ALARM_EVERY_NS / SECOND
        signal.setitimer(signal.ITIMER_REAL, first_s, every_s)

    def _on_alarm(self, *_: object) -> None:
        now, cpu_ns = linux.now_ns(), time.thread_time_ns()
        ticks_ns = time.clock_gettime_ns(TICKS_CLOCK)  # The next alarm can strike in any call.
        since, cpu_before_ns, ticks_before_ns = self._since
        if now < since:
            return
        self._since = now, cpu_ns, ticks_ns
        ran_until = min(since + cpu_ns - cpu_before_ns, now)
        was_seen_running = ticks_ns - ticks_before_ns > LONGEST_TICK_NS
        if SHORTEST_NS < ran_until - since <= (LONGEST_DOUBTFUL_NS if was_seen_running else NEVER):
            self._record(Frozen(since, "*", "*", ran_until, doubtful=True))
        sleeps_before, self._sleeps = self._sleeps, _count_sleeps()
        is_urgent = now >= self._outcome_at and self._sleeps == sleeps_before
        if now - ran_until > (SHORTEST_WAIT_NS if is_urgent else SHORTEST_NS):
            self._record(Frozen(ran_until, "*", "*", now))
            self.count, self.thawed_at = self.count + 1, now
            self.longest_ns = max(self.longest_ns, now - ran_until)
            if now - ran_until > BACKLOG_AFTER_NS and (loop := self.loop) and not loop.is_closed():
                caught_up = partial(self._caught_up, now, 2 * now - ran_until)
                loop.call_soon_threadsafe(lambda: loop.call_soon(caught_up))  # a whole turn later

    def _caught_up(self, thawed_at: int, limit: int) -> None:
        """Work that has piled up in a freeze takes no longer than that did."""
        if (until := min(linux.now_ns(), limit)) - thawed_at > SHORTEST_NS:
            self._record(Frozen(thawed_at, "*", "*", until, doubtful=True))


def _count_sleeps() -> int:
    """A thread that has not slept can only have spent its time running, or waiting for a CPU."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
