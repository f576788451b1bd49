"""Pairs as the application gets them: in blocks, whose columns cost nothing until they are read."""

from collections.abc import Iterator
from math import exp
from typing import TYPE_CHECKING, Any

from msgspec import Struct
from msgspec.structs import astuple

from entlink.client.frame import outcome_flips
from entlink.model.names import pair_ids
from entlink.model.physics import Basis, Bell
from entlink.model.time import MAX_DRIFT, MS
from entlink.system.clock import now_ns

if TYPE_CHECKING:
    from numpy.typing import NDArray

DECAY_PER_NS = -(1 + MAX_DRIFT) / MS
_BELLS = tuple(Bell)


class StoredPair(Struct, frozen=True, gc=False):
    """A handle to this end's qubit of a pair, unless `lost`."""

    id: str
    order: str
    position: int
    bell: Bell
    delivered_ns: int
    fidelity: float
    """A lower bound at `delivered_ns`; 0 if lost."""
    lost: bool
    at_requester: bool
    in_doubt: bool = False
    born_ns: int = 0
    """When it was made, or a little earlier."""
    decay_ms: float = 0.0
    owner: str = ""
    """`node/application` of the end that has the qubit. Only its clients accept the handle."""

    def age_ms(self, at_ns: int | None = None) -> float:
        """At a reading of `now_ns`, or now. It errs on the old side, and is 0 if lost."""
        return 0.0 if self.lost else ((now_ns() if at_ns is None else at_ns) - self.born_ns) / MS

    def fidelity_at(self, at_ns: int | None = None) -> float:
        """A lower bound at a reading of `now_ns`, or now, if both halves are still stored then."""
        if self.lost:
            return 0.0
        held_ns = max((now_ns() if at_ns is None else at_ns) - self.delivered_ns, 0)
        decayed = 0.25 + (self.fidelity - 0.25) * exp(DECAY_PER_NS * held_ns / self.decay_ms)
        return min(decayed, self.fidelity)


class MeasuredPair(Struct, frozen=True, gc=False):
    """This end's measurement of a pair. `basis` and `outcome` are None if it is `lost`."""

    id: str
    order: str
    position: int
    bell: Bell
    basis: Basis | None
    outcome: int | None
    lost: bool
    in_doubt: bool = False


class _Doubt(Struct, frozen=True, kw_only=True):
    in_doubt: bool = False
    """Of lost pairs: they may never have been made, or an earlier client may have had them."""
    skipped: int = 0
    """Of a lost block with no pairs: positions that another client has acknowledged."""


class Block(_Doubt, frozen=True):
    """Consecutive pairs of one order, all delivered or all `lost`."""

    order: str
    position: int
    prefix: str
    seqs: list[int]
    bells: list[int]
    at_ns: int
    """When they were delivered, or found to be lost."""
    lost: bool
    at_requester: bool

    def __len__(self) -> int:
        return len(self.seqs)

    @property
    def end(self) -> int:
        """The position after the last pair."""
        return self.position + len(self.seqs) + self.skipped

    @property
    def ids(self) -> list[str]:
        return pair_ids(self.prefix, self.seqs)


class StoredBlock(Block, frozen=True):
    fidelities: list[float]
    """Lower bounds at delivery; empty if lost."""
    born_ns: list[int] = []
    decay_ms: float = 0.0
    heralded_ns: int | None = None
    """With `use_within_ms`: when the station bound them, which is one instant at both ends."""
    period: int | None = None
    """Each period of a standing order has one block: its set, or a lost one with no pairs."""
    owner: str = ""
    """As in each of its pairs."""

    def __iter__(self) -> Iterator[StoredPair]:
        fidelities, births = self.fidelities or [0.0] * len(self), self.born_ns or [0] * len(self)
        order, at_ns, lost, at_requester = self.order, self.at_ns, self.lost, self.at_requester
        columns = zip(self.ids, self.bells, fidelities, births, strict=True)
        for position, (id_, bell, fidelity, born_ns) in enumerate(columns, self.position):
            yield StoredPair(
                id_,
                order,
                position,
                _BELLS[bell],
                at_ns,
                fidelity,
                lost,
                at_requester,
                self.in_doubt,
                born_ns,
                self.decay_ms,
                self.owner,
            )


class RoundPair(StoredPair, frozen=True):
    """A received group's pair. Its results wait for its round's outcome, in every client."""


class RoundBlock(StoredBlock, frozen=True):
    def __iter__(self) -> Iterator[StoredPair]:
        return (RoundPair(*astuple(pair)) for pair in super().__iter__())


class MeasuredBlock(Block, frozen=True):
    basis_set: tuple[Basis, ...]
    bases: list[int]
    """Indexes into `basis_set`; empty if lost."""
    outcomes: list[int]
    """The raw bits; empty if lost."""
    fidelity: float = 0.0
    """An estimate for the time of measurement, from the link's calibration; 0 if lost."""

    def __repr__(self) -> str:
        """Without the outcomes, which are secret and must not stray into a log."""
        kind = "lost" if self.lost else "measured"
        return f"<{len(self)} {kind} pairs of {self.order} from {self.position}>"

    def __iter__(self) -> Iterator[MeasuredPair]:
        order, lost = self.order, self.lost
        for index, id_ in enumerate(self.ids):
            basis = None if lost else self.basis_set[self.bases[index]]
            outcome = None if lost else self.outcomes[index]
            position, bell = self.position + index, _BELLS[self.bells[index]]
            yield MeasuredPair(id_, order, position, bell, basis, outcome, lost, self.in_doubt)

    def phi_plus_outcomes(self) -> list[int]:
        """The outcomes as if every pair had been Φ+. Both ends may call it; one is corrected.

        The requester's bases must lie along X, Y or Z. The receiver's may be at any angle.
        """
        if self.lost or not self.at_requester:
            return list(self.outcomes)
        flips = [outcome_flips(basis) for basis in self.basis_set]
        columns = zip(self.outcomes, self.bases, self.bells, strict=True)
        return [outcome ^ flips[basis][bell] for outcome, basis, bell in columns]

    def to_numpy(self, *, phi_plus: bool = False) -> "NDArray[Any]":
        """A structured array of position, seq, bell, basis and outcome; no rows if lost.

        With `phi_plus`, `outcome` is in the Φ+ frame. `bell` is always the raw label.
        """
        import numpy as np

        fields = {"position": "i8", "seq": "i8", "bell": "u1", "basis": "u1", "outcome": "u1"}
        rows = np.empty(len(self.outcomes), list(fields.items()))
        if not self.lost:
            rows["position"] = np.arange(self.position, self.end)
            rows["seq"] = self.seqs
            rows["bell"] = self.bells
            rows["basis"] = self.bases
            rows["outcome"] = self.phi_plus_outcomes() if phi_plus else self.outcomes
        return rows
