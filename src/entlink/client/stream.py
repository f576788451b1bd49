"""One order's pairs on their way from the node to the application.

Three cursors move along the positions: `acknowledged <= reported <= seen`.
"""

from typing import Literal

from msgspec import Struct

from entlink.client.blocks import Block, MeasuredBlock, StoredBlock
from entlink.client.errors import ProtocolError
from entlink.model.names import pair_id
from entlink.model.orders import Lost, Terms
from entlink.model.physics import Basis, werner_fidelity
from entlink.model.runs import Runs, union
from entlink.model.time import MAX_DRIFT, NEVER
from entlink.wire import client_messages as wire

Pairs = wire.StoredPairs | wire.MeasuredPairs | wire.LostPairs
Arrival = Literal["new", "repeated", "early"]

_COLUMNS: dict[type, tuple[str, ...]] = {
    wire.StoredPairs: ("seqs", "bells", "born"),
    wire.MeasuredPairs: ("seqs", "bells", "bases", "outcomes"),
    wire.LostPairs: ("seqs", "bells"),
}


class Cursor(Struct, frozen=True):
    """A place in a measured order. Save it with the pairs before it, to resume from there."""

    order: wire.OrderName
    peer: wire.Name
    through: wire.Count = 0
    lost: tuple[Lost, ...] = ()
    deadline: wire.Count | None = None
    """The requester's, as a reading of `clock`."""
    clock: str = ""
    """Names one boot of one machine."""


class PairStream:
    __slots__ = (
        "_at_requester", "_last_pair", "_waiting", "acknowledged", "bases", "lost", "reported",
        "seen", "terms",
    )  # fmt: skip

    def __init__(self, at_requester: bool) -> None:
        self.terms: Terms | None = None
        self.bases: tuple[Basis, ...] = ()
        self.seen = self.reported = self.acknowledged = 0
        self.lost: Runs = ()
        self._last_pair = ""
        self._at_requester = at_requester
        self._waiting: list[Pairs] = []  # bounded by the node's window

    @property
    def has_waiting(self) -> bool:
        return bool(self._waiting)

    @property
    def expires_at(self) -> int:
        """When the next pairs in line can no longer be handed over."""
        head = self._waiting[0] if self._waiting else None
        if isinstance(head, wire.StoredPairs):
            return head.deliver_by
        return 0 if isinstance(head, wire.LostPairs) else NEVER

    @property
    def saved_lost(self) -> Runs:
        """The lost runs that an acknowledgement covers. It never ends inside one."""
        return self.lost and tuple(r for r in self.lost if r.position < self.acknowledged)

    def skip_to(self, position: int, lost: Runs) -> None:
        """An earlier client of this application has dealt with the pairs before `position`."""
        if position > self.seen:
            self._waiting.clear()
            self.seen = self.reported = self.acknowledged = position
            self.lost = union(self.lost, lost)

    def starts_over(self, pairs: Pairs) -> bool:
        """Whether these are of a later order with the same name: pair IDs only increase."""
        old_place = pairs.position < max(self.seen, 1)
        return old_place and pair_id(pairs.prefix, pairs.seqs[0]) > self._last_pair

    def add(self, pairs: Pairs) -> Arrival:
        """Queue those of `pairs` that have not been seen."""
        columns = _COLUMNS[type(pairs)]
        count = len(pairs.seqs)
        if any(len(getattr(pairs, column)) != count for column in columns):
            raise ProtocolError(f"the node sent columns of unequal length for {pairs.order}")
        repeated = self.seen - pairs.position
        if repeated < 0:
            return "early"
        if repeated >= count:
            return "repeated"
        if repeated:
            pairs.position = self.seen
            for column in columns:
                del getattr(pairs, column)[:repeated]
        self.seen += count - repeated
        self._last_pair = pair_id(pairs.prefix, pairs.seqs[-1])
        self._waiting.append(pairs)
        return "new"

    def deliver(self, now: int) -> Block:
        """Hand over the next pairs in line, which must not have expired."""
        pairs = self._waiting.pop(0)
        head = self._report(pairs, now, lost=False)
        if isinstance(pairs, wire.MeasuredPairs):
            return MeasuredBlock(*head, self.bases, pairs.bases, pairs.outcomes)
        assert isinstance(pairs, wire.StoredPairs) and now < pairs.deliver_by
        self.acknowledged = self.reported
        # `deliver_by` promises the minimum, and a pair's age may show more.
        floor = self.terms.min_fidelity if self.terms else 0.0
        fresh, decay_ms, slow = pairs.fidelity, pairs.decay_ms, 1 + MAX_DRIFT
        bounds = [werner_fidelity(fresh, decay_ms, max(now - t, 0) * slow) for t in pairs.born]
        return StoredBlock(*head, [max(bound, floor) for bound in bounds])

    def lose(self, now: int) -> Block:
        """Give up the next pairs in line."""
        pairs = self._waiting.pop(0)
        first, last = (pair_id(pairs.prefix, pairs.seqs[i]) for i in (0, -1))
        self.lost = union(self.lost, [Lost(pairs.position, len(pairs.seqs), first, last)])
        head = self._report(pairs, now, lost=True)
        self.acknowledge(self.acknowledged)
        if self.terms and self.terms.mode == "measure":
            return MeasuredBlock(*head, self.bases, [], [])
        return StoredBlock(*head, [])

    def acknowledge(self, through: int) -> None:
        """Move the saved cursor to `through`, and on over lost pairs, which need no saving."""
        through = max(through, self.acknowledged)
        for run in self.lost:
            if run.position <= through < run.end:
                through = run.end
        self.acknowledged = min(through, self.reported)

    def _report(
        self, pairs: Pairs, now: int, *, lost: bool
    ) -> tuple[str, int, str, list[int], list[int], int, bool, bool]:
        self.reported = pairs.position + len(pairs.seqs)
        where = pairs.order, pairs.position, pairs.prefix
        return *where, pairs.seqs, pairs.bells, now, lost, self._at_requester
