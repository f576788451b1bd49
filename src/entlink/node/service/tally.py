"""One link's counters, and its memory of recent refusals and failures."""

from collections import Counter
from functools import partial
from itertools import islice
from typing import NamedTuple

from entlink.link.end import End
from entlink.model.names import MADE_UP, app_of, flow_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.recent import Recent
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.node.connection import ClientConnection
from entlink.node.histogram import WaitHistogram
from entlink.node.service.setbacks import (
    Kind,
    NotedSetback,
    Refusal,
    RefusalTable,
    SetbackRoom,
    SetbackSeries,
)
from entlink.wire.client_messages import Refused
from entlink.wire.records import Record, RecordedVerdict, Ticket

_REMEMBERED_REFUSALS = 256
"""This many refusals are remembered for each application, if the node has room."""
_REMEMBERED_AS_LISTED = 256
"""So many refusals that reports have shown are kept too, as an operator may ask much later."""
_LATE_IN_A_ROW = 3
_FAULTS = Cause.DISK, Cause.DIM, Cause.DELAY
"""Behind a refusal, these show that a sound link would have admitted the order."""
_OUTAGES = (
    *(Reason.LINK_DOWN, Reason.LINK_DARK, Reason.LINK_NOISY),
    *(Reason.DISK_TROUBLE, Reason.DRAINING, Reason.CATCHING_UP),
)
_FAULTS_IN_A_ROW = 5
_FAULT_SHOWS_NS = 10 * SECOND
_FAULT_LASTS_NS = 30 * SECOND

_BAD_LUCK = Reason.DEADLINE, Reason.HOPELESS, Reason.UNMATCHED


class _Spell(NamedTuple):
    """Refusals for a fault of the link, between which no order was acknowledged."""

    acknowledged: int
    began_at: int
    last_at: int
    refusals: int
    cause: Cause


