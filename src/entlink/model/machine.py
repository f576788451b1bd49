"""What a node knows of the machine that it runs on."""

from collections.abc import MutableSequence
from typing import NamedTuple

CAPACITY_CELLS, SHARED_CELLS = 17, 22


class Machine(NamedTuple):
    cores: float
    """The node's share of it, up to one."""
    nodes: int
    cells: MutableSequence[float]
    """Its nodes' shared capacity, and then their stalls. A lost update does no harm."""

    @property
    def is_crowded(self) -> bool:
        return self.cores < 0.5
