"""One connection's programs, while they wait at its home.

A program must not overtake a rotation or release of its halves, which takes another lane. So such a
lane first answers an *echo*. A program also waits for earlier ones that name its qubits.
One that waits for too long is refused, and so is the oldest of too many.
"""

from collections.abc import Callable, Sized
from typing import NamedTuple

from entlink.link.hardware.processor import PATIENCE_NS
from entlink.wire.client_messages import RunProgram
from entlink.wire.program_messages import qubits_of

MAX_WAITING = 256

Echo = Sized
"""It is empty once its lane has answered."""


class _Waiting(NamedTuple):
    program: RunProgram
    until: int
    line: bytes
    names: set[str]
    echoes: list[Echo]


class ProgramLine:
    def __init__(self) -> None:
        self.touched: set[int] = set()
        """These lanes have been sent a request about qubits since their last echo."""
        self._echoes: dict[int, Echo] = {}  # each lane's last
        self._waiting: list[_Waiting] = []

    def __len__(self) -> int:
        return len(self._waiting)

    def add(
        self,
        program: RunProgram,
        line: bytes,
        movers: set[int],
        echo: Callable[[int], Echo],
        now: int,
    ) -> None:
        """`movers` are the lanes of its halves, and `echo` sends an echo down one."""
        self._echoes |= {worker: echo(worker) for worker in sorted(movers & self.touched)}
        self.touched -= movers
        names = {name for operation in program.operations for name in qubits_of(operation)}
        echoes = [self._echoes.get(each, ()) for each in movers]
        self._waiting.append(_Waiting(program, now + PATIENCE_NS, line, names, echoes))

    @property
    def overdue_at(self) -> int:
        """When the first has waited for too long. There must be one."""
        return self._waiting[0].until

    def take_overdue(self, now: int) -> list[RunProgram]:
        count = max(sum(each.until <= now for each in self._waiting), len(self) - MAX_WAITING)
        overdue = [each.program for each in self._waiting[:count]]
        del self._waiting[:count]
        return overdue

    def take_ready(self) -> list[bytes]:
        waiting, self._waiting, ready, named = self._waiting, [], [], set[str]()
        for each in waiting:
            if any(each.echoes) or not named.isdisjoint(each.names):
                self._waiting.append(each)
                named |= each.names
            else:
                ready.append(each.line)
        return ready
