"""One link's part in shedding load: its ends tell each other their strain, and flows take turns.

An order is refused at its requester's own node, before any planning or message. Every flow may
cause equally much work for its weight, so those that ask most are refused first.
"""

from collections.abc import Callable
from dataclasses import dataclass

from entlink.link.capacity import WIDEST_GAP_NS
from entlink.link.load import CALM, SAVED_TURNS, Load, gaps_of
from entlink.model.delays import Stalls, slower
from entlink.model.names import flow_of
from entlink.model.orders import Quote
from entlink.model.refusals import too_busy
from entlink.model.time import MS, NEVER
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Strain
from entlink.wire.records import Ticket

_NARROW_GAP_NS = 150 * MS
"""A wider gap means so many flows that the modest ones would fill the lines by themselves."""
_WAITS_PER_DEADLINE = 16
"""A longer wait in line gets many orders refused after all, and at a far higher cost."""
_CHANCE_ORDERS = 16
"""So many orders in front may be a burst that passes, so their time does not count."""
_HEAD_START_NS = 50 * MS
"""Every flow counts as having paused for so long when a gap begins."""


@dataclass(slots=True)
class _Flow:
    turn_at: int
    refused: int = 0
    is_modest: bool = False
    """Whether it has had a turn to spare since it was last refused."""


