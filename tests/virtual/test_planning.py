"""The planner outlasts its own defects, pauses and the ends of windows, at a bounded cost."""

import itertools
from cProfile import Profile

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Reason, Terms
from entlink.model.time import MS, SECOND
from entlink.model.windows import Window
from entlink.policy.admission import Admission
from entlink.policy.calendar import Calendar
from entlink.policy.queue import Queue
from entlink.wire.records import WindowsChanged
from tests.support.virtual import SENSING, key, link, run_to_end
from tests.support.windows import APPS, DAY_S, HOUR_S, Desk, network, poisson
from tests.virtual.test_one_pace import count_calls

STEPS = [
    *("admit", "restore", "grant", "bound", "pace", "remove", "review", "review_at"),
    *("set_windows", "use_window", "judge_window"),
]


def break_for_a_while(monkeypatch, step, is_broken):
    """The step does its work, or leaves it undone, and then raises."""
    owner = Calendar if step == "judge_window" else Admission
    works, calls = getattr(owner, step), itertools.count()

    def breaks(*args):
        if not is_broken():
            return works(*args)
        if next(calls) % 2:
            works(*args)
        raise ZeroDivisionError

    monkeypatch.setattr(owner, step, breaks)


@pytest.mark.parametrize("step", STEPS)
def test_a_defect_in_any_step_fails_no_admitted_order(step, monkeypatch, planning_faults):
    cluster = network()
    desk = Desk(cluster)
    assert desk.reserve("w", 20, 2).windows
    kinds = key(500, 30_000), Terms("keep", 300, 0.8, 20_000), Terms.standing(1, 0.8, 200, 40)
    admitted = [cluster.app("b", "key").order("a", terms) for terms in kinds]
    cluster.run(0.5)
    assert all(order.chance for order in admitted)
    break_for_a_while(monkeypatch, step, lambda: cluster.now_s < 3)
    later = poisson(cluster, "a", "app", Terms("keep", 1, 0.8, 4000), 4, 3, window="w")
    answer = desk.reserve("later", 10, 1, DAY_S, DAY_S + HOUR_S)
    assert answer.windows or answer.refusal.reason is Reason.CATCHING_UP
    if step == "restore":
        cluster.inject("rekey", "a", for_s=0.01)
    cluster.run(3)
    admitted += [order for order in later if order.chance]
    assert set(run_to_end(cluster, *admitted, within_s=30)) == {"fulfilled"}
    assert 0 < len(planning_faults) < 100
    planning_faults.clear()
    assert run_to_end(cluster, cluster.app("a").order("b", SENSING)) == ["fulfilled"]
    cluster.finish()  # Refusals and missed periods are the only cost.
    assert all(str(each).startswith("promise 5") for each in cluster.audit().violations)


@pytest.mark.parametrize("reads", range(1, 16))
def test_a_window_can_end_between_any_two_readings_of_the_wall_clock(reads):
    cluster = network()
    desk, lead = Desk(cluster), cluster.nodes["a"].node
    (window,) = desk.reserve("w", 2, 0).windows
    orders = [cluster.app("a", "key").order("b", Terms("keep", 20, 0.7, 1000)) for _ in range(5)]
    cluster.run(0.02)
    count = itertools.count()
    lead.use_wall_clock(lambda: window.end_ms * MS - (next(count) < reads))
    assert desk.reserve("later", 2, 0, DAY_S, DAY_S + HOUR_S).windows
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}


@pytest.mark.parametrize("outage_s", [5.7, 20])
def test_a_key_order_keeps_the_time_that_it_needs_after_an_outage(outage_s):
    cluster = Cluster([link(success_prob=1e-3)], APPS)
    order = cluster.app("a", "key").order("b", key(15_000, 50_000))
    cluster.run(0.3)
    cluster.inject("kill", "b", for_s=outage_s)
    cluster.run(outage_s + 0.6)
    for node, peer in 10 * ["ab", "ba"]:
        cluster.app(node).order(peer, key(5000, 60_000))
    cluster.run(0.5)
    poisson(cluster, "a", "flood", key(150, 1000), 30, 50 - outage_s)
    assert run_to_end(cluster, order, within_s=50) == ["fulfilled"]


def test_a_clock_that_goes_back_ends_no_window_that_began_in_the_past():
    cluster = network()
    desk = Desk(cluster)
    assert desk.reserve("first", 120, 0, 0, 5).windows
    cluster.run(6)
    (second,) = desk.reserve("second", 120, 0, 1).windows
    for skew_s in 0, -4:
        cluster.nodes["a"].skews_ns.append(skew_s * SECOND)
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(0.6)
        assert desk.look_up(second.name) == [second]


