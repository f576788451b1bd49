"""The register: all simulated processors' qubits, and the halves that are still in their links.

The first of a pair's parcels to arrive creates both qubits. The second claims the one that is left.
"""

import math
from collections import OrderedDict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from random import Random
from typing import NamedTuple, Self, cast

from entlink.model.orders import MAX_HOLD_MS
from entlink.model.physics import Basis
from entlink.model.time import MS, SECOND
from entlink.simulator.parcels import Parcel, Place, unseal
from entlink.simulator.processor import gates
from entlink.simulator.processor.states import Draw, States

MAX_UNCLAIMED = 1 << 16
UNCLAIMED_NS = 2 * MAX_HOLD_MS * MS
"""No link holds a half for this long."""
RESERVED_NS = 2 * SECOND
"""A node that runs has finished or given up a program's moves well before then."""


class _OtherHalf(NamedTuple):
    pair: Place


class Reservation(NamedTuple):
    """It keeps a program's states from growing between its check and its first step."""

    names: set[Hashable]
    """These are its places, and the pairs' IDs of the halves that it has yet to move."""
    until: int


class Register:
    """A processor's qubit is named by its `Place`."""

    def __init__(self, draw: Draw) -> None:
        self.states = States(draw)
        self.parcel_secrets: Mapping[str, tuple[bytes, ...]] = {}
        """They are listed by link."""
        self.in_use: set[Hashable] = set()
        """These are the qubits of programs that have begun, and have not ended."""
        self._reserved: dict[Hashable, Reservation] = {}
        self._unclaimed = OrderedDict[Place, tuple[int, str]]()
        """It has the time at which each pair was created, and its ID, oldest first."""
        self._unclaimed_by_id: dict[str, _OtherHalf] = {}
        self._nodes: dict[int, str] = {}
        """It has the node of each run that goes on."""
        self._dropped_through: dict[int, int] = {}
        """For each run that goes on, no pair with a higher slot has lost its unclaimed half."""

    @classmethod
    def seeded(cls, seed: bytes) -> Self:
        choices = Random(seed).choices
        return cls(lambda chances: choices(range(len(chances)), chances)[0])

    def begin(self, run: int, node: str) -> None:
        self._dropped_through[run], self._nodes[run] = 0, node

    def end(self, run: int) -> None:
        self._dropped_through.pop(run, None)
        self._nodes.pop(run, None)

    def rank(self, qubit: Hashable) -> tuple[bool, str, int]:
        """It sorts qubits by their nodes and slots, and then halves in links by their pairs."""
        if isinstance(qubit, _OtherHalf):
            return True, self._unclaimed[qubit.pair][1], 0
        run, slot = cast(Place, qubit)
        return False, self._nodes[run], slot

    def beside_half_of(self, pair_id: str) -> Sequence[Hashable]:
        """Returns the state of a half that is still in its link, if its partner has come here."""
        return self.states.beside(self._unclaimed_by_id.get(pair_id))

    def reserve(self, names: set[Hashable], now: int) -> Reservation:
        reservation = Reservation(names, now + RESERVED_NS)
        self._reserved |= dict.fromkeys(names, reservation)
        return reservation

    def cancel(self, reservation: Reservation) -> None:
        for name in reservation.names:
            if self._reserved.get(name) is reservation:
                del self._reserved[name]

    def is_reserved(self, names: Iterable[Hashable], own: Reservation | None, now: int) -> bool:
        """Returns whether another program has reserved any of these qubits or pairs."""
        keys = (self._unclaimed[n.pair][1] if isinstance(n, _OtherHalf) else n for n in names)
        found = filter(None, map(self._reserved.get, keys))
        return any(each is not own and now < each.until for each in found)

    def take(self, place: Place, sealed: bytes, pair_id: str, now: int) -> bool:
        """Returns whether the half is now in that place. If not, it is gone."""
        self.drop_unclaimed(now)
        parcel = unseal(sealed, self.parcel_secrets)
        if parcel is None or not self._find_half(place, parcel, pair_id, now):
            return False
        self.states.apply(place, gates.PAULIS[parcel.pauli])
        if parcel.frame:
            self.states.apply(place, gates.of_frame(parcel.frame))
        self.states.depolarise([place], 1 - parcel.visibility)
        return True

    def drop_unclaimed(self, now: int) -> None:
        unclaimed = self._unclaimed
        while unclaimed:
            (run, slot), (created_at, _) = next(iter(unclaimed.items()))
            if len(unclaimed) < MAX_UNCLAIMED and now < created_at + UNCLAIMED_NS:
                return
            self.states.measure(self._claim((run, slot)))
            if run in self._dropped_through:
                self._dropped_through[run] = max(self._dropped_through[run], slot)

    def _claim(self, pair: Place) -> _OtherHalf:
        _, pair_id = self._unclaimed.pop(pair)
        self._unclaimed_by_id.pop(pair_id, None)
        return _OtherHalf(pair)

    def _find_half(self, place: Place, parcel: Parcel, pair_id: str, now: int) -> bool:
        if parcel.pair is None:
            self.states.add(place)
            if parcel.partner_along:
                x, y, z = parcel.partner_along  # In Φ+, this half then points along (x, −y, z).
                along = Basis(math.atan2(math.hypot(x, y), z), math.atan2(-y, x))
                self.states.apply(place, gates.from_z(along))
            return True
        run, slot = parcel.pair
        if parcel.pair in self._unclaimed:
            self.states.rename(self._claim(parcel.pair), place)
        elif slot > self._dropped_through.get(run, slot):
            self.states.add_pair(place, _OtherHalf(parcel.pair))
            self._unclaimed[parcel.pair] = now, pair_id
            self._unclaimed_by_id[pair_id] = _OtherHalf(parcel.pair)
        else:  # The other half may have been used, in a state that this register no longer has.
            return False
        return True
