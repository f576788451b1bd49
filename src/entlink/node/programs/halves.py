"""What programs need of the halves that applications hold in the node's links."""

from collections.abc import Callable

from entlink.model.names import link_of
from entlink.node.links import NodeLinks
from entlink.node.programs.accounts import ProgramRun
from entlink.node.programs.steps import actions_for
from entlink.wire.program_messages import MoveQubit

Moved = Callable[[dict[str, bytes], int], None]
"""It is given the parcel of each pair whose half has left its link, and the time."""


class Halves:
    def __init__(self, links: NodeLinks) -> None:
        self._links = links

    def has_found(self, program: ProgramRun, then: Callable[[int], None]) -> bool:
        """Whether `may_move` can answer for the program. If not, `then` is called when it may."""
        return True

    def may_move(self, program: ProgramRun, pair: str) -> bool:
        return self.is_held(program.app, pair)

    def is_held(self, app: str, pair: str) -> bool:
        served = self._links.get(link_of(pair))
        return bool(served and served.end.qubits.hold_of(app, pair))

    def has_room(self, link: str, app: str) -> bool:
        served = self._links.get(link)
        return served is None or served.end.operations.has_room(app)

    def is_removed(self, link: str) -> bool:
        served = self._links.get(link)
        return served is None or served.end.config.is_removed

    def move(
        self,
        link: str,
        app: str,
        halves: list[MoveQubit],
        run: int,
        slots: dict[str, int],
        moved: Moved,
        now: int,
    ) -> None:
        served = self._links.use(link)
        assert served is not None
        served.end.operations.move(app, actions_for(halves, run, slots), moved, now)

    def release(self, link: str, app: str, halves: list[MoveQubit], now: int) -> None:
        """A half that is called gone must be gone."""
        if served := self._links.use(link):
            served.end.qubits.release(app, [each.qubit for each in halves], now)
