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
from entlink.link.milestones import Milestones
from entlink.link.order import LinkOrder
from entlink.link.usage.coverage import Audience
from entlink.model.milestones import Reach, Topic, beyond, joined, latest_ms, name_digest
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.model.windows import Window
from entlink.wire.recording import AskOpen, Copies, OpenOrder
from entlink.wire.records import BOTH_SIDES, Forgotten, Milestone, Notes, OrderOpened, Record
from entlink.wire.station_messages import Reached

MAX_WAIT_NS = 5 * SECOND
WINDOWS_WAIT_NS = 3 * SECOND
"""A recorder dials a node that was long away within 2 s, and a client asks again for 5 s."""
_WAITED_PART = 10
"""An order waits for at most this part of its remaining time."""
_MAX_REVIVED = 4096
_OF_LOSSES = Topic.LOSSES, Topic.RESTORES
_RESTORED, _DISMISSED = (int(Topic.RESTORES), 0), (int(Topic.DISMISSED), 0)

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
        self.lost_names = b""
        """The `name_digest` of each order with an ID of its own that only the stores may have."""
        self.has_lost_orders = False
        """Whether a witness or a catch-up has shown that orders are lost, however long ago."""
        self._replica, self._book = replica, replica.book
        self._milestones = milestones
        self._audience = audience
        self._alarms = alarms
        self._time_ms = time_ms
        self._catch_up = catch_up
        self._release = release
        self._recall = recall
        self._answered_at = (
            self._heard_at
        ) = -NEVER  # by every store, and by one that knows the past
        self._spoken_at = -NEVER  # by any
        self._checked: Reach = {}  # A store that has these has no more news of what is open.
        self._revived: set[int] = set()  # The peer may show that one has expired.
        self._windows_due = NEVER  # when they end, as their news is lost

    @property
    def _is_answered(self) -> bool:
        return self._answered_at >= self._replica.cold_at or not self._audience.is_expected

    @property
    def _awaits_witness(self) -> bool:
        is_heard = self._is_answered and self._milestones.station_since is not None
        return self._audience.is_expected and not is_heard

    @property
    def windows_awaited_until(self) -> int:
        if self._windows_due < NEVER:
            return self._windows_due + MS
        return self._replica.cold_at + WINDOWS_WAIT_NS if self._awaits_witness else -NEVER

    @property
    def is_unwitnessed(self) -> bool:
        """Whether both ends have restarted in a history of which no witness has spoken since."""
        cold_at, since = self._replica.cold_at, self._milestones.station_since
        if self._is_answered or self._heard_at >= cold_at or (since or NEVER) <= cold_at:
            return False
        return self._has_past(self._book.reach) or not self._replica.saw_founding

    def _has_past(self, reach: Reach) -> bool:
        """Whether it has milestones from before both ends last restarted."""
        lineages = (key[1] for key in reach if key not in (_RESTORED, _DISMISSED))
        return any(lineage != self._book.lineage for lineage in lineages)

    def lost_admissions(self, now: int) -> Reach:
        """The milestones of those that the disks lack, for one retention time."""
        lost, reach = self._milestones.lacking(Topic.ADMISSIONS), self._book.reach
        since_ms = self._time_ms(now) - self._audience.retention_ms if lost else 0
        recent = (key for key in lost if reach.get((Topic.LOSSES, key[1]), NEVER) > since_ms)
        return {key: lost[key] for key in recent}

    def may_repeat_unseen(self, now: int) -> bool:
        """Whether orders are known to be lost, and no store has yet said which IDs they had."""
        if not self.lost_admissions(now):
            return False
        return not self._checked or bool(
            beyond(self.needs_of_store(now), self._checked, Topic.ADMISSIONS)
        )

    def awaits_lost_names(self, now: int) -> bool:
        """Whether orders are known to be lost, and a store that may name them has yet to speak.

        Until then any ID that an application has chosen may be a billed order's.
        """
        if self._is_answered or self._audience.is_to_come:
            return False
        if self._spoken_at >= self._replica.cold_at:  # Its twin may be gone for good.
            return bool(beyond(self.needs_of_store(now), self._checked, Topic.ADMISSIONS))
        since = now - self._audience.retention_ms * MS
        return self._replica.lost_at > since or bool(self.lost_admissions(now))

    def needs_of_store(self, now: int) -> Reach:
        """A store that lacks these milestones was away, or has lost its records."""
        return self._milestones.recorded(self.lost_admissions(now))

    def may_have_lost(self, name: str) -> bool:
        return name_digest(name) in self.lost_names and not self._book.has(name)

    def may_be_in_use(self, name: str, now: int) -> bool:
        """Whether a lost order may have had this ID."""
        is_unsure = bool(self.lost_admissions(now)) or self.awaits_lost_names(now)
        return is_unsure or self.may_have_lost(name)

    def note_unused(self, name: str) -> None:
        self.lost_names = self.lost_names.replace(name_digest(name), b"")

    def note_lost_history(self, now: int) -> None:
        """Call before the merge, after which the disks look whole again."""
        self._replica.lost_at = now
        ms = max(self._time_ms(now), self._book.reach.get(_DISMISSED, 0) + 1)
        self._replica.save(Milestone({_RESTORED: ms}))

    def _dismiss_loss(self) -> None:
        """No store knows an earlier order, so no later restart need wait for one."""
        reach = self._book.reach
        if (ms := reach.get(_RESTORED, 0)) > reach.get(_DISMISSED, 0) and not self._has_past(reach):
            self._milestones.publish({_DISMISSED: ms})

    def _recall_loss(self, now: int) -> None:
        """The disks outlive whatever showed it. A time far ahead was read from a wrong clock."""
        for (topic, lineage), ms in self._book.reach.items():
            if topic == Topic.RESTORES and ms <= self._book.reach.get(_DISMISSED, 0):
                continue
            age_ms = self._time_ms(now) - ms
            if topic in _OF_LOSSES and abs(age_ms) < self._audience.retention_ms:
                self._replica.lost_at = max(self._replica.lost_at, now - max(age_ms, 0) * MS)
                self._milestones.recall(lineage)

    def begin_session(self, now: int) -> None:
        """Call before any client can have an order."""
        self._recall_loss(now)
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
            reach = self._book.reach if asked or not self._is_answered else None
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
        if len(copies.lost_names) > len(self.lost_names):
            self.lost_names = copies.lost_names
            self._alarms[self._forget_names, None] = now + self._audience.retention_ms * MS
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
            self._checked = joined(self._checked, copies.reach)
            self._spoken_at = now
            self._heard_at = now if self._has_past(copies.reach) else self._heard_at
            if is_last:
                self._answered_at = now
                if not self._has_past(self._checked):
                    self._replica.saw_founding = True
                    self._dismiss_loss()
            self._decide(None, now)

    def _is_lost(self, record: Record) -> bool:
        """Whether to bring this open order back."""
        book, name = self._book, record.ticket.name
        is_absent = book.is_whole and not (book.has(name) or book.may_lack(name))
        has_room = len(self._revived) < _MAX_REVIVED and record.opened not in self._revived
        return is_absent and has_room

    def _forget_names(self, _: None, now: int) -> None:
        self.lost_names = b""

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
        lost_ms = latest_ms(beyond(lacking, self._checked, Topic.OUTCOMES))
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
        if lost_ms := latest_ms(beyond(lacking, self._checked, Topic.WINDOWS)):
            self._windows_due = min(self._windows_due, now + WINDOWS_WAIT_NS)
            if now < self._windows_due and not self._is_answered:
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
        """Admissions never come back, so the disks only note from when they have been missed."""
        lost, reach = self._milestones.lacking(Topic.ADMISSIONS), self._book.reach
        self.has_lost_orders = bool(lost) or self._replica.lost_at > -NEVER
        self._review_coverage(latest_ms(lost))
        if new := {
            (int(Topic.LOSSES), lineage): max(self._time_ms(now), ms)
            for (_, lineage), ms in lost.items()
            if reach.get((Topic.LOSSES, lineage), 0) < ms
        }:
            _log.warning("%s: both disks lack orders that they once had", self._book.link)
        if lost and (new := new | self._milestones.unkept(lost)):
            self._milestones.publish(new)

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
