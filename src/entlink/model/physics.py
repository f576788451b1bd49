"""What the service knows about its hardware."""

import math
import struct
from collections.abc import Iterator, Sequence
from enum import IntEnum
from hashlib import sha256

from msgspec import Struct
from msgspec.structs import astuple, replace

from entlink.model.time import MS, NEVER, SECOND

FIBRE_NS_PER_KM = 4_897
"""Light in silica at 1550 nm, whose group index is 1.468."""
MAX_LOSS = 0.75
"""With this loss of fidelity, nothing at all is claimed of a link's pairs."""


class Bell(IntEnum):
    """Bit 0 is a phase flip and bit 1 a bit flip, applied to Φ+."""

    PHI_PLUS = 0  # (|00> + |11>) / √2
    PHI_MINUS = 1  # (|00> − |11>) / √2
    PSI_PLUS = 2  # (|01> + |10>) / √2
    PSI_MINUS = 3  # (|01> − |10>) / √2


class Basis(Struct, frozen=True, forbid_unknown_fields=True):
    """A measurement axis on the Bloch sphere, in radians. Outcome 0 lies along it."""

    theta: float = 0.0
    phi: float = 0.0
    weight: float = 1.0
    """How often this basis is drawn, relative to the others in its set."""


Z = Basis()
X = Basis(math.pi / 2)
Y = Basis(math.pi / 2, math.pi / 2)


def can_be_drawn(bases: Sequence[Basis]) -> bool:
    weights = [basis.weight for basis in bases]
    return all(weight > 0 for weight in weights) and math.isfinite(sum(weights))


def werner_fidelity(fresh: float, decay_ms: float, age_ns: float) -> float:
    """The fidelity of a pair whose halves have both been stored for `age_ns`."""
    return 0.25 + (fresh - 0.25) * math.exp(-age_ns / (decay_ms * MS))


LIMITS: dict[str, tuple[float, float]] = {
    "qubits": (1, 1024),
    "emitters": (1, 1024),
    "km": (0, 1000),
    "attempt_hz": (1e-3, 1e12),
    "success_prob": (1e-12, 1),
    "fidelity": (0.25, 1),
    "decay_ms": (1e-3, 1e12),
}
"""The least and the most of each value of a calibration. Beyond `km`, the chances are not true."""
MAX_PAIRS_PER_S = 200_000
"""A node could not keep up with a faster link, and would fail the orders that it had admitted."""
STALE_DECAYS = 0.5
"""A pair past this part of the decay time is of little use, to an application or as a test."""
OVERDUE = 0.8
"""Of the time for which test pairs vouch. From then on samples are urgent, and short."""
LEAST_TUNED_FIDELITY = 0.501
"""A tunable link's new pairs stay entangled."""
_QUICK_PAIRS_PER_S = 200
_ROUNDING = 1e-9


