"""How an order comes to its outcome. The holder decides that by its own clock, and tells the node.

Any other client repeats what the node says.
"""

from entlink.client import events
from entlink.client.blocks import Block
from entlink.client.delivery import Delivery
from entlink.client.order import Outcome, OutcomeState
from entlink.client.stages import (
    AWAITS_RECORD,
    DECLINED,
    DETACHED,
    ENDED,
    HEIR,
    HOLDER,
    PLACING,
    READER,
    RUNNING,
    UNSENT,
    WITHDRAWN,
    CancelState,
)
from entlink.model.orders import Quote, Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire import client_messages as wire

READ_ON_NS, MAX_READ_ON_NS = MS, 100 * MS
"""A holder that wakes past its deadline first reads what is waiting, for so long at a time."""
CANCEL_PATIENCE_NS = SECOND
"""How long the holder of a stored order, which nobody else can fulfil, waits for the nodes."""


class Deciding(Delivery, eq=False, kw_only=True):
    """The part of `LiveOrder` on which the application and the clock act."""

    scheduled_at: int = NEVER
    """The time of the order's timer in the `OrderBook`."""
    _may_be_anothers: bool = False  # Another client may have made the order, or may fulfil it.
    _deadline: int = NEVER
    _complete_through: int = NEVER  # The node's `complete` gives this position.

    @property
    def wake_at(self) -> int:
        return self.fail_at if self._request else min(self.fail_at, self.stream.expires_at)

    # What the application does

    def take(self, now: int) -> Block | None:
        stream = self.stream
        if now >= stream.expires_at or now > self._deadline or self.outcome:
            self._catch_up(now)
        if self._unread:
            return self._unread.pop(0)
        if self._request or not stream.waiting:
            return None
        block = self._hand_over(now)
        if stream.reported >= self._complete_through:
            self._fulfil(now)
        return block

    def cancel(self, now: int) -> None:
        """Another client could fulfil a resumable order, until both nodes have failed it."""
        self.expire(now)
        if self.is_over or self.cancelling:
            return
        self.cancel_state = CancelState.ASKED
        if self.holding and not (self.is_resumable and self.may_be_admitted):
            self.fail_at = min(self.fail_at, now + CANCEL_PATIENCE_NS)
            if not self._out.online:
                self.end("failed", Reason.CANCELLED, now)
        self.send_cancel(now)

    def give_up(self, reason: Reason, now: int) -> None:
        """Fail the order without the nodes. Only they can fail a resumable one that is running."""
        if self.is_resumable and not self.is_unanswered:
            self.cancel(now)
        else:
            self._may_be_anothers |= self.is_resumable and self.stage is PLACING
            self.end("failed", reason, now)

    def lose_authority(self, now: int) -> None:
        """The node has denied this client, which therefore cannot learn or record an outcome.

        A client with a newer credential may yet fulfil the order, so this one says no `failed`.
        """
        self.expire(now)
        if self.stage is RUNNING and self.role is not READER:
            self.role = READER
            self.end("unconfirmed", Reason.NODE_UNREACHABLE, now)

    def detach(self, now: int) -> None:
        if not self.is_over:
            self._stop_holding()
        if self.stage is not DETACHED:
            self._move(DETACHED)
        self._out.events.append(events.OrderDetached(now, self))

    # What the clock does

    def expire(self, now: int) -> None:
        """This comes before a cancel or a close, which are too late after the deadline."""
        if now > self._deadline:
            self._time_out(now)
        self._catch_up(now)

    def advance(self, now: int, *, has_read_all: bool = False) -> None:
        self._catch_up(now)
        if now >= self.fail_at or (has_read_all and self._overdue_since < self.fail_at < NEVER):
            if self._out.is_behind and 0 <= now - self._overdue_since < MAX_READ_ON_NS:
                self.fail_at = now + READ_ON_NS
            else:
                self._time_out(now)
        self._report_losses(now)

    def _catch_up(self, now: int) -> None:
        """This comes before every input, so that a client that was paused acts on nothing stale.

        Past its deadline the order has failed, but the node may already have told others why.
        """
        if now > self._deadline:
            if self._request or not self._out.welcomed:
                self._time_out(now)
            elif self._overdue_since == NEVER:
                self._overdue_since, self.fail_at = now, now + READ_ON_NS
        if now >= self.stream.expires_at or self.outcome or now >= self._overdue_since:
            self._report_losses(now)

    # The outcome

    def end(self, state: OutcomeState, reason: Reason | None, now: int) -> None:
        """The first call wins, which is what makes the outcome single."""
        if self.is_over or self.stage is DETACHED:
            return
        self.outcome = Outcome(state, reason, now)
        self._close()
        if state != "fulfilled":
            self._out.hurry()
            if self.may_be_voided:
                self.active_at = now
        if self.stream.waiting:
            self._report_losses(now)
        if self.awaits is AWAITS_RECORD:
            self.send_verdict(now)
        if self._request and self._may_be_anothers:
            self._out.events.append(events.OrderUnanswered(now, self, reason))
        else:
            self._out.events.append(events.OrderEnded(now, self, self.outcome))

    def _close(self) -> None:
        """The order has its outcome."""
        self._deadline = self.fail_at = NEVER
        if self.stage is not ENDED and self.stage is not WITHDRAWN:
            self._move(WITHDRAWN if self.stage is UNSENT else ENDED)
        self.is_over = True
        if self.role is HOLDER and self.stage is ENDED:
            self.awaits = AWAITS_RECORD

    def _hold_until(self, deadline: int, margin_ns: int) -> None:
        self.role = HOLDER
        self._deadline = self._known_deadline = deadline
        self.fail_at = deadline - margin_ns

    def _stop_holding(self) -> None:
        self.role = READER
        self._deadline = self.fail_at = NEVER

    def _decline(self, answer: Quote | wire.Status) -> None:
        self.declined = answer
        self._stop_holding()
        self._move(DECLINED)

    def _fail(self, reason: Reason, now: int) -> None:
        """A cancel comes first. It stops the two ends at different moments, and can cost a pair."""
        self.end(
            "failed", reason if self.cancel_state is CancelState.NONE else Reason.CANCELLED, now
        )

    def _note_missed_pair(self, now: int) -> None:
        if self.holding and not self.is_resumable and now < self._overdue_since:
            self._fail(Reason.HANDOVER_MISSED, now)

    def _time_out(self, now: int) -> None:
        """The nodes say `deadline` of any order that they have, whoever was out of reach."""
        if self.role is HEIR:
            self.end("unconfirmed", None, now)
        self._fail(Reason.DEADLINE if self.may_be_admitted else Reason.NODE_UNREACHABLE, now)

    def _fulfil(self, now: int) -> None:
        """By now a lost or void stored pair has ended the order, unless the order is overdue."""
        if now >= self._overdue_since:
            self._time_out(now)  # The nodes have no other reason to give.
        elif self.role is HOLDER:
            self.end("fulfilled", None, now)
