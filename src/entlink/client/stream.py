"""One order's pairs on their way from the node to the application.

Three cursors move along the positions: `acknowledged <= reported <= seen`.
"""

from bisect import bisect_left
from typing import Literal

from msgspec import Struct

from entlink.client.blocks import Block, MeasuredBlock, StoredBlock
from entlink.client.errors import ProtocolError
from entlink.model.names import pair_id
from entlink.model.orders import Lost, Terms
from entlink.model.physics import Basis, werner_fidelity
from entlink.model.runs import Runs, reaching, room_in, union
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
    last_seen: wire.Landmark | None = None
    """By this a node can tell that old disks have changed the order's past."""
    settled: wire.Count = 0
    """`lost` leaves out the runs that end before this position."""
    void: tuple[Lost, ...] = ()
    """The voids that the application has not taken. The nodes may forget them once it is saved."""


class PairStream:
    __slots__ = (
        "_at_requester", "_before_given_up", "_last_pair", "acknowledged", "bases", "doubted",
        "expires_at", "last_seen", "lost", "reported", "seen", "settled", "terms", "waiting",
    )  # fmt: skip

    def __init__(self, at_requester: bool) -> None:
        self.terms: Terms | None = None
        self.bases: tuple[Basis, ...] = ()
        self.seen = self.reported = self.acknowledged = 0
        self.lost: Runs = ()
        self.settled = 0
        """`lost` leaves out the runs that end before this position: the nodes count them."""
        self.waiting: list[Pairs] = []  # bounded by the node's window
        self.expires_at = NEVER
        """When the next pairs in line can no longer be handed over."""
        self.doubted = False
        """Whether both nodes have restarted, so that its pairs may differ from an older disk's."""
        self.last_seen: wire.Landmark | None = None
        self._last_pair = ("", 0)  # as prefix and number, which sort as its ID does
        self._at_requester = at_requester
        self._before_given_up: list[Lost] = []
        """For each block that was given up and is not yet saved, the run that it then joined."""

    @property
    def saved_lost(self) -> Runs:
        """The lost runs that an acknowledgement covers."""
        runs = self.lost and tuple(r for r in self.lost if r.position < self.acknowledged)
        if runs and runs[-1].end > self.acknowledged and self._before_given_up:
            return *runs[:-1], self._before_given_up[0]
        return runs

    @property
    def has_given_up(self) -> bool:
        """Whether there are lost blocks that the application must acknowledge itself."""
        return bool(self._before_given_up)

    def skip_to(self, position: int, lost: Runs, settled: int) -> None:
        """An earlier client of this application has dealt with the pairs before `position`."""
        if position > self.seen:
            self.waiting.clear()
            self._before_given_up.clear()
            self.expires_at = NEVER
            self.seen = self.reported = self.acknowledged = position
            self.lost = union(self.lost, lost)
            self.settle(settled)

    def settle(self, position: int) -> None:
        self.settled = max(self.settled, position)
        self.lost = reaching(self.lost, self.settled)

    def starts_over(self, pairs: Pairs) -> bool:
        """Whether these are of a later order with the same name: pair IDs only increase."""
        old_place = pairs.position < max(self.seen, 1)
        return old_place and (pairs.prefix, pairs.seqs[0]) > self._last_pair

    def add(self, pairs: Pairs) -> Arrival:
        """Queue those of `pairs` that have not been seen."""
        columns = _COLUMNS[type(pairs)]
        count = len(pairs.seqs)
        for column in columns:
            if len(getattr(pairs, column)) != count:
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
        self._last_pair = pairs.prefix, pairs.seqs[-1]
        if self.doubted:
            self.last_seen = self.seen - 1, pair_id(*self._last_pair)
        if not self.waiting:
            self.expires_at = _expiry(pairs)
        self.waiting.append(pairs)
        return "new"

    def deliver(self, now: int) -> Block:
        """Hand over the next pairs in line, which must not have expired."""
        if self.lost and self._must_give_up():
            self._before_given_up.append(self.lost[-1])
            return self.lose(now)
        pairs = self.waiting.pop(0)
        head = self._report(pairs, now, lost=False)
        if isinstance(pairs, wire.MeasuredPairs):
            return MeasuredBlock(*head, self.bases, pairs.bases, pairs.outcomes, pairs.fidelity)
        assert isinstance(pairs, wire.StoredPairs) and now < pairs.deliver_by
        self.acknowledged = self.reported
        # `deliver_by` promises the minimum, and a pair's age may show more.
        floor = self.terms.min_fidelity if self.terms else 0.0
        fresh, decay_ms, slow = pairs.fidelity, pairs.decay_ms, 1 + MAX_DRIFT
        bounds = []
        for born in pairs.born:
            bound = werner_fidelity(fresh, decay_ms, (now - born) * slow if now > born else 0)
            bounds.append(bound if bound > floor else floor)
        return StoredBlock(*head, bounds)

    def lose(self, now: int) -> Block:
        """Report the next pairs in line as lost."""
        pairs = self.waiting.pop(0)
        first, last = (pair_id(pairs.prefix, pairs.seqs[i]) for i in (0, -1))
        self.lost = union(self.lost, [Lost(pairs.position, len(pairs.seqs), first, last)])
        head = self._report(pairs, now, lost=True)
        self.acknowledge(self.acknowledged)
        in_doubt = isinstance(pairs, wire.LostPairs) and pairs.in_doubt
        if self.terms and self.terms.mode == "measure":
            return MeasuredBlock(*head, self.bases, [], [], in_doubt=in_doubt)
        return StoredBlock(*head, [], in_doubt=in_doubt)

    def acknowledge(self, through: int) -> None:
        """Move the saved cursor to `through`, and on over lost pairs, which need no saving.

        Those that were given up do: the node still has them, and a later client could take them.
        """
        through, limit = max(through, self.acknowledged), self.reported
        if unsaved := self._before_given_up:
            del unsaved[: bisect_left(unsaved, through, key=lambda run: run.end)]
            limit = unsaved[0].end if unsaved else limit
        for run in self.lost:
            if run.position <= through < run.end:
                through = run.end
        self.acknowledged = min(through, limit)

    def _must_give_up(self) -> bool:
        """While there is no room to list another lost run, good pairs join the last one.

        Waiting for room would not do: the nodes make it only as further blocks are saved.
        """
        is_measured = isinstance(self.waiting[0], wire.MeasuredPairs)
        return is_measured and room_in(self.lost) <= 0 and self.lost[-1].end == self.reported

    def _report(
        self, pairs: Pairs, now: int, *, lost: bool
    ) -> tuple[str, int, str, list[int], list[int], int, bool, bool]:
        self.reported = pairs.position + len(pairs.seqs)
        self.expires_at = _expiry(self.waiting[0]) if self.waiting else NEVER
        where = pairs.order, pairs.position, pairs.prefix
        return *where, pairs.seqs, pairs.bells, now, lost, self._at_requester


def _expiry(pairs: Pairs) -> int:
    if type(pairs) is wire.StoredPairs:
        return pairs.deliver_by
    return 0 if type(pairs) is wire.LostPairs else NEVER
