"""The retention time takes nothing from a client that lives, and leaves no pair at one end only."""

import pytest
from msgspec.structs import replace

from entlink.client import events
from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search import checks
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.timing import Timing
from entlink.link.history import untold
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from entlink.wire.records import Notes, Record, Seat, Ticket
from tests.support.backlogs import unread_order
from tests.support.disks import ENDS, acknowledged
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, audited, delivered, key, link, recorded, run_to_end

FORGOTTEN_S = 200
"""By then a node has dropped an order that it filed."""


def forgetful(*, lifelines=True):
    return Cluster([link()], seed=1, retention_s=10, timing=Timing(lifelines=lifelines))


def kept(cluster, node):
    return list(cluster.nodes[node].node.links.get("a:b").end.book.untold)


def failed_unread(cluster, requester, receiver, sleeper, ordered, for_s):
    """An order whose pairs one application has, while the other is paused."""
    order = acknowledged(cluster, requester, receiver, ordered)
    cluster.inject("pause_app", sleeper, for_s=for_s)
    cluster.run(5)
    assert delivered(cluster, other(sleeper), order) and not delivered(cluster, sleeper, order)
    return order


def other(node):
    return "b" if node == "a" else "a"


def die_for_good(cluster, node):
    cluster.app(node).habits = Habits(resumes=False)
    cluster.inject("kill_app", node, for_s=10_000)


def voided(cluster, node, order, *, surely=False):
    """For each pair that the node's application has: whether it is void, or `surely` so."""
    runs = recorded(cluster, records.Void, node, order)
    runs = [run for run in runs if not (surely and run.in_doubt)]
    pairs = (pair for pair, *_ in delivered(cluster, node, order))
    return {any(run.first_pair <= pair <= run.last_pair for run in runs) for pair in pairs}


@ENDS
@pytest.mark.parametrize("sleeper", "ab")
@pytest.mark.parametrize("dies_after_s", [0, 2 * FORGOTTEN_S])
@pytest.mark.parametrize("ordered", [key(400, 3000), Terms("keep", 4, 0.9, 1000)])
def test_pairs_that_an_application_never_saves_are_void_in_the_end(
    requester, receiver, sleeper, dies_after_s, ordered
):
    cluster = forgetful(lifelines=False)
    order = failed_unread(cluster, requester, receiver, sleeper, ordered, 10_000)
    cluster.run(dies_after_s)
    die_for_good(cluster, sleeper)
    cluster.run(45)
    assert voided(cluster, other(sleeper), order) == {True}
    assert not any(node.node.links.get("a:b").end.book.open for node in cluster.nodes.values())


@ENDS
@pytest.mark.parametrize("sleeper", "ab")
@pytest.mark.parametrize("restarts", ["", "a", "b", "*"])
def test_one_that_is_only_paused_gets_them_however_late(requester, receiver, sleeper, restarts):
    cluster = forgetful()
    order = failed_unread(cluster, requester, receiver, sleeper, key(400, 3000), 2 * FORGOTTEN_S)
    if restarts:
        cluster.inject("kill", restarts, for_s=0.1)
    cluster.run(2 * FORGOTTEN_S)
    assert delivered(cluster, "a", order) == delivered(cluster, "b", order)
    assert not recorded(cluster, records.Void)
    audited(cluster)


def test_one_that_runs_and_does_not_read_can_no_longer_take_them():
    cluster = forgetful()
    reader = cluster.app("b")
    seen, handle = reader.watch(), reader.player.handle
    reader.player.handle = lambda event: type(event) is events.PairsReady or handle(event)
    order = acknowledged(cluster, "a", "b", key(400, 3000))
    cluster.run(50)
    assert voided(cluster, "a", order) == {True}
    blocks = [event.block for event in seen if type(event) is events.PairsReported]
    assert all(block.lost for block in blocks) and sum(map(len, blocks)) == 400


def unheard(cluster, requester, receiver):
    """A fulfilled order, whose receiver has its pair and then loses its connection."""
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    cluster.run_until(lambda: order.outcome)
    cluster.inject("disconnect", receiver, for_s=0.001)
    cluster.inject("pause_app", receiver, for_s=2 * FORGOTTEN_S)
    cluster.run(FORGOTTEN_S)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state == "unknown"
    assert not recorded(cluster, records.Outcome, receiver, order)
    return order


