"""Made-up records, and a recorder that is driven as its host would drive it."""

import itertools

from msgspec import msgpack
from msgspec.structs import replace

from entlink.link.usage.counting import Counting
from entlink.model.names import ends_of
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis
from entlink.records.answers import answer
from entlink.records.coverage import end_of
from entlink.records.recorder import Recorder
from entlink.records.store import Store
from entlink.wire import queries
from entlink.wire.recording import Batch, Span, from_node, line_of
from entlink.wire.records import AckCursor, Notes, Record, RecordedVerdict, Seat, Ticket

HOUR = 499_992
"""Midnight at the start of 15 January 2027."""
HOUR_MS = 3_600_000
START_MS = HOUR * HOUR_MS
STORED = Terms("keep", 4, 0.9, 200.0, hold_ms=5.0)
MEASURED = Terms("measure", 500, 0.8, 60_000.0)
STANDING = Terms.standing(2, 0.9, 100.0, 60)
BASES = (Basis(0.0, 0.0, 1.0),)

_LINKS = map(":".join, itertools.combinations("abcde", 2))
_ANSWERED = {key: 0 for link in _LINKS for key in (link, *(end_of(link, n) for n in ends_of(link)))}
_runs = itertools.count(1 << 40, 1 << 32)


def order(number, state="fulfilled", *, at_ms=None, terms=STORED, pairs=None, **changes):
    """By default alice at node a has ordered it from bob, so many seconds into `HOUR`."""
    at_ms = START_MS + 1000 * number if at_ms is None else at_ms
    whole = terms.pairs * (terms.periods or 1)
    pairs = (whole if state == "fulfilled" else 0) if pairs is None else pairs
    reason = changes.pop("reason", Reason.DEADLINE) if state == "failed" else None
    name = changes.pop("name", f"{changes.pop('flow', 'a/alice')}/order-{number}")
    app_id, receiver_id = changes.pop("ids", (0, 0))
    record = Record(
        Ticket(name, changes.pop("receiver", "bob"), terms, (), 1.0, app_id),
        0.99,
        opened=(1 << 32) + number,
        revision=(1 << 32) + number + pairs + (state != "running"),
        deadline=at_ms * 10**6,
        holder=Seat(0, "client", "lifeline"),
        committed=pairs,
        ended=state != "running",
        failure=reason,
        receiver_bases=BASES,
        cursors=(AckCursor(pairs), AckCursor(pairs)),
        verdict=None if state == "running" else RecordedVerdict(state, reason),
        submitted=10**12 + number,
        notes=Notes(receiver_id=receiver_id),
        hour=at_ms // HOUR_MS,
        admitted_ms=at_ms,
        decided_after_us=0 if state == "running" else 30_000,
    )
    return replace(record, **changes)


def numbered(records):
    """The same records, as their link's lead numbers them."""
    counting = Counting()
    for record in (records := list(records)):
        counting.number(record)
    return records


def span(since_ms, until_ms, *, link="a:b", lost=False, open=(), is_removed=False, of=()):
    """It counts the `numbered` records that it is `of`."""
    stamps, counts = [record.opened for record in open], Counting().with_open(of)
    rest = {"presumed_ms": 0, "refusals_ms": until_ms, "counts": counts}
    return Span(link, since_ms, until_ms, since_ms * lost, stamps, is_removed, **rest)


class Host:
    def __init__(self, place=":memory:", max_bytes=None, now_s=START_MS // 1000 + 3000):
        self.place, self.max_bytes, self.now_s = str(place), max_bytes, now_s
        self._numbers = itertools.count(1)
        self.open()

    def open(self):
        self.store = Store.open(self.place, run=next(_runs), max_bytes=self.max_bytes)
        self.recorder = Recorder(self.store)

    def close(self):
        self.store.close()

    def receive(self, node, message):
        self.recorder.receive(node, from_node(line_of(message)))

    def send(self, *finished, open=(), link="a:b", node=None, cursor=b"", **rest):
        records = ([(link, record) for record in each] for each in (finished, open))
        self.receive(
            node or link.partition(":")[0], Batch(0, next(self._numbers), cursor, *records, **rest)
        )
        return self.recorder.commit(self.now_s)

    def vouch(self, link="a:b", since_ms=START_MS, open=(), of=()):
        mark = span(since_ms, self.now_s * 1000, link=link, open=open, of=of)
        for node in ends_of(link):
            self.send(link=link, node=node, spans=[mark])

    def keep_house(self):
        while self.recorder.keep_house(self.now_s):
            pass

    def fill_from(self, twin, limit=5000, pages=1 << 30):
        """Returns whether the twin had any change."""
        before = self.ask(queries.GetState()).changes
        for _ in range(pages):
            changes = twin.ask(replace(self.recorder.ask_twin(), limit=limit))
            self.recorder.take_from_twin(changes, self.now_s)
            if not changes.has_more:
                break
        return self.ask(queries.GetState()).changes > before

    def ask(self, question, proof=None):
        """Without a proof, each end's last span stands for its answer to this question."""
        proof = _ANSWERED if proof is None else proof
        question = msgpack.decode(msgpack.encode(question), type=queries.Question)
        found = answer(self.store, question, self.now_s, proof)
        return msgpack.decode(msgpack.encode(found), type=queries.Answer)

    def every(self, question, field="rows"):
        found = []
        while True:
            page = self.ask(question)
            found += getattr(page, field)
            if page.next is None:
                return found
            question = replace(question, after=page.next)

    def usage(self, per="total", **of):
        return self.every(queries.GetUsage(queries.Selection(**of), per))

    def coverage(self, **of):
        (coverage,) = self.ask(queries.GetUsage(queries.Selection(**of), "total")).links
        return coverage

    def rows(self, **of):
        return self.every(queries.ListOrders(queries.Selection(**of)))
