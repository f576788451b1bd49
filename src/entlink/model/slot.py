"""How the station and the devices are to serve a stored order. Times are on the link's clock."""

import math
from typing import Self

from msgspec import Struct

from entlink.model.cadence import Cadence
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER

HANDOVER_LIMIT_NS = 200 * MS
"""Pairs are handed over within this time of being bound, however long they would last."""


class Ramp(Struct, frozen=True, array_like=True):
    """The settings at which a tunable link's devices store pairs.

    They attempt at `first`. If `last` is higher, a success opens a round, in which the setting
    rises in a straight line. All its halves have the timer of its first one.
    """

    first: float
    last: float
    rise_ns: int = 0
    """A round ends after this long, at the setting `last`,"""
    pairs: int = 1
    """or with this many successes."""


class Handicap(Struct, frozen=True, array_like=True):
    """A pair from a higher setting than `setting` starts as poor as an older one from that."""

    setting: float
    cost: float
    """The part of a new pair's fidelity above 1/4 that each unit of the setting takes."""
    decay_ns: float

    @classmethod
    def on(cls, link: Calibration, setting: float) -> Self:
        cost = ((link.best_fidelity or link.fidelity) - link.fidelity) / max(
            link.fresh(setting) - 0.25, 1e-9
        )
        return cls(setting, cost, link.decay_ms * MS)

    def age_ns(self, setting: float) -> int:
        left = 1 - max(setting - self.setting, 0) * self.cost
        return math.ceil(-self.decay_ns * math.log(left)) if left > 0 else NEVER


class Warmth(Struct, frozen=True, array_like=True):
    """How an idle memory goes on filling. With no cut-off, it does not."""

    cutoff_ns: int = 0
    ramp: Ramp | None = None


class Recipe(Struct, frozen=True, array_like=True, omit_defaults=True):
    """How pairs are gathered. Orders of one shape share it."""

    life_ns: int
    """A pair is handed over before this age."""
    margin_ns: int
    """It is bound only with this much of that life left."""
    grace_ns: int
    """The devices reset it this long after its life, unless they have been told to keep it."""
    batch: int
    """Bind once this many pairs are usable,"""
    patience_ns: int
    """or once one is this old."""
    fresh_ns: int
    """With pairs to spare, those past this age are passed over. Otherwise the oldest go first."""
    keeps_warm: bool = True
    """Whether the memory then goes on filling, for the next order."""
    ramp: Ramp | None = None
    handicap: Handicap | None = None
    """On a tunable link. The ages above include it."""
    empties: bool = False
    """Whether the station drops every half so far, when the grant's turn comes.

    It does not if they include the whole of a set that need not be fresh.
    """

    @property
    def cutoff_ns(self) -> int:
        return self.life_ns + self.grace_ns

    @property
    def warmth(self) -> Warmth:
        return Warmth(self.life_ns + self.grace_ns, self.ramp) if self.keeps_warm else Warmth()


class Slot(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One grant's place in the link's queue."""

    rank: int
    """The lowest is served first."""
    expires: int
    """Nothing is bound from this time on."""
    recipe: Recipe
    discards: bool = False
    """If it fails while first in line, the halves so far do not pass to the next."""
    cadence: Cadence | None = None
    """A standing order, or a set that names its start, has its rank only during its turns."""
    lingers_ns: int = 0
    """If no grant follows, the devices go on storing for this long before they serve bookings."""
    way_ns: int = 0
    """Any herald takes about this long, so no order can use halves with less of their life left."""
