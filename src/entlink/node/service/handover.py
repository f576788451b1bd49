"""The lines that give an application its pairs."""

from collections.abc import Iterator

from entlink.link.end import End
from entlink.link.hardware.qubits import Hold
from entlink.link.history import rules
from entlink.link.order import LinkOrder
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.names import pair_prefix
from entlink.model.orders import Terms, group_of
from entlink.model.time import MS
from entlink.node.connection import ClientConnection
from entlink.node.service import losses
from entlink.policy.calendar import holds_too_many
from entlink.policy.plans import NEWCOMER_WAITS_NS
from entlink.wire.client_messages import LostPairs, MeasuredPairs, Period, StoredPairs
from entlink.wire.records import RECEIVER, Commit


def stored_pairs(
    end: End, hold: Hold, limit: int, connection: ClientConnection, now: int
) -> StoredPairs:
    """The line for a hold's pairs, with the limit on the client's clock. Each time errs early."""
    grant, halves, calibration = hold.grant, hold.herald.halves, end.calibration
    clock, first = connection.clock, hold.position - grant.position
    born = clock.births(halves, end.clock.local_before(halves[0]), now)
    steady, terms = 1 - clock.drift, hold.order.terms
    decay_ms = calibration.decay_ms * steady
    least, fidelities = terms.min_at_delivery(decay_ms), None
    if settings := hold.herald.settings:
        each = list(zip(born, map(calibration.at, settings), strict=True))
        good_until = min([at + int(link.life_ns(least) * steady) for at, link in each])
        fidelity = min(fidelities := [link.fidelity for _, link in each])
    else:
        good_until = born[0] + int(calibration.life_ns(least) * steady)
        fidelity = calibration.fidelity
    pairs = StoredPairs(
        hold.order.name,
        hold.position,
        hold.prefix,
        list(range(grant.seq + first, grant.seq + first + len(halves))),
        list(grant.bells[first : first + len(halves)]),
        min(clock.at_least(limit), good_until),
        born,
        fidelity,
        decay_ms,
        None,
        fidelities,
    )
    if terms.use_within_ms:
        pairs.heralded = clock.at_least(end.clock.local_before(hold.herald.bound_at))
    if turn := hold.herald.turn:
        pairs.period, pairs.left_ms = turn.period, _left_ms(end, terms, turn.opens, now)
    return pairs


def overdraws(end: End, leg: Hold) -> bool:
    """Whether this set would take reserved qubits, as an earlier round's is still held for long.

    The lead has admitted the group's rounds as one hold.
    """
    holds = [hold for hold in end.qubits.by_pair.values() if hold.hold_ns > NEWCOMER_WAITS_NS]
    holds = [hold for hold in holds if hold is leg or (hold.sent_to and not hold.waived_here)]
    rounds = {hold for hold in holds if group_of(hold.order.name) == group_of(leg.order.name)}
    if leg not in rounds or len(rounds) == 1:
        return False
    own = sum(hold.order.flow == leg.order.flow for hold in holds)
    return holds_too_many(end.calibration.qubits, own, len(holds) - own, end.host.reserve)


def period(end: End, order: LinkOrder, now: int) -> Period | None:
    """A standing order's present period, or its first. It is None if this end cannot tell yet."""
    record, terms = order.record, order.terms
    if not end.clock.known or record.clock != end.clock.name:
        return None
    number = max((end.clock.at_least(now) - record.starts) // terms.period_ns, 0)
    opens = record.starts + number * terms.period_ns
    return Period(order.name, number, _left_ms(end, terms, opens, now))


def measured_pairs(
    end: End, order: LinkOrder, client: str, commit: Commit, start: int
) -> MeasuredPairs | LostPairs | None:
    """The commit's pairs from position `start`, or None if the device has yet to give them."""
    skip, pairs = start - commit.position, pairs_of(end.link, order, commit, start, commit.end)
    has_expired = commit.end <= order.record.notes.voided_through[order.side]
    is_void = has_expired or (end.replica.is_unpaired(order) and _may_be_unknown_there(order))
    if not is_void and (outcomes := order.outcomes.get(commit.stamp)):
        readings = list(outcomes.bases[skip:]), list(outcomes.bits[skip:])
        fidelity = commit.fidelity or order.terms.min_fidelity
        return MeasuredPairs(
            *pairs, *readings, fidelity, order.bases if order.side == RECEIVER else ()
        )
    if not is_void and end.readout.awaits(commit):
        return None
    return LostPairs(*pairs, losses.may_be_anothers(order, client, start, commit.end))


def _may_be_unknown_there(order: LinkOrder) -> bool:
    """A brief order has pairs before it is on any disk, so a crash can leave no trace of them."""
    may_be_brief = order.terms.deadline_ns <= ANSWER_PATIENCE_NS
    return may_be_brief and not any(cursor.through for cursor in order.record.cursors)


def lost_pairs(
    end: End, order: LinkOrder, client: str, start: int, stop: int
) -> Iterator[LostPairs]:
    """Stored pairs that have been made, or may have been, and that this client will not get."""
    record = order.record
    commits = record.commits
    if record.grant and stop > record.committed:
        commits += (rules.commit_of(record.grant, stop),)
    for commit in commits:
        if commit.position < stop and start < commit.end:
            span = max(start, commit.position), min(stop, commit.end)
            pairs = pairs_of(end.link, order, commit, *span)
            in_doubt = commit.in_doubt or losses.may_be_anothers(order, client, *span)
            yield LostPairs(*pairs, in_doubt, record.notes.cancelled)


def _left_ms(end: End, terms: Terms, opens: int, now: int) -> float:
    return round((opens + terms.period_ns - end.clock.at_least(now)) / MS, 3)


def pairs_of(
    link: str, order: LinkOrder, commit: Commit, start: int, stop: int
) -> tuple[str, int, str, list[int], list[int]]:
    part = slice(start - commit.position, stop - commit.position)
    prefix = pair_prefix(link, commit.epoch, commit.nonce)
    return order.name, start, prefix, commit.seqs[part], list(commit.bells[part])
