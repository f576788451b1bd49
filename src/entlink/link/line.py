"""The work that waits in a node for a calm turn, so that no herald waits behind it.

Handing over comes first, then arming, and then new orders. Each calm turn takes one such step. So
the orders in front finish, and those behind are judged on the time that they really have left.
A new order also waits until the time that earlier ones have booked is over.
"""

from collections import deque
from collections.abc import Callable, Collection
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from entlink.link.load import Load
from entlink.model.allowance import CREDIT_NS, Allowance
from entlink.model.delays import MEMORY_NS, Samples
from entlink.model.limits import ANSWER_PATIENCE_NS, MAX_OPEN_PER_LINK
from entlink.model.names import flow_of
from entlink.model.orders import Cause, Quote
from entlink.model.refusals import kept_waiting
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER
from entlink.wire.peer_messages import Request
from entlink.wire.records import Ticket

CALM_LINKS = 8
"""A turn is calm if no more links than this have news."""
_LONGEST_UNARMED_NS = 30 * MS
_JAMMED_NS, _JAMMED_ORDERS = 30 * MS, 8
_BOOKING_AHEAD_NS = 50 * MS
"""A later turn is not booked yet, as the cost may have changed by then."""
_WAITS_PART = 0.7
LONGEST_WAIT_NS = int(_WAITS_PART * ANSWER_PATIENCE_NS)
MAX_IN_LINE = MAX_OPEN_PER_LINK
"""One flow may have this many orders in line, counting those that nobody awaits any more."""
_MISLEADING_NS = MS // 5
"""A datagram that is stamped this much too early makes the link's hand-overs seem slower."""
_SLOW_NS, _STALE_NS = 2 * MS, 10 * MS

Judge = Callable[[Request, bool, int], None]
"""A judge answers an order. Its second argument says that the order has waited too long."""


class Arming(Protocol):
    link: str

    def arm(self, now: int) -> None: ...


class _Waiting(NamedTuple):
    link: str
    request: Request
    judge: Judge
    is_new: bool
    until: int


def last_call(request: Request, placed_at: int) -> int:
    """When a waiting order is refused, so that its requester's node still hears that in time."""
    return placed_at + int(_WAITS_PART * min(request.ticket.terms.deadline_ns, ANSWER_PATIENCE_NS))


