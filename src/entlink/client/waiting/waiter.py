"""One call that waits, and the terms of its tries."""

from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace

from entlink.client.errors import Unanswered
from entlink.client.session import Session
from entlink.model.orders import MIN_DEADLINE_MS, Quote, Reason, Terms, least_deadline_ms
from entlink.model.time import MS

T = TypeVar("T")
Tries = Generator[tuple[object, int], None, T]
"""Each step yields what it awaits news of, and until when."""
Receivers = tuple[tuple[str, str], ...]
Likeness = tuple[Receivers, Terms, str]

_DEADLINE_BITS = 6
"""The time that is left is rounded down to so many, so that a link can reuse its plans."""


@dataclass(eq=False)
class Waiter:
    """Its `terms` have been checked, and their deadline runs from `called`."""

    receivers: Receivers
    terms: Terms
    called: int
    id: str | None = None
    window: str = ""
    quote: Callable[[], Tries[Quote | None]] | None = None
    """It asks the link about the whole `terms`. A group has none, as it is no single order."""
    is_placed: Callable[[Callable[[], bool]], Tries[bool | None]] | None = None
    """It asks the node whether an earlier order has the `id`, and sets the next two.

    The node may wait for a record store, so it gives up once its argument holds.
    """
    is_heard: bool = False
    """Whether the node has answered anything about this call."""
    is_new: bool = False
    """Whether the node has shown that no earlier order has the `id`."""
    called_off: Reason | None = None
    last_try: str = ""
    """The name of the last that was refused."""
    may_have_order: bool = False
    """Whether a later one has been made."""

    def is_called_off(self) -> bool:
        return self.called_off is not None

    def ensure_wanted(self, session: Session) -> None:
        session.ensure_open()
        if self.called_off and self.id is not None:
            raise Unanswered(session.name_of(self.id), self.called_off)

    @property
    def likeness(self) -> Likeness:
        return self.receivers, self.terms, self.window

    @property
    def last_try_at(self) -> int:
        """It leaves the time to tell the caller by the deadline."""
        return self.called + self.terms.deadline_ns - int(self._least_ms(0) * MS)

    @property
    def starts_at(self) -> int:
        """Its named start, or else the time of the call."""
        return self.called + self.terms.start_ns

    def remainder(self, now: int) -> tuple[Terms, int]:
        """The terms of a try, and the submission from which they count."""
        terms, waited_ms = self.terms, (now - self.called) // MS
        start_ms = terms.start_ms and max(terms.start_ms - waited_ms, 0)
        least_ms = max(self._least_ms(start_ms or 0), (start_ms or 0) + 1)
        spare_ms = max(int(terms.deadline_ms - waited_ms - least_ms), 0)
        coarse = max(spare_ms.bit_length() - _DEADLINE_BITS, 0)
        deadline_ms = min(least_ms + (spare_ms >> coarse << coarse), terms.deadline_ms - waited_ms)
        left = replace(terms, deadline_ms=deadline_ms, start_ms=start_ms)
        return left, self.called + waited_ms * MS

    def _least_ms(self, start_ms: float) -> float:
        terms = self.terms
        if terms.periods and terms.period_ms:
            return least_deadline_ms(terms.period_ms, terms.periods) + start_ms
        return max(MIN_DEADLINE_MS, terms.unanswered_margin_ns // MS + 1)
