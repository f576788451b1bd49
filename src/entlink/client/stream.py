"""One order's pairs on their way from the node to the application.

Three cursors move along the positions: `acknowledged <= reported <= seen`.
"""

from math import exp
from operator import attrgetter
from typing import Any, Literal

from msgspec import Struct

from entlink.client.blocks import DECAY_PER_NS, Block, MeasuredBlock, StoredBlock
from entlink.client.errors import ProtocolError
from entlink.model.names import pair_id, split_pair_id
from entlink.model.orders import Lost, Terms
from entlink.model.physics import Basis
from entlink.model.runs import Runs, count_between, reaching, union
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire

Pairs = wire.StoredPairs | wire.MeasuredPairs | wire.LostPairs
Arrival = Literal["new", "repeated", "early"]

_COLUMNS = {
    wire.StoredPairs: attrgetter("seqs", "bells", "born"),
    wire.MeasuredPairs: attrgetter("seqs", "bells", "bases", "outcomes"),
    wire.LostPairs: attrgetter("seqs", "bells"),
}


class Cursor(Struct, frozen=True):
    """A place in an order that can be resumed. Save it with the pairs before it."""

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
    period: wire.Count | None = None
    """Of a standing order: the first that the application has not had."""
    missed_at: int | None = None
    """When that period is missed, as a reading of `clock`."""
    opened: wire.Count = 0
    """Tells the order from others of its name."""
    void_in_doubt: tuple[Lost, ...] | None = None
    """Those runs of `void` that are in doubt. If the cursor does not say, they all are."""


