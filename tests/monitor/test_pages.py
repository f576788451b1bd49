"""A list never ends as if it were whole when the store may lack part of it."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from entlink.cli.orders import _pruning
from entlink.cli.selecting import doubts_about
from entlink.monitor.records import lacking_links, pages
from entlink.runtime.recorder.asking import NoStore
from entlink.runtime.recorder.lines import Health
from entlink.runtime.setup import create_network
from entlink.wire.queries import GetState, ListOrders, OrdersAnswer, Selection
from tests.support.cluster import FAST
from tests.support.recording import START_MS, Host, numbered, order


class FailingOver:
    """A client whose first store answers only the first question."""

    def __init__(self, first, twin):
        self.client, self.network = self, SimpleNamespace(links=["a:b"])
        self.recorder = None
        self._next, self._twin = (
            SimpleNamespace(name=f"recorder.{number}", host=host, health=Health())
            for number, host in enumerate((first, twin))
        )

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


def test_a_first_page_is_not_taken_from_a_twin_on_the_word_of_another_store():
    orders = numbered(map(order, range(1, 6)))
    with closing(Host()) as first, closing(Host()) as twin:
        for host, held in (first, orders), (twin, orders[:-1]):
            host.send(*held)
            host.vouch(of=orders)
        store = FailingOver(first, twin)
        assert not lacking_links(store, Selection(), ["a:b"])
        with pytest.raises(NoStore, match=r"recorder\.1 may lack records of a:b"):
            next(pages(store, ListOrders(), OrdersAnswer))


def test_no_twin_vouches_for_the_pages_of_another_store(tmp_path):
    layout, orders = create_network(tmp_path, {("a", "b"): FAST}), numbered(map(order, range(1, 6)))
    with closing(Host()) as first, closing(Host()) as twin:
        for host, held in (first, orders[:-1]), (twin, orders):
            host.send(*held)
            host.vouch(of=orders)
        (page,) = pages(store := FailingOver(first, twin), ListOrders(), OrdersAnswer)
        assert len(page.rows) == 4 and "recorder.0" in doubts_about(Selection(), layout, store)[0]


def test_a_list_that_reaches_the_oldest_row_names_the_pruned_time():
    with closing(Host(max_bytes=1, now_s=START_MS // 1000 + 5400)) as host:
        host.send(order(1), order(3601))
        host.vouch()
        assert _pruning(host.ask(GetState()), Selection(), has_more=False) == []
        host.keep_house()
        (doubt,) = _pruning(state := host.ask(GetState()), Selection(), has_more=False)
    assert "before 2027-01-15T01:00:00Z" in doubt
    assert _pruning(state, Selection(), has_more=True) == []
