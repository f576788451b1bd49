"""The work that a node puts off in a burst, so that no herald waits behind it.

Handing over comes first, then arming, and then new orders. Each calm turn takes one such step. So
the orders in front finish, and those behind are judged on the time that they really have left.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple, Protocol

from entlink.model.delays import MEMORY_NS, Samples
from entlink.model.time import MS
from entlink.wire.peer_messages import Request

CALM_LINKS = 8
"""A turn is calm if no more links than this have news."""
_LONGEST_UNARMED_NS = 30 * MS
_WAITS_PART = 0.7
"""An order that has waited for this part of its deadline is refused with no look at the link."""


class Arming(Protocol):
    link: str

    def arm(self, now: int) -> None: ...


class _New(NamedTuple):
    link: str
    request: Request
    judge: Callable[[Request, bool, int], None]
    """Is told whether it is too late."""
    until: int


class Turns:
    def __init__(self) -> None:
        self.unarmed: dict[Arming, int] = {}
        """Since when."""
        self.new: dict[str, deque[_New]] = {}
        """By flow. They take turns, so a flood keeps only itself waiting."""
        self.is_taken = False
        """Whether this turn has judged an order. The node clears it."""
        self._waits = Samples(in_spells=True)

    def must_wait(self) -> bool:
        """If not, the caller judges its order now."""
        is_taken, self.is_taken = self.is_taken, True
        return is_taken or bool(self.new or self.unarmed)

    def put_off(
        self,
        link: str,
        flow: str,
        request: Request,
        judge: Callable[[Request, bool, int], None],
        now: int,
    ) -> None:
        until = now + int(_WAITS_PART * request.ticket.terms.deadline_ns)
        self.new.setdefault(flow, deque()).append(_New(link, request, judge, until))

    def step(self, links_with_news: int, now: int) -> str:
        """Returns the link that it has worked on, if any."""
        is_calm = links_with_news <= CALM_LINKS
        for end, since in self.unarmed.items():
            if not is_calm and now - since < _LONGEST_UNARMED_NS:
                return ""
            del self.unarmed[end]
            if now - since > MS:
                self._waits.add(now - since, now)
            end.arm(now)
            return end.link
        flow, line = next(iter(self.new.items()))
        if not is_calm and now < line[0].until:
            return ""
        link, request, judge, until = self.new.pop(flow).popleft()
        if line:
            self.new[flow] = line
        judge(request, now >= until, now)
        return link

    def forget(self, end: Arming) -> None:
        self.unarmed.pop(end, None)
        lines = {
            flow: deque(n for n in line if n.link != end.link) for flow, line in self.new.items()
        }
        self.new = {flow: line for flow, line in lines.items() if line}

    def queueing_ns(self, now: int) -> int:
        """How long an admitted order may wait to be armed."""
        waits = self._waits
        return waits.delay.slow_ns if now - waits.at < MEMORY_NS else 0
