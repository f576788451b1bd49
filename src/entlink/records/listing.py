"""Lists, follows and finds orders' rows. Each page takes a bounded amount of work."""

from collections.abc import Iterator
from typing import Annotated, cast

from msgspec import Meta, msgpack

from entlink.model.config import shown_id
from entlink.model.names import flow_of, origin_of
from entlink.model.orders import Quote, Reason
from entlink.model.windows import Window
from entlink.records import feed, tables
from entlink.records.database import marks
from entlink.records.rows import FINISHED, NO_HOUR, NOBODY, Row
from entlink.records.selecting import bookmark, condition, is_in, links_in, place_of
from entlink.records.store import Store
from entlink.records.tables import ORDERS
from entlink.wire import queries
from entlink.wire.queries import FIRST_HOUR, OrderRow, OrdersAnswer, Refusal, Selection
from entlink.wire.recording import RECENT_REFUSALS, RefusedOrder
from entlink.wire.usage import HOUR_MS, HOURS_A_DAY

_LINK_HOURS_A_PAGE = 600
_CHANGES_A_PAGE = 5000
_Place = tuple[queries.Hour, str, Annotated[int, Meta(ge=0, le=(1 << 63) - 1)], str]
"""An hour, a link, `opened` and a name. With no link, nothing of the hour has been listed."""

_decode_refused = msgpack.Decoder(RefusedOrder).decode
_decode_window = msgpack.Decoder(Window).decode


