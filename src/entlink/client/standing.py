"""A standing order as one client sees it: each period is reported once, as served or missed.

The client's own timer reports a period missed, so that goes on while its node is dead. A set that
comes for such a period after all is lost.
"""

from msgspec.structs import replace

from entlink.client import events
from entlink.client.blocks import Block, StoredBlock
from entlink.client.live_order import LiveOrder
from entlink.client.order import OutcomeState
from entlink.client.stream import Cursor, Pairs, PairStream
from entlink.model.orders import Reason
from entlink.model.runs import is_long, reaching
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, NEVER
from entlink.wire import client_messages as wire

MAX_UNREAD_SETS = 1024
"""While more lost sets wait for the application, none is acknowledged, and so the link pauses."""


class SetStream(PairStream, eq=False, gc=False):
    """Two more cursors move along the periods: `periods_given <= periods_told <= periods_past`."""

    periods_given: int = 0
    periods_told: int = 0
    periods_past: int = 0
    """The periods before this have been served, or can no longer be."""
    periods_in_doubt: int = 0
    """Another client may have had those before this."""

    def skip_periods(self, period: int) -> None:
        """The application has had those before `period`, from this client or an earlier one."""
        self.periods_given = max(self.periods_given, period)
        self.periods_told = max(self.periods_told, period)
        self.periods_past = max(self.periods_past, period)

    def deliver(self, now: int) -> Block:
        period, block = _period_of(self.waiting[0]), super().deliver(now)
        assert period is not None and isinstance(block, StoredBlock)
        self.skip_periods(period + 1)
        return replace(block, period=period)

    def lose(self, now: int) -> Block:
        if (period := _period_of(self.waiting[0])) is not None:
            self.periods_past = max(self.periods_past, period + 1)
        return super().lose(now)


