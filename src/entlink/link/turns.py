"""The work that a node puts off in a burst, so that no herald waits behind it.

Handing over comes first, then arming, and then new orders. Each calm turn takes one such step. So
the orders in front finish, and those behind are judged on the time that they really have left.
A flow that has taken too much of the node's time sits out its turns.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple, Protocol

from entlink.model.allowance import Allowance
from entlink.model.delays import MEMORY_NS, Samples
from entlink.model.limits import ANSWER_PATIENCE_NS, MAX_OPEN_PER_LINK
from entlink.model.recent import Recent
from entlink.model.time import MS
from entlink.wire.peer_messages import Request

CALM_LINKS = 8
"""A turn is calm if no more links than this have news."""
_LONGEST_UNARMED_NS = 30 * MS
_WAITS_PART = 0.7
"""An order that has waited for this part of its deadline is refused with no look at the link."""
MAX_IN_LINE = MAX_OPEN_PER_LINK
"""Of one flow, with those that nobody awaits any more."""
_REMEMBERED_FLOWS = 1024
_SLOW_NS = MS // 2
"""A shorter step is free, as a turn has only one."""

Judge = Callable[[Request, bool, int], None]
"""Is told whether it is too late."""


class Arming(Protocol):
    link: str

    def arm(self, now: int) -> None: ...


class _New(NamedTuple):
    link: str
    request: Request
    judge: Judge
    until: int


class Turns:
    def __init__(self) -> None:
        self.unarmed: dict[Arming, int] = {}
        """Since when."""
        self.new: dict[str, deque[_New]] = {}
        """By flow. They take turns, so a flood keeps only itself waiting."""
        self.is_taken = False
        """Whether this turn has judged an order. The node clears it."""
        self.cpu_ns: Callable[[], int] = lambda: 0
        self._waits = Samples(in_spells=True)
        self._allowances = Recent[str, Allowance](_REMEMBERED_FLOWS)  # of those with slow steps

    @property
    def wake_at(self) -> int:
        """When there is a step to take, if there is any."""
        return 0 if self.unarmed else min(map(self._due_at, self.new))

    def must_wait(self) -> bool:
        """If not, the caller judges its order now."""
        is_taken, self.is_taken = self.is_taken, True
        return is_taken or bool(self.new or self.unarmed)

    def put_off(
        self, link: str, flow: str, request: Request, judge: Judge, now: int, wait_ns: int = 0
    ) -> None:
        """By default it may wait for most of the time in which it needs an answer."""
        answer_ns = min(request.ticket.terms.deadline_ns, ANSWER_PATIENCE_NS)
        line = self.new.setdefault(flow, deque())
        if len(line) >= MAX_IN_LINE:
            judge(request, True, now)
        else:
            line.append(_New(link, request, judge, now + (wait_ns or int(_WAITS_PART * answer_ns))))

    def is_resting(self, flow: str, now: int) -> bool:
        return self._ready_at(flow) > now

    def charge(self, flow: str, began_cpu_ns: int, now: int) -> None:
        if (took_ns := self.cpu_ns() - began_cpu_ns) > _SLOW_NS:
            allowance = self._allowances.get(flow) or Allowance()
            allowance.charge(took_ns, now + took_ns)
            self._allowances.put(flow, allowance, now)

    def step(self, links_with_news: int, now: int) -> list[str]:
        """Returns the links that it has worked on."""
        return [*self._refuse_expired(now), self._take_one(links_with_news, now)]

    def _refuse_expired(self, now: int) -> list[str]:
        """All at once. At one a turn, a line could grow until it had no other orders."""
        links = []
        for flow in [flow for flow, line in self.new.items() if line[0].until <= now]:
            while (line := self.new.get(flow)) and line[0].until <= now:
                link, request, judge, _ = line.popleft()
                if not line:
                    del self.new[flow]
                judge(request, True, now)
                links.append(link)
        return links

    def _take_one(self, links_with_news: int, now: int) -> str:
        """Returns its link, if there is a step to take."""
        is_calm = links_with_news <= CALM_LINKS
        for end, since in self.unarmed.items():
            if not is_calm and now - since < _LONGEST_UNARMED_NS:
                return ""
            del self.unarmed[end]
            if now - since > MS:
                self._waits.add(now - since, now)
            end.arm(now)
            return end.link
        flow = next((flow for flow in self.new if self._due_at(flow) <= now), None)
        if flow is None or not is_calm:
            return ""
        line, began = self.new.pop(flow), self.cpu_ns()
        link, request, judge, _ = line.popleft()
        if line:
            self.new[flow] = line
        judge(request, False, now)
        self.charge(flow, began, now)
        return link

    def _ready_at(self, flow: str) -> int:
        return allowance.ready_at if (allowance := self._allowances.get(flow)) else 0

    def _due_at(self, flow: str) -> int:
        return min(self._ready_at(flow), self.new[flow][0].until)

    def queueing_ns(self, now: int) -> int:
        """How long an admitted order may wait to be armed."""
        waits = self._waits
        return waits.delay.slow_ns if now - waits.at < MEMORY_NS else 0
