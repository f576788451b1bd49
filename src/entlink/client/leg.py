"""One leg of a group, at either end: a set whose outcome says whether its round counted."""

from msgspec.structs import replace

from entlink.client import events
from entlink.client.blocks import Block, StoredBlock
from entlink.client.live_order import LiveOrder
from entlink.client.order import OutcomeState
from entlink.model.orders import Reason


class Leg(LiveOrder, eq=False):
    block: StoredBlock | None = None
    """The set, once the application has taken it."""
    is_complete: bool = False
    """Whether the holder knows that both applications have the set."""
    _is_dismissed: bool = False

    def count(self, now: int) -> None:
        """The holder has every leg of the round."""
        assert self.is_complete
        self.end("fulfilled", None, now)

    def dismiss(self, at: int) -> None:
        """Cancel the leg at that time, which lets the node do more urgent work first."""
        self._is_dismissed, self.fail_at = True, min(self.fail_at, at)

    def release(self, now: int) -> None:
        if self.block:
            self._out.release(self.block.ids, now)

    def end(self, state: OutcomeState, reason: Reason | None, now: int) -> None:
        """A set that did not count is released at once, as the next round needs its qubits."""
        if state != "fulfilled" and not (self.is_over or self.detached):
            self.release(now)
        super().end(state, reason, now)

    def _hand_over(self, now: int) -> Block:
        """The set is noted before the stream gives it up, so that no interrupt can mislay it."""
        block = replace(self.stream, waiting=self.stream.waiting[:1]).deliver(now)
        assert isinstance(block, StoredBlock)
        self.block = block
        super()._hand_over(now)
        self._release_by = 0  # The verdict cannot wait, because the receiver awaits it.
        return block

    def _fulfil(self, now: int) -> None:
        if now >= self._overdue_since:
            self._time_out(now)
        elif self.holding and not self.is_over:
            self.is_complete = True
            self._out.events.append(events.PairsReady(now, self))

    def _time_out(self, now: int) -> None:
        if self._is_dismissed:
            self.end("failed", Reason.CANCELLED, now)
        elif self.is_complete:
            self._fail(Reason.UNMATCHED, now)
        else:
            super()._time_out(now)
