"""The policies, by name."""

from collections.abc import Callable, Mapping

from entlink.model.physics import Calibration
from entlink.policy import rivals
from entlink.policy.admission import Admission
from entlink.policy.schedule import Schedule

_POLICIES: Mapping[str, Callable[[Calibration, float], Schedule]] = {
    "entlink": Admission,
    "short-queue": rivals.ShortQueue,
    "fcfs": rivals.FirstComeFirstServed,
    "wfq": rivals.WeightedFairQueueing,
    "admit-all": rivals.EarliestDeadlineFirst,
}
NAMES = tuple(_POLICIES)


def create(name: str, calibration: Calibration, reserve: float) -> Schedule:
    if name not in _POLICIES:
        raise ValueError(f"unknown policy {name!r}; choose one of {', '.join(NAMES)}")
    return _POLICIES[name](calibration, reserve)
