"""One leg of a group, at either end: a set whose outcome says whether its round counted.

The set waits in the library until the holder chooses its round. The nodes then send it again with a
new time limit, if its qubits still exist. Until it is taken, no application has it.
"""

from msgspec.structs import replace

from entlink.client import events
from entlink.client.blocks import Block, StoredBlock
from entlink.client.live_order import LiveOrder
from entlink.client.order import OutcomeState
from entlink.client.stream import Pairs
from entlink.model.orders import Reason
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire


class Leg(LiveOrder, eq=False):
    block: StoredBlock | None = None
    """The set, once the application has taken it."""
    is_chosen: bool = False
    """Whether the holder has chosen the round, as far as this client knows."""
    is_early: bool = False
    """Whether the holder has chosen the round, and has not yet given this receiver its turn."""
    is_complete: bool = False
    """Whether the holder knows that the receiving application has the set."""
    is_asked_about: bool = False
    """Whether the receiving application has asked for the round's outcome."""
    _has_had_set: bool = False
    _has_had_chosen_set: bool = False
    _is_dismissed: bool = False

    @property
    def waiting_set(self) -> wire.StoredPairs | None:
        first = None if self._request else next(iter(self.stream.waiting), None)
        return first if type(first) is wire.StoredPairs else None

    @property
    def has_chosen_set(self) -> bool:
        """Whether the nodes have sent the set again. It lasts until `stream.expires_at`."""
        return bool(self.waiting_set and self.waiting_set.chosen)

    def choose(self, now: int, *, came_last: bool, is_early: bool) -> None:
        """The holder has a set waiting on every link of the round."""
        self.is_chosen, self.stream.expires_at = True, now + HANDOVER_LIMIT_NS
        self.is_early = is_early
        self._out.send(wire.Choose(self.name, self.peer, came_last, is_early, now=now))

    def give_turn(self, now: int) -> None:
        """Every receiver before this one has its set."""
        self.is_early = False
        self._out.send(wire.Choose(self.name, self.peer, now=now))

    def count(self, now: int) -> None:
        """Every application has its sets of the round."""
        assert self.is_complete and self.block
        self.end("fulfilled", None, now)

    def dismiss(self, at: int) -> None:
        """Cancel the leg at that time, which lets the node do more urgent work first."""
        self._is_dismissed, self.fail_at = True, min(self.fail_at, at)

    def release(self, now: int) -> None:
        if self.block:
            self._out.release(self.block.ids, now)

    def take(self, now: int) -> Block | None:
        if pairs := self.waiting_set:
            self.stream.expires_at = pairs.deliver_by
        return super().take(now)

    def end(self, state: OutcomeState, reason: Reason | None, now: int) -> None:
        """A set that did not count is released at once, as the next round needs its qubits."""
        if state != "fulfilled" and not (self.is_over or self.detached):
            self.release(now)
        if self._has_waited_for_other_legs(reason):
            reason = Reason.UNMATCHED
        super().end(state, reason, now)

    def receive(self, message: wire.Event, now: int) -> None:
        if not (type(message) is wire.StoredPairs and message.chosen):
            super().receive(message, now)
        elif (pairs := self.waiting_set) and _are_the_same(pairs, message):
            self.is_chosen = self._has_had_chosen_set = True
            self.stream.waiting[0], self.stream.expires_at = message, message.deliver_by
            self._announce_pairs(now)

    def _has_waited_for_other_legs(self, reason: Reason | None) -> bool:
        if self.is_chosen:
            was_ready = (self.is_complete or self.is_early) and self._has_had_chosen_set
            return was_ready and reason in (Reason.DEADLINE, Reason.HANDOVER_MISSED)
        return self.holding and self._has_had_set and reason is Reason.DEADLINE

    def _announce_pairs(self, now: int) -> None:
        super()._announce_pairs(now)
        if self.waiting_set and not self.is_chosen:
            self._has_had_set = True
            self.stream.expires_at = NEVER  # Only `take` goes by its first time limit.

    def _hand_over(self, now: int) -> Block:
        """The set is noted before the stream gives it up, so that no interrupt can mislay it."""
        block = replace(self.stream, waiting=self.stream.waiting[:1]).deliver(now)
        assert isinstance(block, StoredBlock)
        self.block = block
        super()._hand_over(now)
        self._release_by = 0  # The verdict cannot wait, because the receiver may await it.
        return block

    def _note_missed_pair(self, now: int) -> None:
        super()._note_missed_pair(now)
        self.abandon_stored_pairs(now)  # The nodes free a set once both ends have given it up.

    def _receive_complete(self, message: wire.Complete, now: int) -> None:
        if self.holding and not self.is_over and now < self._overdue_since:
            self.is_complete = True
            self._out.events.append(events.PairsReady(now, self))

    def _time_out(self, now: int) -> None:
        if self._is_dismissed:
            self.end("failed", Reason.CANCELLED, now)
        else:
            super()._time_out(now)

    news = LiveOrder.news | {wire.Complete: _receive_complete}


def _are_the_same(one: Pairs, other: Pairs) -> bool:
    return (one.prefix, one.seqs) == (other.prefix, other.seqs)
