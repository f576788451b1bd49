"""The quantum state of a pair. Real hardware needs none of this."""

import math
import random

from msgspec import Struct

from entlink.model.physics import Basis

Vector = list[float]

_CORRELATIONS = (1, -1, 1), (-1, 1, 1), (1, 1, -1), (-1, -1, -1)
"""<XX>, <YY> and <ZZ>, by Bell label."""
_TURNED = {"x": (1, 2), "y": (2, 0), "z": (0, 1)}


class Pair(Struct, array_like=True):
    """The outcomes along the axes m and n have the correlation Σ (m·aᵢ)(n·bᵢ)."""

    vectors: tuple[list[Vector], list[Vector]]
    """The three aᵢ, and the three bᵢ."""
    found: Vector | None = None
    """The first measurement's three factors, times its outcome as ±1."""

    @classmethod
    def new(cls, bell: int, fidelity: float) -> "Pair":
        visibility = (4 * fidelity - 1) / 3
        return cls((_diagonal([visibility * c for c in _CORRELATIONS[bell]]), _diagonal([1, 1, 1])))

    def rotate(self, end: int, axis: str, angle: float) -> None:
        (i, j), cos, sin = _TURNED[axis], math.cos(angle), math.sin(angle)
        for v in self.vectors[end]:
            v[i], v[j] = cos * v[i] - sin * v[j], sin * v[i] + cos * v[j]

    def measure(self, end: int, basis: Basis, decays: float = 0) -> int:
        """`decays` is the half's age, over the link's decay time."""
        sin, left = math.sin(basis.theta), math.exp(-decays / 2)
        axis = [sin * math.cos(basis.phi), sin * math.sin(basis.phi), math.cos(basis.theta)]
        factors = [left * _dot(axis, v) for v in self.vectors[end]]
        bias = _dot(factors, self.found) if self.found else 0
        bit = int(random.random() >= (1 + bias) / 2)
        self.found = [-each if bit else each for each in factors]
        return bit


def _diagonal(values: Vector) -> list[Vector]:
    return [[value * (i == j) for j in range(3)] for i, value in enumerate(values)]


def _dot(u: Vector, v: Vector) -> float:
    return sum(a * b for a, b in zip(u, v, strict=True))
