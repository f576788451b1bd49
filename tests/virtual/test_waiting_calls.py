"""A call with `wait=True` is one order, whatever becomes of its tries."""

from functools import partial

import pytest
from msgspec.structs import replace

from entlink.client.errors import Refused, Unanswered
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.timing import Timing
from entlink.model.limits import MAX_OPEN_PER_APPLICATION
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.time import US
from entlink.wire import client_messages as wire
from entlink.wire.queries import GetLevels, Selection
from tests.support.answers import lasting, started
from tests.support.groups import group_terms, star
from tests.support.open_bugs import fails_if
from tests.support.virtual import ONE_PAIR, audited, key, run_to_end
from tests.support.windows import Desk, other
from tests.virtual.test_cancels_on_the_way import cancel, waiting_call
from tests.virtual.test_limits import limit
from tests.virtual.test_waiting import finish

STORED = replace(ONE_PAIR, deadline_ms=30_000)


def accept_after(cluster, after_s, node="b"):
    receiver = cluster.app(node)
    receiver.accept_orders(accepting=False)
    cluster.run(0.1)
    cluster.at(cluster.now_s + after_s, lambda: receiver.accept_orders(accepting=True))


def level(cluster):
    bill(cluster)
    (found,) = cluster.recorders[0].ask(GetLevels(Selection())).levels
    return found


def admitted(cluster):
    """How many orders the link has a record of."""
    book = cluster.nodes["a"].node.links.to("b").end.book
    return len(book.open) + book.archive_size


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("have_ids", [False, True])
def test_waiting_orders_take_turns_at_a_receivers_only_place(have_ids, workers, node):
    cluster = started(timing=Timing(workers=workers))
    receiver = cluster.app(peer := other(node))
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=1))
    cluster.run(0.1)
    ids = [f"job{n}" if have_ids else None for n in range(6)]
    calls = [cluster.app(node).wait(peer, key(20 + n, 20_000), id) for n, id in enumerate(ids)]
    assert finish(cluster, calls) == {"fulfilled": 6}
    assert workers > 1 or admitted(cluster) == 6
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
def test_an_own_id_outlasts_a_receiver_whose_limit_is_too_low(node):
    cluster = started()
    receiver = cluster.app(peer := other(node))
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_pairs=10))
    cluster.run(0.1)
    cluster.at(cluster.now_s + 2, lambda: receiver.accept_orders(accepting=True))
    assert finish(cluster, [cluster.app(node).wait(peer, key(20), "job")]) == {"fulfilled": 1}
    assert admitted(cluster) == 1


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("terms", [STORED, key(20, 30_000)], ids=["stored", "measured"])
@pytest.mark.parametrize(
    ("action", "targets", "value"),
    [
        *(("disk_slow", each, 1500) for each in "ab"),
        *((action, each, 0) for action in ("kill", "pause", "drain") for each in "ab"),
        ("kill", "ab", 0),
        ("cut", ["a:b"], 0),
    ],
)
def test_a_fault_at_any_step_of_its_admission_costs_a_call_no_id(
    action, targets, value, terms, node
):
    for after_us in range(0, 1500, 125):
        cluster = started(seed=after_us)
        call = cluster.app(node).wait(other(node), terms, "job")
        cluster.loop.run_until(cluster.loop.now + after_us * US)
        for target in targets:
            cluster.inject(action, target, for_s=2.5, value=value)
        cluster.run_until(lambda call=call: call.result is not None, 30)
        if targets == "ab" and isinstance(call.result, Unanswered):
            assert admitted(cluster) <= 1  # Its receiver may have had the try, so none follows.
        else:
            assert getattr(call.result, "chance", None), f"{call.result} after {after_us} us"
            run_to_end(cluster, call.result)
        audited(cluster)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("terms", [STORED, key(20, 30_000)], ids=["stored", "measured"])
@pytest.mark.parametrize("is_back", [False, True])
def test_a_receiver_that_leaves_as_a_try_is_admitted_costs_it_no_id(is_back, terms, node):
    for after_us in range(0, 600, 50):
        cluster = started(seed=after_us)
        call, receiver = cluster.app(node).wait(other(node), terms, "job"), cluster.app(other(node))
        cluster.loop.run_until(cluster.loop.now + after_us * US)
        receiver.accept_orders(accepting=False)
        cluster.run(6)
        is_in = call.result is not None
        receiver.accept_orders(accepting=is_back)
        assert finish(cluster, [call]) == {"fulfilled" if is_back or is_in else "not_accepting": 1}
        audited(cluster)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("stalled", "ab")