class Line(metaclass=Slotted):
    def __init__(self, node: str, load: Load, open_orders: Collection[str]) -> None:
        self.unarmed: dict[Arming, int] = {}
        """Since when each end has had a grant to arm."""
        self.flows: dict[str, deque[_Waiting]] = {}
        """The new orders of each flow. Flows take turns, so a flood keeps only itself waiting."""
        self.is_taken = False
        """Whether this turn has judged an order. The node clears it."""
        self.has_run_long = False
        """Whether the last step was so slow that the node must read its clock before it sends."""
        self.cpu_ns: Callable[[], int] = lambda: 0
        self._own_flows = f"{node}/"
        self._load = load
        self._open_orders = open_orders
        self._turn_at, self._is_booked = 0, False  # of the next new order
        self._expires_at = NEVER
        self._armings = Samples(in_spells=True)
        self._allowances: dict[str, Allowance] = {}  # of the flows that have had slow steps
        self._last_flow, self._served, self._shared_until = "", "", 0

    @property
    def wake_at(self) -> int:
        """When there is a step to take, if there is any."""
        if self.unarmed:
            return 0
        ready_at = min(map(self._ready_at, self.flows)) if self._allowances else 0
        return min(self._expires_at, max(ready_at, self._turn_at))

    def must_wait(self, flow: str, ticket: Ticket, now: int) -> bool:
        """Call for each new order. If it need not join the line, the caller judges it now."""
        is_taken, self.is_taken = self.is_taken, True
        if flow != self._last_flow:
            self._shared_until = now + MEMORY_NS if self._last_flow else 0
            self._last_flow = flow
        is_own = flow.startswith(self._own_flows)
        wait_ns = self._load.order_came(ticket, is_own, now)
        if wait_ns > 0 or is_taken or self.flows or self.unarmed:
            return True
        if flow in self._allowances and self._ready_at(flow) > now - CREDIT_NS:
            return True  # It has yet to pay for its slow steps, and may bring another.
        self._load.book(is_own, now)
        self._load.begin()
        return False

    def let_in(self, ticket: Ticket, now: int) -> bool:
        """Book the time for an order that a peer has admitted, unless there is far too little."""
        load = self._load
        wait_ns = load.order_came(ticket, False, now)
        if wait_ns > _JAMMED_NS and load.wait_ns(False, -_JAMMED_ORDERS, now) > 0:
            return False
        load.book(False, now)
        load.begin()
        return True

    def is_jammed(self, now: int) -> bool:
        """Whether `let_in` would turn an order away."""
        load = self._load
        is_late = load.look(now) and load.wait_ns(False, 0, now) > _JAMMED_NS
        return bool(is_late) and load.wait_ns(False, -_JAMMED_ORDERS, now) > 0

    def arming_ns(self, now: int) -> int:
        """How long an admitted order may wait to be armed."""
        return self._armings.delay.slow_ns if now - self._armings.at < MEMORY_NS else 0

    def join(
        self,
        link: str,
        request: Request,
        judge: Judge,
        until: int,
        now: int,
        *,
        is_new: bool = True,
    ) -> None:
        """A new order is refused at once if its turn would come too late."""
        flow = flow_of(request.ticket.name)
        own = len(self.flows.get(flow, ()))
        # The cost may yet fall, so only half of the orders in front count.
        ahead, load = (own + len(self.flows)) // 2, self._load
        is_own = flow.startswith(self._own_flows)
        turn_at = max(now + load.wait_ns(is_own, ahead, now), self._turn_at)
        if request.stands_for > 1 and not is_own and turn_at > now:
            until = min(until, now) if is_new else until  # A flood's next order will do as well.
        if own >= MAX_IN_LINE or (is_new and turn_at > max(until, now)):
            judge(request, True, now)
        else:
            self.flows.setdefault(flow, deque()).append(
                _Waiting(link, request, judge, is_new, until)
            )
            self._expires_at = min(self._expires_at, max(until, now + MS))

    def refusal(self, ticket: Ticket, now: int) -> Quote:
        """For an order whose turn is too late. One burst can fill the line even on idle cores."""
        quote, strain = kept_waiting(ticket.terms), self._load.strain
        is_busy = strain.gap_ns or strain.waits.slow_ns or strain.was_late
        is_resting = self._ready_at(flow_of(ticket.name)) > now
        return quote if is_busy or is_resting else replace(quote, cause=Cause.QUEUE)

    def charge(self, flow: str, began_cpu_ns: int, now: int, is_quote: bool = False) -> None:
        """A flow rests after slow steps, unless it has the node to itself.

        Nothing else limits quotes, so even fairly quick ones count, and count double.
        """
        if (took_ns := self.cpu_ns() - began_cpu_ns) > (_MISLEADING_NS if is_quote else _SLOW_NS):
            if took_ns > _SLOW_NS:
                self._load.note_long_step(took_ns, now)
            else:
                took_ns *= 2
            self.has_run_long = took_ns > _STALE_NS
            owing, allowance = self._allowances.items(), self._allowances.get(flow, Allowance())
            self._allowances = {name: a for name, a in owing if a.ready_at > now - CREDIT_NS}
            self._allowances[flow] = allowance
            if self._shared_until > now or {*map(flow_of, self._open_orders)} - {flow}:
                allowance.charge(took_ns, now + took_ns)
            elif self.has_run_long:  # The node still needs a moment to hear its answers on time.
                allowance.ready_at = now + took_ns + _STALE_NS

    def step(self, links_with_news: int, now: int) -> list[str]:
        """Returns the links that it has worked on."""
        if self.has_run_long:
            self.has_run_long = False
            return []
        links = self._refuse_expired(now) if now >= self._expires_at else []
        is_calm = links_with_news <= CALM_LINKS
        if self.unarmed:
            links += self._arm(is_calm, now)
        elif is_calm:
            links.append(self._take_one(now))
        if not self.flows:
            self._expires_at, self._turn_at, self._is_booked = NEVER, 0, False
        return links

    def _refuse_expired(self, now: int) -> list[str]:
        """Refuse every expired order at once, since at one a turn they could fill the line."""
        expired = [each for waiting in self.flows.values() for each in waiting if each.until <= now]
        for flow in {flow_of(each.request.ticket.name) for each in expired}:
            self.flows[flow] = deque(each for each in self.flows[flow] if each.until > now)
            if not self.flows[flow]:
                del self.flows[flow]
        untils = [each.until for waiting in self.flows.values() for each in waiting]
        self._expires_at = max(min(untils, default=NEVER), now + MS)
        for each in expired:
            each.judge(each.request, True, now)
        return [each.link for each in expired]

    def _arm(self, is_calm: bool, now: int) -> list[str]:
        """Arm one end's grants if the turn is calm, and in any turn all that are overdue."""
        links: list[str] = []
        for end, since in list(self.unarmed.items()):
            if (links or not is_calm) and now - since < _LONGEST_UNARMED_NS:
                break
            del self.unarmed[end]
            if now - since > MS:
                self._armings.add(now - since, now)
            end.arm(now)
            links.append(end.link)
        return links

    def _take_one(self, now: int) -> str:
        """Judge the next order that is ready, if there is one, and return its link."""
        if self._served in self.flows:  # Flows that have come since its last turn go before it.
            self.flows[self._served] = self.flows.pop(self._served)
        for flow in self.flows:
            if self._ready_at(flow) <= now:
                if self.flows[flow][0].is_new and not self._take_turn(flow, now):
                    break
                waiting, began_ns = self.flows.pop(flow), self.cpu_ns()
                link, request, judge, _, _ = waiting.popleft()
                if waiting:
                    self.flows[flow] = waiting
                self._served = flow
                judge(request, False, now)
                self.charge(flow, began_ns, now, request.holder is None)
                self.has_run_long |= self.cpu_ns() - began_ns > _MISLEADING_NS
                return link
        return ""

    def _take_turn(self, flow: str, now: int) -> bool:
        """Whether a new order's turn has come. The line has booked one turn at most."""
        if now >= self._turn_at and not self._is_booked:
            is_own = flow.startswith(self._own_flows)
            self._turn_at = now + self._load.wait_ns(is_own, 0, now)
            if self._turn_at <= now + _BOOKING_AHEAD_NS:
                self._load.book(is_own, now)
                self._is_booked = True
        if now < self._turn_at:
            return False
        self._is_booked = False
        self._load.begin()
        return True

    def _ready_at(self, flow: str) -> int:
        return allowance.ready_at if (allowance := self._allowances.get(flow)) else 0
