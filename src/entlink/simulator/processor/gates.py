"""One-qubit gates, as their matrices row by row."""

import cmath
import math

from entlink.model.physics import Basis
from entlink.simulator.werner import Frame, axis_of

Gate = tuple[complex, complex, complex, complex]

PAULIS: tuple[Gate, ...] = (1, 0, 0, 1), (1, 0, 0, -1), (0, 1, 1, 0), (0, -1j, 1j, 0)
"""I, Z, X and Y are numbered as the Bell labels that they make of Φ+."""


def turn(axis: Basis, angle: float) -> Gate:
    sin = math.sin(angle / 2)
    return _of_quaternion(math.cos(angle / 2), *(sin * part for part in axis_of(axis)))


def from_z(basis: Basis) -> Gate:
    """The gate that takes |0> and |1> to the basis's two states."""
    cos, sin = math.cos(basis.theta / 2), cmath.rect(math.sin(basis.theta / 2), basis.phi)
    return cos, -sin.conjugate(), sin, cos


def inverse(gate: Gate) -> Gate:
    a, b, c, d = (entry.conjugate() for entry in gate)
    return a, c, b, d


def of_frame(frame: Frame) -> Gate:
    """The gate that turns the Bloch sphere so."""
    (xx, xy, xz), (yx, yy, yz), (zx, zy, zz) = frame
    # Each row is a multiple of the rotation's quaternion. The longest has the least rounding.
    multiples = (
        (1 + xx + yy + zz, zy - yz, xz - zx, yx - xy),
        (zy - yz, 1 + xx - yy - zz, xy + yx, xz + zx),
        (xz - zx, xy + yx, 1 - xx + yy - zz, yz + zy),
        (yx - xy, xz + zx, yz + zy, 1 - xx - yy + zz),
    )
    longest = max(multiples, key=lambda row: math.hypot(*row))
    return _of_quaternion(*(part / math.hypot(*longest) for part in longest))


def _of_quaternion(w: float, x: float, y: float, z: float) -> Gate:
    return complex(w, -z), complex(-y, -x), complex(y, -x), complex(w, z)
