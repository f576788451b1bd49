"""For which times the store has all of a link's orders, and what it can say of the others."""

from collections.abc import Mapping
from itertools import pairwise

from msgspec import Struct

from entlink.model.time import NEVER
from entlink.wire.queries import FIRST_HOUR, Certainty, Coverage, Period, Selection
from entlink.wire.recording import OldUsage, Span
from entlink.wire.usage import DAY_S, HOUR_MS, SUM_DAYS

Times = tuple[tuple[int, int], ...]
"""Stretches of time in order, each from one millisecond to another."""
Proof = Mapping[str, int]
"""By link, the end of a span that was cut after the question, or `NEVER` if none has come."""
_MAX_STRETCHES = 256
_SILENT_AFTER_S = 150
"""An idle end states a span once a minute."""
_OVERTAKEN_WITHIN_S = 30
"""After this time, a span that ends before the last one shows that a clock was set back."""
RECALLED_MS = SUM_DAYS * DAY_S * 1000
"""A gap before a link's first span is at most this long, as sums last no longer."""


class Latest(Struct, frozen=True, array_like=True, order=True):
    """What the link's last span said."""

    until_ms: int = 0
    is_removed: bool = False
    open: tuple[int, ...] = ()
    heard_s: int = 0


class Known(Struct, array_like=True):
    """What the store knows of one link's times."""

    covered: Times = ()
    losses: Times = ()
    """A hole that contains or ends at one of these instants is `incomplete`."""
    incomplete: Times = ()
    presumed: Times = ()
    """These two hold whatever covers them."""
    pruned_short: Times = ()
    """Their sums were frozen without some orders, so no later span can make them `complete`..."""
    pruned_whole: Times = ()
    """...unless a twin has frozen them with all."""
    first_ms: int = NEVER
    """The link is known to have served by then."""
    dropped_ms: int = -NEVER
    """Sums from before this time have been pruned."""
    latest: Latest = Latest()

    def add_span(self, span: Span, now_s: int) -> int:
        """Returns where it was taken to end."""
        until_ms, last = min(span.until_ms, (now_s + 1) * 1000), self.latest
        self.covered = _longest(self.covered, ((span.since_ms, until_ms),))
        self.first_ms = min(self.first_ms, span.began_ms or NEVER)
        if span.lost_ms:
            self.losses = widened(self.losses, ((span.lost_ms - 1, span.lost_ms),))
        if 0 < (cold_ms := span.cold_ms) < NEVER:  # A wrong clock's spans may cover its hole.
            if cold_ms == span.lost_ms:
                self.incomplete = widened(self.incomplete, ((cold_ms - 1, cold_ms),))
            else:
                self.presumed = widened(self.presumed, ((cold_ms - 1, cold_ms),))
        heard_s = now_s if span.since_ms <= until_ms else last.heard_s  # Or it is all to come.
        latest = Latest(until_ms, span.is_removed, tuple(span.open), heard_s)
        is_overtaken = latest < last and abs(now_s - last.heard_s) < _OVERTAKEN_WITHIN_S
        self.latest = last if is_overtaken else latest
        return until_ms

    def add_old(self, old: OldUsage) -> None:
        whole, unread = _in_ms((old.covered,) if old.covered else ()), _in_ms(old.unread)
        self.covered = _longest(self.covered, _without(whole, unread))
        self.first_ms = min([self.first_ms, *(since_ms for since_ms, _ in whole)])
        self.losses = widened(self.losses, unread)
        self.incomplete = widened(self.incomplete, _in_ms(old.lost))
        self.presumed = widened(self.presumed, _in_ms(old.presumed))

    def join(self, twins: "Known") -> None:
        self.pruned_short = widened(self.pruned_short, _without(twins.pruned_short, self.covered))
        self.pruned_whole = _longest(self.pruned_whole, twins.pruned_whole)
        self.covered = _longest(self.covered, twins.covered)
        self.losses = widened(self.losses, twins.losses)
        self.incomplete = widened(self.incomplete, twins.incomplete)
        self.presumed = widened(self.presumed, twins.presumed)
        self.first_ms = min(self.first_ms, twins.first_ms)
        self.dropped_ms = max(self.dropped_ms, twins.dropped_ms)
        if twins.latest.until_ms > self.latest.until_ms or not self.latest.heard_s:
            self.latest = twins.latest

    def has_lapsed(self, opened: int, admitted_ms: int) -> bool:
        return admitted_ms < self.latest.until_ms and opened not in self.latest.open

    @property
    def through_ms(self) -> int:
        return self.covered[-1][1] if self.covered else -NEVER

    @property
    def began_ms(self) -> int:
        start_ms = self.covered[0][0] if self.covered else NEVER
        return min(start_ms, max(self.first_ms, start_ms - RECALLED_MS))

    def _holes(self) -> tuple[Times, Times]:
        """The times before the last span that are in none: those with a loss, and the others."""
        spans = (self.began_ms, self.began_ms), *self.covered
        holes = tuple((one[1], other[0]) for one, other in pairwise(spans))
        lost = tuple(hole for hole in holes if _within(self.losses, *hole))
        return lost, tuple(hole for hole in holes if hole not in lost)

    def note_pruned(self, hour: int, *, has_open_orders: bool) -> None:
        whole = hour * HOUR_MS, (hour + 1) * HOUR_MS
        short = _without((whole,), () if has_open_orders else self.covered)
        self.pruned_short = widened(self.pruned_short, short)
        if not _within(self.pruned_short, *whole):
            self.pruned_whole = _longest(self.pruned_whole, (whole,))

    def coverage(self, link: str, of: Selection, now_s: int, proof: Proof | None) -> Coverage:
        """A question that did not ask the nodes has no `proof`. It is answered as of late."""
        if not self.covered:
            return Coverage(link, "unavailable")
        (lost, others), began_ms, until_ms = self._holes(), self.began_ms, of.until * HOUR_MS
        since_ms = max(began_ms, self.dropped_ms)
        from_ms = since_ms if of.since == FIRST_HOUR else max(of.since * HOUR_MS, began_ms)
        short = _without(self.pruned_short, _fused(self.pruned_whole + others))
        gaps = (
            *lost,
            *_within(short, began_ms, self.through_ms),
            *self.incomplete,
            (began_ms, self.dropped_ms),
        )
        presumed = others + self.presumed
        is_recent = proof is None and self.latest.heard_s >= now_s - _SILENT_AFTER_S
        needed_ms = (proof or {}).get(link, 0 if is_recent or self.latest.is_removed else NEVER)
        is_over = until_ms <= now_s * 1000 and not self.latest.is_removed
        is_silent = is_over or self.through_ms < needed_ms
        tail = ((self.through_ms, max(self.through_ms, now_s * 1000) + 1),) if is_silent else ()
        found = Coverage(link, "complete", since_ms // 1000, self.through_ms // 1000)
        found.gaps, found.presumed, found.unverified = (
            _in_s(_within(times, from_ms, until_ms)) for times in (gaps, presumed, tail)
        )
        found.state = certainty(found, -NEVER, NEVER)
        return found


def certainty(coverage: Coverage, since_s: int, until_s: int) -> Certainty:
    """The state of the link's figures for this time."""
    if coverage.since_s is None:
        return "unavailable"
    doubts: tuple[tuple[Certainty, list[Period]], ...] = (
        ("incomplete", coverage.gaps),
        ("unverified", coverage.unverified),
        ("presumed", coverage.presumed),
    )
    for state, times in doubts:
        if any(start < until_s and since_s < end for start, end in times):
            return state
    return "complete"


def widened(doubts: Times, more: Times) -> Times:
    """Past the limit the closest become one, which claims to know less."""
    every = _fused(doubts + more)
    while len(every) > _MAX_STRETCHES:
        n = min(range(1, len(every)), key=lambda n: every[n][0] - every[n - 1][1])
        every = (*every[: n - 1], (every[n - 1][0], every[n][1]), *every[n + 1 :])
    return every


def _longest(spans: Times, more: Times) -> Times:
    """Past the limit the shortest are forgotten, but for the first and the last."""
    every = _fused(spans + more)
    if len(every) > _MAX_STRETCHES:
        inner = sorted(every[1:-1], key=lambda span: span[0] - span[1])[: _MAX_STRETCHES - 2]
        return every[0], *sorted(inner), every[-1]
    return every


def _fused(times: Times) -> Times:
    every: list[tuple[int, int]] = []
    for start, end in sorted(times):
        if every and start <= every[-1][1]:
            every[-1] = every[-1][0], max(end, every[-1][1])
        elif start < end:
            every.append((start, end))
    return tuple(every)


def _within(times: Times, since: int, until: int) -> Times:
    cut = ((max(start, since), min(end, until)) for start, end in times)
    return tuple((start, end) for start, end in cut if start < end)


def _without(times: Times, others: Times) -> Times:
    edges = (-NEVER, -NEVER), *others, (NEVER, NEVER)
    between = (_within(times, one[1], other[0]) for one, other in pairwise(edges))
    return tuple(part for parts in between for part in parts)


def _in_s(times: Times) -> list[Period]:
    return [*_fused(tuple((start // 1000, -(-end // 1000)) for start, end in times))]


def _in_ms(times: tuple[Period, ...]) -> Times:
    """An old gap may be a single instant."""
    return tuple((max(a * 1000, -NEVER), min(max(b * 1000, a * 1000 + 1), NEVER)) for a, b in times)
