"""Reads usage, service levels and refusals from the sums."""

from calendar import monthrange
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from itertools import accumulate, groupby
from typing import Any, Literal, get_args

from msgspec.structs import replace

from entlink.model.config import shown_id
from entlink.model.names import ends_of
from entlink.model.orders import Cause, LimitName, Reason
from entlink.model.time import NEVER
from entlink.records import counts, listing, sums
from entlink.records.ahead import ReadAhead
from entlink.records.coverage import Asked, Known, Proof, certainty
from entlink.records.rows import NO_HOUR, Row
from entlink.records.selecting import bookmark, is_in, links_in, place_of
from entlink.records.store import Store
from entlink.records.sums import LONGEST_WAIT, Sums
from entlink.records.tables import FROZEN, ORDERS, SHEET, UNFINISHED
from entlink.wire import queries
from entlink.wire.client_messages import WAIT_BUCKETS
from entlink.wire.queries import END_HOUR, FIRST_HOUR, Certainty, Coverage, Per, Selection
from entlink.wire.recording import RECENT_REFUSALS
from entlink.wire.usage import DAY_S, HOUR_MS, HOUR_S, HOURS_A_DAY, Amount

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_BEST_FIRST: tuple[Certainty, ...] = get_args(Certainty)

_LevelKey = tuple[tuple[str, int, int], str, str, str, int]
"""A period, a link, and a node, an application and its ID."""


