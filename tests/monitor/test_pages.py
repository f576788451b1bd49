"""An answer in several pages is not finished from a store that may lack part of it."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from entlink.monitor.records import pages
from entlink.runtime.recorder.asking import NoStore
from entlink.wire.queries import ListOrders, OrdersAnswer
from tests.support.recording import Host, numbered, order


class FailingOver:
    """A client whose first store answers only the first question."""

    def __init__(self, first, twin):
        self.client, self.network = self, SimpleNamespace(links=["a:b"])
        self.recorder, self._next = None, SimpleNamespace(name="recorder.0", host=first)
        self._twin = SimpleNamespace(name="recorder.1", host=twin)

    def ask(self, question, _):
        self.recorder, self._next = self._next, self._twin
        return self.recorder.host.ask(question)


@pytest.mark.parametrize("lacking", [0, 1])
def test_pages_go_on_only_in_a_store_that_has_it_all(lacking):
    orders = numbered(map(order, range(1, 6)))
    with closing(Host()) as first, closing(Host()) as twin:
        for host, held in (first, orders), (twin, orders[: len(orders) - lacking]):
            host.send(*held)
            host.vouch(of=orders)
        found = pages(FailingOver(first, twin), ListOrders(limit=2), OrdersAnswer)
        if lacking:
            with pytest.raises(NoStore, match=r"recorder\.1 may lack records of a:b"):
                list(found)
        else:
            assert sum(len(page.rows) for page in found) == len(orders)
