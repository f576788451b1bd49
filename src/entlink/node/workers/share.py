"""A worker's place in its node."""

from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.config import LinkEnd, NodeConfig
from entlink.model.names import link_name
from entlink.node.workers.board import Board
from entlink.node.workers.division import Division


class Share(NamedTuple):
    worker: int
    division: Division
    board: Board

    @property
    def others(self) -> list[int]:
        return [other for other in self.division.workers if other != self.worker]

    def of(self, config: NodeConfig) -> NodeConfig:
        def own(ends: tuple[LinkEnd, ...]) -> tuple[LinkEnd, ...]:
            worker_of = self.division.worker_of
            return tuple(
                e for e in ends if worker_of(link_name(config.name, e.peer)) == self.worker
            )

        return replace(config, links=own(config.links), removed_links=own(config.removed_links))
