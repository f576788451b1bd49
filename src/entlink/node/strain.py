"""What a node knows of its own speed, and of its machine's.

Each step of a hand-over waits for a CPU, and two wait for a disk. Those waits grow steeply as a
machine fills up. They lower the chances that the node states, and they set its ration.
"""

from collections.abc import Callable
from typing import NamedTuple

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.node.disk_speed import DiskSpeed
from entlink.node.ration import Ration
from entlink.node.samples import Samples
from entlink.planner.fading import Fading

_PATIENT_NS = SECOND
_READ_EVERY_NS = 25 * MS
_MEMORY_NS = SECOND // 2
_PRIOR_RUNS = 8
"""So many runs without a wait are assumed, as a quiet node has too few of its own to go by."""
_HARMLESS_WAIT_NS = 100 * US
_USUAL_WAITS = 10
_SLOW_WAITS = 60
"""What a usual and a slow hand-over take, as multiples of the mean wait beyond a harmless one."""

_FULL_WAIT_NS = 180 * US
"""The mean wait for a CPU at which a machine has no more to give."""
_BLAMELESS_SHARE = 0.15
"""A node that uses less of its share than this is not why the machine is full."""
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


def is_hurried(terms: Terms, calibration: Calibration) -> bool:
    """Whether a slow node would fail the order."""
    life_ns = calibration.life_ns(terms.min_fidelity)
    decays = terms.mode == "keep" and life_ns < _PATIENT_NS
    return life_ns >= 0 and (decays or terms.deadline_ns < _PATIENT_NS)


class Strain:
    def __init__(self, cpu_use: Callable[[], CpuUse]) -> None:
        self.overhead = Samples(64, 20 * SECOND)
        """What syncs and wake-ups usually add to a round trip. A quiet link has no other guide."""
        self.disk = DiskSpeed()
        self.least_handover_ns = (0, 0)
        """What a usual and a slow one take at least, given the waits for a CPU."""
        self.ration = Ration()
        self.cpu_use = cpu_use
        self._totals = CpuUse()
        self._read_at: int | None = None
        self._recent = [Fading(_MEMORY_NS) for _ in CpuUse._fields]
        self._best_sync_ns = NEVER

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
        ran_ns, waited_ns, runs, share_ns = [recent.value(now) for recent in self._recent]
        harm_ns = max(int(waited_ns / (runs + _PRIOR_RUNS)) - _HARMLESS_WAIT_NS, 0)
        self.least_handover_ns = _USUAL_WAITS * harm_ns, _SLOW_WAITS * harm_ns

        to_blame = ran_ns > _BLAMELESS_SHARE * share_ns
        machine_load = use.waited_ns / max(use.runs, 1) / _FULL_WAIT_NS if to_blame else 0
        load = max(machine_load, _own_load(use, span_ns), self._disk_load())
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
