"""A node's account of its links, for applications and operators."""

from entlink.link import troubles
from entlink.link.drain import waits_in_drain
from entlink.link.hardware.qubits import hold_ns_of
from entlink.link.history.replica import SERVING
from entlink.link.order import LinkOrder
from entlink.model.config import History
from entlink.model.orders import Reason, Terms
from entlink.model.time import NEVER, SECOND
from entlink.node.api.look_up import qualified
from entlink.node.link import ServedLink
from entlink.node.service.status import status
from entlink.wire.client_messages import (
    Disagreement,
    LinkReport,
    LinkState,
    Neighbour,
    Setback,
    Setbacks,
)
from entlink.wire.header import Mismatch, OtherFilesOld, OtherVersion, OwnFilesOld, UnprovenVersion
from entlink.wire.records import RECEIVER

_MAX_QUEUE_SHOWN = 200
_NAMED_ORDERS = 3
_FRESH_NS = SECOND // 2
_DISAGREEMENTS: dict[type[Mismatch], Disagreement] = {
    OtherVersion: "wire_version",
    UnprovenVersion: "wire_version",
    OwnFilesOld: "own_files_old",
    OtherFilesOld: "its_files_old",
}


def state(link: ServedLink, now: int) -> LinkState:
    match troubles.of_link(link.end, now):
        case Reason.CATCHING_UP:
            return "catching_up"
        case Reason.LINK_DOWN | Reason.DISK_TROUBLE | Reason.NO_SUCH_LINK:
            return "down"
        case Reason.LINK_DARK:
            return "dark"
    if link.is_too_slow(now):
        return "down"
    if link.end.fidelity_loss:
        return "noisy"
    if link.tally.is_overloaded(now):
        return "overloaded"
    running = any(not order.record.ended for order in link.end.book.open.values())
    return "busy" if running else "idle"


def history(link: ServedLink, started_at: int, now: int) -> History:
    end, lacks = link.end, link.end.book.lacks
    if not end.peer.session or end.peer.is_silent(now) or end.replica.awaits_operator:
        return "interrupted" if lacks.opened_after < NEVER or lacks.uncopied else "away"
    if end.replica.state is not SERVING or lacks.uncopied or end.replica.lent_through:
        return "catching_up"
    return "whole" if end.book.is_whole and end.replica.cold_at < started_at else "merged"


def neighbour(link: ServedLink, now: int) -> Neighbour:
    return Neighbour(link.end.config.peer, link.end.config.calibration, state(link, now))


def probe_quiet_hardware(link: ServedLink, now: int) -> bool:
    """Make the next report tell of a part that has died on an idle link. Returns whether it asks.

    The link's next keep-alive or test pair may be 10 s away.
    """
    end = link.end
    channels = [end.hardware.station] if end.leads else []
    if end.config.device_address != end.config.station_address:
        channels.append(end.hardware.device)
    if link.is_too_slow(now):
        channels.append(end.peer)
    quiet = [channel for channel in channels if now - channel.heard_at > _FRESH_NS]
    for channel in quiet:
        channel.probe()
    return bool(quiet)


