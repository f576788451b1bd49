"""How the station and the devices are to serve a stored order. Times are on the link's clock."""

from msgspec import Struct

from entlink.model.time import MS

HANDOVER_LIMIT_NS = 200 * MS
"""Pairs are handed over within this time of being bound, however long they would last."""


class Recipe(Struct, frozen=True, array_like=True):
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

    @property
    def cutoff_ns(self) -> int:
        return self.life_ns + self.grace_ns

    @property
    def idle_cutoff_ns(self) -> int:
        return self.cutoff_ns * self.keeps_warm


class Slot(Struct, frozen=True, array_like=True):
    """One grant's place in the link's queue."""

    rank: int
    """The lowest is served first."""
    expires: int
    """Nothing is bound from this time on."""
    recipe: Recipe
    toll: int = 0
    """Long measured orders get this many pairs first."""
