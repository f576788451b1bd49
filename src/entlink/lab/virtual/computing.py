"""An application's programs on the virtual cluster, chosen so that a wrong one shows in a parity.

Each half is flipped once and measured in `basis_for` its pair, as one that stays in its link is.
On the way it is teleported inside the processor, in several programs. Or two halves are swapped.
"""

from collections.abc import Callable, Generator
from typing import NamedTuple

from entlink.client import events
from entlink.model.physics import Basis, X, Z
from entlink.wire import client_messages as wire
from entlink.wire.program_messages import (
    ApplyGate,
    Cnot,
    Cz,
    MeasureQubit,
    MoveQubit,
    NewQubit,
    Operation,
    ReleaseQubit,
    qubits_of,
)

Script = Generator[list[Operation], list[int], None]
"""It yields programs, and is sent each one's results for as long as no qubit is gone."""
Ask = Callable[[list[Operation], Callable[[events.Answer], None]], None]
MOST_GATES = 9
"""Of a teleportation."""


class Swap(NamedTuple):
    pairs: tuple[str, str]
    bell: int
    """The Bell measurement of this node's two halves found this label."""


def basis_for(pair: str) -> Basis:
    """The same at both ends. Each shows one bit of the pair's label."""
    return X if int(pair[-1], 16) % 2 else Z


def parity_of(pair: str, bell: int) -> int:
    """Whether a perfect pair's two outcomes in that basis differ."""
    return bell >> 1 if basis_for(pair) == Z else bell & 1


def teleported(pair: str, prefix: str, note_bit: Callable[[int], object]) -> Script:
    near, far = f"{prefix}.near", f"{prefix}.far"
    yield [MoveQubit(pair), NewQubit(near), NewQubit(far)]
    yield [ApplyGate(pair, "y")]
    yield [ApplyGate(near, "h"), ApplyGate(far, "h"), Cz((near, far)), ApplyGate(far, "h")]
    *_, phase, flip = yield _bell_measurement(pair, near)
    if corrections := [ApplyGate(far, "x")] * flip + [ApplyGate(far, "z")] * phase:
        yield [*corrections]
    (bit,) = yield [MeasureQubit(far, basis_for(pair))]
    note_bit(bit)


def parked(pair: str) -> Script:
    yield [MoveQubit(pair)]


def swapped(first: str, second: str, swaps: list[Swap]) -> Script:
    """A half that has been parked is already in the processor."""
    *_, phase, flip = yield [MoveQubit(first), MoveQubit(second), *_bell_measurement(first, second)]
    swaps.append(Swap((first, second), phase | flip << 1))


def play(script: Script, ask: Ask) -> None:
    """A script that loses a qubit, or is refused, releases the rest."""
    named: dict[str, None] = {}

    def go_on(answer: events.Answer | None) -> None:
        listed = answer.results if isinstance(answer, wire.ProgramResults) else [None]
        results = [each for each in listed if isinstance(each, int)]
        if answer and len(results) < len(listed):
            ask([ReleaseQubit(name) for name in named], lambda _: None)
            return
        try:
            operations = script.send(results) if answer else next(script)
        except StopIteration:
            return
        named.update(dict.fromkeys(name for each in operations for name in qubits_of(each)))
        ask(operations, go_on)

    go_on(None)


def _bell_measurement(first: str, second: str) -> list[Operation]:
    return [Cnot((first, second)), ApplyGate(first, "h"), MeasureQubit(first), MeasureQubit(second)]