@ENDS
@pytest.mark.parametrize("fault", ["", "kill", "power_cut"])
@pytest.mark.parametrize("lifelines", [False, True])
def test_a_receiver_learns_the_outcome_after_any_time(requester, receiver, fault, lifelines):
    cluster = forgetful(lifelines=lifelines)
    order = unheard(cluster, requester, receiver)
    if fault:
        cluster.inject(fault, "*", for_s=0.1)
    cluster.run(FORGOTTEN_S + 70)
    assert [told.state for told in recorded(cluster, records.Outcome, order=order)] == [
        "fulfilled"
    ] * 2
    assert not kept(cluster, receiver)
    audited(cluster)


@ENDS
@pytest.mark.parametrize("ordered", [key(15, 2000), Terms("keep", 4, 0.9, 1000)])
@pytest.mark.parametrize("away_s", [50, FORGOTTEN_S])
@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_receiver_that_missed_the_offer_is_told_of_the_pairs(
    requester, receiver, ordered, away_s, restarts, workers
):
    cluster = Cluster([link()], seed=1, retention_s=10, timing=Timing(workers=workers))
    seen = cluster.app(receiver).watch()
    cluster.inject("disconnect", receiver, for_s=3)
    cluster.inject("pause_app", receiver, for_s=away_s)
    order = cluster.app(requester).order(receiver, ordered)
    cluster.run(away_s - 1)
    assert voided(cluster, requester, order) == {True}
    if restarts:
        cluster.inject("kill", receiver, for_s=0.1)
    cluster.run(80)
    (offered,) = (event.order for event in seen if type(event) is events.OrderIncoming)
    assert (offered.outcome.state, offered.stream.reported) == ("failed", ordered.pairs)
    assert workers > 1 or not kept(cluster, receiver)
    assert not delivered(cluster, receiver, order)
    audited(cluster)


def offers(seen):
    orders = (event.order for event in seen if type(event) is events.OrderIncoming)
    return [(order.outcome and order.outcome.state, order.stream.reported) for order in orders]


@ENDS
@pytest.mark.parametrize("away_s", [50, FORGOTTEN_S])
def test_a_receiver_that_has_stopped_accepting_is_told_too(requester, receiver, away_s):
    cluster = forgetful(lifelines=False)
    seen = cluster.app(receiver).watch()
    cluster.inject("disconnect", receiver, for_s=3)
    cluster.inject("pause_app", receiver, for_s=away_s)
    cluster.app(requester).order(receiver, key(15, 2000))
    cluster.app(receiver).accept_orders(accepting=False)
    cluster.run(away_s + 10)
    assert offers(seen) == [("failed", 15)]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("is_open", [False, True])
def test_another_clients_later_order_of_that_name_hides_nothing(requester, receiver, is_open):
    cluster = forgetful(lifelines=False)
    seen = cluster.app(receiver).watch()
    cluster.inject("disconnect", receiver, for_s=3)
    cluster.inject("pause_app", receiver, for_s=FORGOTTEN_S)
    cluster.app(requester).order(receiver, key(15, 2000), id="same")
    cluster.run(FORGOTTEN_S - 6)
    cluster.app(requester).habits = Habits(resumes=False)
    cluster.inject("kill_app", requester, for_s=0.1)
    cluster.run(1)
    reader = RawClient(cluster, receiver, "app")
    reader.send("accept", ref=1, senders=["*/app"])
    cluster.run(0.1)
    later = cluster.app(requester).order(receiver, key(5, 60_000 if is_open else 2000), id="same")
    for _ in range(15):
        cluster.run(1)
        reader.answer_pings()
    assert len(reader.of_type("incoming")) == 1 and later.is_over != is_open
    assert offers(seen) == [("failed", 15)]
    assert cluster.operator(receiver).ask(wire.LookUp, order=later.name).acknowledged[1] == 0


def test_the_pairs_of_a_large_such_order_come_as_a_gap(monkeypatch):
    monkeypatch.setattr(untold, "MAX_NAMED_PAIRS", 399)
    cluster = forgetful(lifelines=False)
    seen = cluster.app("b").watch()
    cluster.inject("disconnect", "b", for_s=4)
    cluster.inject("pause_app", "b", for_s=FORGOTTEN_S)
    order = cluster.app("a").order("b", key(400, 3000))
    cluster.run(FORGOTTEN_S + 5)
    (offered,) = (event.order for event in seen if type(event) is events.OrderIncoming)
    assert offered.outcome.state == "failed" and [*offered.stream.lost] == [*order.void] != []


