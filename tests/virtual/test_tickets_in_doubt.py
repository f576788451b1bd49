"""What becomes of the tickets of open books when both ends crash."""

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Timing
from entlink.model.tickets import BOOK_TICKETS
from entlink.wire import client_messages as wire
from tests.support.bills import agreed
from tests.support.disks import copy_disks, restart
from tests.support.raw_client import RawClient
from tests.support.tickets import (
    PEER,
    PROMPT,
    crash,
    end_at,
    look_up,
    notices,
    place,
    stall,
    ticket_after,
    with_a_book,
)
from tests.support.virtual import audited, link, recorded, run_to_end

EITHER_END = pytest.mark.parametrize("node", "ab")
ON_ONE_MACHINE = Timing(lifelines=True)


def served_from_memory(node, **options):
    cluster = with_a_book(node, **options)
    cluster.run(5)
    stall(cluster)
    order = place(cluster, node)
    assert run_to_end(cluster, order) == ["fulfilled"]
    return cluster, order


def lose_the_holder(cluster, node):
    cluster.app(node).habits = Habits(resumes=False)
    cluster.inject("kill_app", f"{node}/app", for_s=0.01)


def outcomes(cluster, node, order):
    return [(each.state, each.reason) for each in recorded(cluster, records.Outcome, node, order)]


@EITHER_END
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("faults", [("power_cut",) * 2, ("kill",) * 2, ("wipe", "kill")])
def test_a_holder_restores_its_order(node, faults, workers):
    cluster, order = served_from_memory(node, stores=1, timing=Timing(workers=workers))
    crash(cluster, *faults)
    cluster.run(5)
    for end in "ab":
        assert look_up(cluster, end, order.name) == "fulfilled"
        assert look_up(cluster, end, ticket_after(order)) == "unknown"
    assert outcomes(cluster, PEER[node], order) == [("fulfilled", None)]
    (notice,) = notices(cluster)
    assert notice.node == PEER[node] and order.name in notice.orders
    assert len(notice.orders) == (BOOK_TICKETS - 1 if "power_cut" in faults else 1)
    assert run_to_end(cluster, place(cluster, node)) == ["fulfilled"]
    cluster.run(3)
    assert [row.outcome for row in agreed(cluster, "incomplete").orders] == ["fulfilled"] * 4
    audited(cluster)


@EITHER_END
def test_an_order_that_was_under_way_is_restored_as_failed_with_its_pairs_in_doubt(node):
    cluster = with_a_book(node)
    stall(cluster)
    order = place(cluster, node, replace(PROMPT, pairs=16, together=False))
    cluster.run_until(lambda: recorded(cluster, records.Stored, PEER[node], order))
    crash(cluster)
    cluster.run(5)
    assert [outcomes(cluster, end, order) for end in "ab"] == [[("failed", "history_lost")]] * 2
    assert look_up(cluster, node, order.name) == "failed"
    audited(cluster)


def served_only_to_the_receiver():
    cluster = with_a_book("a")
    stall(cluster)
    order = place(cluster, "a")
    cluster.run_until(lambda: order.name in end_at(cluster, "b").book.open)
    cluster.inject("pause", "a", for_s=0.02)
    cluster.run(0.01)
    assert recorded(cluster, records.Stored, "b", order)
    assert not recorded(cluster, records.Acknowledged, "a", order)
    return cluster, order


def test_a_holder_that_never_got_its_answer_hears_of_the_pairs_that_it_lost():
    cluster, _ = served_only_to_the_receiver()
    crash(cluster)
    cluster.run(5)
    audited(cluster)


def test_the_receiver_hears_of_its_void_although_the_verdict_is_only_handed_in():
    cluster, order = served_only_to_the_receiver()
    crash(cluster)
    lose_the_holder(cluster, "a")
    cluster.run(0.5)
    holder = order.name.split("/")[2].split("~")[0]
    about = {"order": order.name, "peer": "b", "terms": to_builtins(PROMPT), "placed": 1}
    RawClient(cluster, "a", "app").send("verdict", **about, outcome="failed", client=holder)
    cluster.run(5)
    assert outcomes(cluster, "b", order) == [("failed", "history_lost")]
    assert recorded(cluster, records.Void, "b", order)


