"""Checks an end's windows, and its open measured and standing orders, against the record stores.

A store gets only what both disks had. If it has more than they do now, both are old, and its copy
is merged as a later backup's would be. Until the stores have answered, no client gets an order that
was open when both ends restarted, and so no pair is made for it. Requests about windows wait too.
"""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.alarms import Alarms
from entlink.link.history import deadlines, rules
from entlink.link.history.left import from_backups
from entlink.link.history.replica import SERVING, Replica
from entlink.link.order import LinkOrder
from entlink.link.usage.coverage import Audience
from entlink.model.time import NEVER, SECOND
from entlink.model.windows import Window
from entlink.wire.recording import Copies, OpenOrder
from entlink.wire.records import Forgotten, OrderOpened, Record

MAX_WAIT_NS = 5 * SECOND
WINDOWS_WAIT_NS = 3 * SECOND
"""A recorder dials a node that was long away within 2 s, and a client asks again for 5 s."""
_WAITED_PART = 10
"""An order waits for at most this part of its remaining time."""

_log = logging.getLogger("entlink.link")


class ThirdCopy:
    def __init__(
        self,
        replica: Replica,
        audience: Audience,
        alarms: Alarms,
        catch_up: Callable[[list[LinkOrder], int], None],
        release: Callable[[int], None],
        recall: Callable[[tuple[Window, ...], int], None],
    ) -> None:
        """`catch_up` begins a new session, and `release` lets clients have what no longer waits."""
        self.awaited: dict[str, int] = {}
        """By name, until when each order waits for the stores."""
        self._replica, self._book = replica, replica.book
        self._audience = audience
        self._alarms = alarms
        self._catch_up = catch_up
        self._release = release
        self._recall = recall
        self._answered_at = -NEVER

    @property
    def _is_answered(self) -> bool:
        return self._answered_at >= self._replica.cold_at

    @property
    def windows_awaited_until(self) -> int:
        is_awaited = self._audience.is_expected and not self._is_answered
        return self._replica.cold_at + WINDOWS_WAIT_NS if is_awaited else -NEVER

    def begin_session(self, now: int) -> None:
        """Call before any client can have an order."""
        if not self._audience.is_expected:
            return
        cold_at, orders = self._replica.cold_at, self._book.open.values()
        is_cold = now < cold_at + MAX_WAIT_NS and not self._is_answered
        resumable = (order for order in orders if order.record.ticket.terms.is_resumable)
        doubted = [order for order in resumable if _may_be_old(order.record, is_cold=is_cold)]
        waits = {order.name: cold_at + _patience_ns(order, now) for order in doubted if is_cold}
        waits = {name: at for name, at in waits.items() if at > now}
        self.awaited.clear()
        self.awaited.update(waits)
        self._end_waits(None, now)
        asked = [
            OpenOrder(record.hour, record.opened, record.ticket.name, record.submitted)
            for record in (order.record for order in doubted)
        ]
        self._audience.ask_about_open(self._book.link, asked, not self._is_answered, self._take)

    def _take(self, copies: Copies, is_last: bool, now: int) -> None:
        book, save = self._book, self._replica.save
        if is_serving := self._replica.state is SERVING:  # Or the next session asks again.
            self._recall(copies.windows, now)
        changed = [book.open[name] for name in copies.readmitted if name in book.open]
        for order in changed:
            book.readmitted.add(order.record.opened)
            save(Forgotten(order.name))
        for copy in copies.found:
            mine = book.open.get(copy.record.ticket.name)
            if mine and (news := _news(mine.record, copy.record)):
                save(news)
                changed.append(mine)
        if changed:  # Only a catch-up can take in decisions that this epoch has not stamped.
            _log.warning("%s: a record store knows more of %s", book.link, changed[0].name)
            self._catch_up(changed, now)
        elif is_last and is_serving:
            self._answered_at = now
            self._recall((), now)
            self.awaited.update(dict.fromkeys(self.awaited, now))
            self._end_waits(None, now)

    def _end_waits(self, _: None, now: int) -> None:
        for name in (over := [name for name, at in self.awaited.items() if at <= now]):
            del self.awaited[name]
        if self.awaited:
            self._alarms[self._end_waits, None] = min(self.awaited.values())
        if over and self._replica.state is SERVING:
            self._release(now)


def _may_be_old(record: Record, *, is_cold: bool) -> bool:
    """A restart of both ends marks every open order but those whose failure is decided."""
    return record.both_ends_restarted or (is_cold and bool(record.failure and record.verdict))


def _patience_ns(order: LinkOrder, now: int) -> int:
    """Without the link's clock an end knows no deadline, but no pair can be made either."""
    is_timed = order.expires is not None and not order.uncertainty_ns
    left_ns = (
        deadlines.remaining_ns(order, now) if is_timed else order.record.ticket.terms.deadline_ns
    )
    return min(left_ns // _WAITED_PART, MAX_WAIT_NS)


def _news(mine: Record, theirs: Record) -> OrderOpened | None:
    """An archived order's last acknowledgements may have been on no disk, so they prove nothing."""
    theirs = replace(theirs, hour=mine.hour, counted=mine.counted)
    if theirs.opened != mine.opened:
        return None
    if rules.merge(mine, theirs) == mine and theirs.committed <= mine.committed:
        return None
    is_same_end = mine.ended and (mine.revision, mine.verdict) == (theirs.revision, theirs.verdict)
    news = OrderOpened(theirs) if is_same_end else from_backups(theirs)
    return None if rules.merge(mine, news.record) == mine else news
