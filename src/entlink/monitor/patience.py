"""A silence counts against a node only if the asker was awake to hear an answer."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from entlink.client.errors import EntlinkError

_MOST_TRIES = 6
_TICKS = 8
"""So often in each time-out, the asker notes how late it is."""
_PUNCTUAL_S = 0.025
_ATTENTIVE_PART = 0.75
_AMPLE_TIME_OUTS = 8
"""An asker that is held up all the time gives up once it has been awake for so many."""

T = TypeVar("T")


async def attentively(attempt: Callable[[float], Awaitable[T]], timeout_s: float) -> T:
    """Repeats an attempt with twice the time if it has timed out while the asker was held up.

    The asker's own work for other nodes holds it up too, like a wait for a CPU.
    """
    for doublings in range(_MOST_TRIES - 1):
        given_s, attention = timeout_s * 2**doublings, _Attention(timeout_s / _TICKS)
        try:
            return await attempt(given_s)
        except EntlinkError:
            enough_s = min(_ATTENTIVE_PART * given_s, _AMPLE_TIME_OUTS * timeout_s)
            if attention.passed_s < given_s or attention.awake_s >= enough_s:
                raise
        finally:
            attention.end()
    return await attempt(2 * given_s)


class _Attention:
    """Counts the ticks for which the event loop was on time."""

    def __init__(self, tick_s: float) -> None:
        self._loop, self._tick_s = asyncio.get_running_loop(), tick_s
        self._began_s = self._loop.time()
        self.awake_s = 0.0
        self._timer = self._loop.call_later(tick_s, self._tick)

    @property
    def passed_s(self) -> float:
        return self._loop.time() - self._began_s

    def end(self) -> None:
        self._timer.cancel()

    def _tick(self) -> None:
        if self._loop.time() <= self._timer.when() + _PUNCTUAL_S:
            self.awake_s += self._tick_s
        self._timer = self._loop.call_later(self._tick_s, self._tick)
