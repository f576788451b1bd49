"""The recorder's core: what nodes send goes into the store, and their questions get answers.

It has no sockets and reads no clock. After a `StoreError` its host must end every connection, as
the nodes then send again whatever was not confirmed.
"""

import logging
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from entlink.model.milestones import Reach, joined
from entlink.model.names import ends_of, origin_of
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.records import counts, feed, rows, tables, upkeep
from entlink.records.coverage import LEAP_MS, Known, end_of
from entlink.records.database import StoreError
from entlink.records.questions import Questions
from entlink.records.repeats import Repeats
from entlink.records.rows import FINISHED, OPEN, Row
from entlink.records.store import Store, Writer
from entlink.records.tables import HOLDS, REFUSALS, REFUSED, SHEET, WINDOWS, Entries, NoteKey
from entlink.records.watches import Watches
from entlink.wire import recording
from entlink.wire.queries import Changes, GetChanges
from entlink.wire.recording import (
    AskName,
    AskOpen,
    Copies,
    Founded,
    Hello,
    Hurry,
    OldUsage,
    Span,
    Stored,
    WindowNote,
)
from entlink.wire.records import Record
from entlink.wire.usage import HOUR_MS, HOURS_A_DAY, NOTHING

Batch = recording.Batch[Record, recording.Note]
Reply = Stored | Founded | Copies
FULL_BACKLOG = 20_000
"""With so many records waiting, it is time to commit."""
_TWIN = "", 0
"""The twin's place among the cursors of nodes and their workers."""

_log = logging.getLogger("entlink.records")


