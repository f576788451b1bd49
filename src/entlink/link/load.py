"""How late a node and its machine run, and whose orders it refuses for that."""

import math
from dataclasses import dataclass

from entlink.link.stalls import Stalls
from entlink.model.delays import Samples
from entlink.model.machine import Machine
from entlink.model.recent import Recent
from entlink.model.time import MS, NEVER, SECOND, US

LATE_NS = 200 * US
"""A machine whose nodes' timers run no later than this, on average, limits nobody."""
RATE_WHEN_LATE, HALVING_NS = 500, 20 * US
"""At that point a flow may place so many orders a second, and half for each step later."""
_OWN_LEEWAY = 4
"""One node's lateness is far noisier than the machine's, and counts for so much less."""
_MOST_HALVINGS, _LATEST_NS = 14, 5 * MS
_SMOOTHING_NS, _FADING_NS = 150 * MS, 400 * MS
BURST = 3
SPARED_PER_CORE = 30
"""So many orders a second cannot be what fills a machine, and refusing them would not help."""
_LONGEST_PAUSE_NS = 2 * SECOND
"""A longer one earns no more, so that a crowd of rare flows is thinned too."""
_REMEMBERED_FLOWS = 16_384


@dataclass(slots=True)
class _Flow:
    credit: float
    at: int = -NEVER
    pause_ns: int = 0
    """Between its orders, on average."""
    refused: int = 0


class Load:
    """A full machine limits each flow's rate, and so cuts its heaviest users first."""

    def __init__(self) -> None:
        self.syncs = Samples(in_spells=True)
        self.stalls = Stalls()
        self.machine = Machine(1.0, 1, [0.0])
        self._spared_until = 0
        self._late_ns = 0.0
        self._at = 0
        self._flows = Recent[str, _Flow](_REMEMBERED_FLOWS)

    def waited(self, ns: int, now: int) -> None:
        """A timer ran this late. A busy machine sets off many, and one pause counts for little."""
        late_ns, weight = self._late(now), min((now - self._at) / _SMOOTHING_NS, 0.25)
        ns, machine = min(ns, _LATEST_NS), self.machine
        self._late_ns, self._at = late_ns + (ns - late_ns) * weight, now
        if machine.is_crowded:
            machine.late_ns[0] += (ns - machine.late_ns[0]) * weight * min(4 / machine.nodes, 1)

    def gap_ns(self, now: int) -> int:
        """The least mean time between one flow's orders, for each unit of weight; or 0."""
        late_ns = self.machine.late_ns[0]
        if self._late_ns > _OWN_LEEWAY * LATE_NS:
            late_ns = max(late_ns, self._late(now) / _OWN_LEEWAY)
        if late_ns < LATE_NS:
            return 0
        return SECOND // RATE_WHEN_LATE << min(int(late_ns - LATE_NS) // HALVING_NS, _MOST_HALVINGS)

    def wait_ns(self, flow: str, weight: float, elsewhere_ns: int, now: int) -> int:
        """0 if the flow may order now, which this counts. Otherwise when it may."""
        if not (gap_ns := max(self.gap_ns(now), elsewhere_ns) / weight):
            return 0
        if (state := self._flows.get(flow)) is None:
            state = _Flow(now % 997 / 997)
        self._flows.put(flow, state, now)
        pause_ns, state.at = min(now - state.at, _LONGEST_PAUSE_NS), now
        state.pause_ns += (pause_ns - state.pause_ns) // 4
        state.credit = min(state.credit + pause_ns / gap_ns, BURST)
        # The more seldom that a flow orders, the deeper it may dip into what is spared.
        spared_ns = int(SECOND / SPARED_PER_CORE / self.machine.cores)
        spared_until = max(self._spared_until, now) + spared_ns
        if spared_until - now <= SECOND + spared_ns + state.pause_ns:
            self._spared_until = spared_until
        elif state.credit < 1:
            state.refused += 1
            return math.ceil(min((1 - state.credit) * gap_ns, _LONGEST_PAUSE_NS))
        state.credit -= state.credit >= 1
        return 0

    def stands_for(self, flow: str, now: int) -> int:
        """Call for an order that has passed. It stands for those refused since the last, too."""
        if (state := self._flows.get(flow)) is None or now - state.at > _LONGEST_PAUSE_NS:
            return 1
        refused, state.refused = state.refused, 0
        return 1 + refused

    def _late(self, now: int) -> float:
        """With no timers, it is taken to run on time."""
        idle_ns = now - self._at - _FADING_NS // 2
        return self._late_ns * math.exp(-idle_ns / _FADING_NS) if idle_ns > 0 else self._late_ns
