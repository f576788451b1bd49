"""The device interface: what a node asks of its own quantum hardware on one link.

It carries only what local hardware could know. A half is named by its attempt time, which never
repeats, so a late command cannot hit a qubit's next occupant.
"""

from typing import Literal

from msgspec import Struct

from entlink.model.physics import Basis


class Begin(Struct, frozen=True, array_like=True, tag=1):
    """Reset every qubit but `keep`, forget all bases, and attempt only for this epoch."""

    nonce: int
    keep: list[int]


class SetBases(Struct, frozen=True, array_like=True, tag=2):
    """How this end measures a stream. It attempts for none without bases; empty forgets them."""

    stream: int
    bases: tuple[Basis, ...]


class Release(Struct, frozen=True, array_like=True, tag=3):
    """Free these qubits. Halves that are already gone are ignored."""

    halves: list[int]
    by_application: bool


class Rotate(Struct, frozen=True, array_like=True, tag=1):
    half: int
    axis: Literal["x", "y", "z"]
    angle: float


class Measure(Struct, frozen=True, array_like=True, tag=2):
    """Measure a stored half, which frees its qubit."""

    half: int
    basis: Basis


class Operate(Struct, frozen=True, array_like=True, tag=4):
    """An application's actions, in order. A repeated `operation` is answered, not done again."""

    operation: int
    actions: list[Rotate | Measure]


class Done(Struct, frozen=True, array_like=True, tag=5):
    """One result for each action: the bit, 0 for a rotation, or None if the half was gone."""

    operation: int
    results: list[int | None]


class Outcomes(Struct, frozen=True, array_like=True, tag=6):
    """This end's results for one closed batch of a stream, one byte a pair."""

    first_at: int
    bases: bytes
    bits: bytes


ToDevice = Begin | SetBases | Release | Operate
FromDevice = Done | Outcomes
