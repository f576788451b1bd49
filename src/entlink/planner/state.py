"""Everything that the planner knows about one link, apart from the lead's view of it."""

import math

from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.planner.backlog import Entry
from entlink.planner.duration import Duration
from entlink.planner.fairness import Flows
from entlink.planner.forecast import Shape
from entlink.planner.pacing import Pacer
from entlink.planner.physics import Source

NORMAL_HANDOVER_NS = 1_300_000
FIBRE_NS_PER_KM = 5_000


class Fading:
    """A number that decays exponentially."""

    def __init__(self, window_ns: int) -> None:
        self.window_ns = window_ns
        self._value = 0.0
        self._as_of = 0

    def value(self, now: int) -> float:
        return self._value * math.exp(min(self._as_of - now, 0) / self.window_ns)

    def add(self, amount: float, now: int) -> None:
        self._value, self._as_of = self.value(now) + amount, now


class LinkState:
    def __init__(self, calibration: Calibration) -> None:
        self.calibration = calibration
        self.source = Source(calibration)
        self.queue: list[Entry] = []
        self.shapes: dict[Shape, Duration] = {}
        usual_ns = NORMAL_HANDOVER_NS + int(2 * calibration.km * FIBRE_NS_PER_KM)
        self.best_delays = (usual_ns, 2 * usual_ns + MS // 2)
        """The usual and the slow hand-over time when nothing is in trouble."""
        self.flows = Flows()
        self.pacer = Pacer(self.source.full_rate)
        self.busy = Fading(3 * SECOND)
        """The fraction of the link that stored orders have lately asked for."""
        self.wanted_allowance = Fading(10 * SECOND)
        """The risk that urgent orders have lately needed to add to those admitted before them."""
        self.wanting_deadline_ns = 0
