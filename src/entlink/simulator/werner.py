"""Measurement statistics of Werner states, in terms of Bloch vectors.

A Werner state of visibility v is v·|Bell><Bell| + (1 − v)·I/4. Each outcome alone is a fair coin,
and along axes a and b the two agree with probability (1 + v·Σ aᵢ·tᵢ·bᵢ)/2.
"""

import math
from functools import lru_cache
from itertools import accumulate, compress, product
from operator import mul
from random import Random
from typing import Literal, NamedTuple

from entlink.model.orders import MAX_BASES
from entlink.model.physics import Basis, Bell, can_be_drawn

Vector = tuple[float, float, float]
Frame = tuple[Vector, Vector, Vector]
"""The rotation that a half has undergone, as the rows of its matrix."""

UNROTATED: Frame = ((1.0, 0.0, 0.0), (0.0, 1.0, 0.0), (0.0, 0.0, 1.0))

_CORRELATIONS: dict[int, Vector] = {  # t: <XX>, <YY>, <ZZ>
    Bell.PHI_PLUS: (1, -1, 1),
    Bell.PHI_MINUS: (-1, 1, 1),
    Bell.PSI_PLUS: (1, 1, -1),
    Bell.PSI_MINUS: (-1, -1, -1),
}


def visibility(fidelity: float) -> float:
    return (4 * fidelity - 1) / 3


def agreement(bell: int, visibility: float, a: Vector, b: Vector) -> float:
    """The probability that measurements along `a` and `b` give the same bit."""
    x, y, z = _CORRELATIONS[bell]
    return (1 + visibility * (a[0] * x * b[0] + a[1] * y * b[1] + a[2] * z * b[2])) / 2


def rotated(frame: Frame, axis: Literal["x", "y", "z"], angle: float) -> Frame:
    """The frame after exp(−i·angle·σ/2), a right-handed turn of the Bloch sphere."""
    first, second = {"x": (1, 2), "y": (2, 0), "z": (0, 1)}[axis]
    cos, sin = math.cos(angle), math.sin(angle)
    u, v = frame[first], frame[second]
    rows = list(frame)
    rows[first] = (cos * u[0] - sin * v[0], cos * u[1] - sin * v[1], cos * u[2] - sin * v[2])
    rows[second] = (sin * u[0] + cos * v[0], sin * u[1] + cos * v[1], sin * u[2] + cos * v[2])
    return rows[0], rows[1], rows[2]


def axis_of(basis: Basis, frame: Frame = UNROTATED) -> Vector:
    """The axis that `basis` measures on the half as it was before its rotations."""
    sin_theta = math.sin(basis.theta)
    x, y, z = (
        sin_theta * math.cos(basis.phi),
        sin_theta * math.sin(basis.phi),
        math.cos(basis.theta),
    )
    a, b, c = (x * frame[0][i] + y * frame[1][i] + z * frame[2][i] for i in range(3))
    return a, b, c


def is_axis(basis: Basis) -> bool:
    return math.isfinite(basis.theta) and math.isfinite(basis.phi)


def are_usable(bases: tuple[Basis, ...]) -> bool:
    return 0 < len(bases) <= MAX_BASES and can_be_drawn(bases) and all(map(is_axis, bases))


class Readings(NamedTuple):
    """A batch of measured pairs, one byte a pair."""

    bells: bytes
    bases_a: bytes
    bits_a: bytes
    bases_b: bytes
    bits_b: bytes


class StreamStatistics(NamedTuple):
    """The joint distribution of a fresh pair's label, bases and bits. One draw picks all five."""

    fidelity: float
    bases: tuple[tuple[Basis, ...], tuple[Basis, ...]]

    def draw(self, count: int, random: Random) -> Readings:
        """One random byte decides most pairs. Those with a higher byte get a second draw."""
        table, draws = _table(self.fidelity, *self.bases), random.randbytes(count)
        places = list(compress(range(count), draws.translate(table.is_undecided)))
        rows = b"".join(random.choices(table.cases, cum_weights=table.rest, k=len(places)))
        columns = [bytearray(draws).translate(column) for column in table.columns]
        for index, column in enumerate(columns):
            any(map(column.__setitem__, places, rows[index :: len(columns)]))
        return Readings(*map(bytes, columns))


class _Table(NamedTuple):
    columns: list[bytes]
    """For each field of the readings, its value by the random byte."""
    is_undecided: bytes
    cases: list[bytes]
    rest: list[float]
    """The cases' cumulative weights, without what whole bytes have given them."""


@lru_cache(maxsize=256)
def _table(fidelity: float, a: tuple[Basis, ...], b: tuple[Basis, ...]) -> _Table:
    """Up to 4,096 cases, so only a stream that gets pairs has them worked out."""
    cases, weights = [], []
    for bell, (i, axis_a, weight_a), (j, axis_b, weight_b) in product(
        Bell, _choices(a), _choices(b)
    ):
        same = min(max(agreement(bell, visibility(fidelity), axis_a, axis_b), 0), 1)
        for bit_a, bit_b in product((0, 1), repeat=2):
            cases.append(bytes((bell, i, bit_a, j, bit_b)))
            weights.append(weight_a * weight_b * (same if bit_a == bit_b else 1 - same))
    scale = 256 / sum(weights) * (1 + 1e-12)  # Rounding must not cost a case a whole byte.
    counts = [int(weight * scale) for weight in weights]
    rows = b"".join(map(mul, cases, counts))
    width, decided = len(Readings._fields), sum(counts)
    columns = [rows[index::width].ljust(256) for index in range(width)]
    rest = (weight * scale - count for weight, count in zip(weights, counts, strict=True))
    return _Table(columns, bytes(decided).ljust(256), cases, list(accumulate(rest)))


def _choices(bases: tuple[Basis, ...]) -> list[tuple[int, Vector, float]]:
    heaviest = max(basis.weight for basis in bases)
    return [(index, axis_of(basis), basis.weight / heaviest) for index, basis in enumerate(bases)]
