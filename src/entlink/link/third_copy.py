"""Decides, for the whole link, whether both disks are old, and what follows if they are.

After both ends have restarted, each hears the station's milestones, and asks every record store one
question. Whatever a store knows more is merged as a later backup's copy would be. If a witness has
milestones that the disks lack, and no store that has them answers in time, the open orders or the
windows that they may concern end as `history_lost`. If no witness has any, all carries on.

Until then no client gets a measured or standing order that was open at the restart, and so no pair
is made for it. Requests about windows wait too.
"""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from entlink.link import stages
from entlink.link.alarms import Alarms
from entlink.link.history import deadlines, rules
from entlink.link.history.left import from_backups
from entlink.link.history.replica import SERVING, Replica
from entlink.link.lost_orders import LostOrders
from entlink.link.milestones import Milestones
from entlink.link.order import LinkOrder
from entlink.link.store_word import StoreWord
from entlink.link.usage.coverage import Audience
from entlink.model.milestones import Topic, beyond, latest_ms
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.model.windows import Window
from entlink.wire.recording import AskOpen, Copies, OpenOrder
from entlink.wire.records import BOTH_SIDES, Forgotten, Notes, OrderOpened, Record
from entlink.wire.station_messages import Reached

MAX_WAIT_NS = 5 * SECOND
WINDOWS_WAIT_NS = 3 * SECOND
"""A recorder dials a node that was long away within 2 s, and a client asks again for 5 s."""
_WAITED_PART = 10
"""An order waits for at most this part of its remaining time."""
_MAX_REVIVED = 4096

_log = logging.getLogger("entlink.link")


