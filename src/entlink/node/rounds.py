"""Tells a node's links of changes in its delays, a few links at a time.

Such changes come thickest when the node is late, and telling every peer of each one would make it
later still. This is the budget for that work. What changes during a round waits for the next.
"""

from entlink.model.time import MS, NEVER
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks

_LINKS_AT_ONCE, _PAUSE_NS = 8, 5 * MS


class NewsRounds:
    def __init__(self, links: NodeLinks) -> None:
        self.wake_at = NEVER
        self._links = links
        self._ready_at = 0
        self._left: list[ServedLink] = []
        self._apps: list[str] = []
        self._has_disk_news = False
        self._next: tuple[set[str], bool] | None = None

    def want(self, *apps: str, has_disk_news: bool = False) -> None:
        """The `apps` are those whose lags have changed. Every round tells of the strain."""
        earlier, had_disk_news = self._next or (set(), False)
        earlier.update(apps)
        self._next, self.wake_at = (earlier, has_disk_news or had_disk_news), self._ready_at

    def advance(self, now: int) -> None:
        """Call at `wake_at`."""
        if not self._left and self._next:
            apps, self._has_disk_news = self._next
            self._left, self._apps, self._next = [*self._links], sorted(apps), None
        for link in self._left[:_LINKS_AT_ONCE]:
            link.end.ration.tell()
            if link.end.ration.lifts_turns():
                link.tally.lift_turns(now)
            link.end.role.new_lags(self._apps, now)
            if self._has_disk_news:
                self._links.tell_condition([link], now)
            elif link.end.peer.wake_at <= now:
                self._links.stirred[link] = None
        del self._left[:_LINKS_AT_ONCE]
        self._ready_at = now + _PAUSE_NS
        self.wake_at = self._ready_at if self._left or self._next else NEVER
