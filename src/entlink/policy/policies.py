"""The policies, by name."""

from collections.abc import Callable, Mapping

from entlink.model.physics import Calibration
from entlink.policy import rivals
from entlink.policy.admission import Admission
from entlink.policy.interface import Policy
from entlink.policy.spare_time import TunableAdmission


def _ours(link: Calibration, reserve: float) -> Policy:
    return (Admission if link.best_fidelity is None else TunableAdmission)(link, reserve)


_POLICIES: Mapping[str, Callable[[Calibration, float], Policy]] = {
    "entlink": _ours,
    "short-queue": rivals.ShortQueue,
    "fcfs": rivals.FirstComeFirstServed,
    "wfq": rivals.WeightedFairQueueing,
    "admit-all": rivals.EarliestDeadlineFirst,
}
NAMES = tuple(_POLICIES)


def create(name: str, calibration: Calibration, reserve: float) -> Policy:
    if name not in _POLICIES:
        raise ValueError(f"unknown policy {name!r}; choose one of {', '.join(NAMES)}")
    return _POLICIES[name](calibration, reserve)
