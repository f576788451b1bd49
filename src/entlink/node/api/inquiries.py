"""Asks the peers about an unfamiliar name, while this node is still copying their archives.

Any link may have had an order of that name. A peer that is silent is not waited for, so whoever
goes on afterwards must still check `Book.may_lack`.
"""

from collections.abc import Callable

from entlink.link.host import Host
from entlink.model.limits import MAX_PARKED
from entlink.node.api.parking import Parking
from entlink.node.link import ServedLink


class Inquiries:
    def __init__(
        self, host: Host, parking: Parking, use: Callable[[str], ServedLink | None]
    ) -> None:
        """`use` finds a link by its name, and gives it a turn."""
        self._host = host
        self._parking = parking
        self._use = use
        self.held_back: dict[str, ServedLink] = {}
        """The link of each new order that waits for an inquiry."""
        self._under_way = 0

    @property
    def has_room(self) -> bool:
        """Whether a request that no other limit counts may wait for an inquiry."""
        return self._under_way < MAX_PARKED

    def ask(self, name: str, then: Callable[[int], None], now: int, only_on: str = "") -> bool:
        """Returns whether any peer is asked. If so, `then` gets the time of the last answer."""
        host, unanswered = self._host, 0

        def answered(now: int) -> None:
            nonlocal unanswered
            if not (unanswered := unanswered - 1):
                self._under_way -= 1
                then(now)

        for link in map(self._use, filter(lambda each: only_on in ("", each), host.copying.links)):
            if link and link.end.book.may_lack(name) and link.end.peer_word.can_come(now):
                self._parking.inquire(link.end, name, answered)
                unanswered += 1
        self._under_way += unanswered > 0
        return unanswered > 0

    def hold_back(self, name: str, link: ServedLink, now: int, *, is_fresh: bool) -> bool:
        """Returns whether a new order must be parked. It is then handled again in time.

        The other links are not asked about an ID that `is_fresh`, as none of them can have had it.
        """
        end, link_of_request = link.end, self._host.link_of_request

        def release(now: int) -> None:
            del self.held_back[name], link_of_request[name]
            self._use(end.link)
            self._parking.retry(end, name, now)

        is_familiar = name in link_of_request or name in self._host.link_of_order
        if not is_familiar and self.ask(name, release, now, end.link if is_fresh else ""):
            self.held_back[name] = link
            link_of_request[name] = end.link  # Other requests about the order now wait.
        return self.held_back.get(name) is link
