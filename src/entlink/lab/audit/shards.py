"""Splits a long record by link, for several processes to audit."""

from array import array
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from entlink.lab.audit import records
from entlink.lab.audit.evidence.files import whole_line_chunks
from entlink.lab.audit.evidence.links import link_between
from entlink.lab.audit.records import HistoryRecord, TruthRecord
from entlink.lab.audit.report import AuditReport, Chances


class Shard(Struct):
    """One process's share. Shard 0 also takes all that cannot be placed."""

    number: int
    of_link: dict[str, int]
    of_order: dict[str, int]

    def history(self, whole: Iterable[HistoryRecord]) -> Iterator[HistoryRecord]:
        """The records of its orders and links, and all that are about neither."""
        number, shard_of = self.number, self.of_order.get
        for record in whole:
            order = getattr(record, "order", None)
            if isinstance(record, records.TicketsInDoubt | records.WindowAsked):
                if self.of_link.get(link_between(record.node, record.peer), 0) == number:
                    yield record
            elif order is None or shard_of(order, 0) == number:
                yield record

    def truth(self, whole: Iterable[TruthRecord]) -> Iterator[TruthRecord]:
        number, shard_of = self.number, self.of_link.get
        for record in whole:
            if isinstance(record, (records.Born, records.MeasuredBatch)):
                if shard_of(record.prefix.partition("/")[0], 0) == number:
                    yield record
            elif isinstance(record, records.Header) or shard_of(record.link, 0) == number:
                yield record


def split(history: Path, links: Iterable[str], count: int) -> list[Shard]:
    """Deal the links out, busiest first, and each order to its link's shard."""
    link_of: dict[str, str] = {}
    decoder = msgspec.json.Decoder(records.Submitted)
    for chunk in whole_line_chunks(history):
        for line in _lines_with(b'"submitted"', chunk):
            try:
                order = decoder.decode(line)
            except msgspec.DecodeError:
                continue  # another kind of record, or one that the audit proper will report
            link_of.setdefault(order.order, link_between(order.node, order.peer))
    orders_on = Counter(link_of.values())
    busiest_first = sorted(links, key=orders_on.__getitem__, reverse=True)
    of_link = {link: rank % count for rank, link in enumerate(busiest_first)}
    of_order = {order: of_link.get(link, 0) for order, link in link_of.items()}
    return [Shard(number, of_link, of_order) for number in range(min(count, len(of_link) or 1))]


def _lines_with(text: bytes, chunk: bytes) -> Iterator[bytes]:
    end = 0
    while (found := chunk.find(text, end)) >= 0:
        end = chunk.find(b"\n", found) + 1 or len(chunk)
        yield chunk[chunk.rfind(b"\n", 0, found) + 1 : end]


def merge(reports: Sequence[AuditReport]) -> AuditReport:
    violations = chain.from_iterable(report.violations for report in reports)
    return structs.replace(
        reports[0],
        violations=sorted(violations, key=lambda violation: violation.promise),
        unverified=dict(sum((Counter(report.unverified) for report in reports), Counter())),
        late_while_frozen=sum(report.late_while_frozen for report in reports),
        chances=sum((report.chances for report in reports), Chances()),
        owed_orders=sum(report.owed_orders for report in reports),
        owed_unserved=sum(report.owed_unserved for report in reports),
        pairs_off_calibration=sum(report.pairs_off_calibration for report in reports),
        orders=[order for report in reports for order in report.orders],
        pairs_delivered=sum(report.pairs_delivered for report in reports),
        pairs_one_sided=sum(report.pairs_one_sided for report in reports),
        heralds_for_orders=sum(report.heralds_for_orders for report in reports),
        simulator_late_ns=sum((report.simulator_late_ns for report in reports), array("q")),
        deliveries={
            link: max((report.deliveries[link] for report in reports), key=len)
            for link in reports[0].deliveries
        },
        clock_error_ns=max(report.clock_error_ns for report in reports),
    )
