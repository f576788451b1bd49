"""The physics of a link, written from docs/physics.md and not from the service's own model."""

import math

from msgspec import Struct, structs

MS = 1_000_000
SECOND = 1_000_000_000
MIXED = 0.25
"""The fidelity of a pair that has fully decayed, or lost a half."""
MAX_PAIRS_PER_S = 200_000


class LinkPhysics(Struct, frozen=True):
    qubits: int
    emitters: int
    attempt_hz: float
    success_prob: float
    fidelity: float
    decay_ms: float
    km: float = 0
    best_fidelity: float | None = None

    def at(self, setting: float) -> "LinkPhysics":
        """A tunable link, fixed at one setting."""
        if (best := self.best_fidelity) is None:
            return self
        return structs.replace(
            self,
            success_prob=min(self.success_prob * setting, 1),
            fidelity=best - setting * (best - self.fidelity),
            best_fidelity=None,
        )

    def setting_for(self, min_fidelity: float) -> float:
        """At which new pairs are just that good, but no more than the service need offer."""
        if (best := self.best_fidelity) is None:
            return 1.0
        most = min(1 / self.success_prob, MAX_PAIRS_PER_S / self.pairs_per_s)
        spare = best - max(min_fidelity, 0.51)
        return min(max(spare / max(best - self.fidelity, 1e-12), 0), most)

    @property
    def emitter_pairs_per_s(self) -> float:
        return max(self.attempt_hz * self.success_prob, 1e-15)

    @property
    def pairs_per_s(self) -> float:
        return min(self.qubits, self.emitters) * self.emitter_pairs_per_s

    def fidelity_at(self, age_ns: int) -> float:
        return MIXED + (self.fidelity - MIXED) * math.exp(-max(age_ns, 0) / (self.decay_ms * MS))

    def decayed(self, fidelity: float, ms: float) -> float:
        return MIXED + (fidelity - MIXED) * math.exp(-ms / self.decay_ms)

    def life_s(self, min_fidelity: float) -> float:
        """How long a new pair stays that good."""
        if min_fidelity >= self.fidelity:
            return 0
        if min_fidelity <= MIXED:
            return math.inf
        return self.decay_ms / 1000 * math.log((self.fidelity - MIXED) / (min_fidelity - MIXED))


def link_between(a: str, b: str) -> str:
    return f"{a}:{b}" if a < b else f"{b}:{a}"
