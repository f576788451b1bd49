"""Turns a program's operations into the devices' actions and the processor's steps."""

import math
from collections.abc import Iterable, Mapping

from entlink.hardware.processor import Control, Free, New, Read, Show, Step, Turn
from entlink.link.hardware.operations import Moving
from entlink.model.physics import Basis, X, Y, Z
from entlink.wire import program_messages as wire
from entlink.wire.client_messages import Rotation

_AXES = {"x": X, "y": Y, "z": Z}
_GATES: dict[wire.GateName, tuple[Basis, float]] = {
    "x": (X, math.pi),
    "y": (Y, math.pi),
    "z": (Z, math.pi),
    "h": (Basis(math.pi / 4), math.pi),
    "s": (Z, math.pi / 2),
    "t": (Z, math.pi / 4),
}
"""Each is a turn, but for a phase that nothing can show."""


def actions_for(
    moves: Iterable[wire.MoveQubit], run: int, slot_of: Mapping[str, int]
) -> list[Rotation | Moving]:
    actions: list[Rotation | Moving] = []
    for move in moves:
        if move.half_turn:
            actions.append(Rotation(move.qubit, move.half_turn, math.pi))
        actions.append(Moving(move.qubit, run, slot_of[move.qubit]))
    return actions


def step_for(operation: wire.Operation, slot_of: Mapping[str, int]) -> Step | None:
    """A move has no step in its place, since all moves come first."""
    slots = tuple(slot_of[name] for name in wire.qubits_of(operation))
    match operation:
        case wire.MoveQubit():
            return None
        case wire.NewQubit():
            return New(slots)
        case wire.ApplyGate():
            return Turn(slots, *_GATES[operation.gate])
        case wire.RotateQubit():
            return Turn(slots, _AXES[operation.axis], operation.angle)
        case wire.Cnot() | wire.Cz():
            return Control(slots, flips=isinstance(operation, wire.Cnot))
        case wire.MeasureQubit():
            return Read(slots, operation.basis, operation.keep)
        case wire.ReleaseQubit():
            return Free(slots)
        case wire.ReadState():
            return Show(slots, operation.whole)