class ThirdCopy:
    def __init__(
        self,
        replica: Replica,
        milestones: Milestones,
        audience: Audience,
        alarms: Alarms,
        time_ms: Callable[[int], int],
        catch_up: Callable[[list[LinkOrder], int], None],
        release: Callable[[list[LinkOrder], int], None],
        recall: Callable[[tuple[Window, ...], int], None],
    ) -> None:
        """`catch_up` begins a new session, and `release` lets clients have what no longer waits.

        Both get the orders that have changed.
        """
        self.awaited: dict[str, int] = {}
        """By name, until when each order waits for the witnesses."""
        self._stores = StoreWord(replica, audience)
        self.lost = LostOrders(replica, milestones, self._stores, audience, alarms, time_ms)
        self._replica, self._book = replica, replica.book
        self._milestones = milestones
        self._audience = audience
        self._alarms = alarms
        self._time_ms = time_ms
        self._catch_up = catch_up
        self._release = release
        self._recall = recall
        self._revived: set[int] = set()  # The peer may show that one has expired.
        self._windows_due = NEVER  # when they end, as their news is lost

    @property
    def _awaits_witness(self) -> bool:
        is_heard = self._stores.is_whole and self._milestones.station_since is not None
        return self._audience.is_expected and not is_heard

    @property
    def windows_awaited_until(self) -> int:
        if self._windows_due < NEVER:
            return self._windows_due + MS
        return self._replica.cold_at + WINDOWS_WAIT_NS if self._awaits_witness else -NEVER

    @property
    def is_unwitnessed(self) -> bool:
        """Whether both ends have restarted in a history of which no witness has spoken since."""
        stores = self._stores
        if stores.have_seen_all or stores.knows_past or self._milestones.has_station_outlived_ends:
            return False
        return stores.has_past(self._book.reach) or not self._replica.saw_founding

    def begin_session(self, now: int) -> None:
        """Call before any client can have an order."""
        self.lost.recall(now)
        cold_at, orders = self._replica.cold_at, self._book.open.values()
        is_cold = now < cold_at + MAX_WAIT_NS and self._awaits_witness
        resumable = (order for order in orders if order.record.ticket.terms.is_resumable)
        doubted = [order for order in resumable if _may_be_old(order.record, is_cold=is_cold)]
        waits = {order.name: cold_at + _patience_ns(order, now) for order in doubted if is_cold}
        self.awaited.clear()
        self.awaited.update({name: at for name, at in waits.items() if at > now})
        self._judge_orders()  # The caller goes through every order.
        self._note_loss(now)
        self._alarms[self._decide, None] = now
        if self._audience.is_expected:
            asked = [
                OpenOrder(record.hour, record.opened, record.ticket.name, record.submitted)
                for record in (order.record for order in doubted)
            ]
            reach = self._book.reach if asked or not self._stores.is_whole else None
            question = AskOpen(0, self._book.link, asked, reach, self._audience.retention_ms)
            if reach is not None:
                counts = self._book.counting.with_open(order.record for order in orders)
                question.ordinals = {series: last[0] for series, last in counts.series.items()}
            self._audience.ask_about_open(question, self._take)

    def station_says(self, reached: Reached, now: int) -> None:
        self._milestones.station_says(reached, now)
        self._decide(None, now)

    def _take(self, copies: Copies, is_last: bool, now: int) -> None:
        book, save = self._book, self._replica.save
        self.lost.store_says(copies, now)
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
        for record in filter(self._is_lost, copies.unfinished):
            self._revived.add(record.opened)
            if record.revision < record.opened:  # An end that was alone has sent only its terms.
                record.revision, record.ended = record.opened, True
                record.failure = Reason.HISTORY_LOST
            changed += filter(None, [save(from_backups(record))])
        if changed:  # Only a catch-up can take in decisions that this epoch has not stamped.
            _log.warning("%s: a record store knows more of %s", book.link, changed[0].name)
            self._catch_up(changed, now)
        elif is_serving:
            self._milestones.store_says(copies.reach)
            self._stores.add(copies, now, is_last=is_last)
            if is_last and not self._stores.has_past(self._stores.reach):
                self._replica.saw_founding = True
            self._decide(None, now)

    def _is_lost(self, record: Record) -> bool:
        """Whether to bring this open order back."""
        book, name = self._book, record.ticket.name
        is_absent = book.is_whole and not (book.has(name) or book.may_lack(name))
        has_room = len(self._revived) < _MAX_REVIVED and record.opened not in self._revived
        return is_absent and has_room

    def _decide(self, _: None, now: int) -> None:
        awaited, replica = self.awaited, self._replica
        over = [name for name, at in awaited.items() if at <= now or not self._awaits_witness]
        for name in over:
            del awaited[name]
        if replica.state is SERVING:
            if (ended := self._judge_orders()) or over:
                self._release(ended, now)
            self._judge_windows(now)
            self._note_loss(now)
        else:
            self._windows_due = NEVER
        if (due := min([self._windows_due, *awaited.values()])) < NEVER:
            self._alarms[self._decide, None] = due

    def _judge_orders(self) -> list[LinkOrder]:
        """Returns those that must end. The disks then take the milestones, as nothing is owed."""
        if not (lacking := self._milestones.lacking(Topic.OUTCOMES)):
            return []
        lost_ms = latest_ms(beyond(lacking, self._stores.reach, Topic.OUTCOMES))
        unsure = [order for order in self._book.open.values() if _may_lack(order.record, lost_ms)]
        ended = [order for order in unsure if order.name not in self.awaited]
        for order in ended:
            self._replica.note(order, Notes(restored=BOTH_SIDES))
        if ended:
            _log.warning("%s: both disks are old, so its open orders end", self._book.link)
        if len(ended) == len(unsure):
            self._milestones.publish(lacking)
        return ended

    def _judge_windows(self, now: int) -> None:
        lacking, ended = self._milestones.lacking(Topic.WINDOWS), tuple[Window, ...]()
        if lost_ms := latest_ms(beyond(lacking, self._stores.reach, Topic.WINDOWS)):
            self._windows_due = min(self._windows_due, now + WINDOWS_WAIT_NS)
            if now < self._windows_due and not self._stores.is_whole:
                return
            _log.warning("%s: both disks are old, so its windows end", self._book.link)
            now_ms, windows = self._time_ms(now), self._book.windows.values()
            ended = tuple(
                replace(window, ended=Reason.HISTORY_LOST, ended_ms=now_ms)
                for window in windows
                if window.opened <= lost_ms and window.end_ms > now_ms and not window.ended
            )
        self._windows_due = NEVER
        self._recall(ended, now)
        if lacking:
            self._milestones.publish(lacking)

    def _note_loss(self, now: int) -> None:
        self._review_coverage(latest_ms(self._milestones.lacking(Topic.ADMISSIONS)))
        self.lost.review(now)

    def _review_coverage(self, lost_ms: int) -> None:
        """A snapshot of a whole machine has the note of a clean stop, and so vouches wrongly."""
        if lost_ms and (covered := self._book.covered).since_ms <= lost_ms:
            self._replica.save(replace(covered, since_ms=NEVER, cold_ms=NEVER))


def _may_lack(record: Record, lost_ms: int) -> bool:
    """Whether the order may have had news that the milestones up to this time followed."""
    is_open = record.ticket.terms.is_resumable and stages.stage_of(record) is not stages.DECIDED
    is_old = stages.trust_in(record) is stages.Trust.RESTARTED and record.admitted_ms <= lost_ms
    return lost_ms > 0 and is_open and is_old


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
