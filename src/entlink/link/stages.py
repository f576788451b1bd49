"""The stages of an order, and what a node may report about its outcome in each.

    PROPOSED -> ACKNOWLEDGED -> SEALED or FAILED -> DECIDED -> ARCHIVED

An order's outcome is the *verdict* of its holder, the client that placed it or took it over. That
client has the deadline on its own clock, and may give its verdict at any stage. A node gives one
only in place of a holder that cannot, and then only one that the holder cannot have contradicted.

Which verdict that is depends on the order's `Stage`, and on the `Trust` that its record deserves.
`_TABLE` has every combination, `verdict_without_holder` reads it, and `report` says what a client
is then told. An order with no verdict is `running`, unless the node `cannot_tell` even that.

Everything here is a pure function. `node/service/verdicts.py` decides how long a holder is waited
for, and `link/removal.py` does so at a receiver's end whose peer has left the network.
"""

from enum import Enum, IntEnum, auto

from msgspec.structs import replace

from entlink.link.history import deadlines
from entlink.link.order import LinkOrder
from entlink.model.limits import SILENT_HOLDER_NS
from entlink.model.orders import Reason
from entlink.model.time import NEVER, SECOND
from entlink.wire.client_messages import State
from entlink.wire.clock import RemoteClock
from entlink.wire.records import BOTH_SIDES, RECEIVER, REQUESTER, Record, RecordedVerdict

OVERDUE_NS = 5 * SECOND
"""Unless a fault holds it up, an order has a verdict within this time after its deadline."""


class Stage(Enum):
    PROPOSED = auto()
    """The lead has admitted the order, but one end may lack it. It can still be refused."""
    ACKNOWLEDGED = auto()
    """Both ends have the order, both disks have it or its ticket, and the link makes its pairs."""
    SEALED = auto()
    """The order needs no more pairs. Only its holder knows whether they all came in time."""
    FAILED = auto()
    """The nodes have stopped the order short, for example at its deadline or for a cancel."""
    DECIDED = auto()
    """The order is `fulfilled` or `failed` for good. `unconfirmed` does not decide an order."""
    ARCHIVED = auto()
    """The order has left memory for the archive. Late news of it opens it again."""


class Trust(IntEnum):
    """Whether the record is the order's whole past. Trust only ever falls."""

    LIVE = 0
    """One end has kept running since the order was admitted, so nothing safe has been lost."""
    RESTARTED = 1
    """No running end vouches for the record. Old disks may have lost the order's real ending."""
    RESTORED = 2
    """Both disks are known to be old, as the operator restored them or they came back empty."""


class Knowledge(Enum):
    """What a node can tell about the outcome by itself."""

    NONE_YET = auto()
    """The order has no outcome yet. It runs on, and the nodes may fail it."""
    MUST_END = auto()
    """The order may have ended in any way, so the nodes stop it. Its saved pairs can be read."""
    HOLDER_ONLY = auto()
    """The order may be fulfilled or failed, and the node does not guess."""
    FAILURE = auto()
    """The holder can only say `failed`, so the node may say that for it."""
    FAILURE_IF_SHOWN = auto()
    """The order may have been fulfilled on disks that are lost, until a witness rules that out."""
    RECORDED = auto()
    """The record has the last word."""


PROPOSED, ACKNOWLEDGED, SEALED, FAILED, DECIDED, ARCHIVED = Stage
NONE_YET, MUST_END, HOLDER_ONLY, FAILURE, FAILURE_IF_SHOWN, RECORDED = Knowledge

# fmt: off
_TABLE = {
    #              LIVE         RESTARTED         RESTORED
    PROPOSED:     (NONE_YET,    NONE_YET,         MUST_END),
    ACKNOWLEDGED: (NONE_YET,    NONE_YET,         MUST_END),
    SEALED:       (HOLDER_ONLY, HOLDER_ONLY,      HOLDER_ONLY),
    FAILED:       (FAILURE,     FAILURE_IF_SHOWN, FAILURE_IF_SHOWN),
    DECIDED:      (RECORDED,    RECORDED,         RECORDED),
    ARCHIVED:     (RECORDED,    RECORDED,         RECORDED),
}
# fmt: on


def stage_of(record: Record, safe_stamp: int = NEVER, *, is_open: bool = True) -> Stage:
    """With the defaults, this goes by the record alone. `Replica.stage` supplies the rest."""
    if not is_open:
        return ARCHIVED
    if record.verdict and record.verdict.state != "unconfirmed":
        return DECIDED
    if record.ended:
        return FAILED if record.failure else SEALED
    return PROPOSED if record.opened > safe_stamp else ACKNOWLEDGED


def trust_in(record: Record) -> Trust:
    if record.notes.restored == BOTH_SIDES:
        return Trust.RESTORED
    return Trust.RESTARTED if record.both_ends_restarted else Trust.LIVE


def distrusted(record: Record, trust: Trust) -> Record:
    """Lower the record's trust to this, unless it has failed and has its verdict."""
    if record.failure and record.verdict:
        return record
    notes = replace(record.notes, restored=BOTH_SIDES) if trust is Trust.RESTORED else record.notes
    return replace(record, both_ends_restarted=True, were_stops_planned=False, notes=notes)


