"""What a node knows of its own speed, and of its machine's.

Each step of a hand-over waits for a CPU, and two wait for a disk. Those waits grow steeply as a
machine fills up. They lower the chances that the node states, and they set its ration.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.node.disk_speed import DiskSpeed
from entlink.node.ration import Load, Ration
from entlink.node.samples import Samples
from entlink.planner.fading import Fading
from entlink.wire.peer_messages import Request

_PATIENT_NS = SECOND
_READ_EVERY_NS = 25 * MS
_MEMORY_NS = SECOND // 2
_PRIOR_RUNS = 8
"""So many runs without a wait are assumed, as a quiet node has too few of its own to go by."""
_HARMLESS_WAIT_NS = 40 * US
_HANDOVER_WAITS = (8, 45, 110)
"""A `Handover`'s times, as multiples of the mean wait beyond a harmless one."""

_CROWDED_WAIT_NS = 180 * US
"""The mean wait for a CPU at which hand-overs become too slow for tight orders."""
_MANY_CPUS = 12
"""A machine with so many has no more to give by then. With fewer, waits begin well before that."""
_JAMMED_WAIT_NS = 500 * US
"""The ration keeps the wait below this, except after a sudden jump in load."""
_BLAMELESS_SHARE = 0.15
"""A node that uses less of its share than this is not why the machine is full."""
_IDLE_SHARE = 0.08
"""One that uses less than this has not even a flood worth cutting."""
_FULL_BUSY = 0.8
"""The most of its time that a node can have work for, as it uses only one CPU."""
_FULL_DISK_QUEUE_NS = 4 * MS
"""How much longer than twice their best a full disk's syncs take."""


class CpuUse(NamedTuple):
    """Running totals for the node's process, which its host reports."""

    ran_ns: int = 0
    waited_ns: int = 0
    """Ready to run, with no CPU free."""
    runs: int = 0
    share_ns: int = 0
    """What it could have had, were the machine's CPUs split evenly between its nodes."""
    machine_ns: int = 0
    """What all of those CPUs had to give."""


class Handover(NamedTuple):
    usual_ns: int = 0
    slow_ns: int = 0
    slowest_ns: int = 0


def is_hurried(terms: Terms, calibration: Calibration) -> bool:
    """Whether a slow node would fail the order."""
    return _fatal_delay_ns(terms, calibration) < _PATIENT_NS


def _fatal_delay_ns(terms: Terms, calibration: Calibration) -> int:
    life_ns = calibration.life_ns(terms.min_fidelity)
    if life_ns < 0:
        return NEVER  # it is refused for a better reason
    return min(life_ns, terms.deadline_ns) if terms.mode == "keep" else terms.deadline_ns


class Strain:
    def __init__(self, cpu_use: Callable[[], CpuUse]) -> None:
        self.overhead = Samples(64, 20 * SECOND)
        """What syncs and wake-ups usually add to a round trip. A quiet link has no other guide."""
        self.disk = DiskSpeed()
        self.least_handover = Handover()
        """What hand-overs take at least, given the waits for a CPU."""
        self.ration = Ration()
        self.cpu_use = cpu_use
        self._totals = CpuUse()
        self._read_at: int | None = None
        self._recent = [Fading(_MEMORY_NS) for _ in CpuUse._fields]
        self._best_sync_ns = NEVER
        self._is_in_a_jam = False

    def screen(self, request: Request, calibration: Calibration, now: int) -> Request | None:
        """Count an order, and give None to refuse it without the cost of planning it."""
        delay_ns = _fatal_delay_ns(request.ticket.terms, calibration)
        hurried = delay_ns < _PATIENT_NS
        passed = self.ration.screen(request, now, hurried=hurried)
        # A ration takes time to tighten, and planning these would fail the orders already admitted.
        jammed = hurried and self._is_in_a_jam and delay_ns < self.least_handover.slowest_ns
        return None if jammed else passed

    def read(self, now: int) -> None:
        """Call before answering an order. A node that has none spends nothing on this."""
        read_at, before = self._read_at, self._totals
        if read_at is not None and now - read_at < _READ_EVERY_NS:
            return
        self._read_at, self._totals = now, self.cpu_use()
        if read_at is None:
            return  # the totals so far are those of starting up
        use = CpuUse(*[new - old for new, old in zip(self._totals, before, strict=True)])
        span_ns = now - read_at
        for recent, amount in zip(self._recent, use, strict=True):
            recent.add(amount * min(_MEMORY_NS / span_ns, 1), now)
        ran_ns, waited_ns, runs, share_ns, _ = [recent.value(now) for recent in self._recent]
        wait_ns = int(waited_ns / (runs + _PRIOR_RUNS))
        harm_ns = max(wait_ns - _HARMLESS_WAIT_NS, 0)
        self.least_handover = Handover(*[waits * harm_ns for waits in _HANDOVER_WAITS])

        to_blame = ran_ns > _BLAMELESS_SHARE * share_ns
        self._is_in_a_jam = to_blame and wait_ns > _JAMMED_WAIT_NS
        crowded = use.waited_ns / max(use.runs, 1) / _CROWDED_WAIT_NS
        cpus = min(use.machine_ns / span_ns or _MANY_CPUS, _MANY_CPUS)
        otherwise = max(_own_load(use, span_ns), self._disk_load())
        load = Load(
            crowded=max(crowded if ran_ns > _IDLE_SHARE * share_ns else 0, otherwise),
            full=max(crowded * math.sqrt(cpus / _MANY_CPUS) if to_blame else 0, otherwise),
        )
        busy = max(use.ran_ns / span_ns, ran_ns / _MEMORY_NS)
        self.ration.follow(load, span_ns, now, busy)

    def _disk_load(self) -> float:
        """A disk that is always slow is not full, and refusing orders would not speed it up."""
        sync_ns = self.disk.sync_ns
        self._best_sync_ns = min(self._best_sync_ns, sync_ns)
        return (sync_ns - 2 * self._best_sync_ns) / _FULL_DISK_QUEUE_NS


def _own_load(use: CpuUse, span_ns: int) -> float:
    """It rises as the queue of work for the process does."""
    busy = min((use.ran_ns + use.waited_ns) / span_ns, 0.95)
    return busy / (1 - busy) * (1 - _FULL_BUSY) / _FULL_BUSY
