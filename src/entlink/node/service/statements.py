"""What a node believes of all that a client says about an order.

It passes on nothing that it knows to be false. What it cannot check, such as whether pairs that it
sent were taken in time, or what happened before two old disks, is the application's word.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from entlink.link import stages
from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.old_disks import has_periods_left
from entlink.link.order import LinkOrder
from entlink.model.limits import DEADLINE_SLACK_NS, MAX_RECORDED_LOST_RUNS
from entlink.model.names import pair_id, pair_prefix
from entlink.model.orders import REASONS_OF_ABSENCE, Lost, Reason
from entlink.model.refusals import GIVEN_UP
from entlink.model.runs import Runs, uncovered, union
from entlink.model.time import MAX_DRIFT
from entlink.wire import client_messages as client
from entlink.wire.records import RECEIVER, REQUESTER, AckCursor, Acked, Record, RecordedVerdict


def pair_at(link: str, record: Record, position: int) -> str | None:
    """The pair's ID, unless both applications have acknowledged it."""
    granted = (rules.commit_of(record.grant, record.granted),) if record.grant else ()
    for commit in record.commits + granted:
        if commit.position <= position < commit.end:
            prefix = pair_prefix(link, commit.epoch, commit.nonce)
            return pair_id(prefix, commit.seqs[position - commit.position])
    return None


def landmark(link: str, order: LinkOrder) -> client.Landmark | None:
    """A new client's `last_seen`, without which it could not show that two disks are old."""
    position = order.cursor.through - 1
    if position < 0 or not (order.stored or order.record.both_ends_restarted):
        return None
    if pair := pair_at(link, order.record, position):
        return position, pair
    if not order.record.landmark:
        return None
    position, epoch, nonce, seq = order.record.landmark
    return position, pair_id(pair_prefix(link, epoch, nonce), seq)


def is_placing(record: Record, client_id: str, submitted: int) -> bool:
    """Whether this request made the order, which has stayed with its client."""
    is_first_holder = record.holder.client == client_id and not record.holder.earlier
    return is_first_holder and record.submitted in (submitted, None)  # None before format 3


def own_losses(link: str, order: LinkOrder, lost: Runs) -> Runs:
    """Add the measured pairs that expired here, as their void has been told and must stand."""
    start = order.cursor.through
    if order.stored or (count := order.record.notes.voided_through[order.side] - start) <= 0:
        return lost
    return union(lost, [named(link, order.record, Lost(start, count, "", ""))])


def progress(
    link: str, order: LinkOrder, ack: client.Ack | client.Resume, safe_stamp: int
) -> tuple[int, Runs]:
    """How far the acknowledgement can be true, and the lost runs that it adds or extends."""
    record, old = order.record, order.cursor
    through, sent = min(ack.through, record.granted), order.sent
    if not order.stored and record.notes.voided_through[order.side] > old.through:
        ack = replace(ack, lost=own_losses(link, order, ack.lost))
    if not (sent and sent[0].position <= old.through and through <= sent[0].end):
        claimed = union((), _clipped(ack.lost, old.through, through))
        through = min([through, _heard_of(order, safe_stamp), *_never_had(order, through, claimed)])
    if not ack.lost:
        return through, ()
    runs = union(old.lost, _clipped(ack.lost, old.through, through))
    if len(runs) > MAX_RECORDED_LOST_RUNS:
        through, runs = runs[MAX_RECORDED_LOST_RUNS].position, runs[:MAX_RECORDED_LOST_RUNS]
    return through, tuple(named(link, record, run) for run in runs if run.end > old.through)


def verdict(end: End, order: LinkOrder, stated: client.Verdict, now: int) -> RecordedVerdict:
    """The holder's verdict if it can be true, and otherwise a failure with a reason that is."""
    record, is_unanswered = order.record, stated.submitted is not None
    may_be_refused = is_unanswered or not (order.acknowledged or stated.opened)
    if stated.outcome == "fulfilled":
        if _can_be_fulfilled(order) or end.old_disks.may_hide_fulfilment(order):
            return RecordedVerdict("fulfilled")
        if record.both_ends_restarted and not order.seen_unfulfilled:
            # The holder may lie, or old disks may have lost a client that had the receiver's pairs.
            return stages.unconfirmed(record)
    elif stated.reason and _can_have_failed(order, stated.reason, stated.now, now):
        return RecordedVerdict("failed", stated.reason, may_be_refused=may_be_refused)
    missed = Reason.HANDOVER_MISSED if order.is_spoilt else None
    reason = record.failure or missed or Reason.CANCELLED
    return RecordedVerdict("failed", reason, may_be_refused=may_be_refused)


def knows_more(link: str, who: str, request: client.Resume, order: LinkOrder) -> bool:
    """Whether a client has seen pairs, losses or a take-over that the order's record lacks."""
    record, seen = order.record, request.last_seen
    if max(request.through, request.send_from) > record.granted:
        return True
    if request.settled > order.cursor.through:
        return True
    if seen and pair_at(link, record, seen[0]) not in (None, seen[1]):
        return True
    held = order.side == REQUESTER and request.deadline is not None and not request.take_over
    unheard_of = who != record.holder.client and who not in record.holder.earlier
    return held and unheard_of and record.both_ends_restarted and not record.verdict