class Recorder:
    def __init__(self, store: Store) -> None:
        self.store = store
        self.backlog = 0
        self.is_urgent = False
        """Whether somebody waits for the next `commit`, or the backlog is full."""
        self._rows: list[Row] = []
        self._notes: list[tuple[NoteKey, Entries]] = []
        self._spans: list[tuple[str, Span | OldUsage]] = []  # each after its node
        self._reached: list[tuple[str, Reach]] = []  # each after its link
        self._lone: dict[str, dict[str, Span]] = {}  # by node and link
        self._repeats = Repeats()
        self._unconfirmed: dict[str, list[Batch]] = defaultdict(list)  # without their records
        self._watches = Watches()
        self._questions = Questions(store, self._watches)
        self._links: dict[str, dict[int, list[str]]] = {}  # by connected node and worker
        self._founded: dict[tuple[str, str], Founded] = {}  # by node and link
        self._name = ""
        self._awaits_twin = False
        self._hurries = 0
        self._answered: dict[str, tuple[int, int]] = {}  # a span's `hurry`, and its `Proof`
        self._warned: set[str] = set()

    # Nodes

    def hello(self, node: str, recorder: str, token: str) -> Hello:
        """The first line of a new connection."""
        self.forget(node)
        self._repeats = Repeats()  # The store may have lost them.
        cursors, self._links[node], self._name = self._cursors(node), {}, recorder
        return Hello(recorder, token, cursors)

    def forget(self, node: str) -> None:
        """The node's connection has ended. Its batches must not be confirmed on the next."""
        self._questions.forget(node)
        for by_node in self._unconfirmed, self._links, self._lone:
            by_node.pop(node, None)

    def links(self, node: str) -> list[str]:
        """Those that the connected node has named, with the removed ones."""
        return [link for links in self._links.get(node, {}).values() for link in links]

    def receive(self, node: str, message: Batch | AskOpen | AskName) -> None:
        if isinstance(message, AskOpen | AskName):
            self._questions.add(node, message)
            self.is_urgent = True
            return
        self._take(node, message)
        self._unconfirmed[node].append(replace(message, finished=[], open=[], notes=[], spans=[]))
        if message.links is not None:
            own = [link for link in message.links if self._is_own(node, link)]
            self._links.setdefault(node, {})[message.worker] = own
        self.backlog += 1 + len(message.finished) + len(message.open) + len(message.notes)
        self.is_urgent |= bool(message.hurried) or self.backlog >= FULL_BACKLOG

    def commit(self, now_s: int, *, is_filling: bool = False) -> list[tuple[str, Reply]]:
        """Store all that has been received in one transaction. Returns what to send to whom."""
        batches = [(node, batch) for node, each in self._unconfirmed.items() for batch in each]
        self._unconfirmed.clear()
        self.backlog, self.is_urgent = 0, False
        last = {(node, batch.worker): batch for node, batch in batches}
        if batches or self._rows or self._notes or self._spans:
            with self._writing(now_s) as writer:
                writer.db.put(tables.CURSORS, [(*key, each.cursor) for key, each in last.items()])
        awaited = dict.fromkeys((node, each.worker) for node, each in batches if not each.can_wait)
        replies: list[tuple[str, Reply]]
        replies = [(node, Stored(worker, last[node, worker].number)) for node, worker in awaited]
        replies += [
            (node, each) for (node, _), each in self._founded.items() if node in self._links
        ]
        self._founded.clear()
        replies += self._questions.answer(now_s, is_filling=is_filling)
        self.is_urgent = self._questions.are_waiting
        return replies

    def take_lone_spans(self) -> list[tuple[str, Span]]:
        """Give them to `believe` only on later proof that no node has been replaced unbeknown."""
        lone, self._lone = self._lone, {}
        return [(node, span) for node, each in lone.items() for span in each.values()]

    def believe(self, spans: list[tuple[str, Span]]) -> None:
        self._spans += spans

    def hurry(self, links: Collection[str] | None = None) -> tuple[int, list[tuple[str, Hurry]]]:
        """Ask the ends of these links, or of all, for everything so far. The number is a ref."""
        self._hurries += 1
        asked = ((node, self._among(node, links)) for node in self._links)
        return self._hurries, [(node, Hurry(self._hurries, own)) for node, own in asked if own]

    def proof(self, ref: int) -> dict[str, int]:
        """The `Proof` of the stored spans that were cut after the `Hurry` of this `ref`."""
        return {link: ms for link, (hurry, ms) in self._answered.items() if hurry >= ref}

    def _among(self, node: str, links: Collection[str] | None) -> list[str]:
        return [link for link in self.links(node) if links is None or link in links]

    # The twin, and upkeep

    def ask_twin(self) -> GetChanges:
        return GetChanges(b"".join(self._cursors(_TWIN[0])).decode())

    def take_from_twin(self, changes: Changes, now_s: int) -> None:
        """The cursor is stored with the rows, so a restored store asks again for what it lost."""
        with self._writing(now_s) as writer:
            feed.take(writer, changes, self._repeats)
            writer.db.put(tables.CURSORS, [(*_TWIN, changes.feed.encode())])

    def await_twin(self) -> None:
        """The twin may know of earlier times of a link than the link's own ends do."""
        self._awaits_twin = True

    def note_in_step(self, now_s: int) -> None:
        """The store has all that its twin has, or it has no twin."""
        if self._awaits_twin:
            with self._writing(now_s) as writer:
                for known in writer.known(self.store.known()).values():
                    known.is_from_start = True
        self._awaits_twin = False

    def close_orphans(self, links: Collection[str], now_s: int, *, has_others: bool) -> None:
        """Their nodes have left. Any other links must show that this clock is not ahead."""
        if (shown_ms := self._watches.latest_ms(now_s)) or not has_others:
            at_ms = min(now_s * 1000, shown_ms + LEAP_MS if shown_ms else NEVER)
            with self.store.writing(now_s) as writer:
                for link, known in writer.known(self.store.known().keys() & links).items():
                    known.close(link, "", at_ms)

    def keep_house(self, now_s: int) -> bool:
        """Call it every few seconds, and again soon if it returns true."""
        return upkeep.keep_house(self.store, now_s)

    def _cursors(self, node: str) -> list[bytes]:
        with self.store.db.transaction(writes=False):
            return [data for *_, data in sorted(self.store.db.find(tables.CURSORS, [(node,)]))]

    # What a batch says

    def _is_own(self, node: str, link: str) -> bool:
        if not (is_own := node in ends_of(link)) and node not in self._warned:
            self._warned.add(node)
            _log.warning("%s speaks of %r, which is not its link. That is ignored", node, link)
        return is_own

    def _take(self, node: str, batch: Batch) -> None:
        for phase, copies in (FINISHED, batch.finished), (OPEN, batch.open):
            for link, record in copies:
                if self._is_own(node, link) and not self._repeats.has_record(link, record):
                    self._rows.append(row := rows.row_of(link, record, phase))
                    self._repeats.add(row)
        for note in batch.notes:
            if isinstance(note, WindowNote):
                said = _windows(note)
            else:
                said = _sheet(note) if isinstance(note, OldUsage) else _totals(node, note)
            self._notes += (each for each in said if self._is_own(node, each[0][2]))
            if isinstance(note, OldUsage) and self._is_own(node, note.link):
                self._spans.append((node, note))
        self._reached += (each for each in batch.reached if self._is_own(node, each[0]))
        for span in (span for span in batch.spans if self._is_own(node, span.link)):
            if span.needs_belief:
                self._lone.setdefault(node, {})[span.link] = span
            else:
                self._spans.append((node, span))

    @contextmanager
    def _writing(self, now_s: int) -> Iterator[Writer]:
        """Each transaction stores all that was received, as its repeats have been left out."""
        copies, notes, spans, reached = self._rows, self._notes, self._spans, self._reached
        self._rows, self._notes, self._spans, self._reached = [], [], [], []
        try:
            draft = self.store.draft(copies)
            with self.store.writing(now_s) as writer:
                known = writer.known(each.link for _, each in spans)
                writer.add_rows(draft)
                for node, each in spans:
                    if isinstance(each, OldUsage):
                        known[each.link].add_old(each)
                    elif each.is_last_resort:
                        known[each.link].close(each.link, node, min(each.since_ms, now_s * 1000))
                    elif self._add_span(known[each.link], node, each, now_s):
                        notes += counts.notes_of(each.link, each.counts)
                writer.add_notes(notes)
                known = writer.known(link for link, _ in reached)
                for link, reach in reached:
                    self._watches.note_reach(link, reach, known[link].reach, now_s)
                    known[link].reach = joined(known[link].reach, reach)
                yield writer
        except BaseException:
            self._repeats, self._lone, self._answered = Repeats(), {}, {}
            self._unconfirmed.clear()
            self._watches.forget()
            raise

    def _add_span(self, known: Known, node: str, span: Span, now_s: int) -> bool:
        """A span has only the counts that have changed, so it needs the one before it."""
        connection = f"{self._name}/{node}"
        if span.after_ms and span.after_ms != known.chains.get(connection):
            if span.needs_belief:  # A later one has overtaken it.
                return False
            raise StoreError(self.store.db.place, f"it has lost what {node} had sent")
        if not span.needs_belief:
            known.chains[connection] = span.until_ms
        self._watches.note_span(span, now_s, is_first=not known.covered)
        taken = known.add_span(span, node, now_s)
        known.is_from_start |= span.is_from_start or not self._awaits_twin
        if known.is_from_start and not span.is_from_start and known.began_ms == span.began_ms:
            self._founded[node, span.link] = Founded(span.link, span.began_ms)
        is_cut = span.since_ms > taken.until_ms + LEAP_MS  # This clock then hides a hole.
        for key, ms in (span.link, taken.until_ms), (end_of(span.link, node), taken.refusals_ms):
            if not is_cut and span.hurry > self._answered.get(key, (0, 0))[0]:
                self._answered[key] = span.hurry, ms
        return True