def test_killing_both_ends_of_an_idle_link_leaves_no_doubt_and_no_gap():
    cluster = with_a_book("b", stores=1)
    refused, last = place(cluster, "b", replace(PROMPT, pairs=21)), place(cluster, "b")
    cluster.run(5)
    assert refused.declined and last.outcome.fulfilled
    crash(cluster, "kill", "kill")
    cluster.run(5)
    assert notices(cluster) == []
    agreed(cluster, "presumed")


@EITHER_END
@pytest.mark.parametrize(("timing", "waits_s"), [(ON_ONE_MACHINE, 3), (Timing(), 60)])
def test_a_lost_holders_tickets_are_unconfirmed_once_it_has_been_waited_for(node, timing, waits_s):
    cluster, order = served_from_memory(node, stores=1, timing=timing)
    crash(cluster)
    lose_the_holder(cluster, node)
    names = [(end, name) for end in "ab" for name in (order.name, ticket_after(order))]
    cluster.run(waits_s - 0.5)
    assert {look_up(cluster, *each) for each in names} == {"catching_up"}
    assert outcomes(cluster, PEER[node], order) == []
    cluster.run(4)
    assert {look_up(cluster, *each) for each in names} == {"in_doubt"}
    assert outcomes(cluster, PEER[node], order) == [("unconfirmed", "in_doubt")]
    found = bill(cluster)
    assert len(found.orders) == 2 and found.links["a:b"].gaps
    audited(cluster)


@EITHER_END
@pytest.mark.parametrize("is_cleared", [False, True])
def test_it_never_makes_a_second_order(node, is_cleared):
    cluster, order = served_from_memory(node)
    crash(cluster)
    holder, id = cluster.app(node), order.name.rpartition("/")[2]
    lose_the_holder(cluster, node)
    cluster.run(1)
    twin = holder.second_client(lambda _: None, client_id=id.partition("~")[0])
    cluster.run(0.1)
    if is_cleared:
        assert isinstance(twin.ask(wire.Retire, peer=PEER[node], lane=1, last=2), wire.Ok)
    assert run_to_end(cluster, twin.order(PEER[node], PROMPT, id=id)) != ["fulfilled"]
    assert len(recorded(cluster, records.Stored, PEER[node], order)) == 1


def test_no_other_link_takes_a_ticket_in_doubt():
    cluster, order = served_from_memory("a", others=[link("a", "c")])
    crash(cluster)
    lose_the_holder(cluster, "a")
    cluster.run(1)
    id = order.name.rpartition("/")[2]
    twin = cluster.app("a").second_client(lambda _: None, client_id=id.partition("~")[0])
    cluster.run(0.1)
    run_to_end(cluster, again := twin.order("c", PROMPT, id=id))
    assert again.declined and again.declined.reason == "id_in_use"


@EITHER_END
def test_only_its_own_parties_hear_of_a_doubt_or_can_clear_it(node):
    cluster, order = served_from_memory(node, applications=("app", "other"), timing=ON_ONE_MACHINE)
    crash(cluster)
    lose_the_holder(cluster, node)
    cluster.run(7)
    assert isinstance(cluster.app(node).ask(wire.Retire, peer=PEER[node], lane=1, last=1), wire.Ok)
    for end in "ab":
        assert cluster.app(end, "other").ask(wire.LookUp, order=order.name).state == "unknown"
        assert cluster.app(end).ask(wire.LookUp, order=order.name).reason == "in_doubt"


@EITHER_END
def test_the_notice_waits_for_a_receiver_and_comes_once(node):
    cluster, _ = served_from_memory(node)
    crash(cluster)
    cluster.inject("kill_app", f"{PEER[node]}/app", for_s=20)
    cluster.run(25)
    assert len(notices(cluster)) == 1
    cluster.inject("kill_app", f"{PEER[node]}/app", for_s=0.1)
    crash(cluster)
    cluster.run(10)
    assert len(notices(cluster)) == 1