def may_be_fulfilled(
    end: End, who: str, request: client.Resume, order: LinkOrder, now: int
) -> bool:
    """Whether, with this client's cursor, two old disks may have lost the order's fulfilment.

    A holder may have heard `complete`, and only have yet to take the pairs that it has seen.
    """
    if not order.record.both_ends_restarted:
        return False
    if order.standing:
        return not has_periods_left(order, now)
    cursor = AckCursor(*progress(end.link, order, request, end.replica.safe_stamp))
    rules.apply(record := replace(order.record), Acked(order.name, order.side, cursor))
    seen = request.send_from if order.side == RECEIVER or who == order.holder else 0
    has_all = max(record.cursors[order.side].through, seen) >= record.committed
    return has_all and rules.missing(record) <= 0


def is_short(who: str, request: client.Resume, order: LinkOrder, now: int) -> bool:
    """Whether a client has come back without all of an order whose ends have both restarted."""
    record = order.record
    if not record.both_ends_restarted:
        return False
    if order.standing:
        return has_periods_left(order, now)
    is_first = (order.seat.generation, order.seat.client) == (0, who)
    is_new = request.take_over or request.watching or not is_first
    if order.side == RECEIVER and (is_new or rules.missing(record) <= 0):
        return False  # Another client may have had the rest.
    return max(order.cursor.through, request.through, request.send_from) < record.ticket.terms.pairs


def _clipped(runs: Runs, start: int, end: int) -> Iterator[Lost]:
    """The runs within this range, without IDs. A pair acknowledged as received stays so."""
    for run in runs:
        first, last = max(run.position, start), min(run.end, end)
        if first < last:
            yield Lost(first, last - first, "", "")


def named(link: str, record: Record, run: Lost) -> Lost:
    first = run.first_pair or pair_at(link, record, run.position) or ""
    return Lost(run.position, run.count, first, pair_at(link, record, run.end - 1) or "")


def _heard_of(order: LinkOrder, safe_stamp: int) -> int:
    """No client can have been told of a pair from this position on."""
    record = order.record
    if record.grant:
        if record.notes.abandoned and order.witnessed_from >= record.granted:
            return record.granted  # An earlier process served it, and nobody can say how far.
        return max(record.committed, order.heralded)
    if order.is_shared:
        safe_stamp = max(safe_stamp, record.opened)
    unsafe = (commit.position for commit in record.commits if commit.stamp > safe_stamp)
    return max(min(unsafe, default=record.committed), min(order.witnessed_from, record.committed))


def _never_had(order: LinkOrder, through: int, lost: Runs) -> Iterator[int]:
    """Where the runs begin, before `through`, that were not sent and are not in `lost`."""
    if (start := max(order.witnessed_from, order.cursor.through)) < through:
        for positions in uncovered(Lost(start, through - start, "", ""), union(lost, order.sent)):
            yield positions.start


def _can_be_fulfilled(order: LinkOrder) -> bool:
    unsent = order.stored and any(at >= 0 for at in _never_had(order, order.record.committed, ()))
    return stages.is_complete(order) and not unsent and not order.is_spoilt


def _can_have_failed(order: LinkOrder, reason: Reason, holders_now: int, now: int) -> bool:
    record, terms = order.record, order.record.ticket.terms
    if reason in (record.failure, order.cancelled, Reason.CANCELLED):
        return True
    if reason in (Reason.DEADLINE, Reason.NODE_UNREACHABLE):
        return _is_at_deadline(order, holders_now, now)
    if record.both_ends_restarted:  # Old disks may have lost the nodes' own reason.
        return reason not in REASONS_OF_ABSENCE
    if reason is Reason.UNMATCHED:
        return terms.round is not None
    if reason is Reason.HANDOVER_MISSED:
        may_have_missed = order.cursor.through < record.granted or any(record.notes.voided_through)
        return (may_have_missed and not terms.is_resumable) or order.is_spoilt
    # What is left is the verdict on a refusal, which comes before any pair.
    return reason in GIVEN_UP and not (order.acknowledged or record.committed)


def _is_at_deadline(order: LinkOrder, holders_now: int, now: int) -> bool:
    """Whether the deadline is near, by the holder's clock if possible, and else by the node's."""
    record, terms = order.record, order.record.ticket.terms
    early_ns = 2 * (terms.unanswered_margin_ns + int(MAX_DRIFT * terms.deadline_ns))
    deadline = order.stated_deadline
    if not (deadline or record.holder.earlier) and record.submitted is not None:
        deadline = record.submitted + terms.deadline_ns
    if deadline:
        return holders_now >= deadline - early_ns
    leeway_ns = early_ns + DEADLINE_SLACK_NS + terms.deadline_ns // 100
    return bool(order.uncertainty_ns) or deadlines.remaining_ns(order, now) <= leeway_ns
