"""One client's connection: its lines, its limits, and what this node knows of its clock."""

import logging
from collections.abc import Callable

import msgspec

from entlink.model.limits import ACCEPTS_PER_S, MAX_BACKLOG_SENT, REQUESTS_PER_S
from entlink.model.names import MADE_UP, flow_of
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER, SECOND
from entlink.wire.client_clock import ClientClock
from entlink.wire.client_messages import (
    MAX_REQUEST_BYTES,
    Accept,
    Ack,
    Error,
    Event,
    Order,
    Ping,
    Pong,
    Request,
    Resume,
    Retire,
    Verdict,
)

_decode = msgspec.json.Decoder(Request).decode
_COST_NS = SECOND // REQUESTS_PER_S
_ABOUT_THE_CLIENT = frozenset((Pong, Accept, Resume))
_REMEMBERED_SENDERS = 1024
MAX_AWAITED_LINKS = 256
_MOST_BACKLOG = 0.1
"""Of an order's deadline. It can leave the node's line with 0.3 left, and a backlog can grow."""
_log = logging.getLogger("entlink.clients")


class Outbox(dict["ClientConnection", list[Event]]):
    """By connection, the events that leave in this turn."""

    __slots__ = ()


class ClientConnection(metaclass=Slotted):
    def __init__(self, number: int, outbox: Outbox, made_at: int, now: int) -> None:
        self.number = number
        self.made_at = made_at
        """When the kernel accepted the connection, as it does even while the node is paused."""
        self.app = ""
        """The application's name, which is empty until the client has proved who it is."""
        self.flow = ""
        """The client's application, as `node/application`."""
        self.client = ""
        self.token_digest = b""
        self.has_old_token = False
        self.greeted_at = 0
        """When the client said `hello`, on its own clock."""
        self.clock = ClientClock()
        self.heard_at = now
        self.pinged = False
        """Whether the client has been pinged since it was last heard from."""
        self.owes_pong = False
        self.pings = self.pongs = 0
        self._roll_call = -NEVER, 0  # when it was sent, and the count of `pongs` that answers it
        self.lifeline = ""
        self.backlog_sent = 0
        """How many old measured pairs the client has been sent since its last `pong`."""
        self.closed = False
        self.rejected = False
        """Whether this node closed the connection."""
        self.awaited_links: set[str] = set()
        """The peers that the client has named, and to which this node knows of no link."""
        self.retiring: list[Retire] = []
        """Its requests to retire lanes to such peers."""
        self.watches_cancels = False
        self.missed_cancels_until = -NEVER
        """Its client has not heard of some cancels up to then, and the node has forgotten them."""
        self.acceptance: Accept | None = None
        self.reading: dict[str, str] = {}
        """The link of each order whose pairs go to this connection."""
        self.incoming: set[str] = set()
        """The orders that the client receives, and that have not ended or been read in full."""
        self.contested_at = -NEVER
        """When a sender that had none of those orders last asked for the last place."""
        self.contested_until = -NEVER
        """Until then, the last place is for a sender that has none of those orders."""
        self.incoming_elsewhere: Callable[[bool], int] = lambda _reserves: 0
        """It counts those that the node's other workers have, and may reserve a place first."""
        self.is_closed_elsewhere: Callable[[], bool] = bool
        """Whether another worker has seen it close, and this one has yet to be told."""
        self._named: dict[str, list[str]] = {}
        self._patterns: list[tuple[str, str]] = []
        self._accepts: dict[str, tuple[str, ...]] = {}
        """By sender, what the IDs of its orders may begin with."""
        self._outbox = outbox
        self._partial = b""
        self._paid_until = now  # each request costs time, of which it may owe a second
        self._stamp, self._sent_at = 0, now  # its latest request's time, on its clock and on ours
        self._behind_since = self._behind_at = -NEVER

    def send(self, event: Event) -> None:
        if not self.closed:
            self._outbox.setdefault(self, []).append(event)

    def await_link(self, peer: str) -> None:
        """This node's network file may be older than that link."""
        self.awaited_links.add(peer)
        if len(self.awaited_links) > MAX_AWAITED_LINKS:
            self.reject(Error("busy", "too many requests name peers that are no neighbours"))

    def reject(self, error: Error) -> None:
        """Say why, and close."""
        if not self.closed:
            # Only this kind of message quotes the client, whose line may hold a secret.
            why = "cannot read the request" if error.code == "malformed" else error.message
            _log.warning("dropped a client of %s as %s: %s", self.app or "nobody", error.code, why)
        self.send(error)
        self.closed = self.rejected = True

    def fail(self) -> None:
        """Call on an exception that has left nothing half changed, except for this connection."""
        _log.exception("failed to serve a client of %s", self.app or "nobody")
        self.reject(Error("busy", "this node failed to serve a request: its log says why"))

    def may_place(self, name: str) -> bool:
        """Whether an order of this name would be one that its application placed at this node."""
        return flow_of(name) == self.flow

    def is_first_with(self, name: str, submitted: int | None) -> bool:
        """Whether no node can have seen this order's ID before this connection brought it.

        No other client can place an ID that names this one.
        """
        is_first_sending = submitted is not None and submitted >= self.greeted_at
        return is_first_sending and f"/{self.client}{MADE_UP}" in name

    def ping(self, now: int, lifts: str = "") -> None:
        if not self.pinged:
            self.clock.pinged(now)
            self.pinged = self.owes_pong = True
            self.pings += 1
            self.send(Ping(self.has_old_token, lifts))

    def probe(self, now: int, lifts: str = "") -> int:
        """Returns the count of `pongs` that will show that the client has read all so far."""
        self.pinged = False
        self.ping(now, lifts)
        return self.pings

    def roll_call(self, since: int, now: int) -> int:
        """Returns the count of `pongs` that shows that all it had said by that time is read."""
        if self._roll_call[0] < since:
            self._roll_call = now, self.probe(now)
        return self._roll_call[1]

    def made_by(self, request: Request, now: int) -> int:
        """When the client made the request, at the latest."""
        return min(self.clock.local_after(request.now), now)

    def made_from(self, request: Request, now: int) -> int:
        """As `made_by`, but with the longest delay that the same readings of its clock can mean."""
        drift, made_by = self.clock.drift, self.made_by(request, now)
        stretched = now - int((now - made_by) * (1 + drift) / (1 - 2 * drift))
        return max(stretched, min(self.surely_made_after(request), made_by))

    def stays_behind(self, order: Order, now: int) -> bool:
        """Whether it is read late, and was made while earlier orders were already being read late.

        That is not so after one pause or one burst, whose backlog is gone once it has been read.
        """
        made_by = self.made_by(order, now)
        if now - made_by <= _MOST_BACKLOG * order.terms.deadline_ns:
            return False
        if made_by > self._behind_at:
            self._behind_since = now
        self._behind_at = now
        return made_by > self._behind_since

    def surely_made_after(self, request: Request) -> int:
        """A request is no older than its connection, or than the pings answered before it."""
        return max(self.made_at, self.clock.local_before(request.now))

    def has_room_for(self, old_pairs: int, now: int) -> bool:
        """A backlog goes in parts, each once a `pong` has shown that the last was read."""
        if self.backlog_sent < MAX_BACKLOG_SENT:
            self.backlog_sent += old_pairs
            return True
        if not self.owes_pong:
            self.ping(now)
        return False

    def accept(self, acceptance: Accept) -> None:
        self.acceptance = acceptance
        self._named, self._patterns, self._accepts = {}, [], {}
        for who, ids in map(_split, acceptance.senders):
            if "*" in who:
                self._patterns.append((who, ids))
            else:
                self._named.setdefault(who, []).append(ids)
        self._paid_until += SECOND // ACCEPTS_PER_S

    def accepts(self, order: str) -> bool:
        sender, _, order_id = order.rpartition("/")
        if sender not in self._accepts:
            if len(self._accepts) >= _REMEMBERED_SENDERS:
                self._accepts.clear()
            matched = (ids for who, ids in self._patterns if _matches(sender, who))
            self._accepts[sender] = (*self._named.get(sender, ()), *matched)
        return order_id.startswith(self._accepts[sender]) and not self.is_closed_elsewhere()

    def close(self) -> None:
        """Last words and remembered requests outlast a connection, so it keeps nothing large."""
        self.closed, self.acceptance, self._partial = True, None, b""
        self._named, self._patterns, self._accepts, self.awaited_links = {}, [], {}, set()
        self.incoming.clear()
        self.retiring.clear()

    def read(self, data: bytes, handlers: "Handlers", now: int) -> None:
        """Handle the requests that `data` completes, up to the first bad one.

        The rate goes by when lines were sent, as a pause or a cut delivers many at once.
        """
        lines = (self._partial + data).split(b"\n")
        self._partial = lines.pop()
        for line in lines:
            if self._paid_until < self._sent_at:
                self._paid_until = self._sent_at
            self._paid_until += _COST_NS
            if self.closed or len(line) > MAX_REQUEST_BYTES or self._paid_until > now + SECOND:
                self._enforce_limits(line)
                return
            try:
                request: Request = _decode(line)
            except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as cause:
                if line.strip() or not self.app:
                    self.reject(Error("malformed", f"cannot read the request: {cause}"[:300]))
                continue
            self.heard_at, self.pinged, stamp, kind = now, False, request.now, type(request)
            if stamp > self._stamp:
                sent_at = self._sent_at + stamp - self._stamp
                self._stamp, self._sent_at = stamp, sent_at if sent_at < now else now
            is_suspect = self.clock.heard(stamp, now, kind is Ack or kind is Verdict)
            if kind in _ABOUT_THE_CLIENT:
                self._learn_from(request)
            if is_suspect:
                self.ping(now)
            handlers[kind if self.app else None](self, request, now)
        if self._partial and len(self._partial) > MAX_REQUEST_BYTES:
            self._enforce_limits(self._partial)
            self._partial = b""

    def take(self, request: Request, read_at: int, handlers: "Handlers", now: int) -> None:
        """Handle a request that another worker has read and checked."""
        self.heard_at = read_at
        self.clock.showed(request.now, read_at, now)
        self._learn_from(request)
        handlers[type(request) if self.app else None](self, request, now)

    def _learn_from(self, request: Request) -> None:
        if type(request) is Pong:
            self.clock.ponged(request.now, self.heard_at)
            self.pongs = min(self.pongs + 1, self.pings)
        elif type(request) is Accept or type(request) is Resume:
            self.lifeline = request.lifeline or self.lifeline

    def _enforce_limits(self, line: bytes) -> None:
        if self.closed:
            return
        if len(line) > MAX_REQUEST_BYTES:
            self.reject(Error("too_large", f"a request is at most {MAX_REQUEST_BYTES} bytes"))
        else:
            limit = f"{REQUESTS_PER_S} requests a second, or {ACCEPTS_PER_S} of `accept`"
            self.reject(Error("too_fast", f"the limit is {limit}"))


Handlers = dict[type | None, Callable[..., None]]
"""By a request's type, its handler. That of None takes a connection's first request."""


def _split(pattern: str) -> tuple[str, str]:
    """A pattern of senders, and what their orders' IDs must begin with."""
    senders, _, ids = pattern.rpartition("/")
    return (senders, ids) if "/" in senders else (pattern, "")


def _matches(text: str, pattern: str) -> bool:
    """`*` stands for anything. `fnmatch` would take half a millisecond to compile each pattern."""
    head, *middle, tail = pattern.split("*")
    if not text.startswith(head):
        return False
    rest = text[len(head) :]
    for part in filter(None, middle):
        _, found, rest = rest.partition(part)
        if not found:
            return False
    return rest.endswith(tail)
