"""A ticket in doubt and a restored order are orders to look-ups, cancels, receivers and ageing."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.bills import bill
from entlink.link.tickets import issuer, tickets
from entlink.wire import client_messages as wire
from entlink.wire.queries import ListOrders, Party, Selection
from tests.support.raw_client import RawClient
from tests.support.tickets import (
    PEER,
    PROMPT,
    crash,
    end_at,
    look_up,
    notices,
    open_books,
    place,
    stall,
    with_a_book,
)
from tests.support.virtual import audited, link, recorded, run_to_end
from tests.virtual.test_tickets_in_doubt import (
    EITHER_END,
    ON_ONE_MACHINE,
    lose_the_holder,
    outcomes,
    served_from_memory,
)


def half_served(node, **options):
    cluster = with_a_book(node, **options)
    stall(cluster)
    order = place(cluster, node, replace(PROMPT, pairs=16, together=False))
    cluster.run_until(lambda: recorded(cluster, records.Stored, PEER[node], order))
    return cluster, order


def replace_receiver(cluster, end):
    cluster.reload(end, without=["app"])
    cluster.reload(end)


@EITHER_END
@pytest.mark.parametrize("served", [served_from_memory, half_served])
@pytest.mark.parametrize("loss", ["power_cut", "wipe"])
def test_a_namesake_of_the_receiver_learns_nothing(node, served, loss):
    cluster, order = served(node, timing=ON_ONE_MACHINE)
    cluster.inject("pause_app", f"{node}/app", for_s=3)
    cluster.inject("kill_app", f"{PEER[node]}/app", for_s=1000)
    crash(cluster, **{PEER[node]: loss})
    cluster.run(1)
    replace_receiver(cluster, PEER[node])
    newcomer = RawClient(cluster, PEER[node], "app")
    newcomer.send("accept", ref=1, senders=["*/*"], doubts=True)
    cluster.run(0.1)
    for state in "catching_up", "failed" if served is half_served else "fulfilled":
        assert look_up(cluster, node, order.name) == state
        found = newcomer.answer_to(newcomer.line("look_up", ref=2, order=order.name))
        assert found["state"] == "unknown"
        assert newcomer.answer_to(newcomer.line("cancel", ref=3, order=order.name))["code"]
        cluster.run(5)
    assert newcomer.of_type("doubt") == []


@EITHER_END
def test_a_namesake_of_the_receiver_gets_books_of_its_own(node):
    cluster = with_a_book(node)
    cluster.inject("kill_app", f"{PEER[node]}/app", for_s=1000)
    cluster.run(0.1)
    replace_receiver(cluster, PEER[node])
    newcomer = RawClient(cluster, PEER[node], "app")
    newcomer.send("accept", ref=1, senders=["*/*"], doubts=True)
    cluster.run(0.1)
    assert open_books(cluster, node) == []
    run_to_end(cluster, place(cluster, node))
    cluster.run(0.1)
    own_id = cluster.nodes[PEER[node]].config.applications["app"].id
    assert [book.receiver_id for end in "ab" for book in open_books(cluster, end)] == [own_id] * 2


@EITHER_END
@pytest.mark.parametrize("served", [served_from_memory, half_served])
def test_a_restored_order_is_its_receivers_and_no_namesake_of_the_original(node, served):
    cluster, order = served(node, stores=1)
    crash(cluster)
    cluster.run(5)
    for end in "ab":
        found = cluster.app(end).ask(wire.LookUp, order=order.name)
        assert found.state == order.outcome.state and found.opened in (0, order.opened)
    bill(cluster)
    own = cluster.recorders[0].ask(ListOrders(Selection(party=Party(PEER[node], "app", (0, 0)))))
    assert [row.outcome for row in own.rows if row.order == order.name] == [order.outcome.state]
    audited(cluster)


@EITHER_END
def test_a_cancel_of_a_ticket_in_doubt_is_done_at_once(node):
    cluster, order = served_from_memory(node, timing=ON_ONE_MACHINE)
    cluster.inject("pause_app", f"{node}/app", for_s=20)
    crash(cluster)
    cluster.run(1)
    for end in "ab":
        for who in "app", "operator":
            other = RawClient(cluster, end, who)
            answer = other.answer_to(other.line("cancel", ref=1, order=order.name))
            assert answer["type"] == "ok" and not answer.get("unknown")
    cluster.run(25)
    assert look_up(cluster, PEER[node], order.name) == "fulfilled"


@EITHER_END
@pytest.mark.parametrize("paused", ["a", "b", "ab"])
def test_a_pause_of_a_node_does_not_age_a_doubt(node, paused):
    cluster, order = served_from_memory(node, retention_s=15, timing=ON_ONE_MACHINE)
    cluster.inject("pause_app", f"{node}/app", for_s=45)
    crash(cluster)
    cluster.run(3)
    for end in paused:
        cluster.inject("pause", end, for_s=40)
    cluster.run(50)
    assert look_up(cluster, node, order.name) == "fulfilled"


@EITHER_END
@pytest.mark.parametrize("served", [served_from_memory, half_served])
def test_a_receiver_that_is_away_for_the_retention_time_hears_the_restored_outcome(node, served):
    cluster, order = served(node, retention_s=14, applications=("app", "other"))
    cluster.inject("pause_app", f"{PEER[node]}/app", for_s=150)
    crash(cluster)
    for _ in range(70):
        cluster.run(2)
        cluster.app(node, "other").order(PEER[node], PROMPT)
    assert look_up(cluster, node, order.name) == "unknown"
    cluster.run(15)
    assert outcomes(cluster, PEER[node], order) == outcomes(cluster, node, order)


@EITHER_END
def test_cleared_doubts_keep_no_client_from_new_books(node, monkeypatch):
    monkeypatch.setattr(issuer, "MAX_BOOKS_PER_LINK", 1)
    for module in issuer, tickets:
        monkeypatch.setattr(module, "MAX_DOUBTS_PER_LINK", 4, raising=False)
    cluster = with_a_book(node)
    for _ in range(6):
        crash(cluster)
        cluster.run(5)
        assert run_to_end(cluster, place(cluster, node)) == ["fulfilled"]
        cluster.run(0.1)
        assert len(open_books(cluster, node)) == 1
        assert len(end_at(cluster, node).book.shelf.all_doubts()) < 4
    assert len(notices(cluster)) == 6


@EITHER_END
def test_many_notices_come_a_few_at_a_time(node):
    cluster = with_a_book(node)
    for _ in range(29):
        client = cluster.app(node).second_client(lambda _: None)
        cluster.run(0.01)
        assert run_to_end(cluster, client.order(PEER[node], PROMPT, is_made_up=True))
    cluster.run(0.1)
    cluster.inject("kill_app", f"{PEER[node]}/app", for_s=3)
    crash(cluster)
    cluster.run(1)
    slow = RawClient(cluster, PEER[node], "app")
    slow.send("accept", ref=1, senders=["*/*"], doubts=True)
    cluster.run(0.1)
    assert 0 < len(slow.of_type("doubt")) < 10
    slow.close()
    cluster.run(5)
    assert len(notices(cluster)) == 30


@EITHER_END
@pytest.mark.parametrize("is_removed", [False, True])
def test_the_notice_waits_for_its_receiver_beyond_the_retention_time(node, is_removed):
    cluster, order = served_from_memory(node, retention_s=14, timing=ON_ONE_MACHINE)
    cluster.inject("pause_app", f"{PEER[node]}/app", for_s=60)
    crash(cluster)
    lose_the_holder(cluster, node)
    cluster.run(40)
    assert look_up(cluster, node, order.name) == "unknown"
    if is_removed:
        cluster.reload(PEER[node], without=["app"])
    cluster.run(30)
    assert [order.name in notice.orders for notice in notices(cluster)] == [True] * (not is_removed)
    assert [end_at(cluster, end).book.shelf.doubts for end in "ab"] == [{}, {}]


def recalibrate_from_one_qubit(cluster):
    for qubits in 1, 20:
        cluster.recalibrate(link(success_prob=2e-3, qubits=qubits, emitters=qubits))
        cluster.run(2)


def restart_while_removed(cluster):
    for end in "ab":
        cluster.reload(end, without=["a:b"])
    crash(cluster)
    cluster.run(2)
    for end in "ab":
        cluster.reload(end)
    cluster.run(2)


def crash_after_a_set(cluster, node):
    """Returns whether the set was served from memory, in which case it must be restored."""
    for _ in range(2):
        assert run_to_end(cluster, place(cluster, node)) == ["fulfilled"]
        cluster.run(0.1)
    stall(cluster)
    order = place(cluster, node)
    cluster.run(0.2)
    was_served = outcomes(cluster, node, order) == [("fulfilled", None)]
    crash(cluster)
    cluster.run(5)
    if was_served:
        assert outcomes(cluster, PEER[node], order) == [("fulfilled", None)]
        assert {row.order: row.outcome for row in bill(cluster).orders}[order.name] == "fulfilled"
    return was_served


@EITHER_END
@pytest.mark.parametrize("gain_qubits", [recalibrate_from_one_qubit, restart_while_removed])
def test_a_set_is_restored_on_a_link_that_has_gained_qubits(node, gain_qubits):
    cluster = with_a_book(node, stores=1)
    gain_qubits(cluster)
    assert crash_after_a_set(cluster, node)


@EITHER_END
def test_a_set_that_its_book_could_not_restore_waits_for_the_disks(node, monkeypatch):
    book = issuer.TicketBook
    monkeypatch.setattr(issuer, "TicketBook", lambda *fields: replace(book(*fields), qubits=1))
    assert not crash_after_a_set(with_a_book(node, stores=1), node)
