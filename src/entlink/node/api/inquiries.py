"""Asks the peers about an unfamiliar name, while this node may lack some of their orders.

Any link that is catching up, or copying its archive, may have had an order of that name. A peer
that is silent is not waited for, so whoever goes on afterwards must still check `Book.may_lack`.
"""

from collections.abc import Callable, Mapping
from functools import partial

from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.link.host import Host
from entlink.model.limits import MAX_PARKED
from entlink.model.time import MS, SECOND
from entlink.node.api.parking import Parking
from entlink.node.link import ServedLink

_GREETING_NS = SECOND
"""A peer that runs has answered a starting node within this time, even if greetings are lost."""
_LOOK_AGAIN_NS = 5 * MS
_Then = Callable[[int], None]


class Inquiries:
    def __init__(
        self,
        host: Host,
        parking: Parking,
        links: Mapping[str, ServedLink],
        use: Callable[[str], object],
    ) -> None:
        """`use` gives the link of that name a turn."""
        self._links = links
        self._host = host
        self._parking = parking
        self._use = use
        self.held_back: dict[str, ServedLink] = {}
        """The link of each new order that waits for an inquiry."""
        self.started_at = 0
        self._under_way = 0
        self._claims: list[tuple[str, _Then]] = []  # those that wait for a catch-up

    @property
    def has_room(self) -> bool:
        """Whether a request that no other limit counts may wait for an inquiry."""
        return self._under_way < MAX_PARKED

    def ask(self, name: str, then: _Then, now: int, only_on: str = "") -> bool:
        """Returns whether any peer is asked. If so, `then` gets the time of the last answer."""
        unanswered = 0

        def answered(now: int) -> None:
            nonlocal unanswered
            if not (unanswered := unanswered - 1):
                self._under_way -= 1
                then(now)

        for end in self._unsure_ends(only_on):
            if end.book.may_lack(name) and end.peer_word.can_come(now):
                self._use(end.link)
                self._parking.inquire(end, name, answered)
                unanswered += 1
        self._under_way += unanswered > 0
        return unanswered > 0

    def claim(self, name: str, then: _Then, now: int) -> bool:
        """As `ask`, but it first waits for the catch-ups that are under way."""
        if not (self._claims or self._await_catch_up(now)):
            return self.ask(name, then, now)
        self._claims.append((name, then))
        return True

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
        ask = partial(self.ask, only_on=end.link) if is_fresh else self.claim
        if not is_familiar and end.replica.caught_up and ask(name, release, now):
            self.held_back[name] = link
            link_of_request[name] = end.link  # Other requests about the order now wait.
        return self.held_back.get(name) is link

    def _unsure_ends(self, only_on: str = "") -> list[End]:
        return [self._links[name].end for name in self._host.copying.links if only_on in ("", name)]

    def _await_catch_up(self, now: int) -> bool:
        """Returns whether a link is catching up. If so, its alarm looks at the claims again."""
        for end in self._unsure_ends():
            if self._is_catching_up(end, now):
                self._use(end.link)
                end.peer.probe()  # Only a question shows that the peer has fallen silent.
                end.alarms[self._look_again, None] = now + _LOOK_AGAIN_NS
                return True
            if not (end.peer.session or end.replica.caught_up):
                del self._host.copying.links[end.link]  # The link's next session adds it again.
        return False

    def _is_catching_up(self, end: End, now: int) -> bool:
        """Whether the link will soon serve without anyone's help."""
        if end.replica.state is SERVING or end.is_removed:
            return False
        if not end.peer.session:
            return now < self.started_at + _GREETING_NS
        is_stuck = end.replica.awaits_operator or end.book.has_gaps or end.disks.stop_orders(now)
        return not (is_stuck or end.peer.is_silent(now))

    def _look_again(self, _: None, now: int) -> None:
        if not self._await_catch_up(now):
            claims, self._claims = self._claims, []
            for name, then in claims:
                if not self.ask(name, then, now):
                    then(now)
