"""Nodes' questions about orders that their disks may lack, until the writer has answered them.

Applications take turns, and a commit spends only so much on them. So a flood of look-ups delays
neither records nor other applications, and is told `is_busy` once its line no longer moves.
"""

from collections import defaultdict, deque

from entlink.model.milestones import MAX_LOST_NAMES, Topic, beyond, latest_ms, name_digest
from entlink.model.names import MADE_UP, ends_of
from entlink.model.windows import MAX_WINDOWS, Window, news_among
from entlink.records import listing, rows, tables
from entlink.records.coverage import Known
from entlink.records.former import decode_known
from entlink.records.rows import FINISHED, LAPSED, NO_HOUR, OPEN, Row
from entlink.records.store import Store
from entlink.records.watches import Watches
from entlink.wire.recording import MAX_LINE_BYTES, AskName, AskOpen, Copies, Copy
from entlink.wire.records import Record
from entlink.wire.usage import HOUR_MS, HOURS_A_DAY

SEARCHES_A_COMMIT = 4000
"""One is that for a name on one link, and takes a few microseconds."""
_SEARCHES_A_QUESTION = 10
"""A look-up costs as much as these, besides its links."""
MAX_WAITED_COMMITS = 15
_MAX_UNFINISHED = 1024


class Questions:
    def __init__(self, store: Store, watches: Watches) -> None:
        self._store = store
        self._watches = watches
        self._about_open: list[tuple[str, AskOpen]] = []
        self._lines: dict[tuple[str, str], deque[tuple[int, AskName]]] = {}
        """By node and application, in turn. With each question, the commit that it may wait for."""
        self._commits = 0

    @property
    def are_waiting(self) -> bool:
        return bool(self._lines or self._about_open)

    def add(self, node: str, question: AskOpen | AskName) -> None:
        if isinstance(question, AskOpen):
            self._about_open.append((node, question))
        else:
            line = self._lines.setdefault((node, question.asker), deque())
            line.append((self._commits + MAX_WAITED_COMMITS, question))

    def forget(self, node: str) -> None:
        self._about_open = [each for each in self._about_open if each[0] != node]
        self._lines = {key: line for key, line in self._lines.items() if key[0] != node}

    def answer(self, now_s: int, *, is_filling: bool) -> list[tuple[str, Copies]]:
        """A node takes the first answer to a look-up, so a store that is filling gives none."""
        if not self.are_waiting:
            return []
        self._commits += 1
        with self._store.db.transaction(writes=False):
            asked, self._about_open = self._about_open, []
            links = {question.link for _, question in asked if question.reach is not None}
            windows = listing.windows_of(self._store, [*links]) if links else {}
            answers = [(node, self._open(node, each, windows, now_s)) for node, each in asked]
            if self._lines and not is_filling:
                answers += self._take_turns(now_s)
        for (node, _), line in self._lines.items():
            while line and line[0][0] <= self._commits:
                ref = line.popleft()[1].ref
                answers.append((node, Copies(ref, [], is_busy=True, is_filling=is_filling)))
        self._lines = {key: line for key, line in self._lines.items() if line}
        return answers

    def _take_turns(self, now_s: int) -> list[tuple[str, Copies]]:
        answers, links, searches = [], self._links_by_node(), 0
        while self._lines and searches < SEARCHES_A_COMMIT:
            line = self._lines.pop(key := next(iter(self._lines)))
            node, (_, question) = key[0], line.popleft()
            if line:
                self._lines[key] = line
            named = self._store.named(question.name, links[node])
            since_ms = now_s * 1000 - question.within_ms
            last = {row.link: row for row in reversed(named)}.values()
            found = [_copy(row) for row in last if _may_have_run(row, since_ms)]
            needs = question.needs.items()
            is_behind = any(
                beyond(need, self._known(link).reach, Topic.ADMISSIONS) for link, need in needs
            )
            answers.append((node, Copies(question.ref, found, is_behind=is_behind)))
            searches += _SEARCHES_A_QUESTION * (1 + len(needs)) + len(links[node])
        return answers

    def _links_by_node(self) -> dict[str, list[str]]:
        db, where, links = self._store.db, f"kind = {tables.KNOWN}", defaultdict(list)
        db.check_whole(tables.NOTES, where)
        for (link,) in db.run(f"SELECT link FROM notes WHERE {where}"):
            for end in ends_of(link):
                links[end].append(link)
        return links

    def _known(self, link: str) -> Known:
        found = self._store.db.find(tables.NOTES, [(tables.KNOWN, 0, link)])
        return next((decode_known(tables.Note._make(note).data) for note in found), Known())

    def _unfinished(self, question: AskOpen, since_ms: int) -> list[Record]:
        where = f"WHERE link = ? AND {tables.UNFINISHED} ORDER BY phase, admitted_ms DESC"
        found = self._store.db.select(
            tables.ORDERS, f"{where} LIMIT {_MAX_UNFINISHED}", question.link
        )
        records, size = [], 0
        for row in map(Row._make, found):
            series, ordinal = rows.number_in(row.request)
            is_lost = ordinal > question.ordinals.get(series, 0) and _may_have_run(row, since_ms)
            if is_lost and (size := size + len(row.record)) < MAX_LINE_BYTES // 4:
                records.append(rows.record_of(row))
        return records

    def _lost_names(self, link: str, through_ms: int, since_ms: int) -> bytes:
        """The newest come first. An order that ran for over a day is left out."""
        names: list[str] = []
        first = since_ms // HOUR_MS - HOURS_A_DAY
        if first <= (last := through_ms // HOUR_MS + 1):
            found = self._store.db.run(
                "SELECT name FROM orders WHERE link = ? AND hour BETWEEN ? AND ?"
                f" AND name NOT LIKE ? ORDER BY admitted_ms DESC LIMIT {MAX_LOST_NAMES}",
                *(link, first, last, f"%{MADE_UP}%"),
            )
            names = [name for (name,) in found]
        return b"".join(map(name_digest, names))

    def _open(
        self, node: str, question: AskOpen, windows: dict[str, list[Window]], now_s: int
    ) -> Copies:
        answer = Copies(question.ref, [], [])
        if node not in ends_of(question.link):
            return answer
        if question.reach is not None:
            kept = news_among(windows[question.link], {})
            answer.windows = tuple(sorted(kept, key=lambda each: each.end_ms)[-MAX_WINDOWS:])
            known, since_ms = self._known(question.link), now_s * 1000 - question.within_ms
            answer.reach = known.reach
            answer.is_unbroken = self._watches.has_followed(question.link, now_s)
            answer.unfinished = self._unfinished(question, since_ms)
            lost_ms = latest_ms(beyond(known.reach, question.reach, Topic.ADMISSIONS))
            for series, (ordinal, admitted_ms) in known.last_named.items():
                if ordinal > question.ordinals.get(series, 0) and admitted_ms >= since_ms:
                    answer.uncounted[series], lost_ms = ordinal, max(lost_ms, admitted_ms)
            if lost_ms:
                answer.lost_names = self._lost_names(question.link, lost_ms, since_ms)
        for order in question.orders:
            hour = NO_HOUR if order.hour is None else order.hour
            for row in self._store.named(order.name, [question.link]):
                if (row.hour, row.opened) == (hour, order.opened):
                    answer.found.append(_copy(row))
                elif row.opened > order.opened and row.submitted == order.submitted is not None:
                    answer.readmitted.append(order.name)
        return answer


def _copy(row: Row) -> Copy:
    return Copy(row.link, rows.record_of(row), row.phase != FINISHED, row.phase == LAPSED)


def _may_have_run(row: Row, since_ms: int) -> bool:
    record = rows.record_of(row)
    lasted_ms = record.decided_after_us / 1000 or record.ticket.terms.deadline_ms
    admitted_ms = row.admitted_ms or (row.hour + 1) * HOUR_MS
    return row.phase == OPEN or row.hour == NO_HOUR or admitted_ms + lasted_ms >= since_ms