def calls_of_the_lead(windows, orders):
    """The calls of each kind of step, beside so many open windows and queued or booked orders."""
    cluster = Cluster([link(success_prob=1e-3)], APPS)
    (served,) = cluster.nodes["a"].node.links
    desk, calls = Desk(cluster), {}
    start_ms, end_ms = desk.secretary.wall_ms(-5), desk.secretary.wall_ms(HOUR_S)
    terms = [(200 / windows, 0, start_ms + n, end_ms - 3000 * n) for n in range(windows)]
    served.end.replica.save(
        WindowsChanged(tuple(Window(f"b/key/{n}", *each) for n, each in enumerate(terms)))
    )
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(2)
    kinds = key(20_000, 3_000_000), Terms("keep", 5000, 0.8, 3_000_000, hold_ms=1)
    placed = []
    for number in range(orders):
        placed.append(cluster.app("a", APPS[number % 3]).order("b", kinds[number % 2]))
        cluster.run(0.005)

    def restart():
        cluster.inject("rekey", "a", for_s=0.01)
        cluster.run(0.3)

    steps = {
        "pairs": lambda: cluster.run(1),
        "order": lambda: run_to_end(cluster, cluster.app("a").order("b", SENSING)),
        "reserve": lambda: desk.reserve("w", 1, 0),
        "cancel": lambda: desk.cancel("a/app/w"),
        "epoch": restart,
    }
    for name, step in steps.items():
        with Profile() as profile:
            step()
        calls[name] = sum(each.callcount for each in profile.getstats())
    assert all(order.chance for order in placed)
    return calls


def test_no_step_multiplies_windows_by_orders():
    """What ten times the windows add to a step must not grow with ten times the orders.

    Luck with photons moves a step by 3%. One walk of windows times orders would add over 7%.
    """

    def added_by_windows(orders):
        few, many = calls_of_the_lead(100, orders), calls_of_the_lead(1000, orders)
        return {step: (many[step] - few[step], few[step] // 20) for step in few}

    calls_of_the_lead(1, 2)  # which fills the caches of plans
    usual, tenfold = added_by_windows(6), added_by_windows(60)
    assert usual["epoch"][0] < 900 * 300
    for step, (calls, luck) in tenfold.items():
        assert calls < 1.5 * max(usual[step][0], 0) + max(900 * 5, luck), step


def test_an_order_that_has_lost_its_place_takes_no_qubits_of_a_later_window():
    cluster = network()
    away = cluster.app("a", "key").order("b", Terms("keep", 12, 0.5, 90_000, True, 60_000))
    cluster.run(0.01)
    cluster.app("b", "key").kill()
    cluster.run(1)
    assert away.chance and Desk(cluster).reserve("w", 10, 12, 0, 20).windows
    cluster.app("b", "key").revive()
    cluster.run(5)
    own = cluster.app("a").order("b", Terms("keep", 12, 0.5, 2000, True, 100), window="w")
    assert run_to_end(cluster, own, away, within_s=90) == ["fulfilled"] * 2


def test_a_clock_that_is_ahead_books_no_window_over_another():
    cluster = network()
    first, second = Desk(cluster), Desk(cluster, "a", "key")
    windows = first.reserve("w", 120, 0).windows
    cluster.nodes["a"].skews_ns.append(2 * HOUR_S * SECOND)
    windows += second.reserve("w", 120, 0, 0, 8 * HOUR_S).windows
    cluster.nodes["a"].skews_ns.clear()
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(2)
    assert first.look_up("a/app/w") + second.look_up("a/key/w") == windows
    early = cluster.app("a", "key").order("b", SENSING, window="w")
    run_to_end(cluster, early)
    assert early.declined.reason is Reason.WINDOW_CLOSED and early.declined.retry_after_ms


def test_a_clock_that_was_ahead_takes_no_free_time_from_a_window():
    cluster = network()
    desk = Desk(cluster, "b")
    cluster.nodes["a"].skews_ns.append(2 * HOUR_S * SECOND)
    assert desk.reserve("w", 120, 0, 1, 8 * HOUR_S).windows
    cluster.nodes["a"].skews_ns.clear()
    cluster.run(2)
    order = cluster.app("b").order("a", SENSING, window="w")
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert Desk(cluster, "a", "key").reserve("w", 120, 0).refusal


def test_a_batch_of_measured_pairs_seldom_walks_bookings_times_queued_orders(monkeypatch):
    cluster = Cluster([link(success_prob=1e-3)], APPS)
    for terms in 10 * [key(20_000, 3_000_000), Terms("keep", 5000, 0.8, 3_000_000, hold_ms=1)]:
        cluster.app("a").order("b", terms)
        cluster.run(0.005)
    paces, walks = (
        count_calls(monkeypatch, Admission, "pace"),
        count_calls(monkeypatch, Queue, "claims"),
    )
    cluster.run(5)
    assert len(walks) < len(paces) / 3