@EITHER_END
@pytest.mark.parametrize(("doubts", "reason"), [(True, "in_doubt"), (False, None)])
def test_a_receiver_that_knows_nothing_of_tickets_meets_no_new_reason(node, doubts, reason):
    cluster, order = served_from_memory(node, timing=ON_ONE_MACHINE)
    crash(cluster)
    lose_the_holder(cluster, node)
    cluster.run(5)
    receiver = RawClient(cluster, PEER[node], "app")
    receiver.send("accept", ref=1, senders=["*/*"], doubts=doubts)
    receiver.send("resume", order=order.name, peer=node, through=PROMPT.pairs)
    receiver.send("look_up", ref=2, order=order.name)
    cluster.run(1)
    said = [(each["state"], each.get("reason")) for each in receiver.of_type("status")]
    assert said == [("unconfirmed", reason)] * 2


def test_a_doubt_lasts_for_the_retention_time():
    cluster, order = served_from_memory("b", retention_s=30, timing=ON_ONE_MACHINE)
    crash(cluster)
    lose_the_holder(cluster, "b")
    cluster.run(29)
    assert look_up(cluster, "b", order.name) == "in_doubt"
    cluster.run(6)
    assert [end_at(cluster, end).book.shelf.doubts for end in "ab"] == [{}, {}]


@EITHER_END
def test_an_end_whose_peer_has_left_the_network_restores_alone(node):
    cluster, order = served_from_memory(node)
    cluster.inject("pause_app", f"{node}/app", for_s=2)
    crash(cluster)
    cluster.inject("unlink", f"{node}>{PEER[node]}", for_s=10, value=1)
    cluster.run(1.5)
    assert look_up(cluster, node, order.name) == "catching_up"
    cluster.run(3)
    assert look_up(cluster, node, order.name) == "fulfilled"
    cluster.run(10)
    assert look_up(cluster, PEER[node], order.name) == "fulfilled"
    assert look_up(cluster, PEER[node], ticket_after(order)) == "unknown"


@EITHER_END
def test_a_former_host_that_returns_with_the_order_does_not_get_it_billed_twice(node):
    cluster = with_a_book(node, stores=1)
    cluster.run(5)
    cluster.nodes[PEER[node]].slow_syncs_ns.append(10**11)
    cluster.nodes[PEER[node]].disk.full = True
    order = place(cluster, node)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.01)
    cluster.inject("power_cut", PEER[node], for_s=0.01)
    cluster.inject("move", node, for_s=0.01)
    cluster.nodes[PEER[node]].slow_syncs_ns.clear()
    cluster.nodes[PEER[node]].disk.full = False
    cluster.run(5)
    assert end_at(cluster, node).book.find(order.name).record.is_restored
    cluster.inject("move_back", node, for_s=0.01)
    cluster.run(10)
    rows = [row for row in bill(cluster).orders if row.order == order.name and row.billed]
    assert [row.outcome for row in rows] == ["fulfilled"]
    audited(cluster)


@EITHER_END
def test_a_liar_restores_only_its_own_tickets_in_doubt_and_each_only_once(node):
    def say(who, name, outcome="fulfilled", reason=None, **changes):
        said = to_builtins(replace(PROMPT, **changes))
        who.send("verdict", order=name, peer=PEER[node], outcome=outcome, reason=reason, terms=said)
        cluster.run(0.1)
        return look_up(cluster, PEER[node], name)

    cluster, order = served_from_memory(node, stores=1, timing=ON_ONE_MACHINE)
    crash(cluster)
    lose_the_holder(cluster, node)
    cluster.run(7)
    liar = RawClient(cluster, node, "app", order.name.rpartition("/")[2].partition("~")[0])
    assert say(RawClient(cluster, node, "app"), order.name) == "in_doubt"
    assert say(liar, ticket_after(order, -1), "failed", "deadline") == "fulfilled"
    assert say(liar, ticket_after(order, BOOK_TICKETS)) == "unknown"
    for changes in (
        {"pairs": 257, "together": False},
        {"pairs": 21},
        {"mode": "measure"},
        {"deadline_ms": 1001},
    ):
        assert say(liar, order.name, **changes) == "in_doubt"
    assert say(liar, order.name, "failed", "in_doubt") == say(liar, order.name) == "failed"
    largest = {"pairs": 256, "together": False}
    for count, changes in enumerate((largest, {"fresh": True}, {"use_within_ms": 1}), 1):
        assert say(liar, ticket_after(order, count), **changes) == "fulfilled"
    cluster.run(40)
    assert len(bill(cluster).orders) == 6
    assert not any(end_at(cluster, end).book.open for end in "ab")


