"""One link's timers."""

from collections.abc import Callable
from typing import Any

Alarm = tuple[Callable[[Any, int], object], Any]
"""A function, and what it is called with besides the time."""


class Alarms(dict[Alarm, int]):
    """When each alarm rings, once. A link has few, so a plain dictionary is quickest."""

    __slots__ = ()

    def ring(self, now: int) -> None:
        """Ring the alarms that are due, in the order of their times, however late they are."""
        for alarm in sorted([a for a, at in self.items() if at <= now], key=self.__getitem__):
            if self.get(alarm, now + 1) <= now:
                del self[alarm]
                alarm[0](alarm[1], now)
