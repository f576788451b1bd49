"""What a link's recent hand-overs say about the chance that the next comes too late.

The lead times a hand-over only as far as the disks. It learns of slow applications from misses.
"""

from entlink.model.time import MS, SECOND
from entlink.planner.chances.surprise import LinkSurprise
from entlink.planner.fading import Fading
from entlink.planner.interface import View

NORMAL_NS = 1_300_000
FIBRE_NS_PER_KM = 5_000
SLOWER_SHARE = 0.004
"""How many hand-overs are slower than the slowest that the link has lately expected."""
MEMORY_NS = 10 * SECOND


def beyond(slowest_ns: float, window_ns: float) -> float:
    """The chance of taking longer, with no surprise. It falls with the third power."""
    return SLOWER_SHARE * (slowest_ns / window_ns) ** 3


class Handovers:
    def __init__(self, km: float) -> None:
        usual_ns = NORMAL_NS + int(2 * km * FIBRE_NS_PER_KM)
        self.at_best = (usual_ns, 2 * usual_ns + MS // 2)
        """The usual and the slow time when nothing is in trouble."""
        self.slowest = Fading(MEMORY_NS)
        self.surprise = LinkSurprise(MEMORY_NS)

    def observe(self, view: View) -> None:
        usual_ns, slow_ns = self.at_best
        self.at_best = min(usual_ns, view.handover_ns), min(slow_ns, view.slow_handover_ns)
        # A bad spell counts for a while, but must not stop a link that has recovered.
        self.slowest.clamp(view.slow_handover_ns, 2 * view.slow_handover_ns, view.now)

    def slowest_ns(self, view: View) -> float:
        return max(self.slowest.value(view.now), view.crowded_handover_ns)
