"""What a store holds of each link, by which one store proves that it can stand in for another."""

from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from entlink.records.coverage import has_all_of
from entlink.runtime.recorder.asking import RecorderLine
from entlink.wire.queries import Coverage, GetUsage, UsageAnswer


@dataclass
class Holdings:
    """All are by link."""

    coverage: Mapping[str, Coverage]
    fulfilled: Mapping[str, int]
    """It tells two stores apart where both have a gap, or no marks."""
    lacking: Collection[str] = ()

    @classmethod
    async def read(cls, ask: Callable[[GetUsage], Awaitable[UsageAnswer]]) -> Self:
        question = GetUsage(per="total", with_refusals=True)
        coverage, fulfilled, lacking = dict[str, Coverage](), dict[str, int](), set[str]()
        while True:
            page = await ask(question)
            coverage |= {each.link: each for each in page.links}
            lacking.update(page.lacking)
            for row in page.rows:
                fulfilled[row.link] = fulfilled.get(row.link, 0) + row.fulfilled
            if not page.next:
                return cls(coverage, fulfilled, lacking)
            question = replace(question, after=page.next)

    @classmethod
    async def of(cls, line: RecorderLine) -> Self:
        return await cls.read(lambda question: line.ask(question, UsageAnswer))

    def match(self, earlier: "Holdings") -> bool:
        """Whether this store has all that another had a moment before."""
        return all(
            has_all_of(self._of(link), theirs)
            and self.fulfilled.get(link, 0) >= earlier.fulfilled.get(link, 0)
            for link, theirs in earlier.coverage.items()
        )

    def may_lack_since(self, since_s: float) -> bool:
        """Whether it has a gap of its own, or any that ends after that time."""
        ends_s = (end_s for each in self.coverage.values() for _, end_s in each.gaps)
        return bool(self.lacking) or any(end_s > since_s for end_s in ends_s)

    def are_whole(self, links: Iterable[str]) -> bool:
        """Whether the links' own counts show that it lacks nothing since each began."""
        return not self.lacking and all(
            at.since_s is not None and all(start_s >= at.since_s for start_s, _ in at.unverified)
            for at in map(self._of, {*self.coverage, *links})
        )

    def _of(self, link: str) -> Coverage:
        return self.coverage.get(link) or Coverage(link, "unavailable")
