"""Whether this recorder has followed a link without a break, so that its twin can have no more.

A store cannot tell from its rows that it is not behind. But it was not if it has heard from the
link every few seconds, since a time at which the link's disks were whole.
"""

from entlink.model.milestones import Reach, Topic, beyond, unbounded
from entlink.wire.recording import Span

LONGEST_SILENCE_S = 15
"""A busy link sends a span every 4 s. The rest allows for a restart of its ends."""
_BUFFERED_S = 3
"""What comes so soon after a break may have lain in a socket for all that time."""


class Watches:
    def __init__(self) -> None:
        self._heard_s: dict[str, int] = {}  # by link, when its last span came
        self._resumed_s: dict[str, int] = {}  # and the first after its last break
        self._until_ms: dict[str, int] = {}  # and where the last one ended
        self._unbroken: set[str] = set()

    def has_followed(self, link: str, now_s: int) -> bool:
        return link in self._unbroken and self._is_fresh(link, now_s)

    def latest_ms(self, now_s: int) -> int:
        """The time by the links that have just been heard from, or 0."""
        fresh = (ms for link, ms in self._until_ms.items() if self._is_fresh(link, now_s))
        return max(fresh, default=0)

    def note_span(self, span: Span, now_s: int, *, is_first: bool) -> None:
        link, until_ms = span.link, span.until_ms
        if is_first and span.is_from_start and until_ms - span.began_ms < 1000 * _BUFFERED_S:
            self._unbroken.add(link)  # A new link's disks are whole.
        if link in self._heard_s and not self._is_fresh(link, now_s):
            self._unbroken.discard(link)
            self._resumed_s[link] = now_s
        self._heard_s[link], self._until_ms[link] = now_s, until_ms

    def note_reach(self, link: str, of_disks: Reach, of_store: Reach, now_s: int) -> None:
        lost = beyond(of_store, of_disks, Topic.ADMISSIONS)
        is_settled = all((Topic.LOSSES, lineage) in of_disks for _, lineage in lost)
        is_live = abs(now_s - self._resumed_s.get(link, 0)) >= _BUFFERED_S
        if is_settled and is_live and not unbounded(of_disks) and self._is_fresh(link, now_s):
            self._unbroken.add(link)

    def forget(self) -> None:
        """The store has failed to keep what it heard."""
        self._unbroken.clear()

    def _is_fresh(self, link: str, now_s: int) -> bool:
        return link in self._heard_s and abs(now_s - self._heard_s[link]) <= LONGEST_SILENCE_S
