"""The scheduling policies, by name."""

from collections.abc import Callable, Mapping
from random import Random

from entlink.model.physics import Calibration
from entlink.planner import baselines
from entlink.planner.interface import Policy
from entlink.planner.planner import Planner

_POLICIES: Mapping[str, Callable[[Calibration], Policy]] = {
    "entlink": Planner,
    "fcfs": baselines.FirstComeFirstServed,
    "wfq": baselines.WeightedFairQueueing,
    "share": baselines.ShareHeralds,
    "admit-all": baselines.AdmitAll,
}
NAMES = tuple(_POLICIES)


def create(name: str, calibration: Calibration, random: Random) -> Policy:
    """Make one link's policy. It may draw on `random` alone, though none now needs to."""
    if name not in _POLICIES:
        raise ValueError(f"unknown policy {name!r}; choose one of {', '.join(NAMES)}")
    return _POLICIES[name](calibration)
