"""What a node remembers of refusals and failures, and the bounds that its links share."""

from collections import deque
from collections.abc import Callable
from typing import Literal, NamedTuple

from entlink.model.orders import Cause, LimitName, Reason, Terms
from entlink.model.recent import Recent
from entlink.model.time import SECOND
from entlink.wire.client_messages import Refused
from entlink.wire.records import Ticket

MAX_REFUSALS = 4096
"""A node remembers so many by name, on all its links together."""
MAX_KINDS = 512
"""A node counts so many kinds apart for their applications. Each costs every report some time."""
_RECENT_OF_A_KIND = 16
_IDLE_AFTER_NS = 300 * SECOND

Kind = tuple[str, Literal["refused", "failed"], Reason | None, Cause | None, LimitName | None]
"""An application, an outcome, its reason, the cause behind that, and any limit that it met."""


class Refusal(NamedTuple):
    terms: Terms
    answer: Refused
    client: str
    at: int
    """A time on the client's clock, after it sent the order and before it could hear back."""
    submitted: int | None
    """The refused request's `submitted`, or None if the request may have been admitted."""
    app_id: int


class NotedSetback(NamedTuple):
    ticket: Ticket
    chance: float
    at: int
    refusal: Refusal | None
    """The refusal is None if the order was admitted."""


class SetbackSeries:
    """The setbacks of one kind. Each kind has its own, so a flood hides nobody else's."""

    def __init__(self) -> None:
        self.count = 0
        self.recent: deque[NotedSetback] = deque(maxlen=_RECENT_OF_A_KIND)
        """The oldest comes first."""

    def is_idle(self, now: int) -> bool:
        return not self.recent or self.recent[-1].at < now - _IDLE_AFTER_NS


RefusalTable = Recent[str, Refusal]
"""By the order's name."""


class SetbackRoom:
    """One for the node. Its links' tables share it, and the fullest give way."""

    def __init__(self) -> None:
        self._tables: dict[RefusalTable, None] = {}  # The next to give way comes first.
        self._refusals = 0
        self._kinds: deque[tuple[SetbackSeries, Callable[[], None]]] = deque()

    def put(self, table: RefusalTable, name: str, refusal: Refusal, now: int) -> None:
        size = table.size
        table.put(name, refusal, now)
        if table.size > size:
            self._tables[table] = None
            self._refusals += 1
            if self._refusals > MAX_REFUSALS:
                fullest = self._over_its_share(table)
                fullest.forget_oldest()
                self._note_shrunk(fullest, 1)

    def forget_before(self, table: RefusalTable, at: int) -> None:
        size = table.size
        table.forget_before(at)
        self._note_shrunk(table, size - table.size)

    def new_series(self, retire: Callable[[], None], now: int) -> SetbackSeries | None:
        """None if there is no room. It calls `retire` when an idle series must give way."""
        if len(self._kinds) >= MAX_KINDS:
            if not self._kinds[0][0].is_idle(now):
                self._kinds.rotate(-1)
                return None
            self._kinds.popleft()[1]()
        self._kinds.append((series := SetbackSeries(), retire))
        return series

    def _over_its_share(self, growing: RefusalTable) -> RefusalTable:
        share = MAX_REFUSALS // len(self._tables)
        if growing.size > max(share, 1):
            return growing
        while (table := next(iter(self._tables))).size <= share:
            self._tables[table] = self._tables.pop(table)
        return table

    def _note_shrunk(self, table: RefusalTable, by: int) -> None:
        self._refusals -= by
        if table.is_empty:
            self._tables.pop(table, None)
