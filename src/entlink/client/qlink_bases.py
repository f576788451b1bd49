"""The link-layer literature's ways to name a measurement: sets of bases, after three rotations."""

import base64
import math
import struct
from collections.abc import Sequence
from random import Random

from msgspec import Struct

from entlink.client.errors import InvalidRequest
from entlink.model.physics import Basis

_HALF = math.sqrt(0.5)
_AXES = {
    "Z": (0.0, 0.0, 1.0),
    "X": (1.0, 0.0, 0.0),
    "Y": (0.0, 1.0, 0.0),
    "ZPLUSX": (_HALF, 0.0, _HALF),
    "ZMINUSX": (-_HALF, 0.0, _HALF),
}
_SETS = {
    "NONE": ("Z",),
    "XZ": ("X", "Z"),
    "XYZ": ("X", "Y", "Z"),
    "CHSH": ("ZPLUSX", "ZMINUSX"),
}
_PACKED = struct.Struct("!B5f")
_ROUNDING = 1e-6


class BasisChoice(Struct, frozen=True):
    """The qubit is turned by `angles` about `axes`, and then measured in one of a set of bases."""

    set_name: str = "NONE"
    angles: tuple[float, ...] = (0, 0, 0)
    probabilities: tuple[float, ...] = (0, 0)
    """Of the set's first two bases. With none given, all are equally likely."""
    axes: str = "xyx"

    def bases(self) -> dict[str, Basis]:
        """Each basis by its name, as the qubit sees it before the rotations."""
        if not all(abs(number) < 1e6 for number in self.angles + self.probabilities):
            raise InvalidRequest(f"{self.angles} and {self.probabilities} name no bases")
        names = _SETS[self.set_name]
        weights = [1.0] * len(names)
        if any(self.probabilities[: len(names)]) and (
            given := self.probabilities[: len(names) - 1]
        ):
            weights = [*given, 1 - sum(given)]
            if min(weights) < -_ROUNDING:
                raise InvalidRequest(f"{given} are not the probabilities of bases")
        for chance, weight in zip(self.probabilities, [*weights, 0], strict=False):
            if chance and abs(chance - weight) > _ROUNDING:
                raise InvalidRequest(
                    f"the `probability_distribution_parameter`s {self.probabilities} "
                    f"do not fit the bases {names}"
                )
        bases = {}
        for name, weight in zip(names, weights, strict=True):
            axis = list(_AXES[name])  # It is turned backwards, in place of the qubit forwards.
            for about, angle in zip(self.axes[::-1], self.angles[::-1], strict=True):
                _turn(axis, "xyz".index(about), -angle)
            x, y, z = axis
            if weight > 0:
                bases[name] = Basis(math.atan2(math.hypot(x, y), z), math.atan2(y, x), weight)
        return bases

    def pack(self) -> str:
        """Text that fits in an order's ID. It keeps seven digits of each number."""
        packed = _PACKED.pack([*_SETS].index(self.set_name), *self.angles, *self.probabilities)
        return base64.urlsafe_b64encode(packed).decode()

    @classmethod
    def unpack(cls, text: str) -> "BasisChoice":
        try:
            index, *numbers = _PACKED.unpack(base64.urlsafe_b64decode(text))
            return cls([*_SETS][index], tuple(numbers[:3]), tuple(numbers[3:]))
        except (ValueError, IndexError, struct.error):
            raise InvalidRequest(f"{text!r} names no bases") from None


def draw(bases: dict[str, Basis], rng: Random) -> str:
    return rng.choices([*bases], [basis.weight for basis in bases.values()])[0]


def names_of(bases: Sequence[Basis], named: dict[str, Basis]) -> list[str] | None:
    """The name of each basis by its axis, or None if one has no name."""
    names = []
    for basis in bases:
        alike = (name for name in named if math.dist(_axis(named[name]), _axis(basis)) < 1e-9)
        if (name := next(alike, None)) is None:
            return None
        names.append(name)
    return names


def _axis(basis: Basis) -> tuple[float, float, float]:
    across = math.sin(basis.theta)
    return across * math.cos(basis.phi), across * math.sin(basis.phi), math.cos(basis.theta)


def _turn(vector: list[float], about: int, angle: float) -> None:
    i, j = (about + 1) % 3, (about + 2) % 3
    cos, sin = math.cos(angle), math.sin(angle)
    vector[i], vector[j] = vector[i] * cos - vector[j] * sin, vector[i] * sin + vector[j] * cos
