"""One link's part in shedding load: its ends tell each other their strain, and both obey it.

An order is refused at its requester's own node, before any planning or message. Every flow may
cause equally much work for its weight, so those that ask most are refused first.
"""

from collections.abc import Callable
from dataclasses import dataclass
from zlib import crc32

from msgspec.structs import replace

from entlink.link.capacity import WIDEST_GAP_NS
from entlink.link.load import CALM, Load
from entlink.model.delays import slower
from entlink.model.names import flow_of
from entlink.model.orders import Quote, Terms
from entlink.model.refusals import too_busy
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Strain
from entlink.wire.records import Ticket

_LONGEST_WAIT_NS = 2 * SECOND
"""A refusal names no later time to retry, as the overload may be over by then."""
_LONGEST_STANDING_NS = SECOND
_WATCH_NS = 10 * SECOND
"""For so long after a gap the flows are still told apart, as the gap may well come back."""
_LONGEST_LEASE_NS = 1250 * MS
_STANDING_PART = 3 * MS // 4
_MOST_EFFORT, _LONE_PAIRS_PER_EFFORT = 2, 8
"""No order counts for more, so a flow that orders half as often as another fares no worse.

journal/metro-under-overload.md has what each kind of order costs.
"""
_HEAD_START_NS = SECOND // 4
"""Every flow counts as having paused for so long when a gap begins."""


@dataclass(slots=True)
class _Flow:
    credit: float
    """It is counted in gaps of `gap_ns`, so a wider gap devalues it. It lasts for two orders.

    Any order passes with a credit of one, or cheap orders would always go before a dear one.
    """
    gap_ns: int
    pause_ns: int
    """The mean time between the flow's orders, the refused ones included."""
    ordered_at: int
    refused: int = 0


