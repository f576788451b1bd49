"""Serves the recorders' connections, and passes the node's questions on to them.

Nothing here is on an order's path. It reads the archive and the copies of the open orders.
"""

import logging
from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256
from hmac import compare_digest
from typing import NamedTuple

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.host import Host
from entlink.link.usage.coverage import TakeCopies
from entlink.model.config import NodeConfig
from entlink.model.milestones import Reach
from entlink.model.time import MS, NEVER, SECOND
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.recording.backlogs import Backlogs
from entlink.node.recording.questions import Answer, Message, Questions
from entlink.node.recording.shipment import Shipment
from entlink.wire import recording
from entlink.wire.client_messages import MAX_REQUEST_BYTES, STORE_ARRIVAL_S, STORE_PATIENCE_S
from entlink.wire.recording import (
    AskName,
    AskOpen,
    Copies,
    Copy,
    Denied,
    Founded,
    Hello,
    Hurry,
    Query,
    Reply,
    Stored,
)

RECORDERS = ".recorders"
"""Stands for them, among the names of applications."""
_LOOK_UP_NS, _QUERY_NS = SECOND, STORE_PATIENCE_S * SECOND
"""How long a client's request waits for the stores."""
_ARRIVAL_NS = STORE_ARRIVAL_S * SECOND
"""The same, if a store has yet to reach this process."""
_OVERDUE_NS = 30 * SECOND
"""No question waits for a store that has not come so long after the node's start."""
_TWIN_NS = 50 * MS
"""How much longer it waits after a store has found nothing, as that one may have been restored."""
_ORDERS_A_QUESTION = 8
"""So many records fit one line, even if each has a full window of unsaved pairs."""

_log = logging.getLogger("entlink.records")


class Found(NamedTuple):
    copies: list[Copy]
    is_whole: bool
    """Whether the answers rule out any other order of that name."""


class _AboutOpen(NamedTuple):
    whole: AskOpen
    take: TakeCopies
    unanswered: set[int]
    """The `ref`s of its parts."""


@dataclass(slots=True)
class _Caller:
    connection: ClientConnection
    unread: bytearray = field(default_factory=bytearray)
    made_at: int = 0
    recorder: str = ""
    token_digest: bytes = b""
    store: str = ""
    shipment: Shipment | None = None


