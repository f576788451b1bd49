"""Calls with `wait=True` that end too soon, or with a false reason. Each is a known issue."""

from msgspec.structs import replace

from entlink.model.orders import Terms
from tests.support.answers import started
from tests.support.open_bugs import fails_if
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.support.windows import Desk
from tests.virtual.test_cancels_on_the_way import cancel, waiting_call
from tests.virtual.test_limits import limit
from tests.virtual.test_waiting import finish


def accept_after(cluster, after_s):
    receiver = cluster.app("b")
    receiver.accept_orders(accepting=False)
    cluster.run(0.1)
    cluster.at(cluster.now_s + after_s, lambda: receiver.accept_orders(accepting=True))


@fails_if("have_ids", "a try that the receiver's node declines uses the ID up")
def test_waiting_orders_take_turns_at_a_receivers_only_place(have_ids):
    cluster = started()
    receiver = cluster.app("b")
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=1))
    cluster.run(0.1)
    ids = [f"job{n}" if have_ids else None for n in range(6)]
    calls = [cluster.app("a").wait("b", key(20 + n, 20_000), id) for n, id in enumerate(ids)]
    assert finish(cluster, calls) == {"fulfilled": 6}


@fails_if("has_waited_long", "a pause grows with the wait, even if its end is known")
def test_a_waiting_order_wakes_for_its_window(has_waited_long):
    for life in range(6):
        cluster, from_s = started(), (50 if has_waited_long else 5) + life
        Desk(cluster).reserve(from_s=from_s, until_s=from_s + 1)
        call = cluster.app("a").wait("b", key(5, 120_000), window="w")
        assert finish(cluster, [call]) == {"fulfilled": 1}


@fails_if("names_a_start", "only the deadline bounds a pause")
def test_a_waiting_standing_order_wakes_before_its_start(names_a_start):
    cluster, terms = started(), Terms.standing(2, 0.8, 100, 5)
    accept_after(cluster, 0.05)
    call = cluster.app("a").wait("b", terms.starting_in(900) if names_a_start else terms)
    assert finish(cluster, [call]) == {"fulfilled": 1}


@fails_if("is_cut_off", "a call counts as having waited only after a refusal")
def test_a_wait_for_its_connection_makes_no_order_hopeless(is_cut_off):
    cluster = started()
    if is_cut_off:
        cluster.inject("kill", "a", for_s=0.7)
    cluster.run(0.05)
    assert "hopeless" not in finish(cluster, [cluster.app("a").wait("b", key(100, 1000))])


@fails_if("is_late", "a try's part of the link grows as its time shrinks")
def test_a_waiting_order_is_refused_for_no_limit_that_it_was_within(is_late):
    cluster = started()
    limit(cluster, "a", max_share=0.1)
    cluster.run(3)
    accept_after(cluster, 4 if is_late else 1)
    assert finish(cluster, [cluster.app("a").wait("b", key(150, 10_000))]) == {"fulfilled": 1}


@fails_if("are_many", "they all try again in their last moments")
def test_waiting_orders_blame_their_absent_receiver(are_many):
    cluster = started()
    cluster.confine(2, 100_000)
    accept_after(cluster, 60)
    terms = [replace(ONE_PAIR, deadline_ms=3000 + n / 100) for n in range(300 if are_many else 3)]
    calls = [cluster.app("a").wait("b", each) for each in terms]
    assert finish(cluster, calls) == {"not_accepting": len(calls)}


@fails_if("restarts", "only the node's memory has the cancel until the client is back")
def test_a_cancel_ends_the_call_of_a_client_that_is_away(restarts):
    cluster, call = waiting_call()
    cluster.app("a").pause()
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    cancel(cluster)
    if restarts:
        cluster.inject("kill", "a", for_s=0.1)
        cluster.run(1)
    cluster.app("a").resume()
    assert finish(cluster, [call]) == {"cancelled": 1}


@fails_if("wait", "only the first in a line tries, and it has the least time left")
def test_a_steady_excess_of_waiting_calls_keeps_the_link_busy(wait):
    cluster, calls = started(), []
    place = cluster.app("a").wait if wait else cluster.app("a").order
    for _ in range(240):
        calls.append(place("b", key(4, 300)))
        cluster.run(0.005)
    ends = finish(cluster, calls).elements() if wait else run_to_end(cluster, *calls)
    assert [*ends].count("fulfilled") >= 40