@pytest.mark.parametrize("id", [None, "job"])
def test_a_standing_order_begins_only_after_a_stall(id, stalled, node):
    cluster, terms = started(), Terms.standing(2, 0.8, 100, 10, deadline_ms=20_000)
    cluster.inject("disk_slow", stalled, for_s=2, value=2000)
    assert finish(cluster, [call := cluster.app(node).wait(other(node), terms, id)]) == {
        "fulfilled": 1
    }
    assert call.result.stream.reported >= 18 and admitted(cluster) == 1


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("stalled", "ab")
def test_a_call_that_a_stalled_disk_has_kept_out_can_be_repeated(stalled, node):
    cluster = started()
    cluster.inject("disk_slow", stalled, for_s=3, value=3000)
    call = partial(cluster.app(node).wait, other(node), key(20, 2000), "job")
    assert finish(cluster, [call()]).keys() <= {"overloaded", "link_down", "disk_trouble"}
    cluster.run(5)
    assert finish(cluster, [call()]) == {"fulfilled": 1}


@fails_if("has_an_id", "an admitted standing order's periods cannot be moved")
def test_a_standing_order_outlasts_a_pause_that_begins_as_it_is_admitted(has_an_id):
    cluster, terms = started(), Terms.standing(2, 0.8, 100, 10, deadline_ms=20_000)
    call = cluster.app("a").wait("b", terms, "job" if has_an_id else None)
    cluster.run_until(lambda: admitted(cluster))
    cluster.inject("pause", "b", for_s=2)
    assert finish(cluster, [call]) == {"fulfilled": 1} and call.result.stream.reported >= 18


@pytest.mark.parametrize("node", "ab")
def test_an_order_is_not_acknowledged_once_a_stall_has_taken_the_time_that_it_needs(node):
    cluster = started()
    cluster.inject("disk_slow", "b", for_s=3, value=3000)
    call = cluster.app(node).wait(other(node), key(500, 5000))
    assert finish(cluster, [call]).keys() <= {"overloaded", "link_down", "disk_trouble"}


@pytest.mark.parametrize("node", "ab")
def test_tries_that_the_link_refuses_take_no_place_from_a_plain_order(node):
    cluster = started(replace(lasting(), km=50))
    app, receiver = cluster.app(node), cluster.app(peer := other(node))
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=1))
    Desk(cluster, node).reserve(from_s=600, until_s=700)
    for _ in range(40):
        app.wait(peer, key(5 + len(app.calls), 900_000), window="w")
        cluster.run(0.0001)
        assert run_to_end(cluster, app.order(peer, key(1, 300))) == ["fulfilled"]
        cluster.run(0.02)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("terms", [STORED, key(20, 30_000)], ids=["stored", "measured"])
def test_a_try_whose_place_a_plain_order_takes_gets_the_next(terms, node):
    for after_us in range(0, 600, 50):
        cluster = started(seed=after_us)
        app, receiver = cluster.app(node), cluster.app(peer := other(node))
        receiver.post(lambda r=receiver: r.session.accept(["*/*"], r.now(), max_open=1))
        cluster.run(0.1)
        call, began_s = app.wait(peer, terms, "job"), cluster.now_s
        cluster.loop.run_until(cluster.loop.now + after_us * US)
        app.order(peer, key(20, 3000))
        assert finish(cluster, [call]) == {"fulfilled": 1} and cluster.now_s < began_s + 0.5
        audited(cluster)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("id", [None, "job"])
def test_calls_behind_a_try_that_has_no_answer_blame_the_link(id, node):
    cluster = started()
    cluster.inject("cut", "a:b", for_s=20)
    calls = []
    for each in id, None, None:
        calls.append(cluster.app(node).wait(other(node), key(20, 8000), each))
        cluster.run(0.5)
    assert finish(cluster, calls) == {"link_down": 3}


