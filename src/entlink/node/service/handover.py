"""Turning a safe commit into the pairs that an application is sent."""

from entlink.model.names import pair_prefix
from entlink.node.end import End
from entlink.node.history.order import Order
from entlink.node.service.connection import Connection
from entlink.wire.client_messages import LostPairs, MeasuredPairs, StoredPairs
from entlink.wire.records import Commit


def permit(end: End, order: Order, commit: Commit) -> None:
    """A commit of stored pairs has become safe in the session that made it.

    Only then are both ends known to leave their halves alone until T. One that became safe by
    catching up is never permitted, and is reported lost.
    """
    if commit.stamp in end.memory.holds:
        order.hand_over_by[commit.stamp] = end.clock.local_before(commit.limit)


def pairs_for(
    end: End, order: Order, commit: Commit, start: int, connection: Connection, now: int
) -> StoredPairs | MeasuredPairs | LostPairs | None:
    """The commit's pairs from position `start`, or None if they must wait."""
    skip = start - commit.position
    prefix = pair_prefix(end.link, commit.epoch, commit.nonce)
    pairs = (order.name, start, prefix, commit.seqs[skip:], list(commit.bells[skip:]))
    if outcomes := order.outcomes.get(commit.stamp):
        readings = list(outcomes.bases[skip:]), list(outcomes.bits[skip:])
        return MeasuredPairs(*pairs, *readings, end.config.calibration.fidelity)
    if not order.stored:
        return None if end.readout.awaits(commit) else LostPairs(*pairs)

    limit = order.hand_over_by.get(commit.stamp, now)
    if limit <= now or not end.clock.known:
        end.memory.abandon(commit)
        return LostPairs(*pairs)
    drift = connection.clock.drift
    if (now - connection.heard_at) * drift > (limit - now) / 4:
        connection.ping(now)  # its clock may have drifted through half of the time that is left
        return None
    del order.hand_over_by[commit.stamp]  # a qubit is handed over once
    end.memory.hand_to(commit, connection.client)
    calibration, client_clock = end.config.calibration, connection.clock
    born = client_clock.births([end.clock.local_before(at) for at in commit.attempts[skip:]], now)
    life_ns = int(calibration.life_ns(order.record.ticket.terms.min_fidelity) * (1 - drift))
    return StoredPairs(
        *pairs,
        deliver_by=min(client_clock.at_least(limit), born[0] + life_ns),
        born=born,
        fidelity=calibration.fidelity,
        decay_ms=calibration.decay_ms * (1 - drift),
    )
