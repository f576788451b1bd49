"""Seeing every pair as Φ+.

A pair with any Bell label is Φ+ with a Pauli operator on one half, either one. So exactly one end
undoes it: by convention, the requester.
"""

import math
from typing import Literal

from entlink.client.errors import InvalidRequest
from entlink.model.physics import Basis, Bell

Axis = Literal["x", "y", "z"]

CORRECTION: dict[Bell, Axis] = {Bell.PHI_MINUS: "z", Bell.PSI_PLUS: "x", Bell.PSI_MINUS: "y"}
"""The axis about which half a turn of one qubit takes each label to Φ+."""

_ON_AXIS = 1e-12
"""How far a direction cosine may be from ±1: about a microradian."""


def corrected_basis(basis: Basis, bell: Bell) -> Basis:
    """Measuring a raw half in this basis is the same as correcting it and measuring in `basis`."""
    theta, phi = basis.theta, basis.phi
    if bell & 1:
        phi += math.pi
    if bell & 2:
        theta, phi = math.pi - theta, -phi
    return Basis(theta, phi)


def outcome_flips(basis: Basis) -> tuple[int, ...]:
    """For each Bell label, 1 if the correction would have inverted an outcome in `basis`.

    Only ±X, ±Y and ±Z can be corrected after the measurement: each correction leaves them in
    place or reverses them, whereas some correction turns any other axis into a different one.
    """
    sin = math.sin(basis.theta)
    cosines = {
        "x": sin * math.cos(basis.phi),
        "y": sin * math.sin(basis.phi),
        "z": math.cos(basis.theta),
    }
    for axis, cosine in cosines.items():
        if 1 - abs(cosine) < _ON_AXIS:
            return tuple(int(CORRECTION.get(bell, axis) != axis) for bell in Bell)
    raise InvalidRequest(
        f"outcomes in {basis} cannot be moved to the Φ+ frame: the requester's bases must lie "
        "along X, Y or Z (the receiver's may be at any angle)"
    )
