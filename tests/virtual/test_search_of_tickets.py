"""The draw of double crashes passes, and finds each way of using tickets that is planted here."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import sweep
from entlink.lab.virtual.search.tickets import wrong_bills
from entlink.link.history.replica import Replica
from entlink.node.api.ordering import Ordering
from entlink.node.connection import ClientConnection
from entlink.node.links import NodeLinks
from entlink.wire import client_messages as wire
from tests.support.broken_books import DEFECTS
from tests.support.defects import wrap
from tests.support.virtual import ONE_PAIR, link
from tests.virtual import test_ticket_books as books
from tests.virtual import test_tickets_in_doubt as in_doubt

SEEDS = 30
RARE = {
    "1: any link takes the ID": (in_doubt.test_no_other_link_takes_a_ticket_in_doubt,),
    "2: a book is used before it is safe": (books.test_a_book_waits_for_both_disks, "a"),
    "7: a move leaves books open": (books.test_a_planned_move_leaves_no_doubt, "a", "b"),
    "8: a ticket in doubt is admitted": (in_doubt.test_it_never_makes_a_second_order, "b", False),
    "12: a doubt is no gap": (in_doubt.test_a_holder_restores_its_order, "a", ("kill",) * 2, 1),
}


def kinds_found(split=False):
    return (f.kind for result in sweep(range(SEEDS), 1, "tickets", split) for f in result.failures)


def test_no_seed_breaks_a_promise_and_many_orders_meet_a_crash():
    results = list(sweep(range(SEEDS), 1, "tickets"))
    assert [result for result in results if result.failures] == []
    for kind in "orders fulfilled", "orders unanswered: node_unreachable", "faults: planned":
        assert sum(result.tally.get(kind, 0) for result in results) >= SEEDS / 4


def test_it_finds_orders_that_are_acknowledged_from_memory_with_no_book(monkeypatch):
    def next_safe(replica):
        for facts in replica._own, replica._received:
            facts.here = facts.there = facts.count
        return usual(replica)

    def append_lazily(replica, fact, *rest):
        return watch(replica, fact, *rest) and type(fact).__name__ == "Epoch"

    usual, watch = Replica.next_safe, Replica._watch
    monkeypatch.setattr(Replica, "next_safe", next_safe)
    monkeypatch.setattr(Replica, "_watch", append_lazily)
    wrap(monkeypatch, Replica, "_write_later", lambda write, me, order, _: write(me, order, False))
    assert "not_restored" in kinds_found()


def test_it_finds_a_node_that_takes_a_clients_word_that_an_id_is_new(monkeypatch):
    def place(ordering, *arguments):
        with monkeypatch.context() as patch:
            patch.setattr(NodeLinks, "of_order", lambda *_: None)
            patch.setattr("entlink.node.api.ordering._may_make_up", lambda *_: True)
            usual(ordering, *arguments)

    usual = Ordering.place
    monkeypatch.setattr(Ordering, "place", place)
    assert "second_order" in kinds_found()


@pytest.mark.parametrize("defect", sorted(DEFECTS.keys() - RARE.keys()))
def test_it_finds_each_broken_rule(monkeypatch, defect):
    DEFECTS[defect](monkeypatch)
    kinds = (f.kind for result in sweep(range(400), 1, "tickets") for f in result.failures)
    assert not next(kinds).startswith("crash")


@pytest.mark.parametrize("defect", RARE)
def test_a_test_of_its_own_finds_each_that_the_search_seldom_meets(monkeypatch, defect):
    DEFECTS[defect](monkeypatch)
    test, *arguments = RARE[defect]
    with pytest.raises(AssertionError):
        test(*arguments)


@pytest.mark.parametrize(
    ("state", "kind"),
    [
        ("unconfirmed", "needless_doubt"),
        ("unconfirmed", "not_restored"),
        ("failed", "unknown_order"),
    ],
)
def test_it_finds_a_node_that_gives_unused_tickets_an_outcome(monkeypatch, state, kind):
    def send(connection, message):
        if isinstance(message, wire.Status) and message.state == "unknown":
            message = replace(message, state=state)
        usual(connection, message)

    usual = ClientConnection.send
    monkeypatch.setattr(ClientConnection, "send", send)
    assert kind in kinds_found()


@pytest.fixture(scope="module")
def billed():
    """The history and the bill of one order with a made-up ID, and the second of its admission."""
    cluster = Cluster([link()], ["app"], seed=1, stores=1)
    cluster.run(5)
    name = cluster.app("a").order("b", replace(ONE_PAIR, deadline_ms=500), is_made_up=True).name
    cluster.run(5)
    found = bill(cluster)
    assert [(row.order, row.outcome) for row in found.orders] == [(name, "fulfilled")]
    return cluster.history, found, found.orders[0].admitted_ms // 1000


def kinds_of(history, found):
    return {kind for kind, _ in wrong_bills(history, found, has_true_times=True)}


def test_an_unused_ticket_has_no_row(billed):
    history, found, _ = billed
    assert kinds_of(history, found) == set()
    forged = replace(found.orders[0], order=f"{found.orders[0].order}0")
    assert kinds_of(history, found._replace(orders=[forged])) == {"unused_ticket_billed"}


@pytest.mark.parametrize(
    ("has_row", "gap_s", "kinds"),
    [
        (False, (0, 1), set()),
        (True, (0, 1), {"billed_in_doubt"}),
        (False, (2, 9), {"unnamed_gap"}),
        (False, (-9, 0), {"unnamed_gap"}),
    ],
)
def test_a_ticket_in_doubt_has_a_gap_and_no_row(billed, has_row, gap_s, kinds):
    history, found, at_s = billed
    doubt = records.LookedUp(0, "a", "app", found.orders[0].order, 0, "unconfirmed", "in_doubt")
    known = replace(found.links["a:b"], gaps=[tuple(at_s + each for each in gap_s)])
    forged = found._replace(links={"a:b": known}, orders=found.orders * has_row)
    assert kinds_of([*history, doubt], forged) == kinds


@pytest.mark.parametrize("lacks", [None, "old disks", "an earlier loss", "presumed", "gaps"])
def test_a_ticket_that_old_disks_took_before_its_doubt_is_presumed_and_has_a_later_gap(
    billed, lacks
):
    history, found, at_s = billed
    answers = [("unknown", None)] * (lacks != "an earlier loss") + [("unconfirmed", "in_doubt")]
    told = [records.LookedUp(0, "a", "app", found.orders[0].order, 0, *each) for each in answers]
    times = {"presumed": [(at_s, at_s + 2)], "gaps": [(at_s + 2, at_s + 3)]}
    known = replace(found.links["a:b"], **{k: v * (k != lacks) for k, v in times.items()})
    forged = found._replace(links={"a:b": known}, orders=[])
    lost_disks = ["a:b"] * (lacks != "old disks")
    wrong = wrong_bills([*history, *told], forged, lost_disks, has_true_times=True)
    assert [kind for kind, _ in wrong] == ["unnamed_gap"] * bool(lacks)