@pytest.mark.parametrize("node", "ab")
def test_terms_that_no_wait_can_help_are_refused_although_the_receiver_is_absent(node):
    cluster = started()
    accept_after(cluster, 60, other(node))
    call = cluster.app(node).wait(other(node), replace(STORED, min_fidelity=0.999))
    cluster.run(0.1)
    assert call.result.reason == "fidelity_unreachable"


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("id", [None, "job"])
def test_a_waiting_call_is_counted_once_with_its_whole_wait(id, node):
    cluster = started(stores=1)
    accept_after(cluster, 3, other(node))
    assert finish(cluster, [cluster.app(node).wait(other(node), STORED, id)]) == {"fulfilled": 1}
    found = level(cluster)
    assert (found.asked, found.refused, admitted(cluster)) == (1, 0, 1)
    assert 3000 < found.waits.max_ms < 4100


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("id", [None, "job"])
def test_calls_that_wait_in_vain_are_each_counted_once_and_can_be_explained(id, node):
    cluster, terms = started(stores=1), key(20, 4000)
    accept_after(cluster, 60, other(node))
    calls = [cluster.app(node).wait(other(node), terms, id and f"{id}{n}") for n in range(5)]
    assert finish(cluster, calls) == {"not_accepting": 5}
    cluster.run(0.1)
    for call in calls:
        status = cluster.app(node).ask(wire.LookUp, order=call.result.order)
        assert status.refusal.reason == "not_accepting"
        assert status.terms == terms and not status.waits
    found = level(cluster)
    assert (found.asked, found.refused, admitted(cluster)) == (5, 5, 0)


@pytest.mark.parametrize("id", [None, "job"])
@pytest.mark.parametrize("how", ["runs out", "interrupted", "killed"])
def test_a_call_that_is_kept_out_counts_once_however_it_ends(how, id):
    cluster = started(stores=1)
    accept_after(cluster, 60)
    call = cluster.app("a").wait("b", key(20, 4000), id)
    cluster.run(2.5)
    if how == "killed":
        cluster.app("a").kill()
    elif how == "interrupted":
        cluster.app("a").post(call.give_up)
    cluster.run(12)
    found = level(cluster)
    assert (found.asked, found.refused) == (1, 1)


def test_a_client_cannot_blame_a_fault_that_its_node_never_gave_it():
    cluster = started()
    app, lie = cluster.app("a"), Refused("a/app/job", Quote(0.0, Reason.DISK_TROUBLE))
    app.post(lambda: app.session.gave_up(lie, {"b": "app"}, STORED, "", 0, app.now()))
    cluster.run(0.1)
    assert app.ask(wire.LookUp, order=lie.order).refusal.reason == "overloaded"


@pytest.mark.parametrize("wait", [False, True])
def test_a_refused_group_is_counted_once_under_its_own_name(wait):
    cluster, peers = star(2, seed=0, stores=1)
    accept_after(cluster, 60, peers[1])
    group = cluster.app("h").group(peers, group_terms(2, 2000), wait=wait)
    cluster.run_until(lambda: group.result is not None)
    cluster.run(0.1)
    status = cluster.app("h").ask(wire.LookUp, order=group.result.order)
    assert (status.refusal.reason, status.peer) == ("not_accepting", peers[1])
    assert level(cluster).refused == 1


@fails_if("wait", "each try of a group has a name of its own, and may have legs admitted")
def test_a_group_is_asked_for_at_most_once_on_each_link(wait):
    cluster, peers = star(2, seed=0, stores=1)
    accept_after(cluster, 60, peers[1])
    group = cluster.app("h").group(peers, group_terms(2, 4000), wait=wait)
    cluster.run_until(lambda: group.result is not None)
    assert level(cluster).asked <= len(peers)


@pytest.mark.parametrize("has_waited_long", [False, True])
def test_a_waiting_order_wakes_for_its_window(has_waited_long):
    for life in range(6):
        cluster, from_s = started(), (50 if has_waited_long else 5) + life
        Desk(cluster).reserve(from_s=from_s, until_s=from_s + 1)
        call = cluster.app("a").wait("b", key(5, 120_000), window="w")
        assert finish(cluster, [call]) == {"fulfilled": 1}


