"""How far each store has confirmed the archive, which decides how long its files are kept."""

import logging
from collections.abc import Iterable

from entlink.model.time import NEVER, SECOND
from entlink.storage.interface import Ledger

SHOWN_NS = 3600 * SECOND
"""For so long, the node's report names a drop."""
_LOGGED_EVERY_NS = 60 * SECOND

_log = logging.getLogger("entlink.records")


class Backlogs:
    def __init__(self, ledger: Ledger) -> None:
        self.confirmed: dict[str, int] = {}
        """By store, a place in the archive."""
        self._ledger = ledger
        self._kept_from = ledger.kept_from
        self._dropped_at: dict[str, int] = {}  # by store
        self._logged_at = -NEVER

    def configure(self, stores: Iterable[str]) -> None:
        """What a store had confirmed to an earlier process counts once it has connected again."""
        self.confirmed = {store: self.confirmed.get(store, 0) for store in stores}
        self._keep_files()

    def confirm(self, store: str, place: int, now: int) -> None:
        self.notice_drops(now)
        self.confirmed[store] = place
        self._keep_files()

    def notice_drops(self, now: int) -> None:
        before, self._kept_from = self._kept_from, self._ledger.kept_from
        if self._kept_from == before:
            return
        lacking = [store for store, place in self.confirmed.items() if place < self._kept_from]
        self._dropped_at |= dict.fromkeys(lacking, now)
        if lacking and now >= self._logged_at + _LOGGED_EVERY_NS:
            self._logged_at, names = now, " and ".join(lacking)
            _log.error("dropped records for lack of room, which %s had not confirmed", names)

    def with_drops(self, now: int) -> list[str]:
        """The stores that had not confirmed some records which were lately dropped."""
        return [store for store, at in self._dropped_at.items() if now < at + SHOWN_NS]

    def _keep_files(self) -> None:
        self._ledger.keep_from(min(self.confirmed.values(), default=NEVER))
