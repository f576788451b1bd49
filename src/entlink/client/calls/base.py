"""What the two clients share."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable

from entlink.client import events
from entlink.client.blocks import StoredBlock, StoredPair
from entlink.client.calls.absence import Absence
from entlink.client.calls.given_up import GivenUpQubits
from entlink.client.codec import plain
from entlink.client.connection import Connection
from entlink.client.conversation import logger
from entlink.client.credential import Credential, CredentialSource
from entlink.client.errors import ClientClosed, InvalidRequest
from entlink.client.inbox import Inbox
from entlink.client.leg import Leg
from entlink.client.session import Session
from entlink.client.unrecorded import Unrecorded
from entlink.client.waiting.patience import Patience
from entlink.system.clock import now_ns

DEFAULT_TIMEOUT_S = 5.0

Pairs = StoredPair | Iterable[StoredPair]


class BaseClient(ABC):
    """The state behind the calls, and those that do not wait."""

    _connection: Connection

    def __init__(
        self,
        credential: CredentialSource,
        timeout_s: float,
        on_event: Callable[[events.Event], object] | None,
    ) -> None:
        """`timeout_s` bounds connecting and each question. `on_event` sees every report."""
        self.timeout_s: float = plain(timeout_s)
        self._source = credential
        self._on_event = on_event
        self._session: Session | None = None
        self._answers: dict[int, events.Answer | None] = {}
        self._incoming = Inbox()
        self._accepting = self._receives_groups = False
        self._leftover_legs: list[Leg] = []
        self._trusted_legs: dict[frozenset[str], Leg] = {}
        """By its pairs, each received set that the application takes to count."""
        self._absence = Absence()
        self._accept_turn = self._accept_sent = 0
        """The turn of the last call of `accept`, and of the last that was sent."""
        self._given_up = GivenUpQubits()
        self._patience = Patience(now_ns, self._wake)
        self._waiters: dict[object, list[Callable[[], object]]] = {}
        """By subject, what wakes each call that waits for news of it."""

    @property
    def session(self) -> Session:
        if self._session is None:
            raise ClientClosed("the client is not connected: use `with`, or call `connect`")
        return self._session

    @property
    def credential(self) -> Credential:
        return self.session.credential

    def release(self, pairs: Pairs) -> None:
        """Free these qubits for other orders. Lost pairs are skipped."""
        if isinstance(pairs, StoredBlock) and pairs.owner == self.session.owner:
            ids = [] if pairs.lost else pairs.ids
        else:
            ids = [pair.id for pair in self._own_pairs(pairs) if not pair.lost]
        if self._trusted_legs:
            self._trusted_legs.pop(frozenset(ids), None)
        self._act(lambda: self.session.release(ids, now_ns()))

    def _use(self, connection: Connection) -> None:
        self._connection, self._session = connection, connection.session

    def _unrecorded(self) -> list[Unrecorded]:
        return self._session.unrecorded(now_ns()) if self._session else []

    def _own_pairs(self, pairs: Pairs) -> list[StoredPair]:
        """Both ends share a pair's ID, so the other end's handle would spend this end's qubit."""
        listed, owner = (
            [pairs] if isinstance(pairs, StoredPair) else list(pairs),
            self.session.owner,
        )
        for pair in listed:
            if not isinstance(pair, StoredPair):
                raise InvalidRequest(f"expected stored pairs, not a {type(pair).__name__}")
            is_this_end = pair.at_requester == pair.order.startswith(f"{owner}/")
            if not (is_this_end and pair.owner in ("", owner)):
                raise InvalidRequest(
                    f"this handle of pair {pair.id} belongs to {pair.owner or 'the other end'}, "
                    f"and this client is {owner}: give each client the pairs that it has read"
                )
        return listed

    @abstractmethod
    def _act(self, action: Callable[[], object]) -> None:
        """Use the session, then send what that produced."""

    def _unless_returned(self, undo: Callable[[], object]) -> None:  # noqa: B027
        """Have this done if the running call raises, which Ctrl-C can cause after its last step."""

    def _wake(self, subject: object) -> None:
        for wake in self._waiters.pop(subject, ()):
            wake()

    def _wake_all(self) -> None:
        for subject in list(self._waiters):
            self._wake(subject)

    def _stop_waiting(self, subject: object, wake: Callable[[], object]) -> None:
        """For a call that went on without having been woken."""
        if wake in (waiters := self._waiters.get(subject, [])):
            waiters.remove(wake)
            if not waiters:
                del self._waiters[subject]

    def _dispatch(self, event: events.Event) -> None:
        if type(event) is events.PairsReady:
            order = event.order
            if order in self._waiters:
                self._connection.leave_timer()
                self._wake(order)
            if order.is_over and order.context:
                order.context.collect_late()
        elif type(event) is events.OrderIncoming:
            self._incoming.add(event.order, self.session)
            self._wake(self)
        elif isinstance(event, events.OrderEvent):
            if type(event) is not events.PairsReported:
                self._wake(event.order)
            if type(event.order) is Leg and type(event) is events.OrderEnded:
                self._absence.note_end(self.session, event.order, self.timeout_s, now_ns())
        elif type(event) is events.Answered and event.ref in self._answers:
            self._answers[event.ref] = event.answer
            self._wake(event.ref)
        elif type(event) is events.Answered and event.ref in self._given_up.releases:
            self._given_up.answered(self.session, event.ref, event.answer, now_ns())
        elif type(event) is events.Rejected:
            self._wake_all()
        elif type(event) is events.TicketsInDoubt:
            logger.warning("a crash of both nodes may have lost orders from %s", event.peer)
        if self._on_event:
            self._tell(self._on_event, event)

    def _tell(self, on_event: Callable[[events.Event], object], event: events.Event) -> None:
        on_event(event)
