"""When a link opens and closes ticket books, and that no planned work leaves one in doubt."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.injector import MOVES
from entlink.lab.virtual.timing import Timing
from entlink.link.tickets import issuer
from entlink.link.tickets.notes import TicketNotes
from entlink.model.tickets import BOOK_TICKETS, TICKET_PAIRS
from entlink.model.time import MS
from entlink.policy.margins import GRANT_PAIRS
from entlink.wire.records import TicketBook
from tests.support.ledgers import checkpoint
from tests.support.tickets import (
    PEER,
    PROMPT,
    crash,
    end_at,
    look_up,
    notices,
    open_books,
    place,
    ticket_after,
    with_a_book,
)
from tests.support.virtual import audited, run_to_end

EITHER_END = pytest.mark.parametrize("node", "ab")


def had_ticket(cluster, order):
    assert run_to_end(cluster, order) == ["fulfilled"]
    return end_at(cluster, "a").book.find(order.name).record.book > 0


def test_a_ticket_has_room_for_any_first_grant():
    assert TICKET_PAIRS >= GRANT_PAIRS


@EITHER_END
def test_a_rare_client_keeps_its_book(node):
    cluster = with_a_book(node)
    books = open_books(cluster, "a")
    for pause_s in 3, 10, 300:
        cluster.run(pause_s)
        assert had_ticket(cluster, place(cluster, node))
    assert open_books(cluster, "a") == open_books(cluster, "b") == books != []


@pytest.mark.parametrize("used", [BOOK_TICKETS // 2 - 1, BOOK_TICKETS - 10])
def test_a_lane_outlasts_a_stall_of_300_ms_at_500_orders_a_second(used):
    cluster, orders = with_a_book("b"), []
    for number in range(used + 400):
        if number == used:
            cluster.inject("disk_slow", "a", for_s=0.001, value=300)
            cluster.inject("disk_slow", "b", for_s=0.3, value=300)
        orders.append(place(cluster, "b", replace(PROMPT, pairs=1)))
        cluster.run(0.002)
    assert all(had_ticket(cluster, order) for order in orders)
    assert len(open_books(cluster, "a")) <= 2
    audited(cluster)


@EITHER_END
def test_a_book_is_closed_before_its_orders_can_expire(node):
    cluster = with_a_book(node, retention_s=20)
    cluster.run(12)
    assert open_books(cluster, "a") == open_books(cluster, "b") == []
    assert [had_ticket(cluster, place(cluster, node)) for _ in range(2)] == [False, True]


@EITHER_END
def test_a_client_that_leaves_has_its_books_closed(node):
    cluster = with_a_book(node)
    cluster.inject("kill_app", f"{node}/app", for_s=0.1)
    cluster.run(0.1)
    crash(cluster)
    cluster.run(5)
    assert notices(cluster) == []


def test_a_lane_past_the_bound_takes_the_ordinary_path(monkeypatch):
    monkeypatch.setattr(issuer, "MAX_BOOKS_PER_APPLICATION", 1)
    cluster = with_a_book("a")
    second = cluster.app("a").second_client(lambda _: None)
    cluster.run(0.1)
    for _ in range(3):
        assert not had_ticket(cluster, second.order("b", PROMPT, is_made_up=True))
    assert [had_ticket(cluster, place(cluster, node)) for node in "abb"] == [True, False, True]


def test_the_operator_can_turn_tickets_off_and_on():
    cluster = with_a_book("b")
    for is_on in False, True:
        for node in cluster.nodes.values():
            node.reload(replace(node.config, tickets=is_on))
        cluster.run(0.1)
        assert open_books(cluster, "b") == []
        assert [had_ticket(cluster, place(cluster, "b")) for _ in range(2)] == [False, is_on]


@EITHER_END
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize(
    "faults", [("restart", "restart"), ("restart", "power_cut"), ("power_cut", "restart")]
)
def test_one_clean_stop_leaves_no_doubt(node, faults, workers):
    cluster = with_a_book(node, timing=Timing(workers=workers))
    for each in cluster.nodes.values():
        each.slow_syncs_ns.append(100 * MS)
    run_to_end(cluster, order := place(cluster, node))
    cluster.inject("pause_app", f"{node}/app", for_s=8)
    crash(cluster, *faults)
    for each in cluster.nodes.values():
        each.reboot()
    cluster.run(5)
    assert [look_up(cluster, end, ticket_after(order)) for end in "ab"] == ["unknown"] * 2
    assert look_up(cluster, node, order.name) != "unknown" and notices(cluster) == []


@EITHER_END
def test_an_end_that_has_caught_up_with_a_survivor_can_crash_with_it(node):
    cluster = with_a_book("a")
    cluster.inject("wipe", node, for_s=0.01)
    cluster.run(1)
    crash(cluster)
    cluster.run(5)
    assert notices(cluster) == []


@EITHER_END
@pytest.mark.parametrize("moved", "ab")
def test_a_planned_move_leaves_no_doubt(node, moved):
    cluster = with_a_book(node)
    for each in cluster.nodes.values():
        each.slow_syncs_ns.append(200 * MS)
    old = cluster.nodes[moved]
    cluster.inject("drain", moved, for_s=2, value=MOVES)
    cluster.run_until(lambda: cluster.nodes[moved] is not old)
    cluster.inject("power_cut", PEER[moved], for_s=0.01)
    cluster.run(10)
    assert notices(cluster) == []
    assert run_to_end(cluster, place(cluster, node, replace(PROMPT, deadline_ms=5000))) == [
        "fulfilled"
    ]


@EITHER_END
def test_a_book_waits_for_both_disks(node):
    cluster = with_a_book(node)
    cluster.inject("disk_slow", "b", for_s=1, value=100)
    orders = []
    for _ in range(3):
        orders.append(place(cluster, PEER[node]))
        cluster.run(0.01)
    assert not any(had_ticket(cluster, order) for order in orders)


def test_a_checkpoint_keeps_open_books_doubts_and_closings():
    def shelves_after_a_restart():
        for node in "ab":
            checkpoint(cluster, node)
        crash(cluster)
        cluster.run(1)
        return [vars(end_at(cluster, node).book.shelf) for node in "ab"]

    cluster = with_a_book("a")
    cluster.inject("pause_app", "*", for_s=100)
    first, second = shelves_after_a_restart(), shelves_after_a_restart()
    assert first[0] == first[1] and first[0]["doubts"] == second[0]["doubts"] != {}


def test_a_note_only_grows_and_says_nothing_once_displaced():
    book = TicketBook(1, "a/x/c~b~1", 2, 514, 0, "", "x", 1, 12345, 1)
    notes, other = TicketNotes([0] * 8), replace(book, number=5)
    assert notes.read(book, True) is None
    notes.begin(book, True)
    for count in 3, BOOK_TICKETS, 2:
        notes.take(count, book, True)
    assert (notes.read(book, True), notes.read(book, False)) == ((BOOK_TICKETS, 2), None)
    notes.begin(other, True)
    notes.take(1, book, True)
    assert (notes.read(book, True), notes.read(other, True)) == (None, (0, 0))
