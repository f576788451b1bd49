"""Sets the link's milestones, and has the station keep the last that both disks had.

The station and the record stores are the link's *witnesses*. They are told only of safe milestones,
so a power cut leaves no witness ahead of the disks. If one is ahead, both disks are old.
"""

from collections.abc import Callable

from entlink.link.history.replica import SERVING, Replica
from entlink.model.milestones import Reach, Topic, beyond, joined, latest_ms, of_topic, relabelled
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Channel, Pace
from entlink.wire.records import Milestone, Record
from entlink.wire.station_messages import Reached

SYNC_WITHIN_NS = 500 * MS
"""The milestone of a routine mark waits so long for a sync that some order needs."""
STORE_LAG_NS = 3 * SECOND
"""A node ships its records 2 s before each routine mark, with the milestones that are then safe."""
_KEPT_AS = {Topic.ADMISSIONS: Topic.LOST_ADMISSIONS, Topic.RECORDED: Topic.LOST_RECORDED}


class Milestones:
    def __init__(
        self,
        replica: Replica,
        station: Channel,
        sync_by: Callable[[int], None],
        time_ms: Callable[[int], int],
    ) -> None:
        self.safe: Reach = {}
        """What both disks have."""
        self.station_since: int | None = None
        """From when the station has been a witness. It is None until it has said so."""
        self.at_station: Reach = {}
        """What the station has said that it has."""
        self._seen: Reach = {}  # by any witness
        self._recording: list[tuple[int, Reach]] = []
        """The first and the last that are on their way to the stores, each after when it is due."""
        self._replica, self._book = replica, replica.book
        self._station = station
        self._sync_by = sync_by
        self._time_ms = time_ms
        self._fulfilled_ms = 0  # the last admission of an order fulfilled since the last mark
        self._last_admitted: Record | None = None

    @property
    def has_station_outlived_ends(self) -> bool:
        """Whether it was a witness before both ends last restarted."""
        return self.station_since is not None and self.station_since <= self._replica.cold_at

    def lacking(self, topic: Topic) -> Reach:
        """What a witness has, and the disks lack. Ask only after a catch-up."""
        return beyond(self._seen, self._book.reach, topic)

    def recorded(self, admissions: Reach) -> Reach:
        """As much of these as a sound store has."""
        recorded = relabelled(self._seen, Topic.RECORDED, Topic.ADMISSIONS)
        lacking = beyond(recorded, self._book.reach, Topic.ADMISSIONS)
        return {key: ms for key, ms in lacking.items() if key in admissions}

    def unkept(self, lost: Reach) -> Reach:
        """What witnesses have shown of these lost admissions, and the disks have yet to keep."""
        shown = lost | relabelled(self.recorded(lost), Topic.ADMISSIONS, Topic.RECORDED)
        news = Reach()
        for topic, kept_as in _KEPT_AS.items():
            news |= beyond(relabelled(shown, topic, kept_as), self._book.reach, kept_as)
        return news

    def recall(self, lineage: int) -> None:
        """The disks stand in for the witnesses that once showed a loss in this lineage."""
        for topic, kept_as in _KEPT_AS.items():
            if ms := self._book.reach.get((kept_as, lineage)):
                self._seen = joined(self._seen, {(int(topic), lineage): ms})

    def store_says(self, reach: Reach) -> None:
        self._seen = joined(self._seen, reach | relabelled(reach, Topic.ADMISSIONS, Topic.RECORDED))

    def station_says(self, reached: Reached, now: int) -> None:
        self._seen = joined(self._seen, reached.reach)
        self.at_station = joined(self.at_station, reached.reach)
        since = now - reached.for_ns if reached.reach else NEVER
        self.station_since = min(since, NEVER if self.station_since is None else self.station_since)

    # Setting them

    def begin_session(self, now: int) -> None:
        """The catch-up has made all safe, and may have brought windows that have no milestone."""
        self.safe = self._book.reach
        self.tell_station(Pace.LATER)
        self._await_recording(now)
        if self._windows_changed_ms() > latest_ms(of_topic(self.safe, Topic.WINDOWS)):
            self.follow_windows(now)

    def precede_mark(self, now: int, *, is_urgent: bool) -> bool:
        """Returns whether it has set one. A new history gets one, for its witnesses to show."""
        book, last = self._book, self._book.counting.last
        news = {Topic.ADMISSIONS: 0} if last is not self._last_admitted else {}
        if self._fulfilled_ms:
            news[Topic.OUTCOMES] = self._fulfilled_ms
        self._last_admitted, self._fulfilled_ms = last, 0
        is_urgent &= bool(news)
        if (Topic.ADMISSIONS, book.lineage) not in book.reach:
            news[Topic.ADMISSIONS] = 0
        if news:
            self._set(news, now, is_urgent=is_urgent)
        return bool(news)

    def follow_outcome(self, record: Record, now: int, *, can_wait: bool) -> None:
        """Fulfilments are many, and old disks alone never deny one. So they wait for a mark."""
        if can_wait:
            self._fulfilled_ms = max(self._fulfilled_ms, record.admitted_ms, 1)
        else:
            self._set({Topic.OUTCOMES: record.admitted_ms}, now)

    def follow_windows(self, now: int) -> None:
        self._set({Topic.WINDOWS: self._windows_changed_ms()}, now)

    def publish(self, reach: Reach, *, is_urgent: bool = True) -> None:
        self._replica.publish(Milestone(reach, is_urgent), Pace.TWICE if is_urgent else Pace.LATER)

    def sync_soon(self, now: int) -> None:
        """Each end calls this at a routine mark. Only the lead is waiting to hear of the sync."""
        if self._replica.has_unsafe(Milestone):
            self._sync_by(now + SYNC_WITHIN_NS)
            if not self._book.leads:
                self._replica.make_safe(is_urgent=False)

    def _windows_changed_ms(self) -> int:
        return max((max(w.opened, w.ended_ms) for w in self._book.windows.values()), default=0)

    def _set(self, least_ms: dict[Topic, int], now: int, *, is_urgent: bool = True) -> None:
        """Whatever the clock shows, it is no earlier than the orders or windows that it follows."""
        book, replica, reach = self._book, self._replica, Reach()
        if book.leads and replica.state is SERVING and not replica.is_alone:
            for topic, ms in least_ms.items():
                last_ms = latest_ms(of_topic(book.reach, topic))
                reach[topic, book.lineage] = max(self._time_ms(now), ms, last_ms + 1)
            self.publish(reach, is_urgent=is_urgent)

    # Telling the station

    def is_safe(self, milestone: Milestone, now: int) -> None:
        if not self._replica.is_alone:
            follows_news = (Topic.ADMISSIONS, self._book.lineage) in self.safe  # unlike the first
            self.safe = joined(self.safe, milestone.reach)
            if self._book.leads and self._station.session:
                pace = Pace.TWICE if follows_news else Pace.LATER
                self._station.send(
                    Reached(milestone.reach), Pace.URGENT if milestone.is_urgent else pace
                )
            if self._book.leads and of_topic(milestone.reach, Topic.ADMISSIONS):
                self._await_recording(now)

    def _await_recording(self, now: int) -> None:
        recording = relabelled(self.safe, Topic.ADMISSIONS, Topic.RECORDED)
        if self._book.leads and (news := beyond(recording, self._seen, Topic.RECORDED)):
            self._recording[1:] = [(now + STORE_LAG_NS, news)]

    def keep_house(self, now: int) -> bool:
        """Call after a routine mark. Returns whether there is something to send."""
        recorded = None
        while self._recording and self._recording[0][0] <= now and self._replica.state is SERVING:
            _, recorded = self._recording.pop(0)
        if recorded:
            self._seen = joined(self._seen, recorded)
            if self._station.session:
                has_company = self._replica.has_unsafe(Milestone)
                self._station.send(Reached(recorded), Pace.LATER if has_company else Pace.ONCE)
        return bool(recorded)

    def tell_station(self, pace: Pace = Pace.ONCE) -> None:
        """It may have restarted. It also gets what other witnesses have shown to be lost."""
        if self._station.session and (reach := joined(self.safe, self._seen)):
            self._station.send(Reached(reach), pace)
