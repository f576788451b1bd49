"""The scheduling policies, by name."""

from random import Random

from entlink.model.physics import Calibration
from entlink.planner.interface import Policy
from entlink.planner.simple import SimplePolicy

NAMES = ("entlink",)


def create(name: str, calibration: Calibration, random: Random) -> Policy:
    """Make one link's policy. `random` is its only source of randomness."""
    if name not in NAMES:
        raise ValueError(f"unknown policy {name!r}; choose one of {', '.join(NAMES)}")
    return SimplePolicy(calibration)
