"""The actions that faults.csv may name."""

from typing import Literal

from msgspec import Struct

MAX_SKEW_MS = 1e12
MAX_DELAY_MS = 3_600_000
MAX_ROLLBACK_S = 1e9
MAX_FIDELITY_LOSS = 0.75


class Action(Struct, frozen=True):
    target: Literal["node", "link", "any"]
    """What it can be aimed at, besides `*`."""
    value: tuple[float, float] | None = None
    """The range of its `value`, if it takes one."""
    virtual_only: bool = False
    """Only the virtual cluster can do it."""


_FRACTION = (0.0, 1.0)

ACTIONS: dict[str, Action] = {
    "kill": Action("node"),
    "pause": Action("node"),
    "wipe": Action("node"),
    "rollback": Action("node", (0, MAX_ROLLBACK_S)),
    "skew": Action("node", (-MAX_SKEW_MS, MAX_SKEW_MS)),
    "disk_slow": Action("node", (0, MAX_DELAY_MS)),
    "kill_host": Action("node"),
    "lose_host": Action("node"),
    "pause_host": Action("node"),
    "cut_host": Action("node"),
    "kill_station": Action("link"),
    "pause_station": Action("link"),
    "wipe_station": Action("link"),
    "dark": Action("link"),
    "dim": Action("link", _FRACTION),
    "noisy": Action("link", (0, MAX_FIDELITY_LOSS)),
    "cut": Action("any"),
    "loss": Action("any", _FRACTION),
    "duplicate": Action("any", _FRACTION),
    "reorder": Action("any", _FRACTION),
    "delay": Action("any", (0, MAX_DELAY_MS)),
    "power_cut": Action("node", virtual_only=True),
    "slew": Action("node", (-0.1, 0.1), virtual_only=True),
    "rekey": Action("node", virtual_only=True),
    "corrupt": Action("node", virtual_only=True),
    "disk_full": Action("node", virtual_only=True),
    "disk_error": Action("node", virtual_only=True),
    "power_cut_station": Action("link", (-MAX_SKEW_MS, MAX_SKEW_MS), virtual_only=True),
    "kill_app": Action("node", virtual_only=True),
    "pause_app": Action("node", virtual_only=True),
    "disconnect": Action("node", virtual_only=True),
}
