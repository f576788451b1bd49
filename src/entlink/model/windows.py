"""A window sets a part of one link aside for one application, between two times."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from entlink.model.names import flow_of
from entlink.model.orders import Reason

MAX_AHEAD_MS = 90 * 24 * 3600 * 1000
MAX_WINDOWS = 4096
"""On one link, with ended ones whose time is not over. A flow gets half of what others leave."""


class Window(Struct, frozen=True, omit_defaults=True):
    """Its times are milliseconds since 1970, on the wall clock of the link's lead."""

    name: str
    """`node/application/id`. It names one window on each link."""
    pairs_per_s: float
    qubits: int
    start_ms: int
    end_ms: int
    ended: Reason | None = None
    """Why it no longer holds. A window whose time is merely over has none."""
    ended_ms: int = 0
    opened: int = 0
    """It tells the window from earlier ones of its name."""
    app_id: int = 0
    removals: int = 0
    """How often the link had been removed when the window was reserved."""
    granted_ms: int = 0
    """It has none of the time before, which a window that seemed to be over had."""
    reserve_percent: int = 0
    """How much of the link it left to newcomers when it was reserved."""

    @property
    def holds_from_ms(self) -> int:
        return max(self.start_ms, self.granted_ms)

    @property
    def terms(self) -> tuple[float, int, int, int]:
        return self.pairs_per_s, self.qubits, self.start_ms, self.end_ms

    @property
    def owner(self) -> tuple[str, int]:
        return flow_of(self.name), self.app_id

    def answers(self, wish: "Window") -> bool:
        """Whether a wish for its name is a repeat, or a removed application's.

        IDs rise, but one from before the link's removal may be of a node that is gone.
        """
        is_later = self.app_id > wish.app_id and self.removals >= wish.removals
        return is_later or self.app_id == wish.app_id

    @property
    def progress(self) -> tuple[int, bool, int, str]:
        """Of two copies, the one for which this is greater is right. So the first ending stands."""
        return self.opened, bool(self.ended), -self.ended_ms, self.ended or ""


def news_among(windows: Iterable[Window], known: Mapping[str, Window]) -> tuple[Window, ...]:
    """Of each name, only the copy that is right."""
    last = {w.name: w for w in sorted(windows, key=lambda w: w.progress)}
    return tuple(w for n, w in last.items() if n not in known or w.progress > known[n].progress)