def listed(store: Store, question: queries.ListOrders) -> OrdersAnswer:
    db, of, is_reversed = store.db, question.of, question.newest_first
    links, (wanted, values) = links_in(of, store.known(of.party)), condition(of, question.outcomes)
    way, past, step = ("DESC", "<", -1) if is_reversed else ("ASC", ">", 1)
    hour, *last = place_of(question.after, _Place) or ((of.since, of.until - 1)[is_reversed], "")
    answer = OrdersAnswer([], feed.cursor(store, store.counts()["changes"]))
    nearest = f"WHERE hour {past}= ? ORDER BY hour {way} LIMIT 1"
    for _ in range(1 + _LINK_HOURS_A_PAGE // (1 + len(links))):
        first = db.select(ORDERS, nearest, hour)
        found_hour = first[0][0] if first else (of.until, of.since - 1)[is_reversed]
        db.check_whole(ORDERS, f"hour {past}= ? AND ? {past} hour", hour, found_hour)
        if not of.since <= found_hour < of.until:
            return answer
        last = last if found_hour == hour and last[0] else []
        left = [link for link in links if not last or _is_by(last[0], link, step)]
        room = question.limit - len(answer.rows)
        sql = f"WHERE hour = ? AND link IN {marks(len(left))} AND {wanted}"
        sql += f" AND (link, opened, name) {past} (?, ?, ?)" if last else ""
        sql += f" ORDER BY link {way}, opened {way}, name {way} LIMIT {room}"
        rows = list(map(Row._make, db.select(ORDERS, sql, found_hour, *left, *values, *last)))
        read = left if len(rows) < room else [k for k in left if _is_by(k, rows[-1].link, step)]
        db.check_whole(ORDERS, f"hour = ? AND link IN {marks(len(read))}", found_hour, *read)
        answer.rows += map(_shown, rows)
        if len(answer.rows) == question.limit:
            answer.next = bookmark(found_hour, rows[-1].link, rows[-1].opened, rows[-1].name)
            return answer
        hour, last = found_hour + step, [""]
    if of.since <= hour < of.until:
        answer.next = bookmark(hour, "", 0, "")
    return answer


def _is_by(link: str, other: str, step: int) -> bool:
    """Whether a list in this direction has reached the link by the time that it has the other."""
    return link <= other if step > 0 else link >= other


def followed(store: Store, question: queries.FollowOrders) -> OrdersAnswer:
    """An order from before a restore comes only once it has finished, so that none is undone."""
    place, restored_ms = feed.parts_of(question.after)
    of, (after,) = question.of, feed.position(store, place)
    head, (wanted, values) = store.counts()["changes"], condition(of, question.outcomes)
    last = "SELECT change FROM orders WHERE change > ? ORDER BY change LIMIT 1 OFFSET ?"
    through = store.db.one(last, after, _CHANGES_A_PAGE - 1) or head
    later = f"SELECT * FROM orders WHERE {feed.BETWEEN} ORDER BY change LIMIT {through}"
    window = ORDERS._replace(name=f"({later}) later")  # so that it goes by the index of changes
    sql = f"WHERE {wanted} ORDER BY change LIMIT {question.limit}"
    rows = list(map(Row._make, store.db.select(window, sql, after, through, *values)))
    through = rows[-1].change if len(rows) == question.limit else through
    store.db.check_whole(ORDERS, feed.BETWEEN, after, through, by="change")
    links = set(links_in(of, {row.link for row in rows}))
    cursor = feed.after_restore(feed.cursor(store, through), restored_ms)
    news = (row for row in rows if row.phase == FINISHED or row.admitted_ms >= restored_ms)
    shown = [_shown(row) for row in news if row.link in links]
    return OrdersAnswer(shown, cursor, cursor if through < head else None)


def found(store: Store, question: queries.FindOrder) -> OrdersAnswer:
    name, of = question.name, Selection(nodes=(origin_of(question.name),), party=question.party)
    links = links_in(of, store.known())
    rows = [_shown(row) for row in store.named(name, links) if is_in(of, row[4:9])]
    refusals = (one for _, one in refused(store, of, links, flow_of(name)) if one.order == name)
    latest = max(refusals, key=lambda one: one.at_ms, default=None)
    return OrdersAnswer(rows[:100], feed.cursor(store, store.counts()["changes"]), None, latest)


def windows(store: Store, question: queries.ListWindows) -> queries.WindowsAnswer:
    of, (after,) = question.of, place_of(question.after, tuple[str]) or ("",)
    answer, where = queries.WindowsAnswer([]), f"kind = {tables.WINDOWS} AND hour >= ?"
    store.db.check_whole(tables.NOTES, where, of.since)
    links = {link for (link,) in store.db.run(f"SELECT link FROM notes WHERE {where}", of.since)}
    for link in (link for link in links_in(of, links) if link > after):
        kept = windows_of(store, [link], of.since)[link]
        for each in sorted(kept, key=lambda each: each.start_ms):
            node, app, _ = each.name.split("/")
            is_wanted = is_in(of, (node, app, each.app_id, "", NOBODY))
            if is_wanted and each.start_ms // HOUR_MS < of.until:
                answer.rows.append((link, each))
        if len(answer.rows) >= question.limit:
            answer.next = bookmark(link)
            break
    return answer


def windows_of(store: Store, links: list[str], since: int = FIRST_HOUR) -> dict[str, list[Window]]:
    """By link, those that last into that hour."""
    found: dict[str, list[Window]] = {link: [] for link in links}
    where = f"WHERE kind = {tables.WINDOWS} AND hour >= ? AND link IN {marks(len(links))}"
    for _, _, link, _, data, _ in store.db.select(tables.NOTES, where, since, *links):
        found[link] += (_decode_window(packed) for _, packed in tables.entries_of(data).values())
    return found


def refused(
    store: Store, of: Selection, links: list[str], requester: str | None = None
) -> Iterator[tuple[tuple[int, str], Refusal]]:
    """The refused orders that are kept, each after its application's ID and its label."""
    days = [d * HOURS_A_DAY for d in store.days() if of.since // HOURS_A_DAY <= d]
    source = () if requester is None else (requester,)
    keys = [(tables.REFUSED, day, link, *source) for day in days for link in links]
    for _, _, link, flow, data, _ in store.db.find(tables.NOTES, keys):
        node, _, app = flow.partition("/")
        for (app_id, label, at_ms, _), packed in tables.entries_of(data).items():
            if of.since <= at_ms // HOUR_MS < of.until:
                one = _decode_refused(packed)
                if is_in(of, (node, app, app_id, one.receiver, NOBODY)):
                    names = one.name, shown_link(link), one.receiver
                    yield (app_id, label), Refusal(*names, at_ms, one.terms, one.quote)


def failed(store: Store, of: Selection, link: str, group: queries.Setbacks) -> list[Refusal]:
    """The group's latest orders, from the last hour that has any. Each has its admission's time."""
    flow, day = f"{group.node}/{group.app}", group.last_hour // HOURS_A_DAY
    own = "WHERE hour = ? AND link = ? AND name > ? AND name < ?"
    kind = "outcome IN ('failed', 'failed_or_refused') AND reason = ? AND superseded = 0"
    sql = f"{own} AND {kind} ORDER BY opened DESC LIMIT {RECENT_REFUSALS}"
    for hour in reversed(range(group.last_hour, min(of.until, (day + 1) * HOURS_A_DAY))):
        store.db.check_whole(ORDERS, "hour = ? AND link = ?", hour, link)
        rows = store.db.select(
            ORDERS, sql, hour, link, f"{flow}/", f"{flow}0", str(group.reason or "")
        )
        rows = [row for row in map(Row._make, rows) if shown_id(row.app_id) == group.app_id]
        if shown := [_shown(row) for row in rows if is_in(of, row[4:9])]:
            return [
                Refusal(o.order, link, o.receiver, at_ms, o.terms, Quote(o.chance, o.reason))
                for o in shown
                for at_ms in [o.admitted_ms or hour * HOUR_MS]
            ]
    return []


def shown_link(link: str) -> str:
    return "" if link.endswith(":") else link


def _shown(row: Row) -> OrderRow:
    chance, terms = row.chance_and_terms
    return OrderRow(
        row.name,
        row.link,
        row.opened,
        None if row.hour == NO_HOUR else row.hour,
        row.admitted_ms or None,
        row.node,
        row.app,
        row.receiver,
        terms,
        chance,
        cast(queries.Outcome, row.outcome),
        Reason(row.reason) if row.reason else None,
        row.wait_us / 1000 or None,
        row.pairs,
        row.pairs_in_doubt,
        row.pairs_lost,
        row.booked_us / 1e6,
        row.periods_due,
        row.periods_served,
        bool(row.doubted),
        not (row.superseded or row.outcome == "refused" or row.hour == NO_HOUR),
        bool(row.two_outcomes),
        shown_id(row.app_id),
    )