class PairStream(Struct, eq=False, gc=False):
    at_requester: bool
    owner: str
    """This end, as `node/application`."""
    terms: Terms | None = None
    bases: tuple[Basis, ...] = ()
    seen: int = 0
    reported: int = 0
    acknowledged: int = 0
    lost: Runs = ()
    settled: int = 0
    """`lost` leaves out the runs that end before this position: the nodes count them."""
    waiting: list[Pairs] = []  # bounded by the node's window
    expires_at: int = NEVER
    """When the next pairs in line can no longer be handed over."""
    both_ends_restarted: bool = False
    """Whether both nodes have restarted, so that its pairs may differ from an older disk's."""
    last_seen: wire.Landmark | None = None
    _last_pair: tuple[str, int] = ("", 0)  # as prefix and number, which sort as its ID does

    @property
    def saved_lost(self) -> Runs:
        """The lost runs that an acknowledgement covers."""
        return self.lost and tuple(r for r in self.lost if r.position < self.acknowledged)

    def skip_to(
        self, position: int, lost: Runs, settled: int, last_seen: wire.Landmark | None
    ) -> None:
        """An earlier client of this application has dealt with the pairs before `position`."""
        if position > self.seen:
            self.waiting.clear()
            self.expires_at = NEVER
            self.seen = self.reported = self.acknowledged = position
            self.lost = union(self.lost, lost)
            self.last_seen = last_seen or self.last_seen
            passed = [run.last_pair for run in lost if run.end <= position]
            if last_seen and last_seen[0] < position:
                passed.append(last_seen[1])
            self._last_pair = max([self._last_pair, *filter(None, map(split_pair_id, passed))])
            self.settle(settled)

    def gap(self, order: str, start: int, now: int) -> Block:
        """The positions that were skipped from `start` on. The nodes no longer have their IDs."""
        count = self.reported - start
        in_doubt = count_between(self.lost, start, self.reported) < count
        return self.lost_block(order, start, now, in_doubt=in_doubt, skipped=count)

    def lost_block(
        self, order: str, position: int, now: int, pairs: Pairs | None = None, **fields: Any
    ) -> Block:
        """Without `pairs`, the block has no IDs."""
        prefix, seqs, bells = (pairs.prefix, pairs.seqs, pairs.bells) if pairs else ("", [], [])
        head = order, position, prefix, seqs, bells, now, True, self.at_requester
        if self.terms and self.terms.mode == "measure":
            return MeasuredBlock(*head, self.bases, [], [], **fields)
        return StoredBlock(*head, [], owner=self.owner, **fields)

    def settle(self, position: int) -> None:
        self.settled = max(self.settled, position)
        self.lost = reaching(self.lost, self.settled)

    def add(self, pairs: Pairs) -> Arrival:
        """Queue those of `pairs` that have not been seen."""
        columns = _COLUMNS[type(pairs)](pairs)
        count = len(pairs.seqs)
        for column in columns:
            if len(column) != count:
                raise ProtocolError(f"the node sent unequal columns for {pairs.order}")
        repeated = self.seen - pairs.position
        if repeated >= count:
            return "repeated"
        if repeated:
            if repeated < 0:
                return "early"
            pairs.position = self.seen
            for column in columns:
                del column[:repeated]
        if (pairs.prefix, pairs.seqs[0]) <= self._last_pair:
            return "repeated"  # Two old disks have given the order another past.
        self.seen += count - repeated
        self._last_pair = pairs.prefix, pairs.seqs[-1]
        # Old disks can change the past, and a grant of stored pairs can be closed anew.
        if self.both_ends_restarted or type(pairs) is wire.StoredPairs:
            self.last_seen = self.seen - 1, pair_id(*self._last_pair)
        if not self.waiting:
            self.expires_at = _expiry(pairs)
        self.waiting.append(pairs)
        return "new"

    def deliver(self, now: int) -> Block:
        """Hand over the next pairs in line, which must not have expired."""
        pairs = self._report_next()
        order, position, is_own = pairs.order, pairs.position, self.at_requester
        prefix, seqs, bells = pairs.prefix, pairs.seqs, pairs.bells
        if type(pairs) is wire.MeasuredPairs:
            self.bases = pairs.basis_set or self.bases
            return MeasuredBlock(
                order, position, prefix, seqs, bells, now, False, is_own,
                self.bases, pairs.bases, pairs.outcomes, pairs.fidelity,
            )  # fmt: skip
        assert type(pairs) is wire.StoredPairs and now < pairs.deliver_by
        self.acknowledged = self.reported
        least = 0 if self.terms is None else self.terms.min_at_delivery(pairs.decay_ms)
        bounds = _fidelities(pairs, now, least)
        return StoredBlock(
            order, position, prefix, seqs, bells, now, False, is_own,
            bounds, pairs.born, pairs.decay_ms, pairs.heralded, None, self.owner,
        )  # fmt: skip

    def lose(self, now: int) -> Block:
        """Report the next pairs in line as lost."""
        pairs = self.waiting[0]
        first, last = (pair_id(pairs.prefix, pairs.seqs[i]) for i in (0, -1))
        self.lost = union(self.lost, [Lost(pairs.position, len(pairs.seqs), first, last)])
        self._report_next()  # If this came first, an interrupt could count them as delivered.
        self.acknowledge(self.acknowledged)
        in_doubt = isinstance(pairs, wire.LostPairs) and pairs.in_doubt
        return self.lost_block(pairs.order, pairs.position, now, pairs, in_doubt=in_doubt)

    def acknowledge(self, through: int) -> None:
        """Move the saved cursor to `through`, and on over lost pairs, which need no saving."""
        through = max(through, self.acknowledged)
        for run in self.lost:
            if run.position <= through < run.end:
                through = run.end
        self.acknowledged = min(through, self.reported)

    def disown_unsaved(self) -> None:
        """Those that were handed over, and never will be saved, count as lost."""
        if count := self.reported - self.acknowledged:
            self.lost = union(self.lost, [Lost(self.acknowledged, count, "", "")])
            self.acknowledged = self.reported

    def mend(self) -> None:
        """Recompute all that depends on the waiting pairs, as an interrupt may have skipped it."""
        waiting, keeps = self.waiting, self.terms is not None and self.terms.mode == "keep"
        self.reported = waiting[0].position if waiting else self.seen
        self.expires_at = _expiry(waiting[0]) if waiting else NEVER
        self.acknowledge(self.reported if keeps else self.acknowledged)

    def _report_next(self) -> Pairs:
        pairs = self.waiting.pop(0)
        self.reported = pairs.position + len(pairs.seqs)
        self.expires_at = _expiry(self.waiting[0]) if self.waiting else NEVER
        return pairs


def _fidelities(pairs: wire.StoredPairs, now: int, least: float) -> list[float]:
    """`deliver_by` promises the least, and a pair's age may show more, as in `werner_fidelity`."""
    rate, fresh, now = DECAY_PER_NS / pairs.decay_ms, pairs.fidelity, max(now, *pairs.born)
    bounds: list[float] = []
    for born in pairs.born:
        if pairs.fidelities:  # `born` may have lost its start, as repeated.
            fresh = pairs.fidelities[len(bounds) - len(pairs.born)]
        bound = 0.25 + (fresh - 0.25) * exp(rate * (now - born))
        bounds.append(bound if bound > least else least)
    return bounds


def _expiry(pairs: Pairs) -> int:
    if type(pairs) is wire.StoredPairs:
        return pairs.deliver_by
    return 0 if type(pairs) is wire.LostPairs else NEVER