class Tally:
    def __init__(self, end: End, node_waits: WaitHistogram, room: SetbackRoom) -> None:
        self._link, self._totals, self._ration = end.link, end.host.totals, end.ration
        self._peer = end.config.peer
        self._held_back: dict[ClientConnection, int] = {}  # until when
        self.counters: Counter[str] = Counter()
        self.setbacks: dict[Kind, SetbackSeries] = {}
        self._refusals: dict[str, RefusalTable] = {}  # by flow
        self._listed: RefusalTable = Recent(_REMEMBERED_AS_LISTED)
        self._room = room
        self.waits, self._node_waits = WaitHistogram(), node_waits
        self._oldest_at = NEVER  # Nothing that it remembers is older.
        self._overloaded_at = -NEVER
        self._acknowledged_when_late: tuple[int, ...] = ()
        self._spell: _Spell | None = None
        self._end = end

    @property
    def answers_late(self) -> bool:
        """Whether several orders have had no answer in time since the last that was admitted."""
        return self._acknowledged_when_late == (self.counters["acknowledged"],) * _LATE_IN_A_ROW

    def refuses_all_for(self, now: int) -> Cause | None:
        """The fault for which the link has lately refused all that it should have admitted."""
        spell = self._present_spell(now)
        lasts = spell and spell.last_at - spell.began_at >= _FAULT_SHOWS_NS
        return spell.cause if spell and lasts and spell.refusals >= _FAULTS_IN_A_ROW else None

    def _present_spell(self, now: int) -> _Spell | None:
        spell, acknowledged = self._spell, self.counters["acknowledged"]
        is_recent = spell and now - spell.last_at < _FAULT_LASTS_NS
        return spell if spell and is_recent and spell.acknowledged == acknowledged else None

    def is_overloaded(self, now: int) -> bool:
        return now - self._overloaded_at < SECOND

    def answered(self, quote: Quote, now: int) -> None:
        if quote.reason in (Reason.OVERLOADED, Reason.OVER_SHARE):
            self._overloaded_at = now

    def next_turn_ms(self, connection: ClientConnection, ticket: Ticket, now: int) -> float:
        """How long the client is told to hold its orders back, which a gap's end cuts short."""
        if wait_ns := self._ration.wait_ns(ticket, now):
            self._held_back[connection] = now + wait_ns
        return wait_ns / MS

    def lift_turns(self, now: int) -> None:
        for connection, until in self._held_back.items():
            if now < until:
                connection.probe(now, lifts=self._peer)
        self._held_back.clear()

    def refuse(
        self,
        connection: ClientConnection,
        ticket: Ticket,
        quote: Quote,
        now: int,
        submitted: int | None = None,
        *,
        is_given_up: bool = False,
        is_counted: bool = False,
    ) -> None:
        """Give the request's `submitted` only if it has surely not been admitted.

        One that `is_given_up` for want of an answer may have been, and then has no verdict yet.
        """
        answer = Refused(ticket.name, quote)
        if self._ration.flows:
            answer.stands_ms = self.next_turn_ms(connection, ticket, now)
        if quote.reason is Reason.LINK_DOWN:
            answer.final = connection.is_first_with(ticket.name, submitted)
        else:
            answer.needs_verdict = is_given_up or self._may_be_at_peer(connection, quote, submitted)
        if MADE_UP not in ticket.name:
            is_cut_off = is_given_up or quote.reason in (Reason.LINK_DOWN, Reason.CATCHING_UP)
            answer.id_may_be_in_use = self._may_lack(ticket.name, now, is_cut_off=is_cut_off)
        connection.send(answer)
        self.answered(quote, now)
        if is_given_up:
            counts = *self._acknowledged_when_late, self.counters["acknowledged"]
            self._acknowledged_when_late = counts[-_LATE_IN_A_ROW:]
        if quote.cause and quote.cause in _FAULTS:
            new = _Spell(self.counters["acknowledged"], now, now, 0, quote.cause)
            spell = self._present_spell(now) or new
            self._spell = new._replace(began_at=spell.began_at, refusals=spell.refusals + 1)
        is_heard = quote.reason is not Reason.DEADLINE  # or its client has long since given up
        why = quote.reason, quote.cause, quote.limit
        kind: Kind = connection.app, "refused" if is_heard else "failed", *why
        refused_at = connection.clock.at_least(now + US)
        flow = ticket.name.rpartition("/")[0]
        refusal = Refusal(
            ticket.terms, answer, connection.client, refused_at, submitted, ticket.app_id
        )
        self._remember(flow, ticket.name, refusal, now)
        self._oldest_at = min(self._oldest_at, now)
        if not is_counted and ticket.waited_us is None:
            self._totals.refused(self._link, flow, ticket, quote, now)
            self._note(kind, NotedSetback(ticket, quote.chance, now, refusal))

    def gave_up(self, connection: ClientConnection, ticket: Ticket, why: Quote, now: int) -> None:
        """Count a call that has waited in vain. None of its tries was counted."""
        name, flow, last = ticket.name, connection.flow, self.refusal_of(ticket.name)
        why = self._as_given(flow, why)
        if last and (told := last.answer.quote).reason is why.reason and told.cause is why.cause:
            why = told  # That has the link's chance and offers.
        noted = Refusal(ticket.terms, Refused(name, why), connection.client, 0, None, ticket.app_id)
        may_name_an_order = why.reason is Reason.ID_IN_USE or (last and last.submitted is None)
        if not may_name_an_order:
            noted = noted._replace(submitted=last and last.submitted)
            self._remember(flow, name, noted, now)
        self._oldest_at = min(self._oldest_at, now)
        self._totals.refused(self._link, flow, ticket, why, now)
        kind: Kind = connection.app, "refused", why.reason, why.cause, why.limit
        self._note(kind, NotedSetback(ticket, why.chance, now, noted))

    def _as_given(self, flow: str, why: Quote) -> Quote:
        """A client can blame only a fault for which its application has been refused here."""
        if why.reason not in _OUTAGES and why.cause not in (Cause.DISK, Cause.DIM, Cause.NOISY):
            return why
        last = Quote(0.0, Reason.OVERLOADED)
        for _, each in given.items() if (given := self._refusals.get(flow)) else ():
            if ((last := each.answer.quote).reason, last.cause) == (why.reason, why.cause):
                return why
        return last

    def _may_be_at_peer(
        self, connection: ClientConnection, quote: Quote, submitted: int | None
    ) -> bool:
        """An end that restarted at its link's removal cannot tell what became of an earlier try."""
        is_resent = submitted is not None and submitted < connection.greeted_at
        is_unsure = is_resent and not self._end.book.had_all_at_removal
        return is_unsure and quote.reason is Reason.NO_SUCH_LINK

    def _remember(self, flow: str, name: str, refusal: Refusal, now: int) -> None:
        if flow not in self._refusals:
            self._refusals[flow] = Recent(_REMEMBERED_REFUSALS)
        self._room.put(self._refusals[flow], name, refusal, now)

    def _may_lack(self, name: str, now: int, *, is_cut_off: bool) -> bool:
        """Whether there may be an order of this name that this end cannot answer for."""
        book, lost = self._end.book, self._end.third_copy.lost
        if not self._end.replica.caught_up or book.may_lack(name):
            return True
        may_be_lost = lost.exist and lost.may_use(name, now)
        return (is_cut_off or book.has_gaps or may_be_lost) and not book.has(name)

    def count_withheld(
        self, connection: ClientConnection, ticket: Ticket, orders: int, now: int
    ) -> None:
        """Before this one, the client has itself refused so many orders for `cpu`."""
        why = Reason.OVERLOADED, Cause.CPU, None
        self._series((connection.app, "refused", *why), now).count += orders
        kind = self._link, connection.flow, ticket.app_id, *why, ""
        self._totals.count_refusals(kind, orders, now)

    def refusal_of(self, name: str) -> Refusal | None:
        refusals = self._refusals.get(name.rpartition("/")[0])
        return refusals.get(name) if refusals else None

    def list_latest(self, series: SetbackSeries, now: int, *, each: bool) -> list[NotedSetback]:
        """The setbacks for a report, newest first. A flood must not make them unexplainable."""
        listed = list(islice(reversed(series.recent), None if each else 1))
        if listed and (refusal := listed[0].refusal):
            self._room.put(self._listed, listed[0].ticket.name, refusal, now)
        return listed

    def refusal_to_explain(self, name: str) -> Refusal | None:
        """Like `refusal_of`, but it also knows those that a report lists or has listed."""
        if refusal := self.refusal_of(name):
            return refusal
        apps = app_of(flow_of(name)), "*"
        own = (series for kind, series in self.setbacks.items() if kind[0] in apps)
        found = [n for series in own for n in series.recent if n.refusal and n.ticket.name == name]
        return max(found, key=lambda noted: noted.at).refusal if found else self._listed.get(name)

    def earlier_refusal(self, ticket: Ticket, client: str, submitted: int) -> Refused | None:
        """A client may have acted on a refusal that crossed its retry, so the retry gets it too."""
        refusal = self.refusal_of(ticket.name)
        if refusal and (refusal.client, refusal.terms) == (client, ticket.terms):
            return refusal.answer if submitted <= refusal.at else None
        return None

    def decided(
        self, record: Record, verdict: RecordedVerdict, wait_ns: int | None, now: int
    ) -> None:
        if verdict.state != "fulfilled":
            ticket, app = record.ticket, app_of(flow_of(record.ticket.name))
            if not self.earlier_refusal(
                ticket, record.holder.client, record.submitted or 0
            ):  # counted
                noted = NotedSetback(ticket, record.chance, now, None)
                self._oldest_at = min(self._oldest_at, now)
                self._note((app, "failed", verdict.reason, None, None), noted)
                if not verdict.refused and verdict.reason is not Reason.CANCELLED:
                    is_luck = ticket.terms.round is not None and verdict.reason in _BAD_LUCK
                    self.counters["rounds_missed" if is_luck else "broken"] += 1
            return
        self.counters["fulfilled"] += 1
        if wait_ns is not None:
            self.waits.add(wait_ns)
            self._node_waits.add(wait_ns)

    def forget_before(self, at: int) -> None:
        if self._held_back:
            self._held_back = {each: to for each, to in self._held_back.items() if not each.closed}
        if at <= self._oldest_at:
            return
        for flow, refusals in list(self._refusals.items()):
            self._room.forget_before(refusals, at)
            if refusals.is_empty:
                del self._refusals[flow]
        self._room.forget_before(self._listed, at)
        for series in self.setbacks.values():
            while series.recent and series.recent[0].at < at:
                series.recent.popleft()
        if not (self._refusals or any(series.recent for series in self.setbacks.values())):
            self._oldest_at = NEVER if self._listed.is_empty else at

    def _note(self, kind: Kind, noted: NotedSetback) -> None:
        series = self.setbacks.get(kind) or self._series(kind, noted.at)
        series.count += 1
        series.recent.append(noted)

    def _series(self, kind: Kind, now: int) -> SetbackSeries:
        if series := self.setbacks.get(kind):
            return series
        if series := self._room.new_series(partial(self._retire, kind), now):
            return self.setbacks.setdefault(kind, series)
        return self.setbacks.setdefault(("*", *kind[1:]), SetbackSeries())

    def _retire(self, kind: Kind) -> None:
        """Only the link's own counter keeps its count."""
        self.counters[f"{kind[1]}:{kind[2]}"] += self.setbacks.pop(kind).count
