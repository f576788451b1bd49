"""One link's timers."""

from collections.abc import Callable

Ring = Callable[[int], object]
"""Takes the time."""


class Alarms(dict[Ring, int]):
    """When to call each function, once. A link has few, so a plain dictionary is quickest."""

    def hasten(self, ring: Ring) -> None:
        """Make it due now, unless it has rung."""
        if ring in self:
            self[ring] = 0

    def ring(self, now: int) -> None:
        for ring in [ring for ring, at in self.items() if at <= now]:
            if self.pop(ring, None) is not None:
                ring(now)
