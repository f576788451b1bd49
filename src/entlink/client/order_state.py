"""What a client knows of one order. `Order` adds all that changes it."""

from typing import Any

from msgspec import Struct, field

from entlink.client.blocks import Block
from entlink.client.errors import InvalidRequest
from entlink.client.events import Outcome
from entlink.client.outbox import Outbox
from entlink.client.stream import Cursor, PairStream
from entlink.client.voids import Voids
from entlink.model.orders import Quote, Terms
from entlink.model.runs import Runs
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire


class OrderState(Struct, eq=False):
    name: str
    peer: str
    is_requester: bool
    stream: PairStream
    _out: Outbox
    _clock: str = ""
    claim: int = 0
    """Tells the answers to this client's `resume` from those to one that it has given up."""
    opened: int = 0
    """The node's number for it, once known."""
    submitted_ns: int | None = None
    chance: float | None = None
    """Set once the order is acknowledged."""
    declined: Quote | wire.Status | None = None
    """Its refusal, or what the node said of an order that is another client's."""
    outcome: Outcome | None = None
    is_over: bool = False
    """Whether it has either of those two."""
    voids: Voids = field(default_factory=Voids)
    context: Any = None
    """The application's own."""
    holding: bool = False
    """Whether the outcome is this client's to decide."""
    resuming: bool = False
    if_gone: str | None = None
    """It is resuming only if the holder has let go, or is the one with this lifeline."""
    reports_gap: bool = False
    """Whether the application is told of positions that it is moved past."""
    may_be_anothers: bool = False
    """Until it is answered: whether another client may have made it, or may yet fulfil it."""
    is_heir: bool = False
    """Whether it came too late to take the order over, and waits for the nodes' outcome."""
    displaced: bool = False
    """Whether another client has taken this one's place."""
    resumed: bool = False
    """Whether an earlier client placed it, or this one resumed it."""
    cancelling: bool = False
    detached: bool = False
    is_forfeited: bool = False
    """Whether no client will ever save its measured pairs."""
    is_crowded: bool = False
    """Whether its node has just asked for the room that its unread pairs take."""
    unrecorded: bool = False
    """Whether the nodes have yet to record this client's verdict."""
    is_asking: bool = False
    """Whether it has ended, and a new connection has yet to say what has happened to it since."""
    active_at: int = -NEVER
    """When it last did something that the nodes may have more to say about."""
    more_may_follow: bool = False
    """Whether it has failed, but its node still has it open."""
    fail_at: int = NEVER
    scheduled_at: int = NEVER
    """The time of its timer in the `OrderBook`."""
    is_resumable: bool = True
    _is_cancelled: bool = False  # by anyone, as the node has said
    _keeps: bool = False  # whether it is known to be for stored pairs
    _request: wire.Order | None = None  # until it is answered
    _sent: bool = False
    _release_by: int = 0  # when the application should have released what it last took
    _unread: list[Block] = []  # reported as lost, and not yet taken
    _deadline: int = NEVER
    _known_deadline: int | None = None  # also before and after it holds the order
    _overdue_since: int = NEVER  # when this holder found that it had not run at its deadline
    _resumed_at: int = -NEVER
    _complete_through: int = NEVER  # as the node's `complete` says
    _ending: wire.Status | None = None  # waits for the last pairs

    def __repr__(self) -> str:
        return f"<Order {self.name}: {self.outcome or 'open'}>"

    @property
    def terms(self) -> Terms:
        if self.stream.terms is None:
            raise InvalidRequest(f"the node has not given the terms of {self.name}")
        return self.stream.terms

    @property
    def void(self) -> Runs:
        return self.voids.known

    @property
    def cursor(self) -> Cursor:
        """The place after everything that has been reported."""
        stream, timing = self.stream, (self._known_deadline, self._clock)
        place = self.name, self.peer, stream.reported, stream.lost
        past = stream.last_seen, stream.settled, self.voids.untaken
        fields = (*place, *timing, *past)
        return Cursor(*fields, opened=self.opened)

    @property
    def unread_from(self) -> int:
        """The application has been given every position before this."""
        return self._unread[0].position if self._unread else self.stream.reported

    @property
    def is_unanswered(self) -> bool:
        return self._request is not None and not self.is_over

    @property
    def wake_at(self) -> int:
        return self.fail_at if self._request else min(self.fail_at, self.stream.expires_at)

    @property
    def has_blocks(self) -> bool:
        """If not, `take` would give nothing."""
        return bool(self.stream.waiting or self._unread)

    @property
    def may_be_admitted(self) -> bool:
        return self.declined is None and (self._sent or self._request is None)

    @property
    def has_acknowledged(self) -> bool:
        """Whether it has pairs that would be voided if the nodes never heard so."""
        is_ours = self.opened and not self.resuming and self.declined is None
        return bool(is_ours and self.stream.acknowledged and self.may_be_voided)

    @property
    def may_be_voided(self) -> bool:
        """Whether it has pairs that the other end may yet turn out to have lost."""
        is_whole = (
            self.outcome and self.outcome.fulfilled and not (self._keeps and self.is_resumable)
        )
        return self.stream.seen > 0 and not is_whole
