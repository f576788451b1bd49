"""What the async and the blocking client's orders have in common.

A call that waits is written once, as `Steps`: a generator that yields what it is waiting for, and
returns its result. Each client runs it in the caller's own task or thread, so that the clock is
read for a delivery just before the application gets the pairs.
"""

from collections.abc import Callable, Generator
from typing import Generic, TypeVar, cast

from msgspec.structs import replace

from entlink.client.blocks import Block
from entlink.client.codec import plain
from entlink.client.errors import ClientClosed
from entlink.client.events import Outcome
from entlink.client.live_order import live
from entlink.client.order import ClientOrder
from entlink.client.session import Session
from entlink.client.stream import Cursor
from entlink.model.orders import Lost, Terms
from entlink.model.physics import Basis
from entlink.model.time import NEVER
from entlink.system.clock import now_ns

T = TypeVar("T")
B = TypeVar("B", bound=Block, covariant=True)

Wait = tuple[object, int]
"""Run me again when there is news of this subject, or at this time."""
Steps = Generator[Wait, None, T]


class Reader(Generic[B]):
    """An application's progress through one order."""

    def __init__(self, session: Session, order: ClientOrder, *, auto_ack: bool) -> None:
        self.session = session
        self.order = order = live(order)
        self._auto_ack = auto_ack
        self._given = order.unread_from
        self._late: list[Block] = []
        order.context, order.read_to = self, NEVER

    @property
    def cursor(self) -> Cursor:
        """Short of any blocks that have been reported to `on_event`, but not given here."""
        cursor = self.order.cursor
        through = self._late[0].position if self._late else self.order.unread_from
        if through == cursor.through or through < cursor.settled:
            return cursor
        whole = tuple(run for run in cursor.lost if run.end <= through)
        parts = (run for run in cursor.lost if run.position < through < run.end)
        part = tuple(replace(run, count=through - run.position, last_pair="") for run in parts)
        return replace(cursor, through=through, lost=whole + part)

    def next_block(self) -> Steps[B | None]:
        self._acknowledge_given()
        order = self.order
        if self._late:
            self._given = order.read_to = self._late[0].end
            return cast(B, self._late.pop(0))
        while not order.has_blocks or (block := self.session.take(order, now_ns())) is None:
            if order.outcome:
                order.read_to = self._given
                return None
            yield self.wait()
        self._given = block.end
        order.read_to = max(order.read_to, block.end)
        return cast(B, block)

    def outcome(self) -> Steps[Outcome]:
        self._acknowledge_given()
        while self.order.outcome is None:
            yield self.wait()
        return self.order.outcome

    def acknowledge(self, through: int | None) -> None:
        through = self._given if through is None else through
        self.session.acknowledge(self.order, through, now_ns())

    def collect_late(self) -> None:
        """Those that come after the loop has ended go to `on_event`, and stay on the node.

        They are given up if it needs the room, unless earlier pairs have yet to be saved.
        """
        order, is_crowded = self.order, self.order.take_plea_for_room()
        while order.read_to < NEVER and (block := self.session.take(order, now_ns())) is not None:
            self._late.append(block)
        is_left = order.stream.acknowledged >= order.read_to
        if is_crowded and is_left and self.session.knows(order):
            self._late.clear()
            order.forfeit(now_ns())

    def wait(self) -> Wait:
        session = self.session
        if session.closed and self.order.holding and now_ns() < session.closed_at:
            return self.order, session.closed_at  # Its cancel is on its way.
        session.ensure_open()
        if self.order.detached:
            raise ClientClosed(f"{self.order.name} was detached")
        return self.order, NEVER

    def _acknowledge_given(self) -> None:
        if self._auto_ack and self._given > self.order.stream.acknowledged:
            self.acknowledge(None)


class BaseOrder(Generic[B]):
    """An order that this client placed, received or resumed."""

    def __init__(self, reader: Reader[B], act: Callable[[Callable[[], object]], None]) -> None:
        self._reader = reader
        self._order = reader.order
        self._act = act

    def __repr__(self) -> str:
        return repr(self._order)

    @property
    def name(self) -> str:
        """`node/application/id`, the same at both ends."""
        return self._order.name

    @property
    def peer(self) -> str:
        return self._order.peer

    @property
    def terms(self) -> Terms:
        return self._order.terms

    @property
    def bases(self) -> tuple[Basis, ...]:
        """This end's bases, for a measured order."""
        return self._order.stream.bases

    @property
    def chance(self) -> float | None:
        """The chance that the link stated when it admitted the order; None for a receiver."""
        return self._order.chance

    @property
    def unchecked(self) -> tuple[str, ...]:
        """The neighbours that may have another order of its ID, and could not be asked."""
        return self._order.unchecked

    @property
    def resumed(self) -> bool:
        """Whether it came from `resume` or a repeated ID, so that earlier pairs may be gone."""
        return self._order.resumed

    @property
    def void(self) -> tuple[Lost, ...]:
        """The pairs to discard so far, because the other application lacks them or may."""
        return self._order.void

    def is_in_doubt(self, run: Lost) -> bool:
        """Whether the other application may have some pairs of this void run after all."""
        return bool(self._order.voids.in_doubt((run,)))

    @property
    def cursor(self) -> Cursor:
        """The place after the last block. Save it with that block, to `resume` from there."""
        return self._reader.cursor

    def take_void(self, *, forget: bool = False) -> tuple[Lost, ...]:
        """The runs of `void` that are new or have grown since the last call.

        They leave the cursor, so save them no later than the next one. With `forget` the oldest
        leave `void` too, which then stays short however long the order is.
        """
        taken: list[Lost] = []
        self._act(lambda: taken.extend(self._order.take_void(forget=forget)))
        return tuple(taken)

    def acknowledge(self, through: int | None = None) -> None:
        """The pairs before position `through` (by default, all so far) are safely saved."""
        self._act(lambda: self._reader.acknowledge(plain(through)))

    def cancel(self) -> None:
        """The outcome follows as usual: `cancelled`, unless it was too late for that."""
        self._act(lambda: self._reader.session.cancel(self._order, now_ns()))

    def _abandon(self) -> None:
        """Cancel an order that no later client could find, and give up its unacknowledged pairs."""
        if not self._order._displaced:
            self.cancel()
            self._act(lambda: self._order.forfeit(now_ns()))

    def detach(self) -> None:
        """Let a measured or standing order outlive this client, whose closing would cancel it."""
        self._act(lambda: self._reader.session.detach(self._order, now_ns()))
