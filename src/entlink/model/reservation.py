"""What a link has set aside for an admitted order. The order's record keeps it on both disks.

    held -> vacated -> lapsed, and from either of those back to held

Every later admission has allowed for each order whose place is held. So after a restart the lead
puts all of those back as they were, and judges none of them again.
"""

import math
from enum import IntEnum
from functools import lru_cache
from itertools import chain, repeat

from msgspec import Struct

from entlink.model.delays import Delay, Delays, Stalls

_STEPS_AN_OCTAVE = 6
"""Every `coarse` delay is one of these steps, and any other is within 6% of one."""


class Place(IntEnum):
    """Whether an order still has its place in the link's queue."""

    HELD = 0
    VACATED = 1
    """Its readers left or stalled. When they return, it goes where it harms no other order."""
    LAPSED = 2
    """Another order was judged while it was vacated, and may have been promised its qubits."""


class Reservation(Struct, frozen=True, array_like=True):
    """With the link's calibration, rate and fidelity, this decides how the order is served.

    It is kept small, because the channel repeats only short messages against loss.
    """

    packed_delays: bytes
    """The delays that the order was admitted with, as `pack` gives them."""
    reserve_percent: int
    """How much of the link was then kept for newcomers. A later increase does not apply."""
    worth: int
    """How much a missed hand-over counts if the order is restored, which decides its margin."""
    behind_ns: int = 0
    """It is queued as if its deadline were this much later. Unlike a rank, this suits any clock."""
    keep_percent: int = 0
    """How much of its time a queued order's chance leaves to newcomers."""
    held: int = 0
    """The qubits that others held for long when it was queued, which decide its ration."""
    place: Place = Place.HELD
    part: float | None = None
    """The part of the link's time that a long measured order has booked, if that is known."""
    is_in_window: bool = False
    """Whether it was admitted into the window that it names."""
    max_share: float | None = None
    """The operator's limit that it was admitted under, if there was one."""

    @property
    def delays(self) -> Delays:
        return _unpack(self.packed_delays)

    def reserve_within(self, present: float) -> float:
        """The reserve that the order must leave, if the link's is now `present`."""
        return min(present, self.reserve_percent / 100)


@lru_cache(maxsize=64)
def pack(delays: Delays) -> bytes:
    """One byte for each number, without the zeros at the end. No restart spares a short order."""
    delays = delays._replace(opening=Delay(), closing=Delay(), stalls=Stalls())
    numbers = [n for each in delays for n in (each if isinstance(each, tuple) else [each])]
    steps = [min(round(_STEPS_AN_OCTAVE * math.log2(n)) + 1, 255) if n else 0 for n in numbers]
    return bytes(steps).rstrip(b"\0")


@lru_cache(maxsize=64)
def _unpack(packed: bytes) -> Delays:
    steps = chain(packed, repeat(0))
    numbers = (step and int(2 ** ((step - 1) / _STEPS_AN_OCTAVE)) for step in steps)
    return Delays._make(
        type(each)(next(numbers), next(numbers))
        if isinstance(each, tuple)
        else type(each)(next(numbers))
        for each in Delays()
    )
