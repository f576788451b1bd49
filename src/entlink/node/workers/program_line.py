"""One connection's programs, while they wait at its home.

A program must not overtake a request about its own halves, which takes another lane. So such a
lane first answers an *echo*. A program also waits for earlier ones that name its qubits.
One that waits for too long is refused, and so is the oldest of too many.
"""

from array import array
from collections.abc import Callable, Iterable, Sized
from typing import NamedTuple

from entlink.link.hardware.processor import PATIENCE_NS
from entlink.wire.client_messages import RunProgram
from entlink.wire.program_messages import MoveQubit, ReleaseQubit, qubits_of

MAX_WAITING = 256
MAX_UNECHOED = 512
"""A lane is also sent an echo after requests about so many halves, which are then forgotten."""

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
        self._unechoed: dict[int, array[int]] = {}
        """By lane, the hashes of the pairs that requests have named since its last echo."""
        self._echoed: list[tuple[array[int], Echo]] = []
        self._waiting: list[_Waiting] = []

    def __len__(self) -> int:
        return len(self._waiting)

    def note(self, lane: int, pairs: Iterable[str], echo: Callable[[int], Echo]) -> None:
        """The lane has been sent a request about these pairs. `echo` sends an echo down a lane."""
        self._unechoed.setdefault(lane, array("q")).extend(map(hash, pairs))
        if len(self._unechoed[lane]) >= MAX_UNECHOED:
            self._send_echo(lane, echo)

    def _send_echo(self, lane: int, echo: Callable[[int], Echo]) -> None:
        self._echoed = [each for each in self._echoed if each[1]]
        self._echoed.append((self._unechoed.pop(lane), echo(lane)))

    def add(self, program: RunProgram, line: bytes, echo: Callable[[int], Echo], now: int) -> None:
        operations = program.operations
        halves = {hash(op.qubit) for op in operations if isinstance(op, MoveQubit | ReleaseQubit)}
        for lane, pairs in sorted(self._unechoed.items()):
            if not halves.isdisjoint(pairs):
                self._send_echo(lane, echo)
        names = {name for operation in operations for name in qubits_of(operation)}
        echoes = [each for pairs, each in self._echoed if each and not halves.isdisjoint(pairs)]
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
