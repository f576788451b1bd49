"""Which orders a pruned hour's sums have, so that a row that comes later is added only if new."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from entlink.records.database import Database
from entlink.records.rows import number_in

Stamps = Sequence[tuple[int, int]]
"""Ranges of `opened`, each with its first and its last."""
_LAST_STAMP = (1 << 63) - 1
_RANGES_A_QUERY = 200


class Run(NamedTuple):
    """Orders of one series whose numbers follow each other. Series 0 has the uncounted ones."""

    series: int
    first: int
    last: int
    first_opened: int
    last_opened: int


EVERY_ORDER = Run(0, 0, 0, 0, _LAST_STAMP)
"""What the sums of format 1 are taken to have."""


def runs_of(db: Database, hour: int, link: str, earlier: Sequence[Run]) -> list[Run]:
    """Those of the hour's rows and of the earlier ones together."""
    every = list(earlier)
    for condition, values in among(outside(earlier)):
        sql = f"SELECT opened, request FROM orders WHERE hour = ? AND link = ? AND {condition}"
        for opened, request in db.run(sql, hour, link, *values):
            series, ordinal = number_in(request)
            every.append(Run(series, ordinal, ordinal, opened, opened))
    return joined(every)


def joined(every: Iterable[Run]) -> list[Run]:
    runs: list[Run] = []
    for run in sorted(every):
        if runs and run.series == runs[-1].series and run.first <= runs[-1].last + 1:
            last, last_opened = max(runs[-1].last, run.last), max(runs[-1][-1], run.last_opened)
            runs[-1] = runs[-1]._replace(last=last, last_opened=last_opened)
        else:
            runs.append(run)
    return runs


def outside(runs: Iterable[Run]) -> Stamps:
    ranges, start = [], 0
    for first, last in sorted(run[3:] for run in runs):
        ranges.append((start, first - 1))
        start = max(start, last + 1)
    return [(first, last) for first, last in (*ranges, (start, _LAST_STAMP)) if first <= last]


def among(ranges: Stamps) -> Iterator[tuple[str, list[int]]]:
    """Conditions, each with its values, that share the rows in these ranges between them."""
    for start in range(0, len(ranges), _RANGES_A_QUERY):
        some = ranges[start : start + _RANGES_A_QUERY]
        condition = " OR ".join(["opened BETWEEN ? AND ?"] * len(some))
        yield f"({condition})", [stamp for each in some for stamp in each]