def knowledge(order: LinkOrder) -> Knowledge:
    """The order's entry in `_TABLE`, given any proof that `link/old_disks.py` has collected.

    At the receiver's end, only a standing order's timetable is proof that the order was not
    fulfilled. That end's disk may have forgotten a client that had the remaining pairs.
    """
    known = _TABLE[stage_of(order.record)][trust_in(order.record)]
    is_shown = order.seen_unfulfilled and (order.side == REQUESTER or order.standing)
    return FAILURE if known is FAILURE_IF_SHOWN and is_shown else known


def verdict_without_holder(
    order: LinkOrder, now: int, *, has_heir: bool = False
) -> RecordedVerdict | None:
    """The verdict that a node may give in place of the holder, or None if it must wait.

    The holder has been waited for in vain, or else an *heir* has said that it is gone. An heir is
    another client of its application, which came for the order too late to take it over.
    """
    known = knowledge(order)
    if known is FAILURE:
        return RecordedVerdict("failed", _reason(order, now), may_be_refused=not order.acknowledged)
    if known is HOLDER_ONLY and has_heir:
        return RecordedVerdict("fulfilled") if _is_fulfilled_in_time(order, now) else None
    return unconfirmed(order.record) if known in (HOLDER_ONLY, FAILURE_IF_SHOWN) else None


def unconfirmed(record: Record) -> RecordedVerdict:
    """Lost disks are given as the reason only if they are known to be lost."""
    reason = Reason.HISTORY_LOST if trust_in(record) is Trust.RESTORED else None
    return RecordedVerdict("unconfirmed", reason)


def report(
    record: Record, safe_verdict: RecordedVerdict | None, *, is_open: bool
) -> tuple[State, Reason | None]:
    """What any client but the holder is told: a verdict, and only once both disks have it.

    Even a failure waits for its verdict, as old disks can undo one that the holder has not heard.
    """
    if safe_verdict:
        return safe_verdict.state, safe_verdict.reason
    if record.failure and not is_open:  # The order was archived with no verdict.
        return "failed", record.failure
    return "running", None


def cannot_tell(order: LinkOrder, known_since: int, now: int) -> bool:
    """Whether a look-up of an order with no safe verdict says `catching_up`, and not `running`.

    It says so a while after the order stopped with an unknown outcome, or after its deadline has
    passed or may have. Without the link's clock, a node knows only that the order was placed
    before `known_since`.
    """
    over_at = order.expires
    if over_at is None:
        over_at = known_since + order.record.ticket.terms.deadline_ns
    if knowledge(order) is FAILURE_IF_SHOWN:
        over_at = min(over_at, order.quiet_since or NEVER)
    return now >= over_at + OVERDUE_NS


def may_yet_be_confirmed(record: Record, clock: RemoteClock, now: int) -> bool:
    """Whether a look-up says `catching_up` for `unconfirmed`, as the holder may only be cut off.

    No pair or void waits for a look-up, so that can wait for longer than the receiver does.
    """
    verdict = record.verdict
    if not (verdict and record.holder.lifeline and clock.known and record.clock == clock.name):
        return False
    may_live = verdict.holder_may_live or verdict.state != "unconfirmed"  # It has just returned.
    return may_live and clock.at_least(now) < record.deadline + SILENT_HOLDER_NS


def is_complete(order: LinkOrder) -> bool:
    """Whether the holder may be told `complete`: the order is sealed, and the receiver has all."""
    record = order.record
    has_all = order.standing or record.cursors[RECEIVER].through >= record.committed
    return record.ended and record.failure is None and has_all


def is_past_knowing(order: LinkOrder) -> bool:
    """Whether a new holder could contradict a verdict that was given after both backups."""
    return trust_in(order.record) is Trust.RESTORED and not is_complete(order)


def may_abandon(order: LinkOrder, *, is_firm: bool) -> bool:
    """Whether one end of a removed link may fail the order without its peer.

    It may unless the holder can have been told `complete`. The requester's end says that only of
    a firm seal, and the receiver's end no longer passes its acknowledgements on.
    """
    may_be_told = is_complete(order) and (is_firm or order.side == RECEIVER)
    return not (order.record.failure or may_be_told)


def _is_fulfilled_in_time(order: LinkOrder, now: int) -> bool:
    """Whether both applications have every pair, and the holder left before it could time out.

    On a removed link an earlier process may have told the holder `failed`, on a disk that is lost.
    """
    is_in_time = deadlines.remaining_ns(order, now) > 0 and not order.uncertainty_ns
    is_sure = order.saw_removal or not order.record.notes.removed
    return is_in_time and is_sure and is_complete(order)


def _reason(order: LinkOrder, now: int) -> Reason | None:
    """Before a removal failed the order here, a holder at the other end may have had its reason."""
    record = order.record
    if order.side == REQUESTER or record.failure is not Reason.NO_SUCH_LINK:
        return record.failure
    if record.notes.cancelled:
        return Reason.CANCELLED
    return Reason.DEADLINE if now >= deadlines.passed_at(order) else record.failure
