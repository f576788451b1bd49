"""Who is connected to a node, and which of them will receive an order."""

from collections.abc import Callable, Iterable
from hashlib import sha256
from hmac import compare_digest

from msgspec.structs import replace

from entlink.link.load import Load
from entlink.model.config import NodeConfig
from entlink.model.limits import HELLO_WITHIN_NS, MAX_WILDCARDS
from entlink.model.names import flow_of
from entlink.model.orders import Reason, Terms
from entlink.model.slotted import Slotted
from entlink.model.time import SECOND
from entlink.node.connection import ClientConnection, Outbox
from entlink.node.histogram import WaitHistogram
from entlink.node.lags import Lags
from entlink.node.service.setbacks import SetbackRoom
from entlink.node.wildcards import Wildcards
from entlink.wire.client_messages import (
    VERSION,
    Accept,
    Error,
    Hello,
    Ok,
    Request,
    Revoke,
    ShowToken,
    Welcome,
)

ALWAYS_SEATED = 4
"""An application may have so many connections, however full the node is."""
AMPLE_SEATS = 2048
_CROWD = 256
"""The work of greeting so many more clients does not count towards the cost of orders."""
_PLACE_KEPT_NS, _LONGEST_PAUSE_NS = 5 * SECOND, 100 * SECOND
"""A place is kept so long, or for three times a pause of up to the second between two askings."""
_REPLACED = Error("busy", "this client has connected again")


def takes_periods(connection: ClientConnection, terms: Terms) -> bool:
    limits, periods = connection.acceptance, terms.periods or 0
    return bool(
        limits and periods <= limits.max_periods and periods * terms.pairs <= limits.max_pairs
    )


def has_room_for(connection: ClientConnection, terms: Terms, *, reserves: bool = True) -> bool:
    """Whether an order is within the limits of its `accept`. A reservation lasts for this turn."""
    limits = connection.acceptance
    return (
        limits is not None
        and terms.pairs <= limits.max_pairs
        and (terms.periods is None or takes_periods(connection, terms))
        and (limits.timed or (terms.start_ms is None and not terms.fresh))
        and terms.hold_ms <= limits.max_hold_ms
        and places_of(connection, reserves=reserves) > 0
    )


def places_of(connection: ClientConnection, *, reserves: bool = False) -> int:
    """For how many more orders its `max_open` has room."""
    most = connection.acceptance.max_open if connection.acceptance else 0
    return max(most - len(connection.incoming) - connection.incoming_elsewhere(reserves), 0)


def _may_compete(connection: ClientConnection, order: str, now: int) -> bool:
    """Once a sender is kept out, the last place is for senders with none, while they ask."""
    if connection.incoming and (free := places_of(connection)) <= 1:
        if flow_of(order) in map(flow_of, connection.incoming):
            return now >= connection.contested_until
        if not free or now < connection.contested_until:
            pause_ns, connection.contested_at = now - connection.contested_at, now
            kept_ns = max(3 * pause_ns * (pause_ns <= _LONGEST_PAUSE_NS), _PLACE_KEPT_NS)
            connection.contested_until = max(connection.contested_until, now + kept_ns)
    return True


