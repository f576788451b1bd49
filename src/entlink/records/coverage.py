"""The one rule by which a link's figures are `complete`, and what is said of all other time.

A *span* is an end's mark: its counts have every order that the link admitted in that time. A period
is `complete` only if spans cover it, and the store holds all that they count (`counts.py`). A
period that no span has closed also needs one that answers this very question.
"""

from collections.abc import Collection, Iterable, Mapping
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import replace

from entlink.link.usage.calendar import TOLERANCE_NS
from entlink.link.usage.counting import MAX_ENTRIES
from entlink.model.milestones import Reach, Topic, joined, of_topic
from entlink.model.time import MS, NEVER
from entlink.records.stretches import Times, fused, longest, widened, within, without
from entlink.wire.queries import Certainty, Coverage, Period
from entlink.wire.recording import OldUsage, Span
from entlink.wire.usage import DAY_S, HOUR_MS, SUM_DAYS

Proof = Mapping[str, int]
"""By link, the end of a span that was cut after the question, or `NEVER` if none has come.

By `end_of`, it has that span's `refusals_ms`. A removed link that it leaves out needs no proof.
"""
RECALLED_MS = SUM_DAYS * DAY_S * 1000
"""A gap before a link's first span is at most this long, as sums last no longer."""
LEAP_MS = 3 * TOLERANCE_NS // MS
"""Even an idle link sends spans more often, and sound clocks differ by less."""
_MAX_LEAPS = _MAX_SERIES = 4


def end_of(link: str, node: str) -> str:
    return f"{link}/{node}"


class Latest(Struct, frozen=True, array_like=True, order=True):
    """What an end's last span said."""

    until_ms: int = 0
    is_removed: bool = False
    open: tuple[int, ...] = ()
    refusals_ms: int = 0
    series: tuple[int, int] = (0, 0)
    """The last series that the end has counted, and its count."""
    periods: tuple[tuple[int, int], ...] = ()


class Asked(Struct, frozen=True):
    """A question about one link."""

    link: str
    since_ms: int
    until_ms: int
    now_ms: int
    proof: Proof
    refusing: Collection[str] = ()
    """The ends whose refusals it counts."""


