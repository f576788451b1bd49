"""What a node believes of all that a client says about an order.

It passes on nothing that it knows to be false. What it cannot check, such as whether pairs that it
sent were taken in time, or what happened before two old disks, is the application's word.
"""

from collections.abc import Iterator

from entlink.link.history.rules import commit_of
from entlink.link.order import Order
from entlink.model.limits import MAX_RECORDED_LOST_RUNS
from entlink.model.names import pair_id, pair_prefix
from entlink.model.orders import Lost, Reason
from entlink.model.runs import Runs, uncovered, union
from entlink.model.time import MAX_DRIFT
from entlink.wire import client_messages as client
from entlink.wire.records import Record, Verdict


def pair_at(link: str, record: Record, position: int) -> str | None:
    """The pair's ID, unless both applications have acknowledged it."""
    granted = (commit_of(record.grant, record.granted),) if record.grant else ()
    for commit in record.commits + granted:
        if commit.position <= position < commit.end:
            prefix = pair_prefix(link, commit.epoch, commit.nonce)
            return pair_id(prefix, commit.seqs[position - commit.position])
    return None


def landmark(link: str, order: Order) -> client.Landmark | None:
    """A new client's `last_seen`, without which it could not show that two disks are old."""
    position = order.cursor.through - 1
    if position < 0 or not (order.stored or order.record.doubted):
        return None
    pair = pair_at(link, order.record, position)
    return (position, pair) if pair else order.landmark


def progress(
    link: str, order: Order, ack: client.Ack | client.Resume, safe_stamp: int
) -> tuple[int, Runs]:
    """How far the acknowledgement can be true, and the lost runs that it adds or extends."""
    record, old = order.record, order.cursor
    through, sent = min(ack.through, record.granted), order.sent
    if not (sent and sent[0].position <= old.through and through <= sent[0].end):
        claimed = union((), _clipped(ack.lost, old.through, through))
        through = min([through, _heard_of(order, safe_stamp), *_never_had(order, through, claimed)])
    if not ack.lost:
        return through, ()
    runs = union(old.lost, _clipped(ack.lost, old.through, through))
    if len(runs) > MAX_RECORDED_LOST_RUNS:
        through, runs = runs[MAX_RECORDED_LOST_RUNS].position, runs[:MAX_RECORDED_LOST_RUNS]
    return through, tuple(_named(link, record, run) for run in runs if run.end > old.through)


def verdict(order: Order, stated: client.Verdict) -> Verdict:
    """The holder's verdict if it can be true, and otherwise a failure with a reason that is."""
    if stated.outcome == "fulfilled":
        if _can_be_fulfilled(order):
            return Verdict("fulfilled")
    elif stated.reason and _can_have_failed(order, stated.reason, stated.now):
        return Verdict("failed", stated.reason)
    missed = Reason.HANDOVER_MISSED if order.is_spoilt else None
    return Verdict("failed", order.record.failure or missed or Reason.CANCELLED)


def _clipped(runs: Runs, start: int, end: int) -> Iterator[Lost]:
    """Without their IDs. Pairs that were acknowledged as received cannot be lost afterwards."""
    for run in runs:
        first, last = max(run.position, start), min(run.end, end)
        if first < last:
            yield Lost(first, last - first, "", "")


def _named(link: str, record: Record, run: Lost) -> Lost:
    first = run.first_pair or pair_at(link, record, run.position) or ""
    return Lost(run.position, run.count, first, pair_at(link, record, run.end - 1) or "")


def _heard_of(order: Order, safe_stamp: int) -> int:
    """No client can have been told of a pair from this position on."""
    record = order.record
    if record.grant:
        return max(record.committed, order.heralded)
    unsafe = (commit.position for commit in record.commits if commit.stamp > safe_stamp)
    return max(min(unsafe, default=record.committed), min(order.witnessed_from, record.committed))


def _never_had(order: Order, through: int, lost: Runs) -> Iterator[int]:
    """Where the runs begin, before `through`, that were not sent and are not in `lost`."""
    if (start := max(order.witnessed_from, order.cursor.through)) < through:
        for positions in uncovered(Lost(start, through - start, "", ""), union(lost, order.sent)):
            yield positions.start


def _can_be_fulfilled(order: Order) -> bool:
    record = order.record
    if record.doubted and not order.holder_was_short:
        return True
    sealed = record.ended and record.failure is None
    complete = sealed and order.far_cursor.through >= record.committed
    unsent = order.stored and any(at >= 0 for at in _never_had(order, record.committed, ()))
    return complete and not unsent and not order.is_spoilt


def _can_have_failed(order: Order, reason: Reason, now: int) -> bool:
    """`now` is on the holder's clock."""
    record, terms = order.record, order.record.ticket.terms
    if record.doubted or reason in (record.failure, order.cancelled, Reason.CANCELLED):
        return True
    match reason:
        case Reason.DEADLINE | Reason.NODE_UNREACHABLE:
            early_ns = 2 * (terms.unanswered_margin_ns + int(MAX_DRIFT * terms.deadline_ns))
            return now >= order.stated_deadline - early_ns
        case Reason.HANDOVER_MISSED:
            unacknowledged = order.cursor.through < record.granted
            return (unacknowledged and not terms.is_resumable) or order.is_spoilt
        case Reason.LINK_DOWN:  # the verdict on a refusal
            return not order.acknowledged
    return False
