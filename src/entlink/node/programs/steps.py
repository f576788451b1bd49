"""Turns a program's operations into the devices' actions and the processor's steps."""

import math
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from entlink.hardware.processor import Control, Free, New, Read, Show, Step, Take, Turn
from entlink.link.hardware.operations import Moving
from entlink.model.physics import Basis, X, Y, Z
from entlink.node.programs.accounts import ProgramRun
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
_STEPS: dict[type[wire.Operation], Callable[[Any, tuple[int, ...]], Step]] = {
    wire.NewQubit: lambda _, slots: New(slots),
    wire.ApplyGate: lambda gate, slots: Turn(slots, *_GATES[gate.gate]),
    wire.RotateQubit: lambda turn, slots: Turn(slots, _AXES[turn.axis], turn.angle),
    wire.Cnot: lambda _, slots: Control(slots, flips=True),
    wire.Cz: lambda _, slots: Control(slots, flips=False),
    wire.MeasureQubit: lambda read, slots: Read(slots, read.basis, read.keep),
    wire.ReleaseQubit: lambda _, slots: Free(slots),
    wire.ReadState: lambda show, slots: Show(slots, show.whole),
}


def actions_for(
    moves: Iterable[wire.MoveQubit], run: int, slot_of: Mapping[str, int]
) -> list[Rotation | Moving]:
    actions: list[Rotation | Moving] = []
    for move in moves:
        if move.half_turn:
            actions.append(Rotation(move.qubit, move.half_turn, math.pi))
        actions.append(Moving(move.qubit, run, slot_of[move.qubit]))
    return actions


def steps_of(program: ProgramRun, parcels: Mapping[str, bytes]) -> list[Step]:
    """A move has no step in its place, since all the `parcels` are taken first."""
    slot_of, operands = program.slots, program.operands
    slots = {names: tuple(map(slot_of.__getitem__, names)) for names in {*operands}}
    takes: list[Step] = [Take((slot_of[pair],), parcel, pair) for pair, parcel in parcels.items()]
    return takes + [
        step_for(operation, slots[names])
        for operation, names in zip(program.operations, operands, strict=True)
        if (step_for := _STEPS.get(type(operation)))
    ]