def test_it_does_so_although_its_receiver_comes_just_before_the_window():
    for life in range(6):
        cluster = started()
        Desk(cluster).reserve(from_s=50 + life / 6, until_s=50.4 + life / 6)
        accept_after(cluster, 49.7 + life / 6 - cluster.now_s)
        call = cluster.app("a").wait("b", key(5, 120_000), window="w")
        assert finish(cluster, [call]) == {"fulfilled": 1}


@pytest.mark.parametrize("names_a_start", [False, True])
def test_a_waiting_standing_order_wakes_before_its_start(names_a_start):
    cluster, terms = started(), Terms.standing(2, 0.8, 100, 5)
    accept_after(cluster, 0.05)
    call = cluster.app("a").wait("b", terms.starting_in(900) if names_a_start else terms)
    assert finish(cluster, [call]) == {"fulfilled": 1}


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_wait_for_its_connection_makes_no_order_hopeless(is_cut_off):
    cluster = started()
    if is_cut_off:
        cluster.inject("kill", "a", for_s=0.7)
    cluster.run(0.05)
    assert "hopeless" not in finish(cluster, [cluster.app("a").wait("b", key(100, 1000))])


@pytest.mark.parametrize("is_late", [False, True])
def test_a_waiting_order_is_refused_for_no_limit_that_it_was_within(is_late):
    cluster = started()
    limit(cluster, "a", max_share=0.1)
    cluster.run(3)
    accept_after(cluster, 4 if is_late else 1)
    assert finish(cluster, [cluster.app("a").wait("b", key(150, 10_000))]) == {"fulfilled": 1}


@pytest.mark.parametrize("are_many", [False, True])
def test_waiting_orders_blame_their_absent_receiver(are_many):
    cluster = started()
    cluster.confine(2, 100_000)
    accept_after(cluster, 60)
    terms = [replace(ONE_PAIR, deadline_ms=3000 + n / 100) for n in range(300 if are_many else 3)]
    calls = [cluster.app("a").wait("b", each) for each in terms]
    assert finish(cluster, calls) == {"not_accepting": len(calls)}


def call_of_a_client_that_is_away(workers=1):
    cluster, call = waiting_call(workers)
    cluster.app("a").pause()
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    return cluster, call


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("restarts", [[], ["kill"], ["power_cut"], ["kill", "kill"]])
def test_a_cancel_ends_the_call_of_a_client_that_is_away(restarts, workers):
    cluster, call = call_of_a_client_that_is_away(workers)
    cancel(cluster)
    for fault in restarts:
        cluster.inject(fault, "a", for_s=0.1)
        cluster.run(12)
    cluster.app("a").resume()
    assert finish(cluster, [call]) == {"cancelled": 1}
    assert finish(cluster, [cluster.app("a").wait("b", key(20), "job")]) == {"fulfilled": 1}


@fails_if("loses_the_disk", "only the node's disk has the cancel until the client is back")
def test_a_cancel_for_a_client_that_is_away_outlives_the_nodes_disk(loses_the_disk):
    cluster, call = call_of_a_client_that_is_away()
    cancel(cluster)
    cluster.inject("wipe" if loses_the_disk else "kill", "a", for_s=0.1)
    cluster.run(1)
    cluster.app("a").resume()
    assert finish(cluster, [call]) == {"cancelled": 1}


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("has_heard_them", [False, True])
def test_a_call_goes_on_only_if_it_has_missed_no_forgotten_cancel(has_heard_them, restarts):
    cluster, call = waiting_call() if has_heard_them else call_of_a_client_that_is_away()
    for id in "other" if has_heard_them else "job", *range(MAX_OPEN_PER_APPLICATION):
        cancel(cluster, id)
    if restarts or has_heard_them:
        cluster.inject("kill", "a", for_s=0.1)
        cluster.run(1)
    if not has_heard_them:
        cluster.app("a").resume()
    assert finish(cluster, [call]) == {"fulfilled" if has_heard_them else "forgotten": 1}


@pytest.mark.parametrize("wait", [False, True])
def test_a_steady_excess_of_waiting_calls_keeps_the_link_busy(wait):
    cluster, calls = started(), []
    place = cluster.app("a").wait if wait else cluster.app("a").order
    for _ in range(240):
        calls.append(place("b", key(4, 300)))
        cluster.run(0.005)
    ends = finish(cluster, calls).elements() if wait else run_to_end(cluster, *calls)
    assert [*ends].count("fulfilled") >= 40