class Ration:
    def __init__(self, load: Load, peer: Channel) -> None:
        self.theirs = self._told = CALM
        self.calmed_at = -NEVER
        """When either end's last spell of lateness ended. The delays that it swelled are void."""
        self.on_calm: Callable[[int], None] = lambda _: None
        self.in_window: Callable[[Ticket, int], Ticket] = lambda ticket, _: ticket
        """This gives an order that names a window the weight that it has there."""
        self._shares_machine = False
        self._load = load
        self._peer = peer
        self.flows: dict[str, _Flow] = {}  # of this node's applications, while there is a gap
        self._began_at = self._gaps_ended = 0  # of the link's gap
        self._last: tuple[Ticket, int] | None = None  # which passed, and when its turn began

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
        gap_ns, delay_ns = max(own.gap_ns, theirs.gap_ns), max(own.delay_ns, theirs.delay_ns)
        stalls = Stalls(*map(max, own.stalls, theirs.stalls)) if theirs.stalls.part else own.stalls
        return Strain(gap_ns, delay_ns, waits, was_late, 0, stalls)

    @property
    def sheds_load(self) -> bool:
        """Whether flows take turns at either end."""
        return bool(self._load.strain.gap_ns or self.theirs.gap_ns)

    def new_session(self) -> None:
        self.peer_says(CALM, self.calmed_at)
        self._told = CALM
        self.tell()

    def tell(self) -> None:
        """Long waits and an end of trouble are worth a datagram. All else waits for an order."""
        told, strain = self._told, self._for_peer()
        # A quiet node of the same machine would be slow to see by itself that the gap has ended.
        has_ended = self._shares_machine and 0 <= self._gaps_ended != self._load.gaps_ended
        is_over = has_ended or _calms(told, strain) or told.delay_ns > strain.delay_ns
        if is_over or strain.waits != told.waits:
            self._send(Pace.TWICE)
        if self._load.calmed_at > self.calmed_at:
            self._calm(self._load.calmed_at)

    def lifts_turns(self) -> bool:
        """Whether a gap has ended since the last call. All turns are then forgotten."""
        if has_ended := self._gaps_ended != self._load.gaps_ended:
            self._gaps_ended, self._began_at, self._last = self._load.gaps_ended, 0, None
            self.flows.clear()
        return has_ended

    def order_came(self) -> None:
        """The peer must hear of a much wider gap before the order's flow comes back."""
        if self._load.strain is not self._told is not (strain := self._for_peer()):
            self._send(Pace.ONCE if strain.gap_ns > 2 * self._told.gap_ns else Pace.LATER)

    def peer_says(self, strain: Strain, now: int) -> None:
        if _calms(self.theirs, strain):
            self._calm(now)
        if self.theirs.gap_ns and not strain.gap_ns:
            self._gaps_ended = -1
            self._load.announce()
        is_calm = not (strain.delay_ns or strain.waits.slow_ns or strain.was_late)
        self.theirs = CALM if is_calm and not strain.stalls.part else strain
        self._shares_machine = self._load.is_own_machine(strain.machine)
        if self._shares_machine:
            self._load.look_for_the_end(now)
        if strain.gap_ns and self._last:  # That order's place in the peer's calendar is now known.
            self._began_at = self._began_at or now
            self._take_turn(*self._last, max(strain.gap_ns, self._load.strain.gap_ns))
            self._last = None

    def objection(self, ticket: Ticket, now: int, withheld: int = 0) -> Quote | None:
        """Its client has `withheld` so many orders since the last, as it was not their turn."""
        if not (self._load.look(now) or self.theirs.gap_ns) or not (gap_ns := self.strain.gap_ns):
            self._last = ticket, now
            return None
        self._began_at = self._began_at or min(self._load.began_at, now)
        flow, ticket = self._flow(ticket), self.in_window(ticket, now) if ticket.window else ticket
        flow.refused += withheld
        if (saved := (now - flow.turn_at) * ticket.weight / gap_ns) >= 0:
            since = now - int(min(saved, SAVED_TURNS) * gap_ns / ticket.weight)
            self._take_turn(ticket, since, gap_ns)
            flow.is_modest = saved >= 1 or (flow.is_modest and not flow.refused)
            may_wait = self._may_wait(flow, ticket.terms.deadline_ns, gap_ns, now)
            if may_wait or not self._load.puts_off(ticket, saved, now):
                self._last = ticket, since
                return None
        flow.refused += 1
        return too_busy(self.wait_ns(ticket, now))

    def wait_ns(self, ticket: Ticket, now: int) -> int:
        """How long it is until the next turn of the order's flow."""
        flow = self.flows.get(flow_of(ticket.name))
        return max(flow.turn_at - now, 0) if flow else 0

    def stands_for(self, ticket: Ticket) -> int:
        """Count an order that got through, plus its flow's refusals since the last that did."""
        if not (self.flows and (flow := self.flows.get(flow_of(ticket.name)))):
            return 1
        refused, flow.refused = flow.refused, 0
        return 1 + refused

    def _flow(self, ticket: Ticket) -> _Flow:
        name, first_at = flow_of(ticket.name), self._began_at - _HEAD_START_NS
        return self.flows.get(name) or self.flows.setdefault(name, _Flow(first_at))

    def _may_wait(self, flow: _Flow, deadline_ns: int, gap_ns: int, now: int) -> bool:
        """Whether an order whose turn has come may wait in line for its time."""
        if deadline_ns > WIDEST_GAP_NS:  # Its flow may never order again.
            return True
        if not flow.is_modest or gap_ns >= _NARROW_GAP_NS:
            return False
        return self._load.wait_ns(True, -_CHANCE_ORDERS, now) < deadline_ns / _WAITS_PER_DEADLINE

    def _take_turn(self, ticket: Ticket, since: int, gap_ns: int) -> None:
        self._flow(ticket).turn_at = since + min(int(gaps_of(ticket) * gap_ns), WIDEST_GAP_NS)

    def _calm(self, at: int) -> None:
        self.calmed_at = at
        self.on_calm(at)

    def _for_peer(self) -> Strain:
        return self._load.own_strain if self._shares_machine else self._load.strain

    def _send(self, pace: Pace) -> None:
        self._told = self._for_peer()
        self._peer.send(self._told, pace)


def _calms(old: Strain, new: Strain) -> bool:
    return old.was_late > new.was_late or old.waits.slow_ns > 0 == new.waits.slow_ns
