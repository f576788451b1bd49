"""The time of a datagram's arrival, from the kernel's stamp on the wall clock.

The wall clock is slewed and may jump. CLOCK_BOOTTIME is slewed with it and never jumps, so their
difference shows a jump, and its ratio to `now_ns` the slew.
"""

import time
from typing import NamedTuple

from entlink.model.time import US
from entlink.runtime.linux import now_ns

_TOGETHER_NS = 50 * US
_TRIES = range(5)


class ArrivalClock(NamedTuple):
    now: int
    slewed: int
    wall: int


def read_clocks() -> ArrivalClock:
    """Again, if the process was interrupted between the readings."""
    for _ in _TRIES:
        slewed = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        clocks = ArrivalClock(now_ns(), slewed, time.time_ns())
        if time.clock_gettime_ns(time.CLOCK_BOOTTIME) - slewed < _TOGETHER_NS:
            break
    return clocks


def time_of(stamp: int, before: ArrivalClock, after: ArrivalClock) -> int:
    """When, between two readings, the wall clock showed `stamp`.

    If it jumped meanwhile, and that leaves two answers, this is the later one.
    """
    span_ns, waited_ns = after.slewed - before.slewed, after.wall - stamp
    jump_ns = after.wall - before.wall - span_ns
    if abs(jump_ns) > 2 * _TOGETHER_NS and (waited_ns < 0 or 0 < jump_ns <= waited_ns):
        waited_ns -= jump_ns  # It was stamped before the jump.
    if waited_ns <= 0:
        return after.now
    return after.now - (after.now - before.now) * waited_ns // max(span_ns, waited_ns)
