"""Everything that the planner knows about one link, apart from the lead's view of it."""

from typing import NamedTuple

from entlink.model.physics import Calibration
from entlink.model.time import SECOND
from entlink.planner.admitting.fairness import Flows
from entlink.planner.backlog import Entry
from entlink.planner.chances.duration import Duration
from entlink.planner.chances.forecast import Shape
from entlink.planner.chances.handovers import Handovers
from entlink.planner.chances.physics import Source
from entlink.planner.fading import Fading
from entlink.planner.scheduling.pacing import Pacer
from entlink.planner.scheduling.warmth import Warmth

SHAPES_KEPT_NS = 30 * SECOND


class Gathering(NamedTuple):
    """The one order whose answer is put off while the warm memory gathers pairs."""

    deadline: int = 0
    """It tells that order from others."""
    until: int = 0


class LinkState:
    def __init__(self, calibration: Calibration) -> None:
        self.calibration = calibration
        self.source = Source(calibration)
        self.queue: list[Entry] = []
        self.shapes: dict[Shape, Duration] = {}
        self.shapes_since = 0
        """That cache's keys drift with the delays, so it is emptied from time to time."""
        self.handovers = Handovers(calibration.km)
        self.flows = Flows()
        self.pacer = Pacer(self.source.full_rate)
        self.warmth = Warmth(self.source.full_rate)
        self.wanted_allowance = Fading(10 * SECOND)
        """The risk that urgent orders have lately needed to add to those admitted before them."""
        self.wanting_deadline_ns = 0
        self.gathering = Gathering()
