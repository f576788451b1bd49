"""Finds out whether each link's other parts answer, before the node reports on them.

An idle link is silent for seconds at a time, so without this it would not know of a death.
"""

from collections.abc import Callable

from entlink.model.time import MS
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.wire.channel import Channel

_FIRST_LOOK_NS, _LOOK_EVERY_NS = 10 * MS, 100 * MS
_LONGEST_NS = 900 * MS
"""By then a part that has died counts as down, unless this node is short of CPU."""
_MAX_WAITING = 64

_Waiter = Callable[[int], None]


class RollCall:
    def __init__(self, links: NodeLinks) -> None:
        self._links = links
        self._waiting: dict[_Waiter, int] = {}  # when each waiter began to wait

    def then(self, waiter: _Waiter, now: int) -> None:
        """Call `waiter` with the time, once each part has answered or counts as down."""
        if not (links := self._called()) or len(self._waiting) >= _MAX_WAITING:
            waiter(now)
            return
        for link in links:
            self._links.stirred[link] = None
            for channel in _channels(link):
                channel.probe()
        self._waiting[waiter] = now
        links[0].end.alarms.setdefault((self._look, links[0]), now + _FIRST_LOOK_NS)

    def _called(self) -> list[ServedLink]:
        """A node that is about to move relies on its former neighbours' copies."""
        former = (link for link in self._links.removed if not link.end.config.is_peer_gone)
        return self._links.present + [link for link in former if link.end.host.pauses]

    def _look(self, keeper: ServedLink, now: int) -> None:
        """Only links have alarms, so the `keeper` lends its own."""
        channels = (channel for link in self._called() for channel in _channels(link))
        heard_at = min(
            (each.heard_at for each in channels if not each.is_down(now, 0)), default=now
        )
        for waiter, since in list(self._waiting.items()):
            if since <= max(heard_at, now - _LONGEST_NS):
                del self._waiting[waiter]
                waiter(now)
        if self._waiting:
            waited_ns = now - min(self._waiting.values())
            keeper.end.alarms[self._look, keeper] = now + min(waited_ns + MS, _LOOK_EVERY_NS)


def _channels(link: ServedLink) -> tuple[Channel, ...]:
    """A device in its station's process lives and dies with that."""
    end = link.end
    if end.config.is_removed:
        return (end.peer,)
    is_apart = end.config.device_address != end.config.station_address
    return end.channels if is_apart else (end.peer, end.hardware.station)