@ENDS
@pytest.mark.parametrize("ordered", [key(15, 2000), key(400, 2000), Terms("keep", 4, 0.9, 1000)])
@pytest.mark.parametrize("is_answered", [False, True])
def test_a_requester_that_was_cut_off_is_told_of_the_pairs(
    requester, receiver, ordered, is_answered
):
    cluster = forgetful(lifelines=False)
    app = cluster.app(requester)
    seen, order = app.watch(), app.order(receiver, ordered)
    end = cluster.nodes[requester].node.links.get("a:b").end
    cluster.run_until(lambda: order.chance if is_answered else order.name in end.book.open)
    cluster.inject("disconnect", requester, for_s=3)
    cluster.inject("pause_app", requester, for_s=FORGOTTEN_S)
    assert bool(order.opened) == is_answered
    cluster.run(FORGOTTEN_S + 5)
    theirs = [pair for pair, *_ in delivered(cluster, receiver, order)]
    blocks = [event.block for event in seen if type(event) is events.PairsReported]
    assert sum(len(block) + block.skipped for block in blocks) == len(theirs) == ordered.pairs
    assert [pair for block in blocks for pair in block.ids] == theirs
    audited(cluster)


@ENDS
@pytest.mark.parametrize(("limit", "named"), [(untold.MAX_NAMED_PAIRS, 3), (900, 2), (0, 0)])
def test_a_receiver_gets_the_ids_of_large_orders_or_a_gap_past_the_limit(
    monkeypatch, requester, receiver, limit, named
):
    monkeypatch.setattr(untold, "MAX_NAMED_PAIRS", limit)
    cluster = forgetful(lifelines=False)
    seen = cluster.app(receiver).watch()
    cluster.inject("disconnect", receiver, for_s=10)
    cluster.inject("pause_app", receiver, for_s=FORGOTTEN_S + 20)
    orders = [cluster.app(requester).order(receiver, key(400, 9000)) for _ in range(3)]
    cluster.run(FORGOTTEN_S + 10)
    cluster.inject("kill", receiver, for_s=0.1)
    cluster.run(20)
    blocks = [event.block for event in seen if type(event) is events.PairsReported]
    offered = {each.order.name: each.order for each in seen if type(each) is events.OrderIncoming}
    whole = 0
    for order in orders:
        own = [block for block in blocks if block.order == order.name]
        assert [*offered[order.name].stream.lost] == [*order.void] != []
        theirs = [pair for pair, *_ in delivered(cluster, requester, order)]
        whole += [pair for block in own for pair in block.ids] == theirs
    assert whole == named


def test_a_receiver_that_ignored_an_order_is_not_offered_it_again():
    cluster = forgetful()
    reader, _ = unread_order(cluster, 100)
    reader.answer_pings()
    cluster.run(FORGOTTEN_S)
    assert len(reader.of_type("incoming")) == 1


@ENDS
def test_a_holder_hears_of_a_void_after_any_time(requester, receiver):
    cluster = forgetful()
    cluster.inject("pause_app", receiver, for_s=5)
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    cluster.run(3)
    cluster.inject("disconnect", requester, for_s=0.001)
    cluster.inject("pause_app", requester, for_s=FORGOTTEN_S)
    cluster.run(FORGOTTEN_S + 1)
    assert voided(cluster, requester, order) == {True}
    audited(cluster)


def test_a_successor_hears_of_the_pairs_that_were_given_up():
    cluster = forgetful()
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 10)
    die_for_good(cluster, "b")
    cluster.run(FORGOTTEN_S)
    heir = cluster.app("b").second_client(lambda _: None)
    heir.player.handle = lambda _: None
    cursor = Cursor(order.name, "a", opened=order.opened)
    resumed = heir.session.resume(cursor, heir.now(), report_gap=True)
    heir.nudge()
    assert run_to_end(cluster, resumed) == ["failed: deadline"]
    blocks = list(iter(lambda: heir.session.take(resumed, heir.now()), None))
    assert all(block.lost for block in blocks) and (blocks[0].position, blocks[-1].end) == (0, 400)
    assert sum(len(block.ids) for block in blocks) == 400