class Reading:
    def __init__(self, store: Store, of: Selection, now_s: int, proof: Proof | None) -> None:
        self._store, self._of, self._now_s, self._proof = store, of, now_s, proof or {}
        self._known = store.known(of.party)
        expected = (link for link, ms in self._proof.items() if ms == NEVER)
        self._links = links_in(of, {*self._known, *of.links, *expected})
        self._stale = sums.stale_hours(store.db, range(of.since, of.until))
        self._source = ReadAhead(store.db, self._links, self._stale)
        self._migrated_ms = sums.noted_until(store.db, SHEET, self._known.values(), now_s) * HOUR_MS
        self._pruned_s = sums.noted_until(store.db, FROZEN, self._known.values(), now_s) * HOUR_S
        self._days = store.days()
        self._short: dict[str, dict[int, counts.Shortfall]] = {}

    def usage(self, question: queries.GetUsage) -> queries.UsageAnswer:
        answer, of = queries.UsageAnswer([], []), self._of
        last_link, resume = place_of(question.after, tuple[str, queries.Hour]) or ("", FIRST_HOUR)
        for link in (
            link for link in self._links if link >= last_link and listing.shown_link(link)
        ):
            refusing = self._requesters(link) if question.with_refusals else ()
            coverage = self._coverage(link, question.per, refusing, needs_rows=bool(of.party))
            if link != last_link or coverage.state != "complete":  # This may be another store.
                coverage.misdated_days = self._misdated(coverage)
                answer.links.append(coverage)
                is_short = any(each.of_orders for each in self._short[link].values())
                if is_short or (link in self._known and self._known[link].has_missed_spans):
                    answer.lacking.append(link)
            since = max(of.since, resume) if link == last_link else of.since
            periods = self._periods(link, "usage", question.per, since) if question.has_rows else ()
            for (name, start, end), parts in periods:
                amounts: dict[sums.Account, list[Amount]] = defaultdict(list)
                for each in parts:
                    for account, amount in each.usage:
                        amounts[account].append(amount)
                named: dict[tuple[str, str, str, int], list[Amount]] = defaultdict(list)
                for account in (account for account in amounts if is_in(of, account)):
                    node, app, app_id, receiver, _ = account
                    named[node, app, receiver, shown_id(app_id)] += amounts[account]
                state = certainty(coverage, start * HOUR_S, end * HOUR_S)
                for names in sorted(named):
                    *orders, booked_us, held_us, untimed = total = sums.added(named[names])
                    if max(total) > 0:  # An end can time qubits before the row has their pairs.
                        figures: tuple[Any, ...]
                        figures = *orders, booked_us / 1e6, held_us / 1e6, max(untimed, 0), names[3]
                        answer.rows.append(
                            queries.UsageRow(name, link, *names[:3], state, *figures)
                        )
                if len(answer.rows) >= question.limit:
                    answer.next = bookmark(link, end)
                    return answer
        return answer

    def levels(self, question: queries.GetLevels) -> queries.LevelsAnswer:
        """A level is as certain as the least certain link that it could have orders of."""
        totals = defaultdict[_LevelKey, Counter[str]](Counter)
        of_anyone, unsure = replace(self._of, receivers=()), set[_LevelKey]()
        for link in self._links:
            shown = listing.shown_link(link) if question.by_link else ""
            lines = [
                (period, account, more)
                for period, parts in self._periods(link, "levels", question.per, self._of.since)
                for each in parts
                for account, more in each.levels
            ]
            for period, account, more in (*lines, *self._missed_so_far(link, question.per)):
                who = (*account[:2], shown_id(account[2])) if question.by_app else ("", "", 0)
                if is_in(self._of, account):
                    sums.add_counts(totals[period, shown, *who], more)
                elif not account[3] and is_in(of_anyone, account):  # It may be any receiver's.
                    unsure.add(key := (period, shown, *who))
                    totals.setdefault(key, Counter())
        after = place_of(question.after, _LevelKey)
        keys = sorted(key for key in totals if not after or key > after)
        doubtful = [
            (end, coverage)
            for link in filter(listing.shown_link, self._links)
            for end in self._requesters(link)
            if (coverage := self._coverage(link, question.per, [end], needs_rows=True)).state
            != "complete"
        ]
        answer = queries.LevelsAnswer([])
        for key in keys[: question.limit]:
            (name, start, end), link, node, app, app_id = key
            own = (each for at, each in doubtful if link in ("", each.link) and node in ("", at))
            states = (certainty(each, start * HOUR_S, end * HOUR_S) for each in own)
            best: Certainty = "incomplete" if key in unsure else "complete"
            state = max((best, *states), key=_BEST_FIRST.index)
            answer.levels.append(_level((name, link, node, app), app_id, state, totals[key]))
        if len(keys) > question.limit:
            answer.next = bookmark(*keys[question.limit - 1])
        return answer

    def _missed_so_far(
        self, link: str, per: Per
    ) -> Iterator[tuple[tuple[str, int, int], sums.Account, dict[str, int]]]:
        """The row of a running standing order has only the periods until its last set."""
        if not (past := dict((self._known.get(link) or Known()).latest.periods)):
            return
        where = f"WHERE link = ? AND {UNFINISHED} AND outcome = 'running' AND superseded = 0"
        for row in map(Row._make, self._store.db.select(ORDERS, where, link)):
            missed = past.get(row.opened, 0) - row.periods_due
            if missed > 0 and self._of.since <= row.hour < self._of.until:
                yield _period(row.hour, per), row[4:9], {"periods_due": missed}

    def refusals(self, question: queries.GetRefusals) -> queries.RefusalsAnswer:
        answer, (after,) = queries.RefusalsAnswer([]), place_of(question.after, tuple[str]) or ("",)
        for link in (link for link in self._links if link > after):
            groups: dict[tuple[str, str, int, str], queries.Setbacks] = {}
            for hour, each in self._read(link, "levels", self._of.since, is_hourly=False):
                for account, found in (line for line in each.levels if is_in(self._of, line[0])):
                    for label in (label for label in found if label.startswith(("fail", "refus"))):
                        if (key := (*account[:2], shown_id(account[2]), label)) not in groups:
                            groups[key] = _setbacks(listing.shown_link(link), *key)
                        groups[key].count += found[label]
                        groups[key].last_hour = hour
            kept = listing.refused(self._store, self._of, [link]) if groups else ()
            for (app_id, label), one in sorted(kept, key=lambda each: -each[1].at_ms):
                node, app, _ = one.order.split("/", 2)
                if (group := groups.get((node, app, shown_id(app_id), label))) and len(
                    group.recent
                ) < RECENT_REFUSALS:
                    group.recent.append(one)
            for group in groups.values():
                if group.outcome == "failed":
                    group.recent += listing.failed(self._store, self._of, link, group)
                    group.recent.sort(key=lambda one: -one.at_ms)
                if group.recent:
                    group.last_hour = max(group.last_hour, group.recent[0].at_ms // HOUR_MS)
            answer.groups += [groups[key] for key in sorted(groups)]
            if len(answer.groups) >= question.limit:
                answer.next = bookmark(link)
                break
        return answer

    def _requesters(self, link: str) -> list[str]:
        """The ends at which the selected orders can have been placed."""
        of, ends = self._of, ends_of(link)
        if of.apps and all("/" in app for app in of.apps):
            return [end for end in ends if any(app.startswith(f"{end}/") for app in of.apps)]
        return [*ends]

    def _coverage(
        self, link: str, per: Per, refusing: Collection[str], *, needs_rows: bool
    ) -> Coverage:
        """An earlier release's usage has no service levels, and cannot tell namesakes apart."""
        known, of = self._known.get(link) or Known(), self._of
        if needs_rows:
            known = replace(known, incomplete=(*known.incomplete, (-NEVER, self._migrated_ms)))
        first = of.since
        if first == FIRST_HOUR and known.dropped_ms > -NEVER:  # Its first period may be in part.
            _, first, _ = _period(self._first_hour(link, known), per)
        if link not in self._short:
            hours, stale = range(first, of.until), self._stale.get(link, [])
            self._short[link] = counts.short_hours(self._source, link, known, hours, stale)
        short = (hour for hour, each in self._short[link].items() if each.of_orders or refusing)
        times = first * HOUR_MS, of.until * HOUR_MS, self._now_s * 1000
        found = known.coverage(Asked(link, *times, self._proof, refusing), short)
        since_s = max(found.since_s or NEVER, of.since * HOUR_S)
        if since_s < (until_s := min(self._pruned_s, of.until * HOUR_S)):
            found.pruned = [(since_s, until_s)]
        return found

    def _first_hour(self, link: str, known: Known) -> int:
        """A backup can bring back a part of the time whose sums were dropped."""
        dropped = range(known.began_ms // HOUR_MS, known.dropped_ms // HOUR_MS)
        if min(self._days, default=END_HOUR) * HOURS_A_DAY >= dropped.stop:
            return dropped.stop
        return sums.first_hour(self._store.db, link, dropped, self._stale.get(link, []))

    def _misdated(self, coverage: Coverage) -> list[int]:
        of, link = self._of, coverage.link
        possible = range((coverage.since_s or 0) // DAY_S, (self._now_s + HOUR_S) // DAY_S + 1)
        asked = range(of.since // HOURS_A_DAY, -(-of.until // HOURS_A_DAY))
        odd = [d * HOURS_A_DAY for d in self._days if d not in possible and d not in asked]
        sql = "SELECT 1 FROM {} WHERE link = ? AND hour >= ? AND hour < ? LIMIT 1"
        tables = "stale", "(SELECT * FROM sums WHERE hours = 1) hourly"
        return [
            hour // HOURS_A_DAY
            for hour in odd
            if hour != NO_HOUR
            and any(
                self._store.db.run(sql.format(t), link, hour, hour + HOURS_A_DAY) for t in tables
            )
        ]

    def _read(
        self, link: str, part: sums.Part, since: int, *, is_hourly: bool
    ) -> Iterator[tuple[int, Sums]]:
        hours, stale = range(since, self._of.until), self._stale.get(link, [])
        return sums.read(self._source, link, hours, part, stale, is_hourly=is_hourly)

    def _periods(
        self, link: str, part: sums.Part, per: Per, since: int
    ) -> Iterator[tuple[tuple[str, int, int], list[Sums]]]:
        every = self._read(link, part, max(since, NO_HOUR + HOURS_A_DAY), is_hourly=per == "hour")
        for period, parts in groupby(every, lambda each: _period(each[0], per)):
            yield period, [each for _, each in parts]


@lru_cache(maxsize=4096)
def _period(hour: int, per: Per) -> tuple[str, int, int]:
    """The name of the hour's period, its first hour, and the first after it."""
    if per == "total":
        return per, FIRST_HOUR, END_HOUR
    time, day = _EPOCH + timedelta(hours=hour), hour - hour % HOURS_A_DAY
    if per == "hour":
        return time.strftime("%Y-%m-%dT%H:00:00Z"), hour, hour + 1
    if per == "day":
        return time.strftime("%Y-%m-%d"), day, day + HOURS_A_DAY
    first = day - (time.day - 1) * HOURS_A_DAY
    return time.strftime("%Y-%m"), first, first + monthrange(time.year, time.month)[1] * HOURS_A_DAY


def _setbacks(link: str, node: str, app: str, app_id: int, label: str) -> queries.Setbacks:
    outcome, reason, cause = (*label.split(":"), "")[:3]
    limit = next((name for name in get_args(LimitName) if name == cause), None)
    cause = Cause.SHARE if limit else cause
    why = Reason(reason) if reason else None, Cause(cause) if cause else None
    kind: Literal["refused", "failed"] = "failed" if outcome == "failed" else "refused"
    return queries.Setbacks(link, node, app, kind, *why, 0, 0, [], limit, app_id)


def _level(
    names: tuple[str, str, str, str], app_id: int, state: Certainty, counts: Counter[str]
) -> queries.ServiceLevel:
    refused_by, failed_by, waits = (
        {label.removeprefix(kind): n for label, n in counts.items() if label.startswith(kind)}
        for kind in ("refused:", "failed:", "wait:")
    )
    refused, failed = sum(refused_by.values()), sum(failed_by.values())
    outcomes = refused, counts["fulfilled"], failed, counts["unconfirmed"], counts["running"]
    periods = counts["periods_due"], counts["periods_served"]
    timed = _waits(waits, counts["waited_us"], counts[LONGEST_WAIT] / 1000) if waits else None
    return queries.ServiceLevel(
        *names, state, sum(outcomes), *outcomes, refused_by, failed_by, *periods, timed, app_id
    )


def _waits(counts: dict[str, int], sum_us: int, longest_ms: float) -> queries.Waits:
    buckets = {edge: counts[edge] for edge in WAIT_BUCKETS if edge in counts}
    total, so_far = (
        sum(buckets.values()),
        list(zip(buckets, accumulate(buckets.values()), strict=True)),
    )
    p50, p90, p99 = (
        min(longest_ms, next(float(edge) for edge, n in so_far if 100 * n >= percent * total))
        for percent in (50, 90, 99)
    )
    return queries.Waits(total, sum_us / total / 1000, p50, p90, p99, longest_ms, buckets)