class Clients(metaclass=Slotted):
    def __init__(self, config: NodeConfig, load: Load) -> None:
        self.config = config
        self.connections: dict[int, ClientConnection] = {}
        self.strangers: dict[ClientConnection, int] = {}
        """The connections that have yet to say `hello`, and by when they must."""
        self.outbox = Outbox()
        self.unread_accepts: Iterable[int] = ()
        """Each other worker has answered so many while this one stood still."""
        self._by_app: dict[str, dict[str, ClientConnection]] = {}  # then by client
        self.wildcards = Wildcards()
        self._load, self._most = load, 0
        self.lags = Lags(self._by_app, load)
        self.waits, self.setback_room = WaitHistogram(), SetbackRoom()
        """How long fulfilled stored orders took on all links, including removed ones."""
        self.save_revocation: Callable[[frozenset[bytes]], str | None] = lambda _: None
        """It returns why it could not."""
        self.revoked: Callable[[], frozenset[bytes]] = frozenset

    @property
    def seated(self) -> int:
        """How many clients are connected. Recorders and strangers do not count."""
        return sum(map(len, self._by_app.values()))

    @property
    def wake_at(self) -> int:
        if self.strangers:
            return min(self.lags.wake_at, next(iter(self.strangers.values())))
        return self.lags.wake_at

    def open(self, number: int, made_at: int, now: int) -> None:
        connection = ClientConnection(number, self.outbox, made_at, now)
        self.connections[number] = connection
        self.strangers[connection] = now + HELLO_WITHIN_NS
        if len(self.connections) >= self._most + _CROWD:  # Churn alone is never excused.
            self._most += _CROWD
            self._load.note_recovery(now + SECOND)

    def forget(self, connection: ClientConnection) -> None:
        connection.close()
        self.connections.pop(connection.number, None)
        self.wildcards.grant(connection, 0)
        self.strangers.pop(connection, None)
        self.lags.closed(connection)
        clients = self._by_app.get(connection.app, {})
        if clients.get(connection.client) is connection:
            del clients[connection.client]
            if not clients:
                del self._by_app[connection.app]

    def greet(self, connection: ClientConnection, hello: Request) -> ClientConnection | None:
        """Returns the same client's earlier connection, which this one replaces."""
        if not isinstance(hello, Hello):
            connection.reject(Error("denied", "the first request must be `hello`"))
        elif hello.version != VERSION:
            connection.reject(Error("version", f"this node speaks version {VERSION}"))
        elif not self._admits(hello.app, digest := sha256(hello.token.encode()).digest()):
            why = "wrong application or token for this node"
            connection.reject(Error("denied", why, incarnation=self.config.incarnation))
        elif (other := self.find(hello.app, hello.client)) and hello.now < other.greeted_at:
            connection.reject(_REPLACED)  # This `hello` was delayed.
        elif not self._has_seat(hello):
            connection.reject(Error("busy", f"{hello.app} has too many connections to this node"))
        else:
            return self._welcome(connection, hello, digest)
        return None

    def _has_seat(self, hello: Hello) -> bool:
        """No application takes more connections than it leaves free, unless it leaves many."""
        own = self._by_app.get(hello.app, {})
        free = self.config.max_clients - self.seated
        return hello.client in own or free > AMPLE_SEATS or len(own) < max(free, ALWAYS_SEATED)

    def _welcome(
        self, connection: ClientConnection, hello: Hello, digest: bytes
    ) -> ClientConnection | None:
        connection.app, connection.client = hello.app, hello.client
        connection.flow = f"{self.config.name}/{hello.app}"
        connection.token_digest, connection.greeted_at = digest, hello.now
        connection.clock.trust(steady=hello.steady)
        if hello.steady and hello.clock == self.config.clock != "":
            connection.clock.share(hello.now, connection.heard_at)
        connection.clock.doubt_ns = connection.heard_at - connection.made_at
        del self.strangers[connection]
        clients = self._by_app.setdefault(hello.app, {})
        if stale := clients.pop(hello.client, None):
            stale.reject(_REPLACED)
        clients[hello.client] = connection
        retention_ms = self.config.retention_s * 1000.0
        connection.send(
            Welcome(
                self.config.name,
                VERSION,
                retention_ms,
                settles=True,
                incarnation=self.config.incarnation,
            )
        )
        return stale

    def reconfigure(self, config: NodeConfig, now: int) -> None:
        former, self.config, hub = self.config, config, self.lags.shared
        self.lags.keep_only(config.applications)
        for connection in self.connections.values():
            if not (app := connection.app):
                continue
            # Only a guest's home knows its latest token, and closes it if that is withdrawn.
            is_guest = hub and hub.is_timed_elsewhere(connection, now)
            had = former.applications.get(app) if is_guest else None
            digests = had.token_digests if had else (connection.token_digest,)
            if not any(self._admits(app, digest) for digest in digests):
                connection.reject(Error("busy", "this token has been withdrawn"))
            connection.has_old_token = False
        self.ask_for_new_tokens(now)

    def revoke(self, connection: ClientConnection, request: Revoke, now: int) -> None:
        if not self.is_operator(connection):
            connection.send(Error("denied", "only an operator may ask this", request.ref))
            return
        digests = frozenset(map(bytes.fromhex, request.digests))
        if known := self.config.applications.get(request.app or ""):
            digests |= {*known.token_digests}
        if why := self.save_revocation(digests):
            why = f"a restart could undo this, as the disk fails: {why}"
        connection.send(Error("invalid", why, request.ref) if why else Ok(request.ref))
        applications = {
            name: replace(
                app, token_digests=tuple(d for d in app.token_digests if d not in digests)
            )
            for name, app in self.config.applications.items()
        }
        self.reconfigure(replace(self.config, applications=applications), now)

    def ask_for_new_tokens(self, now: int) -> None:
        """A connection that shows its new token during a rotation outlasts the old one."""
        hub = self.lags.shared
        for app, known in self.config.applications.items():
            if len(known.token_digests) < 2:
                continue
            for connection in self._by_app.get(app, {}).values():
                is_guest = hub and hub.is_timed_elsewhere(connection, now)
                if not is_guest and connection.token_digest != known.token_digests[0]:
                    ask = connection.ping if connection.has_old_token else connection.probe
                    connection.has_old_token = True
                    ask(now)

    def take_token(self, connection: ClientConnection, request: ShowToken, _: int) -> None:
        if self._admits(connection.app, digest := sha256(request.token.encode()).digest()):
            connection.token_digest, connection.has_old_token = digest, False

    def advance(self, now: int) -> None:
        self.lags.advance(now)
        for connection, limit in self.strangers.items():
            if limit <= now:
                connection.reject(Error("busy", "no `hello` came in time"))

    def is_operator(self, connection: ClientConnection) -> bool:
        known = self.config.applications.get(connection.app)  # Last words can outlast a reload.
        return known is not None and known.operator

    def find(self, app: str, client: str) -> ClientConnection | None:
        return self._by_app.get(app, {}).get(client)

    def of(self, app: str) -> Iterable[ClientConnection]:
        return self._by_app.get(app, {}).values()

    def count(self, app: str) -> int:
        return len(self._by_app.get(app, ()))

    def accept(self, connection: ClientConnection, acceptance: Accept) -> bool:
        """Returns whether that is allowed. If not, the client is told, and its last one stands."""
        if not self.wildcards.grant(connection, "".join(acceptance.senders).count("*")):
            why = f"the connections of {connection.app} may accept by {MAX_WILDCARDS} `*` in all"
            connection.send(Error("invalid", why, acceptance.ref))
            return False
        connection.accept(acceptance)
        return True

    def accepting(self, app: str, order: str) -> list[ClientConnection]:
        return [
            connection
            for connection in self._by_app.get(app, {}).values()
            if not connection.closed and connection.accepts(order)
        ]

    def receiver(
        self, app: str, order: str, terms: Terms, now: int, *, reserves: bool = True
    ) -> ClientConnection | Reason:
        """The connection that would take a new order, or why none would."""
        candidates = self.accepting(app, order)
        for connection in candidates:
            has_room = has_room_for(connection, terms, reserves=reserves)
            if _may_compete(connection, order, now) and has_room:
                return connection
        if any(self.unread_accepts):
            return Reason.LINK_DOWN
        return Reason.OVER_RECEIVER_LIMIT if candidates else Reason.NOT_ACCEPTING

    def _admits(self, app: str, digest: bytes) -> bool:
        known = self.config.applications.get(app)
        return known is not None and any(compare_digest(digest, d) for d in known.token_digests)
