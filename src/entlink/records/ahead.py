"""Reads for the next links what one link asks for, since each query can cost a round trip."""

from bisect import bisect_left
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from types import MappingProxyType
from typing import Any

from entlink.records.database import Database

_MOST_LINKS = 256


class ReadAhead:
    """Use it within one transaction that writes nothing meanwhile."""

    def __init__(
        self,
        db: Database,
        links: Iterable[str] = (),
        stale: Mapping[str, list[int]] = MappingProxyType({}),
    ) -> None:
        """The `links` will be read in their order, and so will the `stale` hours of each."""
        self.db = db
        self._links: dict[int | None, list[str]] = {None: sorted(links)}
        for link in self._links[None]:
            for hour in stale.get(link, ()):
                self._links.setdefault(hour, []).append(link)
        self._found: dict[Hashable, dict[str, list[Any]]] = {}

    def rows(
        self,
        question: Hashable,
        link: str,
        fetch: Callable[[Sequence[str]], Iterable[tuple[str, Any]]],
        hour: int | None = None,
    ) -> list[Any]:
        """`fetch` gives each row of some links, after its link. Each call asks for twice as many.

        So a page that ends early has read at most twice what it needed.
        """
        if link not in (found := self._found.get((question, hour), {})):
            links = self._links.get(hour, [])
            at, count = bisect_left(links, link), min(2 * len(found), _MOST_LINKS)
            found = {each: [] for each in (link, *links[at : at + count])}
            for each, row in fetch([*found]):
                found[each].append(row)
            self._found[question, hour] = found
        return found[link]