class Ration:
    def __init__(self, load: Load, peer: Channel) -> None:
        self.theirs = self._told = CALM
        self._heard_at = self._theirs_until = self._since = self._watched_until = 0
        self.calmed_at = -NEVER
        """When either end's last spell of lateness ended. The delays that it swelled are void."""
        self.on_calm: Callable[[int], None] = lambda _: None
        self._shares_machine = False
        self._load = load
        self._peer = peer
        self._flows: dict[str, _Flow] = {}  # of this node's applications

    def cpu_ns(self) -> int:
        """The CPU time that this node has used."""
        return self._load.cpu_ns()

    @property
    def strain(self) -> Strain:
        """The greater of the two ends' strains, field by field."""
        own, theirs = self._load.strain, self.theirs
        if theirs is CALM:
            return own
        waits, was_late = slower(own.waits, theirs.waits), own.was_late or theirs.was_late
        return Strain(max(own.gap_ns, theirs.gap_ns), waits, was_late)

    def new_session(self) -> None:
        self.theirs = self._told = CALM
        self._shares_machine = False
        self.tell()

    def tell(self) -> None:
        """Long waits and a spell's end are worth a datagram. All else waits for the next order."""
        if self._load.strain.waits != self._told.waits or _calms(self._told, self._load.strain):
            self._send(Pace.TWICE)
        if self._load.calmed_at > self.calmed_at:
            self._calm(self._load.calmed_at)

    def order_came(self, now: int) -> None:
        if self.theirs.gap_ns and now > self._theirs_until:
            self._end_their_gap()
        if (self._load.own_strain if self._shares_machine else self._load.strain) != self._told:
            self._send(Pace.LATER)

    def peer_says(self, strain: Strain, now: int) -> None:
        """A gap lapses unless it is renewed, so a busy node never has to tell all of its peers."""
        if _calms(self.theirs, strain):
            self._calm(now)
        is_calm = not (strain.gap_ns or strain.waits.slow_ns or strain.was_late)
        self.theirs, self._heard_at = CALM if is_calm else strain, now
        self._shares_machine = self._load.is_own_machine(strain.machine)
        self._theirs_until = now + min(2 * strain.gap_ns + _HEAD_START_NS, _LONGEST_LEASE_NS)

    def objection(self, ticket: Ticket, now: int, withheld: int = 0) -> Quote | None:
        """A flow earns credit only in the pauses between its orders, so a new gap acts at once.

        Its client has `withheld` so many orders since the last, because a refusal still stood.
        """
        if self._load.strain.gap_ns:
            self._load.renew_gap(now)
        if self.theirs.gap_ns and now > self._theirs_until:
            self._end_their_gap()
        if gap_ns := max(self._load.strain.gap_ns, self.theirs.gap_ns):
            if now > self._watched_until:
                own_since = self._load.began_at if self._load.strain.gap_ns else now
                their_since = self._heard_at if self.theirs.gap_ns else now
                self._since = min(own_since, their_since) - _HEAD_START_NS
            self._watched_until = now + _WATCH_NS
        elif now > self._watched_until:
            return None
        since, effort = self._since, _effort(ticket.terms)
        if (flow := self._flows.get(name := flow_of(ticket.name))) is None:
            # Flows start with unlike credits, or a crowd of them would all pass at one moment.
            credit = 1 - effort + effort * crc32(ticket.name.encode()) / 2**32
            if ticket.terms.deadline_ns > WIDEST_GAP_NS:  # Such a flow may never order again.
                credit = 1
            flow = self._flows[name] = _Flow(credit, gap_ns, now - since, since)
        pause_ns, flow.ordered_at = now - max(flow.ordered_at, since), now
        flow.pause_ns += (pause_ns // (1 + withheld) - flow.pause_ns) // 4
        flow.refused += withheld
        earned = max(pause_ns, flow.pause_ns) * ticket.weight / gap_ns if gap_ns else effort
        saved = flow.credit * flow.gap_ns / gap_ns if gap_ns > flow.gap_ns else flow.credit
        flow.credit, flow.gap_ns = min(saved + earned, 1 + effort), gap_ns
        if flow.credit >= 1:
            flow.credit -= effort
            return None
        flow.refused += 1
        return too_busy(int(min((1 - flow.credit) * gap_ns / ticket.weight, _LONGEST_WAIT_NS)))

    def refuses_for_ns(self, quote: Quote, now: int) -> int:
        """How long the flow's next orders would get this objection too. A new gap may be brief."""
        wait_ns = int((quote.retry_after_ms or 1) - 1) * _STANDING_PART
        if self.theirs.gap_ns > self._load.strain.gap_ns:
            wait_ns = min(wait_ns, self._theirs_until - now)
        return min(wait_ns, now - self._since, _LONGEST_STANDING_NS)

    def stands_for(self, ticket: Ticket) -> int:
        """Count an order that got through, plus its flow's refusals since the last that did."""
        if not (self._flows and (flow := self._flows.get(flow_of(ticket.name)))):
            return 1
        refused, flow.refused = flow.refused, 0
        return 1 + refused

    def _calm(self, at: int) -> None:
        self.calmed_at = at
        self.on_calm(at)

    def _end_their_gap(self) -> None:
        self.peer_says(replace(self.theirs, gap_ns=0), 0)

    def _send(self, pace: Pace) -> None:
        self._told = self._load.own_strain if self._shares_machine else self._load.strain
        self._peer.send(self._told, pace)


def _effort(terms: Terms) -> float:
    """How many gaps an order takes. The unit is the CPU time of an order with one hand-over."""
    if terms.is_resumable:
        return _MOST_EFFORT
    more_pairs = 0 if terms.together else terms.pairs - 1
    return min(1 + more_pairs / _LONE_PAIRS_PER_EFFORT, _MOST_EFFORT)


def _calms(old: Strain, new: Strain) -> bool:
    return old.was_late > new.was_late or old.waits.slow_ns > 0 == new.waits.slow_ns
