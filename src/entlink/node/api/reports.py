"""A node's account of its links, for applications and operators."""

from itertools import islice

from entlink.model.orders import Reason
from entlink.model.time import SECOND
from entlink.node.link import Link
from entlink.node.service.status import status
from entlink.wire.client_messages import LinkReport, LinkState, Neighbour, Setback, Setbacks

_MAX_QUEUE_SHOWN = 200


def state(link: Link, now: int) -> LinkState:
    match link.end.trouble(now):
        case Reason.CATCHING_UP:
            return "catching_up"
        case Reason.LINK_DOWN | Reason.DISK_TROUBLE:
            return "down"
        case Reason.LINK_DARK:
            return "dark"
    if link.end.fidelity_loss:
        return "noisy"
    if link.tally.is_overloaded(now):
        return "overloaded"
    running = any(not order.record.ended for order in link.end.book.open.values())
    return "busy" if running else "idle"


def neighbour(link: Link, now: int) -> Neighbour:
    return Neighbour(link.end.config.peer, link.end.config.calibration, state(link, now))


def link_report(link: Link, now: int, *, detailed: bool) -> LinkReport:
    end = link.end
    running = [order for order in end.book.open.values() if not order.record.ended]
    rejected = sum(channel.rejected for channel in end.channels)
    report = LinkReport(
        end.config.peer,
        state(link, now),
        end.leads,
        end.book.epoch,
        len(running),
        {**link.tally.counters, "datagrams_rejected": rejected},
        dict(link.tally.wait_ms_buckets),
        link.tally.wait_ms_sum,
        held_qubits=len(end.qubits.by_pair),
        measured=link.lead.measurements if link.lead else None,
    )
    for (app, outcome, reason, cause), series in link.tally.setbacks.items():
        recent = [
            Setback(ticket.name, ticket.terms, chance, (now - at) / SECOND)
            for ticket, chance, at in islice(reversed(series.recent), None if detailed else 1)
        ]
        report.setbacks.append(Setbacks(app, outcome, reason, series.count, recent, cause))
        counter = f"{outcome}:{reason}"
        report.counters[counter] = report.counters.get(counter, 0) + series.count
    if detailed:
        report.queue = [status(end, order, now) for order in running[:_MAX_QUEUE_SHOWN]]
    return report