class Known(Struct, array_like=True, tag=2):
    """What the store knows of one link's times."""

    covered: Times = ()
    presumable: Times = ()
    """A hole between spans is `presumed` within these, and otherwise `incomplete`."""
    losses: Times = ()
    """A hole that contains or ends at one of these instants is `incomplete` in any case."""
    incomplete: Times = ()
    presumed: Times = ()
    """These two hold whatever covers them."""
    first_ms: int = NEVER
    """The link is known to have served by then."""
    dropped_ms: int = -NEVER
    """Sums from before this time have been pruned."""
    ends: dict[str, Latest] = {}
    """By node. A span that no node has sent has no name."""
    is_from_start: bool = False
    """No twin knows of an earlier time. Two emptied ends cannot tell that their link is not new."""
    chains: dict[str, int] = {}
    """By connection, the `until_ms` of the last span. A twin's are not this store's."""
    reach: Reach = {}
    """The store has all the news that these milestones follow."""
    leaps: Times = ()
    """The last times that one span added at once. Clocks that jumped ahead may return to them."""
    last_named: dict[int, tuple[int, int]] = {}
    """For the last series, the ordinal and `admitted_ms` of the last row with an ID of its own."""

    def add_span(self, span: Span, node: str, now_s: int) -> Latest:
        """Its counts must be stored with it. Returns what was taken of it."""
        until_ms = min(span.until_ms, cut_ms := (now_s + 1) * 1000)
        if span.until_ms <= cut_ms + LEAP_MS:
            self._reopen_future(cut_ms)
        if self.covered and until_ms > self.through_ms + LEAP_MS:
            self.leaps = (*self.leaps, (self.through_ms, until_ms))[-_MAX_LEAPS:]
        self.covered = longest(self.covered, ((span.since_ms, until_ms),))
        self.presumable = longest(self.presumable, ((span.presumed_ms, span.since_ms),))
        self.first_ms = min(self.first_ms, span.began_ms or NEVER)
        if span.lost_ms:
            self.losses = widened(self.losses, ((span.lost_ms - 1, span.lost_ms),))
        if 0 < (cold_ms := span.cold_ms) < NEVER:  # A wrong clock's spans may cover its hole.
            if cold_ms == span.lost_ms:
                self.incomplete = widened(self.incomplete, ((cold_ms - 1, cold_ms),))
            else:
                self.presumed = widened(self.presumed, ((cold_ms - 1, cold_ms),))
        self.ends.pop("", None)
        earlier = self.ends.pop(node, Latest())
        counted = {first: count for first, (count, *_) in span.counts.series.items()}
        if not span.after_ms and span.since_ms < earlier.until_ms < until_ms:
            first, count = earlier.series
            if counted.get(first, 0) < count and len(counted) < MAX_ENTRIES:  # Both disks are old.
                self.presumed = widened(self.presumed, ((earlier.until_ms - 1, until_ms),))
        series = max([*counted.items(), earlier.series if span.after_ms else (0, 0)])
        refusals_ms = max(
            min(span.refusals_ms, cut_ms), earlier.refusals_ms
        )  # An end estimates it.
        said = span.is_removed, tuple(span.open), refusals_ms, series, span.periods
        self.ends[node] = Latest(until_ms, *said)
        return self.ends[node]

    def note_named(self, series: int, ordinal: int, admitted_ms: int) -> None:
        named = self.last_named
        named[series] = max(named.get(series, (0, 0)), (ordinal, admitted_ms))
        if len(named) > _MAX_SERIES:
            del named[min(named, key=lambda each: named[each][1])]

    def _reached_ms(self, now_ms: int) -> int:
        """The end of the spans, but for time that only a clock which was ahead has counted."""
        if self.through_ms <= now_ms + LEAP_MS:
            return self.through_ms
        return min((start for start, end in self.leaps if start <= now_ms < end), default=now_ms)

    def _unheard_ms(self, now_ms: int) -> int:
        """If the link fell silent soon after a leap, its clocks may have returned unseen."""
        start, end = self.leaps[-1] if self.leaps else (NEVER, NEVER)
        is_silent = now_ms > self.through_ms + LEAP_MS
        is_recent = self.through_ms - end < min(end - start, HOUR_MS)
        return min(start if is_silent and is_recent else NEVER, self._reached_ms(now_ms))

    def _reopen_future(self, now_ms: int) -> None:
        """The link can yet have orders in it. Spans cover it again, unless both ends restart."""
        if (ms := self._reached_ms(now_ms)) < self.through_ms:
            self.presumable = longest(self.presumable, within(self.covered, ms, NEVER))
            self.covered, self.leaps = (within(at, -NEVER, ms) for at in (self.covered, self.leaps))

    def close(self, link: str, node: str, at_ms: int) -> None:
        """No end can count the link any more. So its records have a gap up to then, and end."""
        if self.covered and not self.latest.is_removed:
            at_ms = max(at_ms, self.through_ms + 1)
            self.add_span(Span(link, at_ms, at_ms + 1, at_ms, [], True), node, at_ms // 1000)

    def add_old(self, old: OldUsage) -> None:
        whole, unread = _in_ms((old.covered,) if old.covered else ()), _in_ms(old.unread)
        self.covered = longest(self.covered, without(whole, unread))
        self.first_ms = min([self.first_ms, *(since_ms for since_ms, _ in whole)])
        self.losses = widened(self.losses, unread)
        self.incomplete = widened(self.incomplete, _in_ms(old.lost))
        self.presumed = widened(self.presumed, _in_ms(old.presumed))

    def join(self, twins: "Known", now_s: int) -> None:
        """The store must already have the twin's counts."""
        if self.covered and not twins.latest.is_removed:
            twins._reopen_future(now_s * 1000)
        self.leaps = fused(self.leaps + twins.leaps)[-_MAX_LEAPS:]
        self.covered = longest(self.covered, twins.covered)
        self.presumable = longest(self.presumable, twins.presumable)
        self.losses = widened(self.losses, twins.losses)
        self.incomplete = widened(self.incomplete, twins.incomplete)
        self.presumed = widened(self.presumed, twins.presumed)
        self.first_ms = min(self.first_ms, twins.first_ms)
        self.dropped_ms = max(self.dropped_ms, twins.dropped_ms)
        self.is_from_start |= twins.is_from_start
        self.reach = joined(self.reach, twins.reach)
        for node, latest in twins.ends.items():
            own = self.ends.get(node, Latest()) if node else self.latest
            if node or latest > own:
                refusals_ms = max(own.refusals_ms, latest.refusals_ms)
                self.ends[node] = replace(max(own, latest), refusals_ms=refusals_ms)

    @property
    def latest(self) -> Latest:
        return max(self.ends.values(), default=Latest())

    def has_lapsed(self, opened: int, admitted_ms: int) -> bool:
        """After a clock was set back, the span that came last is not the one that ends last."""
        latest, last_heard = self.latest, next(reversed(self.ends.values()), Latest())
        return admitted_ms < latest.until_ms and opened not in (*latest.open, *last_heard.open)

    @property
    def through_ms(self) -> int:
        return self.covered[-1][1] if self.covered else -NEVER

    @property
    def began_ms(self) -> int:
        start_ms = self.covered[0][0] if self.covered else NEVER
        return min(start_ms, max(self.first_ms, start_ms - RECALLED_MS))

    @property
    def has_lost_start(self) -> bool:
        """Whether the link, when it seemed new, learnt of a history that this store never had."""
        admissions = of_topic(self.reach, Topic.ADMISSIONS)
        return any(
            (Topic.ADMISSIONS, lineage) not in admissions
            if lineage
            else min(admissions.values(), default=NEVER) >= ms
            for (_, lineage), ms in of_topic(self.reach, Topic.LOSSES).items()
            if ms < self.began_ms + HOUR_MS
        )

    def holes(self) -> tuple[Times, Times]:
        """The times before the last span that are in none: the `incomplete` and the `presumed`."""
        spans = (self.began_ms, self.began_ms), *self.covered
        holes = tuple((one[1], other[0]) for one, other in pairwise(spans))
        sound = tuple(hole for hole in holes if not within(self.losses, *hole))
        presumed = without(sound, without(sound, self.presumable))
        return without(holes, presumed), presumed

    @property
    def has_missed_spans(self) -> bool:
        """Whether it has a hole that the link has not explained, and that no pruning has made."""
        holes = within(self.holes()[0], self.dropped_ms, NEVER)
        return any(not within(self.losses, *hole) for hole in holes)

    def coverage(self, asked: Asked, short_hours: Iterable[int]) -> Coverage:
        """The store lacks something of what the link has counted in the `short_hours`."""
        if not self.covered:
            return Coverage(asked.link, "unavailable")
        (lost, presumed), began_ms = self.holes(), self.began_ms
        hours = ((hour * HOUR_MS, (hour + 1) * HOUR_MS) for hour in short_hours)
        now_ms = max(asked.now_ms, self.through_ms) + 1
        short = ((within((hour,), began_ms, now_ms) or (hour,))[0] for hour in hours)
        gaps = *lost, *within(self.incomplete, began_ms, NEVER), (began_ms, self.dropped_ms), *short
        presumed += within(self.presumed, began_ms, NEVER)
        before = ((began_ms - RECALLED_MS, began_ms),)
        gaps += before if self.has_lost_start else ()
        head = () if self.is_from_start else before
        tail = (self._verified_ms(asked), max(now_ms, asked.since_ms + 1))
        since_s = max(began_ms, self.dropped_ms) // 1000
        found = Coverage(asked.link, "complete", since_s, self.through_ms // 1000)
        found.gaps, found.presumed, found.unverified = (
            _in_s(within(times, asked.since_ms, asked.until_ms))
            for times in (gaps, presumed, (*head, tail))
        )
        found.state = certainty(found, -NEVER, NEVER)
        return found

    def _verified_ms(self, asked: Asked) -> int:
        """From when the link may have more than the store has heard of, or `NEVER`."""
        link, proof, is_removed = asked.link, asked.proof, self.latest.is_removed
        if is_removed and proof.get(link, 0) <= self.through_ms:
            return NEVER
        is_heard = proof.get(link, NEVER) < NEVER
        reached = {link: self.through_ms if is_heard else self._unheard_ms(asked.now_ms)}
        for node in asked.refusing:
            latest = self.ends.get(node) or self.ends.get("") or Latest()
            reached[end_of(link, node)] = max(latest.refusals_ms, self.began_ms)
        is_over = asked.until_ms <= asked.now_ms
        late = (ms for key, ms in reached.items() if is_over or ms < proof.get(key, NEVER))
        return min(late, default=NEVER)


def certainty(coverage: Coverage, since_s: int, until_s: int) -> Certainty:
    """The state of the link's figures for this time."""
    if coverage.since_s is None:
        return "unavailable"
    tail = [(start, NEVER) for start, _ in coverage.unverified if start >= coverage.since_s]
    doubts: tuple[tuple[Certainty, list[Period]], ...] = (
        ("incomplete", coverage.gaps),
        ("unverified", coverage.unverified + tail),  # The store's own clock may be behind.
        ("presumed", coverage.presumed),
    )
    for state, times in doubts:
        if any(start < until_s and since_s < end for start, end in times):
            return state
    return "complete"


def has_all_of(heir: Coverage, leaver: Coverage) -> bool:
    """Whether one store holds all that another does of a link. It must have that one's counts."""
    if leaver.since_s is None or leaver.through_s is None:
        return True
    if heir.since_s is None or heir.through_s is None:
        return False
    own_gaps = within(without(fused((*heir.gaps,)), (*leaver.gaps,)), -NEVER, leaver.through_s)
    return heir.since_s <= leaver.since_s and heir.through_s >= leaver.through_s and not own_gaps


def _in_s(times: Times) -> list[Period]:
    return [*fused(tuple((start // 1000, -(-end // 1000)) for start, end in times))]


def _in_ms(times: tuple[Period, ...]) -> Times:
    """An old gap may be a single instant."""
    return tuple((max(a * 1000, -NEVER), min(max(b * 1000, a * 1000 + 1), NEVER)) for a, b in times)
