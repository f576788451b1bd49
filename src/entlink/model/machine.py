"""What a node knows of the machine that it runs on."""

from collections.abc import MutableSequence
from typing import NamedTuple

SHARED_CELLS = 22


class Machine(NamedTuple):
    cores: float
    """The node's share of it, up to one."""
    nodes: int
    cells: MutableSequence[float]
    """The state of its nodes' shared capacity. An update that is overwritten does no harm."""

    @property
    def is_crowded(self) -> bool:
        return self.cores < 0.5