def test_nothing_is_kept_for_a_receiver_that_is_dead():
    cluster = forgetful()
    unheard(cluster, "a", "b")
    assert kept(cluster, "b")
    die_for_good(cluster, "b")
    cluster.run(35)
    assert not kept(cluster, "b")


def test_a_successor_hears_the_outcome_of_an_order_whose_pairs_were_all_saved():
    cluster = forgetful()
    order = cluster.app("a").order("b", key(20))
    assert run_to_end(cluster, order) == ["fulfilled"]
    die_for_good(cluster, "b")
    cluster.run(FORGOTTEN_S)
    heir = cluster.app("b").second_client(lambda _: None)
    resumed = heir.session.resume(Cursor(order.name, "a", 20, opened=order.opened), heir.now())
    heir.nudge()
    assert run_to_end(cluster, resumed) == ["fulfilled"]


def test_a_receiver_learns_any_number_of_outcomes_late(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    cluster = forgetful()
    orders = [acknowledged(cluster, "a", "b", key(1000, 60_000)) for _ in range(8)]
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.inject("pause_app", "b", for_s=2 * FORGOTTEN_S)
    cluster.run(2 * FORGOTTEN_S + 10)
    told = recorded(cluster, records.Outcome, "b")
    assert [each.state for each in told] == ["failed"] * len(orders)


def test_many_absent_clients_share_one_bound(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    orders = untold.UntoldOrders("b")
    for opened, client in enumerate("xxxxxyyzzz"):
        ticket = Ticket(f"a/app/{opened}", "app", ONE_PAIR, (), 1.0)
        notes = Notes((Seat(), Seat(client=client)))
        orders.add(Record(ticket, 1.0, opened, opened, 0, Seat(), notes=notes))
    assert [record.opened for record in orders] == [0, 1, 2, 3, 4, 7, 8, 9]


def test_what_is_kept_is_bounded_and_the_rest_is_said_to_be_forgotten(monkeypatch):
    monkeypatch.setattr(untold, "MAX_FOR_ONE_CLIENT", 3)
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    cluster = forgetful(lifelines=False)
    orders = []
    for _ in range(5):
        orders.append(cluster.app("a").order("b", ONE_PAIR))
        run_to_end(cluster, *orders)
    die_for_good(cluster, "b")
    cluster.run(FORGOTTEN_S)
    assert [record.opened for record in kept(cluster, "b")] == [o.opened for o in orders[2:]]
    late = RawClient(cluster, "b", "app")
    lines = [
        late.line("resume", order=o.name, peer="a", through=1, opened=o.opened) for o in orders
    ]
    answers = [(said["state"], said.get("reason")) for said in map(late.answer_to, lines)]
    assert answers == [("unknown", "forgotten")] * 2 + [("fulfilled", None)] * 3


@pytest.mark.parametrize("restarts", [False, True])
def test_nor_does_the_requesters_leaving_the_network_take_the_outcome(restarts):
    cluster = Cluster([link(), link("b", "c")], seed=1, retention_s=10)
    order = acknowledged(cluster, "a", "b", key(1000, 5000))
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.inject("pause_app", "b", for_s=FORGOTTEN_S)
    cluster.inject("kill", "a", for_s=10_000)
    cluster.reload("b", without=["a:b"])
    if restarts:
        cluster.run(FORGOTTEN_S / 2)
        cluster.inject("kill", "b", for_s=0.1)
    cluster.run(FORGOTTEN_S + 5)
    assert [told.state for told in recorded(cluster, records.Outcome, "b", order)] == ["failed"]


def test_outcomes_that_other_clients_have_heard_do_not_crowd_out_an_unheard_one(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    cluster = forgetful()
    order = unheard(cluster, "a", "b")
    second = cluster.app("b").second_client(lambda _: None)
    second.accept_orders(accepting=True)
    cluster.run(0.1)
    later = [cluster.app("a").order("b", key(1)) for _ in range(5)]
    assert run_to_end(cluster, *later) == ["fulfilled"] * 5
    cluster.run(FORGOTTEN_S + 5)
    assert [told.state for told in recorded(cluster, records.Outcome, "b", order)] == ["fulfilled"]


def test_a_late_acknowledgement_does_not_take_a_void_back():
    cluster = forgetful()
    reader, order = unread_order(cluster, 100)
    reader.answer_pings()
    cluster.run(45)
    for _ in range(2):
        own, far = (cluster.operator(node).ask(wire.LookUp, order=order.name) for node in "ba")
        assert own.lost == far.void == order.void != ()
        reader.send("ack", order=order.name, through=100)
        cluster.run(1)


def test_a_successor_that_is_paused_while_it_reads_the_rest_is_waited_for():
    cluster = forgetful()
    order = failed_unread(cluster, "a", "b", "a", key(400, 3000), 10)
    die_for_good(cluster, "a")
    heir = cluster.app("a").second_client(lambda _: None)
    heir.player.handle = lambda _: None
    resumed = heir.session.resume(Cursor(order.name, "b"), heir.now())
    heir.nudge()
    run_to_end(cluster, resumed)
    cluster.run(0.1)
    heir.pause()
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(FORGOTTEN_S)
    assert resumed.stream.seen == 400 and not recorded(cluster, records.Void, "b")


def test_another_clients_backlog_does_not_crowd_out_an_unheard_outcome(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    monkeypatch.setattr(untold, "MAX_NAMED_PAIRS", 399)
    cluster = forgetful(lifelines=False)
    order = unheard(cluster, "a", "b")
    second = cluster.app("b").second_client(lambda _: None)
    second.accept_orders(accepting=True)
    cluster.run(0.1)
    large = acknowledged(cluster, "a", "b", key(400, 3000))
    second.pause()
    cluster.run(4)
    second.disconnect(0)
    cluster.run(FORGOTTEN_S / 2)
    assert [record.opened for record in kept(cluster, "b")] == [order.opened, large.opened]
    assert sum(len(commit.seqs) for commit in kept(cluster, "b")[1].commits) <= 4


@pytest.mark.parametrize("fault", ["kill", "power_cut"])
@pytest.mark.parametrize("restarts_again", [False, True])
def test_a_follower_that_missed_an_archiving_keeps_the_outcome_that_its_lead_forgot(
    fault, restarts_again
):
    cluster = forgetful()
    order = cluster.app("a").order("b", ONE_PAIR)
    book = cluster.nodes["b"].node.links.get("a:b").end.book
    cluster.run_until(lambda: order.name in book.open and book.open[order.name].record.verdict)
    cluster.inject("cut", "a>b", for_s=FORGOTTEN_S)
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.inject("pause_app", "b", for_s=FORGOTTEN_S + 10)
    cluster.run(0.1)
    cluster.inject(fault, "b", for_s=0.1)
    cluster.run(FORGOTTEN_S + 5)
    assert cluster.operator("b").ask(wire.LookUp, order=order.name).state == "unknown"
    if restarts_again:
        cluster.inject("power_cut", "b", for_s=0.1)
    cluster.run(10)
    assert [told.state for told in recorded(cluster, records.Outcome, "b", order)] == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_lead_archives_no_loss_that_its_follower_has_not_heard_of(requester, receiver):
    cluster = forgetful()
    order = acknowledged(cluster, requester, receiver, Terms("keep", 8, 0.9, 300, together=True))
    cluster.inject("pause_app", "a", for_s=0.4)
    cluster.run_until(lambda: delivered(cluster, "b", order))
    cluster.run(0.3)
    cluster.inject("cut", "a>b", for_s=FORGOTTEN_S)
    cluster.run(1)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(FORGOTTEN_S + 20)
    assert voided(cluster, "b", order, surely=True) == {True}
    assert not any(node.node.links.get("a:b").end.book.open for node in cluster.nodes.values())
    audited(cluster)


def test_the_search_notices_an_outcome_that_is_forgotten_too_soon():
    cluster, case = forgetful(), case_of(1, "forgetful", False)
    order = cluster.app("a").order("b", ONE_PAIR)
    cluster.run(5)
    told = records.Outcome(cluster.loop.now, "b", "app", order.name, "unconfirmed", "forgotten")
    cluster.history.append(told)
    for retention_s, kinds in (4, []), (6, ["order_forgotten"]):
        found = checks.outcomes_last(replace(case, strikes=(), retention_s=retention_s), cluster)
        assert [failure.kind for failure in found] == kinds


def test_a_node_with_many_clients_keeps_few_orders_for_each():
    cluster = Cluster([link()], ("app", "idle"), seed=1)
    for number in range(256):
        RawClient(cluster, "b", "idle", f"c{number}").answer_pings()
    for _ in range(50):
        cluster.app("a").order("b", ONE_PAIR)
        cluster.run(0.4)
        assert len(kept(cluster, "b")) <= 12