@EITHER_END
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("loss", ["wipe", "power_cut"])
def test_a_lane_is_retired_when_its_link_returns_after_the_retention_time(node, loss, workers):
    cluster = with_a_book(node, retention_s=5, timing=Timing(workers=workers))
    last = place(cluster, node)
    assert run_to_end(cluster, last) == ["fulfilled"]
    cluster.run(0.1)
    cluster.inject("power_cut", PEER[node], for_s=30)
    cluster.inject(loss, node, for_s=0.5)
    cluster.inject("unlink", f"{node}>{PEER[node]}", for_s=30, value=1)
    cluster.run(32)
    assert {look_up(cluster, end, ticket_after(last)) for end in "ab"} == {"unknown"}
    assert not cluster.app(node).session.lanes.old


@EITHER_END
def test_a_billed_ticket_that_two_old_disks_lack_is_never_called_in_doubt(node):
    cluster = with_a_book(node, stores=1)
    cluster.run(5)
    disks, order = copy_disks(cluster), place(cluster, node)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(6)
    cluster.inject("kill", node, for_s=0.1)
    cluster.run(3)
    assert not cluster.app(node).session.lanes.old
    restart(cluster, disks)
    cluster.recorders[0].pause()
    cluster.run(70)
    assert {look_up(cluster, end, order.name) for end in "ab"} == {"catching_up"}
    cluster.recorders[0].resume()
    cluster.run(30)
    assert {look_up(cluster, end, order.name) for end in "ab"} == {"fulfilled"}
    assert [row.billed for row in bill(cluster).orders if row.order == order.name] == [True]
    audited(cluster)


@EITHER_END
@pytest.mark.parametrize("was_billed", [False, True], ids=["a power cut", "two old disks"])
def test_the_same_two_disks_give_the_same_notice_and_it_voids_no_pair(node, was_billed):
    """In one run a listed ticket is billed. In the other, its receiver must hear of its pairs."""
    cluster = with_a_book(node, stores=1)
    cluster.run(5)
    disks, order = copy_disks(cluster), place(cluster, node)
    if was_billed:
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(6)
    lose_the_holder(cluster, node)
    crash(cluster)
    restart(cluster, disks)
    cluster.run(70)
    assert [order.name in notice.orders for notice in notices(cluster)] == [True]
    assert not recorded(cluster, records.Void, PEER[node], order)
    billed = [row.order for row in bill(cluster).orders if row.billed]
    assert billed.count(order.name) == was_billed
    audited(cluster)


def test_a_verdict_that_an_old_disk_hears_alone_outlasts_the_expiry_of_earlier_orders():
    cluster = with_a_book("a", retention_s=5)
    cluster.run(100)
    assert end_at(cluster, "a").book.marks.forgotten_through
    run_to_end(cluster, place(cluster, "a"))
    cluster.run(0.1)
    cluster.inject("kill_station", "a:b", for_s=1)
    disks, order = copy_disks(cluster), place(cluster, "a")
    cluster.run_until(lambda: recorded(cluster, records.Acknowledged, "a", order))
    cluster.app("a").order("b", PROMPT)  # Its sync takes the other order to both disks.
    cluster.run(0.01)
    cluster.inject("kill", "b", for_s=130)
    cluster.inject("unlink", "a>b", for_s=130, value=1)
    cluster.run(0.1)
    assert order.outcome.state == "failed"
    restart(cluster, {"a": disks["a"]})
    cluster.run(131)
    assert {look_up(cluster, end, order.name) for end in "ab"} == {"failed"}