def _sheet(old: OldUsage) -> Iterator[tuple[NoteKey, Entries]]:
    for (hour, *key), (version, amount) in old.rows:
        yield (SHEET, hour, old.link, ""), {tuple(key): [version, list(amount)]}
    for (hour, *key), version, opened in old.open:
        yield (SHEET, hour, old.link, ""), {(*key, opened): [version, list(NOTHING)]}


def _windows(note: WindowNote) -> Iterator[tuple[NoteKey, Entries]]:
    for each in note.windows:
        entry = {(each.name, each.opened): [list(each.progress), tables.encode(each)]}
        yield (WINDOWS, (each.end_ms - 1) // HOUR_MS, note.link, ""), entry


def _totals(node: str, totals: recording.Totals) -> Iterator[tuple[NoteKey, Entries]]:
    run = f"{totals.run:x}"
    holds: dict[NoteKey, Entries] = defaultdict(dict)
    for hold in totals.holds:
        account = *hold.requester.split("/"), hold.requester_id, hold.receiver, hold.receiver_id
        holds[HOLDS, hold.hour, hold.link, run][account] = [hold.qubits, hold.held_us]
    yield from holds.items()
    for each in (each for each in totals.refusals if origin_of(each.requester) == node):
        link, day = each.link or f"{node}:", each.hour - each.hour % HOURS_A_DAY
        outcome = "failed" if each.reason is Reason.DEADLINE else "refused"
        label = ":".join(filter(None, (outcome, each.reason, each.limit or each.cause)))
        key = *each.requester.split("/"), each.requester_id, label
        counted = (*key, each.receiver) if each.receiver else key
        yield (REFUSALS, each.hour, link, run), {counted: each.count}
        if latest := {(*key[2:], one.at_ms, one.name): tables.encode(one) for one in each.latest}:
            yield (REFUSED, day, link, each.requester), latest
