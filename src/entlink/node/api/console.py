"""The requests that only an operator may make."""

import logging
from functools import partial

from entlink.link.host import Host
from entlink.model.config import ABOVE_GENERATIONS, is_drained
from entlink.model.time import SECOND
from entlink.node.api import reports
from entlink.node.api.drain_wishes import DrainWishes, state_of
from entlink.node.api.roll_call import RollCall
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.wire import header
from entlink.wire.client_messages import (
    Drain,
    Error,
    Inspect,
    LinkReport,
    Ok,
    Report,
)
from entlink.wire.peer_messages import Draining

_logger = logging.getLogger("entlink.node")
_OVERTAKEN = "this `drain` was delayed, and a later one stands"
MAX_WAITING_DRAINS = 1024
"""So many of a connection's drains may await its `pong`."""


class Console:
    def __init__(self, links: NodeLinks, clients: Clients, host: Host, started_at: int) -> None:
        self.drain_wishes = DrainWishes(
            starts_drained=clients.config.starts_drained, starts_moving=clients.config.starts_moving
        )
        self.waiting: dict[ClientConnection, list[tuple[Drain, int]]] = {}
        """The drains that await a `pong`, and those behind them, with when each arrived."""
        self._links = links
        self._clients = clients
        self._host = host
        self._roll_call = RollCall(links)
        self._started_at = started_at
        is_clean, unplanned, *_ = clients.config.start
        self._starts = {"clean_starts": int(is_clean), "unplanned_starts": unplanned}
        self._run = started_at % 2**48  # Two runs do not start in the same nanosecond.

    def handle(self, connection: ClientConnection, request: Inspect | Drain, now: int) -> None:
        if not self._clients.is_operator(connection):
            connection.send(Error("denied", "only an operator may ask this", request.ref))
        elif isinstance(request, Drain):
            self._consider(connection, request, now, now)
        elif request.fresh:
            self._roll_call.then(partial(self._report_afresh, connection, request, now), now)
        else:
            connection.send(self._report(request, now))

    def hung_up(self, connection: ClientConnection, now: int) -> None:
        self.waiting.pop(connection, None)
        if self.drain_wishes.unbind(connection):
            self.follow_drain(now)

    def ponged(self, connection: ClientConnection, now: int) -> None:
        for request, arrived in self.waiting.pop(connection, ()):
            self._consider(connection, request, arrived, now)

    def _consider(
        self, connection: ClientConnection, request: Drain, arrived: int, now: int
    ) -> None:
        """A `pong` dates a drain that may be late, and shows that its client still wants it."""
        wishes = self.drain_wishes
        if connection in self.waiting or (
            (request.drains is None if request.peer else wishes.is_judge_of(connection))
            and request.until is None
            and wishes.may_be_late(connection, request)
            and connection.pongs < connection.roll_call(arrived, now)
        ):
            self.waiting.setdefault(connection, []).append((request, arrived))
            if len(self.waiting[connection]) > MAX_WAITING_DRAINS:
                connection.reject(Error("busy", "too many drains are waiting for a `pong`"))
        elif request.peer and request.until:
            connection.send(Error("invalid", "a link's drain takes no `until`", request.ref))
        elif request.peer:
            self._drain_link(connection, request, request.peer, arrived, now)
        else:
            connection.send(self._drain(connection, request, arrived, now))

    def _report_afresh(
        self, connection: ClientConnection, request: Inspect, since: int, now: int
    ) -> None:
        report = self._report(request, now)
        for link in report.links + report.removed_links:
            link.hears_peer = self._links.by_peer[link.peer].end.peer.heard_at >= since
        connection.send(report)

    def _drain_link(
        self, connection: ClientConnection, request: Drain, peer: str, arrived: int, now: int
    ) -> None:
        """The answer waits until the disk has the drain."""
        link, count = self._links.to(peer), request.drains
        is_latest = self.drain_wishes.is_latest(connection, request, arrived)
        if link is None or link.end.is_removed:
            connection.send(Error("invalid", f"this node has no link to {peer}", request.ref))
        elif count is not None and is_drained(count) != request.draining:
            why = "`drains` must be odd for a drain, and even for its reverse"
            connection.send(Error("invalid", why, request.ref))
        elif count is None and not is_latest and link.end.drain.is_on != request.draining:
            connection.send(Error("busy", _OVERTAKEN, request.ref))
        else:
            if is_latest:
                self.drain_wishes.add(connection, request, arrived)
            drain = link.end.drain
            own = drain.count + (drain.is_on != request.draining)
            drain.hear(own if count is None else count, now, request.removals)
            self._host.log.once_synced(lambda: connection.send(Ok(request.ref)))

    def _drain(
        self, connection: ClientConnection, request: Drain, arrived: int, now: int
    ) -> Ok | Error:
        wishes = self.drain_wishes
        is_judge = wishes.is_judge_of(connection)
        answer: Ok | Error = Ok(request.ref)
        if is_judge and request.until == "closed":
            wishes.bind(connection, request)
        elif is_judge and request.until:
            wishes.set_moving(request.draining, now)
            if request.until == "moved" and (why := self._host.note_move(request.draining)):
                why = f"a restart could undo this, as the disk fails: {why}"
                answer = Error("invalid", why, request.ref)
        elif is_judge and wishes.is_latest(connection, request, arrived):
            if not request.draining and (why := self._host.end_kept_drain()):
                why = f"the drain is kept across restarts, and {why}"
                return Error("invalid", why, request.ref)
            wishes.add(connection, request, arrived)
            if wishes.is_moving and not request.draining:
                wishes.set_moving(False, now)
                self._host.note_move(False)
        elif is_judge and wishes.plain_state != state_of(request):
            return Error("busy", _OVERTAKEN, request.ref)
        self.follow_drain(now)
        for link in self._links:
            link.end.far_holds.ask_again()
            self._links.stirred[link] = None
        return answer

    def follow_drain(self, now: int) -> None:
        """Carry out the latest wish, which another worker may have heard."""
        host, state = self._host, self.drain_wishes.state
        if state == (host.draining, host.skips_sets, host.pauses):
            return
        if host.draining != state.drains:
            _logger.info("an operator has %s", "drained it" if state.drains else "ended its drain")
            for link in self._links:
                link.end.far_holds.forget()
        for link in self._links:
            link.end.peer.send(Draining(state.drains, state.pauses))
        host.draining, host.skips_sets, host.pauses = state
        self._links.tell_condition(self._links, now)

    def _report(self, request: Inspect, now: int) -> Report:
        def reports_of(links: list[ServedLink]) -> list[LinkReport]:
            return [
                reports.link_report(link, now, detailed=link.end.config.peer == request.peer)
                for link in links
            ]

        for link in self._links.present:
            asks_peer = self._host.draining or link.end.drain.is_on
            if reports.probe_quiet_hardware(link, now) or asks_peer:
                self._links.stirred[link] = None
        if self._host.pauses:
            self._links.recording.flush(now)
        removed = reports_of(self._links.removed)
        return Report(
            request.ref,
            self._clients.config.name,
            (now - self._started_at) / SECOND,
            self._clients.seated,
            self._host.draining,
            self._host.log.complaint or self._host.log.ledger.complaint,
            {"syncs": self._host.log.syncs, **self._starts},
            reports_of(self._links.present),
            self._run,
            dict(self._clients.waits.buckets),
            self._clients.waits.sum_ms,
            [link for link in removed if link.setbacks or link.kept_orders or link.has_usage],
            is_moving=self.drain_wishes.is_moving,
            wire_version=header.VERSION,
            first_generations={
                name: app.first_id
                for name, app in self._clients.config.applications.items()
                if 0 < app.first_id < ABOVE_GENERATIONS
            },
            store_troubles=self._links.recording.troubles(now),
            revoked=sorted(map(bytes.hex, self._clients.revoked())) if request.revoked else [],
        )