class Calibration(Struct, frozen=True, omit_defaults=True):
    """One link's hardware. Where it is tunable, these are its values at the setting 1."""

    qubits: int
    emitters: int
    km: float
    attempt_hz: float
    success_prob: float
    fidelity: float
    decay_ms: float
    best_fidelity: float | None = None
    """Of a tunable link: what a new pair's fidelity tends to as the setting falls to 0."""

    @property
    def name(self) -> int:
        """A digest, by which a link's parts compare their calibrations."""
        values = [value or 0 for value in astuple(self)]
        return int.from_bytes(sha256(struct.pack(f"!{len(values)}d", *values)).digest()[:8])

    @property
    def emitter_rate(self) -> float:
        """Pairs a second from one attempting emitter. It never rounds to 0."""
        return max(self.attempt_hz * self.success_prob, 1e-15)

    @property
    def herald_delay_ns(self) -> int:
        """A photon travels to the midpoint, and the news travels back."""
        return round(self.km * FIBRE_NS_PER_KM)

    def objections(self) -> Iterator[tuple[str, str]]:
        """Each value that cannot be served, with the rest of a sentence that names the limit."""
        wrong = {
            field: f"is not between {low:g} and {high:g}"
            for field, (low, high) in LIMITS.items()
            if not low <= getattr(self, field) <= high
        }
        yield from wrong.items()
        if wrong:
            return
        if self.best_fidelity is not None:
            if not self.fidelity <= self.best_fidelity <= 1:
                yield "best_fidelity", f"is not between the link's fidelity {self.fidelity:g} and 1"
            if self.fidelity <= 0.5:
                yield "fidelity", "is not above 0.5, as a tunable link's must be"
        if self.emitters > self.qubits:
            yield "emitters", f"is more than the link's {self.qubits} qubits"
        elif (rate := self.emitters * self.emitter_rate) > MAX_PAIRS_PER_S:
            yield (
                "success_prob",
                f"makes {rate:,.0f} pairs a second, of at most {MAX_PAIRS_PER_S:,}",
            )

    def life_ns(self, min_fidelity: float) -> int:
        """How long a stored pair stays at or above `min_fidelity`; negative if it never is."""
        if min_fidelity > self.fidelity:
            return -1
        if min_fidelity <= 0.25:
            return NEVER
        decays = math.log((self.fidelity - 0.25) / (min_fidelity - 0.25))
        return min(int(self.decay_ms * MS * decays), NEVER)

    def reaches(self, min_fidelity: float) -> bool:
        """Whether a new pair can be that good, at any setting."""
        if self.best_fidelity is None:
            return min_fidelity <= self.fidelity
        return self.highest_setting(min_fidelity) > 0

    def fresh(self, setting: float) -> float:
        """The fidelity of a new pair."""
        if (best := self.best_fidelity) is None:
            return self.fidelity
        return max(best - setting * (best - self.fidelity), 0.25)

    def at(self, setting: float) -> "Calibration":
        """The fixed link that this one is while it runs at a setting."""
        if self.best_fidelity is None:
            return self
        chance, fidelity = self.success_prob * setting, self.fresh(setting)
        return replace(self, success_prob=chance, fidelity=fidelity, best_fidelity=None)

    def highest_setting(self, min_fidelity: float, life_ns: float = 0) -> float:
        """The fastest whose pairs stay that good for `life_ns`, or 0. A fixed link has only 1."""
        if (best := self.best_fidelity) is None:
            return 1.0
        growth = math.exp(min(life_ns / (self.decay_ms * MS), 700))
        fresh = max(0.25 + (min_fidelity - 0.25) * growth + _ROUNDING, LEAST_TUNED_FIDELITY)
        fastest = min(1 / self.success_prob, MAX_PAIRS_PER_S / self.emitters / self.emitter_rate)
        cost = best - self.fidelity
        return 0.0 if best <= fresh else min((best - fresh) / cost if cost else fastest, fastest)

    @property
    def vouching_ns(self) -> int:
        """For how long test pairs vouch for the fidelity. A slower link needs longer for them."""
        slowness = max(_QUICK_PAIRS_PER_S / (self.emitters * self.emitter_rate), 1)
        return int(min(145 * SECOND * slowness, NEVER / 8))

    def lowered(self, fidelity_loss: float) -> "Calibration":
        """With new pairs that much worse, at every setting.

        If nothing is claimed of them, no setting is better than another, so the link is fixed.
        """
        if not fidelity_loss:
            return self
        if (best := self.best_fidelity) is None or fidelity_loss >= MAX_LOSS:
            fidelity = max(self.fidelity - fidelity_loss, 0.25)
            return replace(self, fidelity=fidelity, best_fidelity=None)
        return replace(
            self, fidelity=self.fidelity - fidelity_loss, best_fidelity=best - fidelity_loss
        )


class Measurements(Struct, frozen=True):
    """What a station has seen of its link. Where that is tunable, they are for the setting 1."""

    pairs_per_s: float | None = None
    """The rate while all emitters attempt."""
    fidelity: float | None = None
    """The fidelity of a new pair."""
    test_pairs: int = 0
    """How many of the latest test pairs `fidelity` rests on."""
    fidelity_loss: float = 0.0
    """The link is served as if its new pairs were this much worse than calibrated."""


class Evidence(Struct, frozen=True, array_like=True):
    """What a station's test pairs have shown, for a later run of it to go on from."""

    tested_at: int
    """The test pairs since then rule out a marked fall. With none, it is the link's start."""
    samples: bytes = b""
    """Their sums, which only a station reads."""
    is_dated: bool = True
    """Whether the times in those are on the link's present clock."""
