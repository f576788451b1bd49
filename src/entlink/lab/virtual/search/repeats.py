"""Second clients, which place orders again under the IDs of ones that have ended."""

from collections.abc import Iterator

from entlink.lab.audit import records
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.case import CaseOrder
from entlink.lab.virtual.search.checks import Failure
from entlink.model.names import order_name

_SERVED = (records.Stored, records.Measured)


class SecondClients:
    def __init__(self, cluster: Cluster) -> None:
        self.placed: set[str] = set()
        self._cluster = cluster
        self._seen: list[HistoryRecord] = []

    def place(self, request: CaseOrder) -> None:
        """Only once the receiver has heard its outcome, as the nodes then have it too."""
        name = order_name(request.node, request.app, request.id)
        outcomes = (r for r in self._cluster.history if isinstance(r, records.Outcome))
        if {r.node for r in outcomes if r.order == name} == {request.node, request.peer}:
            self.placed.add(name)
            client = self._cluster.app(request.node, request.app).second_client(self._record)
            client.order(request.peer, request.terms, id=request.id)

    def failures(self) -> Iterator[Failure]:
        for name in sorted({r.order for r in self._seen if isinstance(r, _SERVED)}):
            yield Failure("served_twice", f"a repeat of {name} got pairs")

    def _record(self, record: HistoryRecord) -> None:
        """The audit holds what a repeat is told to the order's outcome."""
        self._seen.append(record)
        if isinstance(record, records.LookedUp):
            self._cluster.history.append(record)
