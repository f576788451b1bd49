"""What a client knows of one order. Events carry this record, and only `LiveOrder` changes it."""

from typing import TYPE_CHECKING, Any, Literal

from msgspec import Struct, field

from entlink.client.blocks import Block
from entlink.client.errors import InvalidRequest
from entlink.client.stages import (
    AWAITS_NOTHING,
    AWAITS_RECORD,
    DECLINED,
    DETACHED,
    ENDED,
    HOLDER,
    NEW,
    NEXT_STAGES,
    PLACING,
    READER,
    RESUMING,
    UNSENT,
    WITHDRAWN,
    Awaits,
    CancelState,
    ClientRole,
    ClientStage,
)
from entlink.client.stream import Cursor, PairStream
from entlink.client.voids import Voids
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.runs import Runs
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire

if TYPE_CHECKING:
    from entlink.client.outbox import Outbox

OutcomeState = Literal["fulfilled", "failed", "unconfirmed", "unknown"]
_FINAL_STAGES = frozenset((ENDED, WITHDRAWN, DECLINED, DETACHED))


class Outcome(Struct, frozen=True, gc=False):
    """How an order ended. Its holder gets `unconfirmed` only if it is replaced or denied."""

    state: OutcomeState
    reason: Reason | None
    at_ns: int

    @property
    def fulfilled(self) -> bool:
        return self.state == "fulfilled"

    def __str__(self) -> str:
        return f"{self.state}: {self.reason}" if self.reason else self.state


class ClientOrder(Struct, eq=False):
    name: str
    peer: str
    is_requester: bool
    stream: PairStream
    _clock: str
    _out: "Outbox"
    claim: int
    """It tells the answers to this client's `resume` from those to one that it has given up."""
    stage: ClientStage = NEW
    is_over: bool = False
    """Whether the order has an outcome or was declined. Detaching it does not change that."""
    role: ClientRole = READER
    awaits: Awaits = AWAITS_NOTHING
    cancel_state: CancelState = CancelState.NONE
    opened: int = 0
    """The node's number for the order, once it is known."""
    submitted_ns: int | None = None
    chance: float | None = None
    """The link's stated chance, once the order is acknowledged."""
    unchecked: tuple[str, ...] = ()
    """The neighbours that may have another order of its ID, and could not be asked."""
    declined: Quote | wire.Status | None = None
    """The refusal, or what the node said of an order that is another client's."""
    id_may_be_in_use: bool = False
    """The node that refused it could not tell whether an earlier order has its ID."""
    outcome: Outcome | None = None
    voids: Voids = field(default_factory=Voids)
    context: Any = None
    """The application may keep anything here."""
    resumed: bool = False
    """Whether an earlier client placed the order, or this one resumed it."""
    is_resumable: bool = True
    fail_at: int = NEVER
    """When this client stops waiting for an outcome."""
    _unread: list[Block] = field(default_factory=list)  # These are lost, and not yet taken.
    _request: wire.Order | None = None  # It is kept until the order is acknowledged.
    _known_deadline: int | None = None  # It is kept before and after the client holds the order.

    def __repr__(self) -> str:
        return f"<Order {self.name}: {self.outcome or 'open'}>"

    @property
    def terms(self) -> Terms:
        if self.stream.terms is None:
            raise InvalidRequest(f"the node has not given the terms of {self.name}")
        return self.stream.terms

    @property
    def has_blocks(self) -> bool:
        """If not, `take` would give nothing."""
        return bool(self.stream.waiting or self._unread)

    @property
    def void(self) -> Runs:
        return self.voids.known

    @property
    def cursor(self) -> Cursor:
        """The place after everything that has been reported."""
        stream, timing = self.stream, (self._known_deadline, self._clock)
        place = self.name, self.peer, stream.reported, stream.lost
        past = stream.last_seen, stream.settled, self.voids.untaken
        fields, in_doubt = (*place, *timing, *past), self.voids.in_doubt(self.voids.untaken)
        return Cursor(*fields, opened=self.opened, void_in_doubt=in_doubt)

    @property
    def is_unanswered(self) -> bool:
        return self.stage is PLACING or self.stage is UNSENT

    @property
    def may_be_admitted(self) -> bool:
        return self.stage not in (UNSENT, WITHDRAWN, DECLINED)

    @property
    def holding(self) -> bool:
        return self.role is HOLDER

    @property
    def resuming(self) -> bool:
        return self.stage is RESUMING

    @property
    def detached(self) -> bool:
        return self.stage is DETACHED

    @property
    def cancelling(self) -> bool:
        return self.cancel_state is CancelState.ASKED

    @property
    def unrecorded(self) -> bool:
        return self.awaits is AWAITS_RECORD

    def _move(self, stage: ClientStage) -> None:
        """Every change of stage comes here, once the other fields have been set for it."""
        assert stage in NEXT_STAGES[self.stage], f"{self.name}: {self.stage.name} to {stage.name}"
        self.stage, stream = stage, self.stream
        assert stream.acknowledged <= stream.reported <= stream.seen
        assert self.is_requester or self.role is READER
        self.is_over = self.outcome is not None or self.declined is not None
        if stage in _FINAL_STAGES:
            assert self.fail_at == NEVER and (self.is_over or stage is DETACHED)
        else:
            assert not self.is_over and self.awaits is AWAITS_NOTHING
            assert (stage is PLACING or stage is UNSENT) == (self._request is not None)
