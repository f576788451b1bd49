"""The qubits at both ends of a link, and the pairs that they hold."""

import math
from collections.abc import Iterable
from random import Random

from msgspec import Struct

from entlink.audit.records import Yield
from entlink.model.physics import Calibration, werner_fidelity
from entlink.simulator import werner
from entlink.simulator.truth import Truth
from entlink.simulator.werner import Frame, Vector
from entlink.wire.device_messages import Measure, Rotate


class Half(Struct, array_like=True, omit_defaults=True, gc=False):
    ended_at: int | None = None
    frame: Frame | None = None
    found_along: Vector | None = None
    """Where its measurement left it pointing, in terms of the unrotated half."""


class Pair(Struct, array_like=True, gc=False):
    """Kept, under its attempt time, until both halves have ended."""

    born: int
    """Its name in the truth record."""
    bell: int
    halves: tuple[Half, Half]


class Memory:
    def __init__(
        self, calibration: Calibration, pairs: dict[int, Pair], random: Random, truth: Truth
    ) -> None:
        self._calibration = calibration
        self._pairs = pairs
        self._random = random
        self._truth = truth
        self.occupied = [len(self.halves(end)) for end in range(2)]
        self.free = self._count_free()
        """Free qubits at the fuller end."""
        self.changed = False
        """Set on each change of `pairs`, for whoever saves them."""

    def halves(self, end: int) -> list[int]:
        return [at for at, pair in self._pairs.items() if pair.halves[end].ended_at is None]

    def store(self, at: int, prefix: str, seq: int, now: int, so_far: Yield | None = None) -> int:
        """Take in the pair of that attempt time, and return its Bell label."""
        bell = self._random.getrandbits(2)
        born = self._truth.born(at, prefix, seq, bell, now, so_far)
        self._pairs[at] = Pair(born, bell, (Half(), Half()))
        self.occupied[0] += 1
        self.occupied[1] += 1
        self.free -= 1
        self.changed = True
        return bell

    def release(self, end: int, halves: Iterable[int], by_application: bool, now: int) -> None:
        pairs, ended = self._pairs, []
        for at in halves:
            if (pair := pairs.get(at)) is not None and pair.halves[end].ended_at is None:
                pair.halves[end].ended_at = now
                if pair.halves[1 - end].ended_at is not None:
                    del pairs[at]
                ended.append(pair.born)
        if ended:
            self.occupied[end] -= len(ended)
            self.free = self._count_free()
            self.changed = True
            self._truth.halves_ended(end, ended, by_application, now)

    def act(self, end: int, action: Rotate | Measure, now: int) -> int | None:
        """The bit, or 0 for a rotation. None if the half is gone or an angle is not a number."""
        pair = self._pairs.get(action.half)
        if pair is None or pair.halves[end].ended_at is not None:
            return None
        half = pair.halves[end]
        frame = half.frame or werner.UNROTATED
        if isinstance(action, Rotate):
            if not math.isfinite(action.angle):
                return None
            half.frame = werner.rotated(frame, action.axis, action.angle)
            self.changed = True
            return 0
        if not werner.is_axis(action.basis):
            return None
        x, y, z = axis = werner.axis_of(action.basis, frame)
        bit = int(self._random.random() >= self._chance_of_zero(action.half, end, axis, now))
        half.found_along = (-x, -y, -z) if bit else axis
        self.release(end, [action.half], True, now)
        return bit

    def _count_free(self) -> int:
        lead, follower = self.occupied
        free = self._calibration.qubits - (lead if lead > follower else follower)
        return free if free > 0 else 0  # A restart may have taken qubits away.

    def _chance_of_zero(self, at: int, end: int, axis: Vector, now: int) -> float:
        """Decay commutes with rotations, so all of it can be applied at the second measurement."""
        pair = self._pairs[at]
        partner = pair.halves[1 - end]
        if partner.ended_at is None or partner.found_along is None:
            return 0.5
        mean_age_ns = ((now - at) + (partner.ended_at - at)) / 2
        link = self._calibration
        fidelity = werner_fidelity(link.fidelity, link.decay_ms, mean_age_ns)
        return werner.agreement(pair.bell, werner.visibility(fidelity), partner.found_along, axis)