def link_report(link: ServedLink, now: int, *, detailed: bool) -> LinkReport:
    end = link.end
    running = [order for order in end.book.open.values() if not order.record.ended]
    to_finish = _orders_to_finish(link, now)
    unsaved = {order: _unsaved_outcomes(link, order) for order in end.book.open.values()}
    rejected = sum(channel.rejected for channel in end.channels)
    channels = {"peer": end.peer, "station": end.hardware.station, "device": end.hardware.device}
    mismatches = {name: channel.mismatch(now) for name, channel in channels.items()}
    report = LinkReport(
        end.config.peer,
        state(link, now),
        end.leads,
        end.book.epoch,
        len(running),
        {**link.tally.counters, "datagrams_rejected": rejected},
        dict(link.tally.waits.buckets),
        link.tally.waits.sum_ms,
        held_qubits=len(end.qubits.by_pair),
        stored_orders=len(to_finish),
        standing_qubits=sum(hold.recurs for hold in end.qubits.by_pair.values()),
        measured=link.lead.measurements if link.lead else None,
        station_run=link.lead.station_run % 2**48 if link.lead else 0,  # exact in any JSON
        removals=end.config.removals,
        unreached=[name for name, to in channels.items() if not to.session or to.is_silent(now)],
        trouble=troubles.of_link(end, now) or (Reason.DRAINING if end.drain.peer_drains else None),
        disagreements={name: _DISAGREEMENTS[kind] for name, kind in mismatches.items() if kind},
        incarnation=end.config.parties.own.number,
        has_whole_history=end.replica.has_had_history and end.book.is_whole,
        is_copying_archive=end.book.lacks.uncopied is not None,
        is_lending_archive=end.host.copying.has_loan(end.link),
        awaits_operator=end.replica.awaits_operator,
        drains=end.drain.count,
        rests=end.drain.rests and not end.grants.generation,
        retests=end.drain.retests,
        peer_leaves=end.drain.peer_leaves(now),
        peer_is_stopped=end.drain.peer_is_stopped,
        station_incarnation=link.lead.station_incarnation if link.lead else 0,
        unsaved_outcomes=sum(unsaved.values()),
        ended_outcomes=sum(count for order, count in unsaved.items() if order.record.ended),
        unsaved_orders=[order.name for order, count in unsaved.items() if count][:_NAMED_ORDERS],
        is_too_slow=link.is_too_slow(now),
        refuses_all_for=None if running else link.tally.refuses_all_for(now),
        fails_all=link.lead is not None and link.lead.fails_all(now),
        unread_orders=sum(map(_is_unread, end.book.open.values())),
        is_paused=end.host.pauses,
        kept_orders=len(end.book.open) + end.book.archive_size,
        has_usage=bool(end.book.epoch) and not end.host.audience.is_up_to_date,
        copied_by=end.config.parties.peer.number if _has_peer_everything(link, now) else None,
    )
    if end.host.pauses and _has_peer_everything(link, now):
        report.has_ticket_books = end.tickets.has_open_books
    if link.replaced_heard_at is not None:
        report.replaced_heard_s = (now - link.replaced_heard_at) / SECOND
    is_draining = end.host.draining or end.drain.is_on
    if is_draining and (stored := [t for t in to_finish.values() if t.mode == "keep"]):
        end.far_holds.expect_more(max(map(hold_ns_of, stored)), now)
    elif is_draining:
        report.far_qubits, report.far_standing_qubits = end.far_holds.count(now)
    for (app, outcome, reason, cause, limit), series in link.tally.setbacks.items():
        recent = [
            Setback(ticket.name, ticket.terms, chance, (now - at) / SECOND)
            for ticket, chance, at, _ in link.tally.list_latest(series, now, each=detailed)
        ]
        receivers = sorted({noted.ticket.receiver for noted in series.recent})
        kind = Setbacks(app, outcome, reason, series.count, recent, cause, receivers, limit)
        report.setbacks.append(kind)
        counter = f"{outcome}:{reason}"
        report.counters[counter] = report.counters.get(counter, 0) + series.count
    if detailed:
        shown = running[:_MAX_QUEUE_SHOWN]
        report.queue = [qualified(link, order, status(end, order, now), now) for order in shown]
    return report


def _is_unread(order: LinkOrder) -> bool:
    record = order.record
    return order.side == RECEIVER and record.ended and order.cursor.through < record.committed


def _has_peer_everything(link: ServedLink, now: int) -> bool:
    replica = link.end.replica
    is_in_step = replica.state is SERVING and not (replica.is_alone or replica.lent_through)
    return is_in_step and not link.end.peer.is_silent(now)


def _unsaved_outcomes(link: ServedLink, order: LinkOrder) -> int:
    """Outcomes that are lost already do not count, but those on their way from the device do."""
    return sum(
        max(commit.end - max(commit.position, order.cursor.through), 0)
        for commit in (() if order.stored else order.record.commits)
        if commit.stamp in order.outcomes or link.end.readout.awaits(commit)
    )


def _orders_to_finish(link: ServedLink, now: int) -> dict[str, Terms]:
    tickets = link.end.drain.orders_to_finish(now)
    asked = link.placing.asked.values()
    tickets += [each.request.ticket for each in asked if each.connection and each.ref is None]
    found = {ticket.name: ticket.terms for ticket in tickets if not waits_in_drain(ticket.terms)}
    end = link.end
    if end.host.skips_sets and end.peer.session and not end.peer.is_silent(now):
        granted = (each.order for each in end.grants.queue.values())  # A set can still come.
        found |= {order.name: order.record.ticket.terms for order in granted if order.standing}
    return found
