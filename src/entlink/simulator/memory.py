"""The stored pairs whose halves go their own ways: claimed by the station, or given up."""

import math
from random import Random

from msgspec import Struct

from entlink.hardware.device import Action, Move, Rotate
from entlink.model.physics import Calibration, werner_fidelity
from entlink.model.time import MS, NEVER
from entlink.simulator import werner
from entlink.simulator.parcels import Parcel, Place
from entlink.simulator.truth import TruthWriter
from entlink.simulator.werner import Frame, Vector

Timers = tuple[dict[int, int], dict[int, int]]
"""For each end, when it resets each half that it still has."""


class Half(Struct, array_like=True, omit_defaults=True, gc=False):
    ended_at: int | None = None
    frame: Frame | None = None
    found_along: Vector | None = None
    """Where its measurement left it pointing, in terms of the unrotated half."""
    moved_to: Place | None = None


class Pair(Struct, array_like=True, gc=False):
    """Kept, under its attempt time, until both halves have ended."""

    born: int
    """Its name in the truth record; 0 if the service never named it."""
    bell: int
    halves: tuple[Half, Half]
    fidelity: float | None = None
    """When it was new, if that was not the calibration's."""
    decay_ms: float | None = None
    """That of its own calibration, if the link has had another since."""


class Memory:
    def __init__(
        self,
        calibration: Calibration,
        pairs: dict[int, Pair],
        timers: Timers,
        random: Random,
        truth: TruthWriter,
    ) -> None:
        self.pairs = pairs
        self.timers = timers
        self.unkept: Timers = {}, {}
        """The epoch's halves whose timers no command has set. Each is both key and value."""
        self.next_reset = 0
        """No timer runs out before this. Call `reset_due` before anything later happens."""
        self.changed = False
        """Set on each change, for whoever saves the pairs."""
        self.is_pressing = False
        """Set unless the changes can wait until some datagram shows them."""
        self._calibration = calibration
        self._random = random
        self._truth = truth
        for at, pair in pairs.items():
            for half, timer in zip(pair.halves, timers, strict=True):
                if half.ended_at is None:
                    timer.setdefault(at, NEVER)

    def add(self, pairs: dict[int, Pair], resets: dict[int, int]) -> None:
        self.pairs |= pairs
        halves = {at: at for at in resets}
        for end in (0, 1):
            self.timers[end].update(resets)
            self.unkept[end].update(halves)
        self.next_reset = min(self.next_reset, *resets.values())
        self.changed = True

    def keep(self, end: int, halves: list[int], until: int) -> None:
        timer, unkept = self.timers[end], self.unkept[end]
        for at in halves:
            if at in timer:
                timer[at] = until
                unkept.pop(at, None)
        self.next_reset = min(self.next_reset, until)
        self.changed = self.is_pressing = True

    def begin(self, end: int, keep: list[int], by: int) -> None:
        timer = self.timers[end]
        self.keep(end, [at for at in timer.keys() - keep if timer[at] > by], by)
        self.unkept[end].clear()

    def last_reset(self, until: int) -> int:
        if until < self.next_reset:
            return 0
        lead, follower = self.timers
        return max(filter(until.__ge__, [0, *lead.values(), *follower.values()]))

    def reset_due(self, now: int) -> None:
        lead, follower = self.timers
        while (soonest := min([NEVER, *lead.values(), *follower.values()])) <= now:
            for end, timer in enumerate(self.timers):
                self.release(end, [at for at in timer if timer[at] == soonest], False, soonest)
        self.next_reset = soonest

    def release(self, end: int, halves: list[int], by_application: bool, now: int) -> None:
        pairs, timer, other, named = self.pairs, self.timers[end], self.timers[1 - end], []
        unkept = self.unkept[end]
        for at in halves:
            if timer.pop(at, 0):
                unkept.pop(at, None)
                pair = pairs[at] if at in other else pairs.pop(at)
                pair.halves[end].ended_at = now
                if pair.born:
                    named.append(pair.born)
        self.changed = True
        if not pairs:
            self.next_reset = NEVER
        if named:
            self._truth.halves_ended(end, named, by_application, now)
            self.is_pressing |= not by_application  # It may break a promise, so the audit needs it.

    def correct(self, end: int, half: int, pauli: int) -> None:
        if half in self.timers[end]:
            self.pairs[half].bell ^= pauli & 3
            self.changed = True

    def act(self, end: int, action: Action, now: int) -> int | Parcel | None:
        """Returns the bit, 0 for a rotation, or None if the half is gone or an angle is no number.

        A half that is moved leaves in a parcel. So does one that is measured after its partner has.
        """
        if action.half not in self.timers[end]:
            return None
        halves = self.pairs[action.half].halves
        half = halves[end]
        if isinstance(action, Move):
            half.moved_to = action.run, action.slot
            return self._leave(end, action.half, now)
        frame = half.frame or werner.UNROTATED
        if isinstance(action, Rotate):
            if not math.isfinite(action.angle):
                return None
            half.frame = werner.rotated(frame, action.axis, action.angle)
            self.changed = True
            return 0
        if not werner.is_axis(action.basis):
            return None
        if halves[1 - end].moved_to:
            return self._leave(end, action.half, now)
        x, y, z = axis = werner.axis_of(action.basis, frame)
        bit = int(self._random.random() >= self._chance_of_zero(action.half, end, axis, now))
        half.found_along = (-x, -y, -z) if bit else axis
        self._truth.half_measured(end, self.pairs[action.half].born, bit, now)
        self.release(end, [action.half], True, now)
        return bit

    def _leave(self, end: int, at: int, now: int) -> Parcel:
        """Only the lead corrects the label, so its parcel carries that, unless it has none."""
        pair, link = self.pairs[at], self._calibration
        own, other = pair.halves[end], pair.halves[1 - end]
        pauli, stored_ns = 0 if end else pair.bell, now - at
        name, fresh = own.moved_to, werner.visibility(pair.fidelity or link.fidelity)
        if other.moved_to:
            name, fresh = other.moved_to, 1.0
        elif other.ended_at is not None:
            name, pauli, stored_ns = None, pair.bell, stored_ns + other.ended_at - at
            fresh *= other.found_along is not None
        decayed = fresh * math.exp(-stored_ns / (2 * (pair.decay_ms or link.decay_ms) * MS))
        parcel = Parcel(name, other.found_along, pauli, own.frame, decayed)
        self.release(end, [at], True, now)
        return parcel

    def _chance_of_zero(self, at: int, end: int, axis: Vector, now: int) -> float:
        """Decay commutes with rotations, so all of it can be applied at the second measurement."""
        pair = self.pairs[at]
        partner = pair.halves[1 - end]
        if partner.ended_at is None or partner.found_along is None:
            return 0.5
        mean_age_ns = ((now - at) + (partner.ended_at - at)) / 2
        link = self._calibration
        fresh, decay_ms = pair.fidelity or link.fidelity, pair.decay_ms or link.decay_ms
        fidelity = werner_fidelity(fresh, decay_ms, mean_age_ns)
        return werner.agreement(pair.bell, werner.visibility(fidelity), partner.found_along, axis)