class StandingOrder(LiveOrder, eq=False):
    stream: SetStream
    _timed_period: int = 0
    _missed_at: int = NEVER  # when that period is, unless it has had a set
    _saved_missed_at: int | None = None  # from a cursor: it stands in until the node has a clock
    _withheld_from: int = NEVER  # The acknowledgement of the later positions is yet to be sent.

    @property
    def cursor(self) -> Cursor:
        period, missed_at = self.stream.periods_given, None
        if self._missed_at < NEVER:
            missed_at = self._missed_at + (period - self._timed_period) * self.terms.period_ns
        return replace(super().cursor, period=period, missed_at=missed_at)

    @property
    def wake_at(self) -> int:
        stream = self.stream
        is_timed = self._missed_at < NEVER and stream.periods_past < self._periods
        if stream.waiting or self._request or not is_timed:
            return super().wake_at
        later_ns = (stream.periods_past - self._timed_period) * self.terms.period_ns
        return min(self.fail_at, self._missed_at + later_ns)

    @property
    def has_blocks(self) -> bool:
        return super().has_blocks or self.stream.periods_given < self.stream.periods_told

    @property
    def _periods(self) -> int:
        return (self.stream.terms and self.stream.terms.periods) or 0

    @property
    def _expects_sets(self) -> bool:
        return self.stream.periods_past < self._periods and not (self.is_over or self.detached)

    def resume_from(self, cursor: Cursor, if_gone: str | None, report_gap: bool, now: int) -> None:
        self.stream.skip_periods(cursor.period or 0)
        if self._clock and cursor.clock == self._clock:
            self._timed_period, self._saved_missed_at = cursor.period or 0, cursor.missed_at
        super().resume_from(cursor, if_gone, report_gap, now)

    def take(self, now: int) -> Block | None:
        """Voids count as saved once the application comes back from a later block."""
        stream = self.stream
        self.voids.blocks_saved(stream.reported)
        voids = self.void and reaching(self.void, stream.settled)
        if voids and (is_long(voids) or is_long(stream.lost)) and not self.is_over:
            # Neither end's list can be settled past a void until the node hears that it is saved.
            self._send_ack(max(stream.acknowledged - 1, 0), now)
        self._catch_up(now)
        self._report_losses(now)
        self.voids.block_given(stream.reported)
        if self._unread or stream.periods_given == stream.periods_told:
            return super().take(now)
        period, stream.periods_given = stream.periods_given, stream.periods_given + 1
        in_doubt = period < stream.periods_in_doubt
        return stream.lost_block(self.name, stream.reported, now, period=period, in_doubt=in_doubt)

    def end(self, state: OutcomeState, reason: Reason | None, now: int) -> None:
        if state == "fulfilled" and not self.is_over:
            self._report_losses(now, barred=True)
            self._report_missed(self._periods, now)
        super().end(state, reason, now)
        self._send_ack(self._withheld_from, now)

    def detach(self, now: int) -> None:
        super().detach(now)
        self._send_ack(self._withheld_from, now)

    def _receive_period(self, news: wire.Period, now: int) -> None:
        """The line may have been held up, so a time that is already known stands."""
        if self._missed_at in (NEVER, self._saved_missed_at):
            self._time(news.period, news.left_ms, now)
            self._report_losses(now)

    def _receive_pairs(self, pairs: Pairs, now: int) -> None:
        stream = self.stream
        if type(pairs) is wire.StoredPairs and pairs.position >= stream.seen:
            if pairs.period is not None and now < pairs.deliver_by:
                self._time(pairs.period, pairs.left_ms, now)
            earlier = [stream.periods_past - 1, *map(_period_of, stream.waiting)]
            if pairs.period is None or any(p is not None and p >= pairs.period for p in earlier):
                pairs.deliver_by = 0
        super()._receive_pairs(pairs, now)
        self._report_losses(now)

    def _adopt(self, status: wire.Status, now: int) -> None:
        super()._adopt(status, now)
        if self._saved_missed_at is not None and self._periods and status.state == "running":
            self._missed_at = self._saved_missed_at

    def _skip_to(self, position: int, news: wire.Incoming | wire.Status, now: int) -> None:
        stream, given = self.stream, self.stream.periods_given
        super()._skip_to(position, news, now)
        if news.period > given:
            stream.skip_periods(news.period)
            if self._reports_gap and not self.is_over:
                stream.periods_given, stream.periods_in_doubt = given, news.period
                self._out.events.append(events.PairsReady(now, self))

    def _time(self, period: int, left_ms: float, now: int) -> None:
        """A line that was held up seems to say a later time. Only clocks may move it that way."""
        if not self._periods:
            return
        missed_at = now + int(left_ms * MS) + self.terms.period_grace_ns
        if self._missed_at not in (NEVER, self._saved_missed_at):
            elapsed_ns = (period - self._timed_period) * self.terms.period_ns
            latest = self._missed_at + elapsed_ns + int(abs(elapsed_ns) * self._out.drift) + MS
            if missed_at < latest + HANDOVER_LIMIT_NS:  # Beyond that, the link has a new clock.
                missed_at = min(missed_at, latest)
        self._timed_period, self._missed_at = period, missed_at

    def _report_losses(self, now: int, *, barred: bool = False) -> None:
        """Then the periods before the next set in line, or with none, those whose time is up."""
        super()._report_losses(now, barred=barred)
        stream, until = self.stream, 0
        if stream.waiting:
            until = _period_of(stream.waiting[0]) or 0
        elif self._missed_at < NEVER:
            until = self._timed_period + 1 + (now - self._missed_at) // self.terms.period_ns
        if not (self.is_over or self._request):
            self._report_missed(until, now)
        self._send_ack(self._withheld_from, now)

    def _report_missed(self, until: int, now: int) -> None:
        stream = self.stream
        stream.periods_past = min(max(stream.periods_past, until), self._periods)
        if missed := range(stream.periods_told, stream.periods_past):
            stream.periods_told = missed.stop
            if self._displaced:
                stream.periods_in_doubt = missed.stop
            self._out.events.append(events.PeriodsMissed(now, self, missed))
            self._out.events.append(events.PairsReady(now, self))

    def _send_ack(self, known_through: int, now: int) -> None:
        """It is sent in every period, so it leaves out the runs that the node already has."""
        stream, known_through = self.stream, min(known_through, self._withheld_from)
        if len(self._unread) > MAX_UNREAD_SETS and self._expects_sets:
            self._withheld_from = known_through
        elif stream.acknowledged > known_through:
            self.active_at, self._withheld_from = now, NEVER
            lost, period = reaching(stream.lost, known_through), stream.periods_given
            place = self.name, stream.acknowledged, lost, max(known_through, stream.settled)
            can_wait = self._release_by > now and not (lost and lost[-1].end > known_through)
            ack = wire.Ack(*place, self.voids.saved, period, self.opened, now=now)
            self._out.send(ack, self._release_by if can_wait else 0)

    def _resumption(self, now: int) -> wire.Resume:
        return replace(super()._resumption(now), period=self.stream.periods_given)

    news = LiveOrder.news | {wire.StoredPairs: _receive_pairs, wire.Period: _receive_period}


def _period_of(pairs: Pairs) -> int | None:
    return pairs.period if type(pairs) is wire.StoredPairs else None
