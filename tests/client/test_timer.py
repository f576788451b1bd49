"""How late the client's timer fires."""

import asyncio
import math
import os

import pytest

from entlink.client import timer
from entlink.client.timer import Timer, sleep_s
from entlink.model.time import MS, NEVER, US
from entlink.system.clock import now_ns


def test_rounding_makes_a_timer_at_most_a_millisecond_late():
    """That of asyncio's selector, and then of epoll, on a system with no better timer."""
    for wait_ns in range(50 * US, 3000 * MS, 370 * US):
        left_ns = wait_ns
        while left_ns > 0:
            selector_s = math.ceil(sleep_s(left_ns) * 1e3) * 1e-3
            left_ns -= math.ceil(selector_s * 1e3) * MS
        assert -left_ns <= MS


class CountingLoop(asyncio.SelectorEventLoop):
    """Its first timer rings at once, which a real one does a little before its time."""

    sleeps = 0

    def call_later(self, delay, callback, *args):
        self.sleeps += 1
        return super().call_later(0 if self.sleeps == 1 else delay, callback, *args)


@pytest.mark.parametrize("cancelled", [False, True])
def test_the_last_stretch_is_not_left_to_the_loop_and_leaks_no_descriptor(cancelled, monkeypatch):
    monkeypatch.setattr(timer, "SHORT_NS", NEVER)

    async def main():
        loop, rang = asyncio.get_running_loop(), asyncio.Event()
        before = len(os.listdir("/proc/self/fd"))
        alarm = Timer(loop, rang.set)
        alarm.set(at := now_ns() + (60_000 if cancelled else 20) * MS)
        if cancelled:
            for _ in range(3):
                await asyncio.sleep(0)
            assert len(os.listdir("/proc/self/fd")) == before + 1
            alarm.set(NEVER)
        else:
            await rang.wait()
            assert now_ns() >= at
        assert (loop.sleeps, alarm.at, rang.is_set()) == (1, NEVER, not cancelled)
        assert len(os.listdir("/proc/self/fd")) == before

    with asyncio.Runner(loop_factory=CountingLoop) as runner:
        runner.run(main())


def test_it_rings_although_no_descriptor_is_free(monkeypatch):
    def refuse():
        raise OSError("too many open files")

    async def main():
        rang = asyncio.Event()
        Timer(asyncio.get_running_loop(), rang.set).set(at := now_ns() + 12 * MS)
        await rang.wait()
        assert now_ns() >= at

    monkeypatch.setattr(timer, "TimerFd", refuse)
    asyncio.run(main())
