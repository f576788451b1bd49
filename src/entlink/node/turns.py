"""A burst on a hub's links would make it late only once admitted, so they take turns."""

from entlink.model.time import MS

PATIENCE = 0.4
"""The share of its deadline, or of a second if that is less, that an order can wait for a turn."""

_LINKS_AT_ONCE = 16
_TURN_NS = 4 * MS
"""Past that many, a node starts on one more link this often: about what an order costs it."""
_TURN_LASTS_NS = 80 * MS
"""For this long, a link's further orders share the turn of its first."""


class Turns:
    def __init__(self) -> None:
        self._turns: dict[str, int] = {}  # each link's latest
        self._booked_until = 0

    def book_turn(self, link: str, latest: int, now: int) -> int | None:
        """When the node can start on a hurried order; None if that would be after `latest`."""
        at = self._turns.get(link)
        if at is not None and at + _TURN_LASTS_NS > now:
            return max(at, now) if at <= latest else None
        at = max(now, self._booked_until - _LINKS_AT_ONCE * _TURN_NS)
        if at > latest:
            return None
        self._turns[link], self._booked_until = at, max(self._booked_until, now) + _TURN_NS
        return at
