"""The register: all simulated processors' qubits, and the halves that are still in their links.

The first of a pair's parcels to arrive creates both qubits. The second claims the one that is left.
"""

import math
from collections import OrderedDict, defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from itertools import takewhile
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


_Mover = tuple[int, str]
"""A run of a node's processor, and an application."""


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
        self._wanted: dict[Hashable, set[Hashable]] = {}
        """It has the qubits of each program that waits for a state in use, longest wait first."""
        self._reserved: dict[Hashable, Reservation] = {}
        self._unclaimed = OrderedDict[Place, tuple[int, str, _Mover]]()
        """It has the time at which each pair was created, its ID and its mover, oldest first."""
        self._moved_by = defaultdict[_Mover, OrderedDict[Place, None]](OrderedDict)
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

    def take_turn(self, program: Hashable, qubits: Sequence[Hashable]) -> bool:
        """Returns whether a program may use these states now. If not, it keeps a place in line."""
        ahead = takewhile(lambda each: each is not program, self._wanted)
        if self.in_use.union(*(self._wanted[each] for each in ahead)).isdisjoint(qubits):
            self.leave_line(program)
            return True
        self._wanted[program] = {*qubits}
        return False

    def leave_line(self, program: Hashable) -> None:
        self._wanted.pop(program, None)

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

    def take(self, place: Place, sealed: bytes, pair_id: str, app: str, now: int) -> bool:
        """Returns whether the half is now in that place. If not, it is gone."""
        self.drop_unclaimed(now)
        parcel = unseal(sealed, self.parcel_secrets)
        if parcel is None or not self._find_half(place, parcel, pair_id, app, now):
            return False
        self.states.apply(place, gates.PAULIS[parcel.pauli])
        if parcel.frame:
            self.states.apply(place, gates.of_frame(parcel.frame))
        self.states.depolarise([place], 1 - parcel.visibility)
        return True

    def drop_unclaimed(self, now: int) -> None:
        """A full register drops the oldest of the application that has left the most."""
        unclaimed = self._unclaimed
        while unclaimed:
            (run, slot), (created_at, _, _) = next(iter(unclaimed.items()))
            if now < created_at + UNCLAIMED_NS:
                if len(unclaimed) < MAX_UNCLAIMED:
                    return
                most = max(self._moved_by.values(), key=len)
                run, slot = next(iter(most))
            self.states.measure(self._claim((run, slot)))
            if run in self._dropped_through:
                self._dropped_through[run] = max(self._dropped_through[run], slot)

    def _claim(self, pair: Place) -> _OtherHalf:
        _, pair_id, mover = self._unclaimed.pop(pair)
        del self._moved_by[mover][pair]
        if not self._moved_by[mover]:
            del self._moved_by[mover]
        self._unclaimed_by_id.pop(pair_id, None)
        return _OtherHalf(pair)

    def _find_half(self, place: Place, parcel: Parcel, pair_id: str, app: str, now: int) -> bool:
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
            self._unclaimed[parcel.pair] = now, pair_id, (place[0], app)
            self._moved_by[place[0], app][parcel.pair] = None
            self._unclaimed_by_id[pair_id] = _OtherHalf(parcel.pair)
        else:  # The other half may have been used, in a state that this register no longer has.
            return False
        return True
