"""What a node knows of the machine that it runs on."""

from collections.abc import MutableSequence
from typing import NamedTuple


class Machine(NamedTuple):
    cores: float
    """The node's share of it, up to one."""
    nodes: int
    late_ns: MutableSequence[float]
    """How late their timers run: one figure for all. An update that is overwritten does no harm."""

    @property
    def is_crowded(self) -> bool:
        return self.cores < 0.5
