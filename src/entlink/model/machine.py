"""What a node knows of the machine that it runs on."""

from collections.abc import MutableSequence
from typing import NamedTuple

CAPACITY_CELLS, RECORD_CELLS = 23, 39
SHARED_CELLS = CAPACITY_CELLS + RECORD_CELLS


class Machine(NamedTuple):
    cores: float
    """The node's share of it, up to one."""
    nodes: int
    cells: MutableSequence[float]
    """The state of its nodes' capacity and hand-overs. An overwritten update does no harm."""

    @property
    def is_crowded(self) -> bool:
        return self.cores < 0.5