class Recording:
    def __init__(
        self,
        host: Host,
        clients: Clients,
        links: Mapping[str, ServedLink],
        use: Callable[[str], object],
    ) -> None:
        """`use` gives the link of that name a turn."""
        self.worker = 0
        self.has_link: Callable[[str], bool] = lambda _: True
        """Whether a link of this name would be this worker's."""
        self.unread: set[int] = set()
        """The connections that have yet to say anything."""
        self.relay: Callable[[int, bytes], None] = lambda *_: None
        """It is given each line that a recorder has said, with the connection's number."""
        self._host = host
        self._clients = clients
        self._links = links
        self._use = use
        self._callers: dict[int, _Caller] = {}
        self._arrived: set[str] = set()  # the stores that have ever connected to this process
        self.started_at = NEVER
        self._backlogs = Backlogs(host.log.ledger)
        self._questions = Questions(self._tell)
        self._about_open: dict[str, _AboutOpen] = {}  # by link
        host.audience.ask_about_open = self._ask_about_open
        self._is_named = self._marks_next = False
        self._earlier_links: set[str] | None = None

    def configure(self, config: NodeConfig) -> None:
        stores = sorted({recorder.store for recorder in config.recorders.values()})
        has_one_left = not self._stores <= {*stores}  # A new one cannot answer for the others.
        self._backlogs.configure(stores)
        self._note_new_links(config.start.is_first and not config.incarnation)
        self._host.audience.is_expected = bool(stores)
        self._host.audience.is_to_come = any(r.is_to_come for r in config.recorders.values())
        self._host.audience.retention_ms = round(config.retention_s * 1000)
        if stores and not self._is_named:
            self._is_named = True
            self._host.log.ledger.name_writer(self._host.new_run())
        for caller in self._greeted():
            if self._store_of(caller.recorder, caller.token_digest) != caller.store:
                self._deny(caller, "this token has been withdrawn")
        for whole, take, unanswered in [*self._about_open.values()] if has_one_left else ():
            if unanswered and whole.link in self._links:
                self._ask_about_open(whole, take)

    def troubles(self, now: int) -> dict[str, str]:
        """By store, for the node's report."""
        late = (c.store for c in self._greeted() if c.shipment and c.shipment.is_late(now))
        found = dict.fromkeys(late, "has a backlog of records for it")
        dropped = "has dropped records that it had not confirmed: see `entlink usage`"
        return found | dict.fromkeys(self._backlogs.with_drops(now), dropped)

    @property
    def _stores(self) -> Set[str]:
        return self._backlogs.confirmed.keys()

    def _note_new_links(self, is_first_start: bool) -> None:
        """A link that a node gets while it runs, or at its first start, has had no order."""
        earlier, self._earlier_links = self._earlier_links, {*self._links}
        for name, end in self._ends.items() if earlier is not None or is_first_start else ():
            if name not in (earlier or ()) and not (end.config.removals or end.config.is_removed):
                if earlier is not None:
                    end.coverage.note_founded()
                end.replica.saw_founding = end.book.covered.began_ms == NEVER

    @property
    def _ends(self) -> dict[str, End]:
        return {name: link.end for name, link in self._links.items()}

    # Connections

    def has(self, number: int) -> bool:
        return number in self._callers and bool(self._callers[number].store)

    def takes(self, connection: ClientConnection, data: bytes, now: int) -> bool:
        """Returns whether the connection is a recorder's. If so, this has read the data."""
        if (number := connection.number) in self.unread:
            self.unread.remove(number)
            if data.startswith(recording.FIRST_BYTE):
                self._callers[number] = _Caller(connection)
        if (caller := self._callers.get(number)) is None:
            return False
        caller.unread += data
        *lines, caller.unread = caller.unread.split(b"\n") if b"\n" in data else [caller.unread]
        for line in map(bytes, lines):
            is_hello = caller.shipment is None
            if not connection.closed:
                self._read(caller, line, now)
            if not connection.closed:
                self.relay(number, _dated(line, caller) if is_hello else line + b"\n")
        most = recording.MAX_LINE_BYTES if caller.store else MAX_REQUEST_BYTES
        if len(caller.unread) > most:
            self._deny(caller, f"a line is at most {most} bytes")
        return True

    def forget(self, number: int) -> None:
        self.unread.discard(number)
        if self._callers.pop(number, None):
            self._host.audience.is_present = bool(self._greeted())

    def _greeted(self) -> list[_Caller]:
        return [each for each in self._callers.values() if each.shipment]

    def _read(self, caller: _Caller, line: bytes, now: int) -> None:
        try:
            message = recording.from_recorder(line)
        except (DecodeError, RecursionError):
            self._deny(caller, "this node cannot read that line")
            return
        match message, caller.shipment:
            case Hello() as hello, None:
                self._greet(caller, hello, now)
            case Stored(worker, number), Shipment() as shipment:
                if worker == self.worker:
                    shipment.stored(number)
                    self._backlogs.confirm(caller.store, shipment.confirmed, now)
                    self._host.audience.wake_at = now
            case Founded(link, began_ms), Shipment():
                if link in self._links:
                    self._links[link].end.coverage.note_founded(began_ms)
            case Hurry(ref, links), Shipment() as shipment:
                self._save_totals(now)
                for name in filter(self._links.get, self._links if links is None else links):
                    self._use(name)
                    expects_mark = self._links[name].end.coverage.hurry(now)
                    shipment.hurry(name, ref, now, expects_mark=expects_mark)
                self._host.audience.wake_at = now
            case Copies() | Reply() as answer, Shipment():
                self._questions.answered(caller.store, answer, now)
            case _:
                self._deny(caller, "`Hello` must come first, and only once")

    def _greet(self, caller: _Caller, hello: Hello, now: int) -> None:
        digest = sha256(hello.token.encode()).digest()
        if not (store := self._store_of(hello.recorder, digest)):
            self._deny(caller, "wrong recorder or token for this node")
            return
        caller.made_at = caller.connection.made_at if hello.made_at is None else hello.made_at
        for other in self._greeted():
            if other.recorder == hello.recorder:
                earlier = caller if caller.made_at < other.made_at else other
                self._deny(earlier, "this recorder has connected again")
                if earlier is caller:  # A node that was paused reads its connections in any order.
                    return
        self._clients.strangers.pop(caller.connection, None)
        caller.recorder, caller.token_digest, caller.store = hello.recorder, digest, store
        caller.shipment = Shipment(self._host.log.ledger.spool(hello.cursors), self.worker)
        self._backlogs.confirm(store, caller.shipment.confirmed, now)
        self._host.audience.is_present, self._host.audience.wake_at = True, now
        for name, end in self._ends.items():
            self._use(name)
            end.coverage.hurry(now)
        self._arrived.add(store)
        self._questions.connected(store)

    def _store_of(self, recorder: str, digest: bytes) -> str:
        known = self._clients.config.recorders.get(recorder)
        if known and any(compare_digest(digest, each) for each in known.token_digests):
            return known.store
        return ""

    def _deny(self, caller: _Caller, why: str) -> None:
        if not caller.connection.closed:
            _log.warning("dropped a connection of %s: %s", caller.recorder or "a recorder", why)
        self._send(caller, Denied(why))
        caller.connection.closed, caller.shipment, caller.unread = True, None, bytearray()

    def _send(self, caller: _Caller, message: object) -> None:
        """The node writes bytes as a JSON string, which makes the line."""
        caller.connection.send(msgpack.encode(message))  # type: ignore[arg-type]

    # Questions

    @property
    def has_stores(self) -> bool:
        return bool(self._stores)

    def ask(
        self, body: bytes, then: Callable[[Reply | None, int], None], now: int, turn: int = 0
    ) -> None:
        """Pass a query on to the store whose `turn` it is, of those that are connected.

        `then` gets None if there is no answer, perhaps at once.
        """

        def answered(answer: Answer | None, _: bool, now: int) -> None:
            then(answer if isinstance(answer, Reply) else None, now)

        stores = sorted({caller.store for caller in self._greeted()})
        stores = stores and [stores[turn % len(stores)]]
        if not self._ask(Query(self._host.new_run(), body), stores, answered, now + _QUERY_NS):
            then(None, now)

    def find(
        self,
        name: str,
        app: str,
        then: Callable[[Found, int], None],
        now: int,
        needs: dict[str, Reach] | None,
        *,
        needs_all: bool,
    ) -> None:
        """As `ask`, but for the last orders of this name that the stores have.

        With `needs`, orders may be lost. Then only a store that has those milestones can rule one
        out, and with `needs_all` only all together. So it awaits any that have yet to come.
        """
        said: list[Copies] = []

        def answered(answer: Answer | None, is_last: bool, now: int) -> None:
            said.extend([answer] if isinstance(answer, Copies) else [])
            answers = [each for each in said if not each.is_busy]
            own = [c for each in answers for c in each.found if self.has_link(c.link)]
            if needs is None:
                is_whole = bool(answers) or all(each.is_filling for each in said)
            else:
                are_enough = not needs_all or len(answers) >= len(self._stores)
                is_whole = are_enough and any(not each.is_behind for each in answers)
            if is_last or (own and needs is None):
                self._questions.withdraw(question.ref)
                then(Found(own, is_whole), now)
            elif (answers and is_whole) or (own and len(said) >= len(present)):
                self._questions.shorten(question.ref, now + _TWIN_NS)
                self._host.audience.wake_at = now

        within_ms = self._host.audience.retention_ms
        question = AskName(self._host.new_run(), name, within_ms, app, needs or {})
        present = {caller.store for caller in self._greeted()}
        may_come = needs is not None and now < self.started_at + _OVERDUE_NS
        coming = self._stores - self._arrived if may_come else set()
        until = now + (_ARRIVAL_NS if coming else _LOOK_UP_NS)
        if not self._questions.has_room(app):
            then(Found([], False), now)
        elif not self._ask(question, sorted(present | coming), answered, until):
            then(Found([], needs is None), now)

    def _ask(
        self,
        message: Message,
        stores: list[str],
        then: Callable[[Answer | None, bool, int], None],
        until: int,
    ) -> bool:
        if stores:
            self._questions.ask(message, stores, then, until)
            self._host.audience.wake_at = min(self._host.audience.wake_at, until)
        return bool(stores)

    def _ask_about_open(self, whole: AskOpen, take: TakeCopies) -> None:
        """A store that is away is asked when it is back."""
        link, orders = whole.link, whole.orders

        def answered(ref: int, answer: Answer | None, is_last: bool, now: int) -> None:
            if is_last:
                unanswered.remove(ref)
            if isinstance(answer, Copies):
                self._use(link)
                take(answer, not unanswered, now)

        for ref in self._about_open[link].unanswered if link in self._about_open else ():
            self._questions.withdraw(ref)
        unanswered = set[int]()
        self._about_open[link] = _AboutOpen(whole, take, unanswered)
        for start in range(0, len(orders) or whole.reach is not None, _ORDERS_A_QUESTION):
            some = orders[start:][:_ORDERS_A_QUESTION]
            reach = whole.reach if start + len(some) == len(orders) else None
            question = replace(whole, ref=self._host.new_run(), orders=some, reach=reach)
            unanswered.add(question.ref)
            self._questions.ask(question, self._stores, partial(answered, question.ref), NEVER)

    def _tell(self, store: str, message: Message) -> None:
        if caller := next((each for each in self._greeted() if each.store == store), None):
            self._send(caller, message)

    # Shipping

    def keep_house(self, now: int) -> None:
        """One turn marks the links' times, and the next sends what those marks cover."""
        self._backlogs.notice_drops(now)
        self._marks_next = not self._marks_next
        if not self._marks_next:
            self._save_totals(now)
            self._host.audience.wake_at = now
        elif self._stores:
            for name, end in self._ends.items():
                if end.coverage.keep_house(now):
                    self._use(name)

    def flush(self, now: int) -> None:
        """The node is about to stop or move, which would lose its last totals."""
        self._save_totals(now)
        self._host.audience.wake_at = 0

    def advance(self, now: int) -> None:
        self._questions.advance(now)
        wake_at, ends, done = self._questions.due_at, self._ends, set()
        for caller in self._callers.values():
            if (shipment := caller.shipment) and shipment.has_room:
                if batch := shipment.next_batch(ends, now):
                    self._send(caller, batch)
                wake_at = min(wake_at, shipment.due_at(now))
                if shipment.is_done:
                    done.add(caller.store)
        self._host.audience.wake_at = wake_at
        self._host.audience.is_up_to_date = done >= self._stores

    def _save_totals(self, now: int) -> None:
        def count(link: str, hour: int, run: int, more: int) -> None:
            if link in self._links:
                self._links[link].end.book.counting.refused(hour, run, more)

        def offset_of(link: str) -> int:
            """An order that named no neighbour is dated as on any link."""
            served = self._links.get(link) or next(iter(self._links.values()), None)
            wall_ns = served.end.coverage.calendar_ms(now) * MS if served else self._host.wall_ns()
            return wall_ns - now

        self._host.audience.totals_at = now
        if not self._stores:
            self._host.totals.clear()
        elif totals := self._host.totals.take_news(offset_of, count):
            self._host.log.spool(totals)


def _dated(line: bytes, caller: _Caller) -> bytes:
    hello = recording.from_recorder(line)
    assert isinstance(hello, Hello)
    hello.made_at = caller.made_at
    return recording.line_of(hello)
