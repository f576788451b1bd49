"""Orders and groups that ask to wait, and groups that outlast their first rounds."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from entlink.client.errors import GroupFailed, Refused, Unanswered
from entlink.client.groups import rounds
from entlink.client.groups.handing import Group
from entlink.client.order import ClientOrder
from entlink.client.waiting.gate import RETRY_GAP_NS
from entlink.client.waiting.line import WaitingLine
from entlink.client.waiting.waiter import Waiter
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import sweep
from entlink.lab.virtual.timing import Timing
from entlink.lab.virtual.waits import VirtualWait
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.runtime.faults import Fault
from entlink.wire import client_messages as wire
from tests.support.defects import wrap
from tests.support.groups import group_terms, make_busy, run_group, run_groups, star
from tests.support.virtual import SENSING, audited, key, link, recorded, run_to_end
from tests.virtual.test_groups import assert_true_chances, checked

PATIENT = replace(SENSING, deadline_ms=60_000)


def finish(cluster, calls):
    cluster.run_until(lambda: all(call.result is not None for call in calls), 120)
    run_to_end(cluster, *(call.result for call in calls if isinstance(call.result, ClientOrder)))
    return Counter(
        str(getattr(call.result, "outcome", None) or call.result.reason) for call in calls
    )


def strike(cluster, action, target, for_s):
    cluster.faults.schedule(Fault(cluster.now_s, action, target, for_s))


@pytest.mark.parametrize(("node", "peer", "workers"), [("a", "b", 1), ("b", "a", 2)])
def test_a_burst_is_served_at_the_links_pace_and_costs_few_requests(node, peer, workers):
    cluster = Cluster([link()], seed=1, timing=Timing(workers=workers))
    began_s, calls = cluster.now_s, [cluster.app(node).wait(peer, PATIENT) for _ in range(200)]
    assert finish(cluster, calls) == {"fulfilled": 200}
    set_s = sum(1 / (20 * emitters) for emitters in range(13, 21))
    assert cluster.now_s - began_s < 1.15 * 200 * set_s
    assert 0 < len(recorded(cluster, records.Refused)) < 200
    audited(cluster)


def test_many_unlike_orders_share_one_pace_of_retries():
    cluster = Cluster([link()], seed=2)
    strike(cluster, "kill", "b", 6)
    cluster.run(1)
    calls = [cluster.app("a").wait("b", key(1 + n % 3, 60_000 + n)) for n in range(300)]
    cluster.run(5)
    assert len(recorded(cluster, records.Refused)) <= 300 + 5 * SECOND / RETRY_GAP_NS
    assert finish(cluster, calls) == {"fulfilled": 300}
    audited(cluster)


@pytest.mark.parametrize(("down", "id"), [("a", None), ("b", None), ("a", "own")])
@pytest.mark.parametrize(
    "terms", [PATIENT, key(50), Terms.standing(2, 0.9, 100, 5, deadline_ms=20_000)]
)
def test_an_order_of_any_kind_waits_for_a_node(terms, down, id):
    cluster = Cluster([link()], seed=3)
    strike(cluster, "kill", down, 3)
    cluster.run(0.01)
    assert finish(cluster, [cluster.app("a").wait("b", terms, id)]) == {"fulfilled": 1}
    audited(cluster)


def test_an_order_with_its_own_id_waits_for_a_disk_that_stalls_as_it_is_admitted():
    cluster = Cluster([link()], seed=3)
    cluster.run(1)
    cluster.inject("disk_slow", "b", for_s=1.5, value=1500)
    assert finish(cluster, [cluster.app("a").wait("b", PATIENT, "own")]) == {"fulfilled": 1}


def test_a_try_that_both_nodes_lose_is_made_again():
    cluster = Cluster([link()], seed=3)
    cluster.run(1)
    call = cluster.app("a").wait("b", PATIENT)
    for node in "ab":
        strike(cluster, "kill", node, 0.5)
    assert finish(cluster, [call]) == {"fulfilled": 1}
    assert call.tries[0].outcome.reason == "node_unreachable"
    audited(cluster)


def test_the_last_try_can_use_a_ticket():
    cluster = Cluster([link()], seed=4)
    strike(cluster, "drain", "a", 1.3)
    cluster.run(0.1)
    call = cluster.app("a").wait("b", replace(SENSING, deadline_ms=2000))
    assert finish(cluster, [call]) == {"fulfilled": 1}
    assert [each.name.count("~") for each in (call.tries[0], call.tries[-1])] == [1, 2]
    audited(cluster)


def test_orders_whose_time_runs_out_are_told_what_kept_them_out():
    cluster = Cluster([link()], seed=5)
    calls = [cluster.app("a").wait("b", replace(SENSING, deadline_ms=1000)) for _ in range(100)]
    ends = finish(cluster, calls)
    assert ends["fulfilled"] > 28 and ends["overloaded"] > 50
    assert ends.keys() <= {"fulfilled", "overloaded", "over_share", "failed: deadline"}
    refusals = [call.result for call in calls if isinstance(call.result, Refused)]
    assert len({refusal.order for refusal in refusals}) == len(refusals)
    audited(cluster)


def test_a_final_refusal_is_raised_at_once_and_a_dead_node_is_unanswered():
    cluster = Cluster([link()], seed=6)
    app, began_s = cluster.app("a"), cluster.now_s
    hopeless = [app.wait("b", replace(PATIENT, pairs=20, min_fidelity=0.975)) for _ in range(3)]
    assert finish(cluster, [*hopeless, app.wait("c", PATIENT)]) == {
        "hopeless": 3,
        "no_such_link": 1,
    }
    assert cluster.now_s < began_s + 0.1 and hopeless[-1].result.quote.counter_offers
    strike(cluster, "kill", "a", 2)
    cluster.run(0.1)
    assert finish(cluster, [call := app.wait("b", SENSING)]) == {"node_unreachable": 1}
    assert isinstance(call.result, Unanswered)
    audited(cluster)


def test_a_try_is_valid_and_ends_with_its_call_or_a_little_sooner():
    rng = Random(1)
    for _ in range(3000):
        deadline_ms = 10 ** rng.uniform(1, 8)
        terms = rng.choice(
            (
                key(5, deadline_ms),
                replace(SENSING, deadline_ms=deadline_ms + 900, start_ms=rng.randint(0, 900)),
                replace(SENSING, deadline_ms=900 + rng.uniform(1, 20), start_ms=900),
                Terms.standing(1, 0.9, 100, 7, deadline_ms=deadline_ms + 2000).starting_in(500),
            )
        )
        waiter = Waiter((("b", "bob"),), terms, called := rng.randrange(SECOND))
        left, submitted = waiter.remainder(now := rng.randrange(called, waiter.last_try_at))
        lost_ns = called + terms.deadline_ns - submitted - left.deadline_ns
        assert left.objection is None and now - MS < submitted <= now
        assert -2 <= lost_ns <= MS + left.deadline_ns / 31
        assert submitted + left.start_ns >= called + terms.start_ns


def test_waiting_groups_are_all_served_as_they_came():
    cluster, peers = star(3, seed=7)
    terms = group_terms(8, 60_000, 0.95)
    groups = [cluster.app("h").group(peers, terms, wait=True) for _ in range(20)]
    groups += [cluster.app("h", "other").group(peers, terms, wait=True) for _ in range(5)]
    cluster.run_until(lambda: all(group.result is not None for group in groups), 60)
    assert all(isinstance(group.result, Group) for group in groups)
    assert groups[:20] == sorted(groups[:20], key=lambda group: group.ended_at)
    checked(cluster)


def test_a_group_books_rounds_until_its_deadline_and_its_chance_says_so():
    cluster, peers = star(5, seed=8)
    short, long = (run_group(cluster, peers, group_terms(9, ms)) for ms in (1100, 20_000))
    assert short.chance < 0.6 and long.chance > 0.8
    results = run_groups(cluster, peers, group_terms(9, 4000), 30, pause_s=0.1)
    assert any(isinstance(each, Group) and each.round > 16 for each in results)
    assert_true_chances(results, most_too_low=0.5)
    failed = [g for g in cluster.app("h").groups[2:] if isinstance(g.result, GroupFailed)]
    assert all(group.ended_at - group.began_at > 3800 * MS for group in failed)
    checked(cluster)


def test_the_later_rounds_are_there_although_others_have_come_meanwhile():
    results = []
    for seed in range(6):
        cluster, peers = star(3, seed)
        group = cluster.app("h").group(peers, group_terms(10, 20_000))
        cluster.run(0.1)
        make_busy(cluster, peers, 20)
        cluster.run_until(lambda group=group: group.result is not None, 21)
        results.append(group.result)
    assert_true_chances(results, most_too_low=1)


def test_a_group_outlasts_a_sensors_node():
    cluster, peers = star(2, seed=9)
    group = cluster.app("h").group(peers, group_terms(10, 20_000))
    cluster.run_until(lambda: group.gathering.chance)
    strike(cluster, "kill", peers[0], 3)
    cluster.run_until(lambda: group.result is not None, 21)
    assert isinstance(group.result, Group) and group.ended_at - group.began_at > 3 * SECOND
    checked(cluster)


@pytest.mark.parametrize("split", [False, True])
def test_no_seed_breaks_a_promise(split):
    results = list(sweep(range(15 * split, 15 * split + 15), jobs=1, draw="waits", split=split))
    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert sum(result.tally.get("waits returned after refusals", 0) for result in results) > 3


def _counts_from_each_try(patch):
    patch.setattr(Waiter, "remainder", lambda waiter, now: (waiter.terms, now))


def _has_no_line(patch):
    patch.setattr(WaitingLine, "is_first", lambda line, waiter: waiter in line.waiters)


def _tries_once(patch):
    patch.setattr(Waiter, "last_try_at", property(lambda waiter: waiter.called + MS))


def _orders_twice(patch):
    def attempt(original, call, terms, submitted):
        yield from original(call, terms, submitted)
        call._waiter.id = None
        return (yield from original(call, terms, submitted))

    wrap(patch, VirtualWait, "_attempt", attempt)


def _leaves_its_try_running(patch):
    patch.setattr("entlink.client.session.Session.abandon", lambda *_: None)


@pytest.mark.parametrize(
    ("plant", "kind"),
    [
        (_counts_from_each_try, "late_outcome"),
        (_has_no_line, "line_jumped"),
        (_tries_once, "gave_up_early"),
        (_orders_twice, "second_order"),
        (_leaves_its_try_running, "admitted_after_giving_up"),
    ],
)
def test_the_search_finds_a_library_that_waits_wrongly(plant, kind, monkeypatch):
    plant(monkeypatch)
    results = sweep(range(200), jobs=1, draw="waits")
    assert any(failure.kind == kind for result in results for failure in result.failures)


@pytest.mark.parametrize("which", [0, -1], ids=["begun", "to come"])
@pytest.mark.parametrize("seed", range(3))
def test_a_group_stops_booking_and_says_so_once_a_leg_is_cancelled(seed, which):
    cluster, peers = star(2, seed)
    cluster.run(1)
    group = cluster.app("h").group(peers, group_terms(14, 60_000))
    cluster.run(1.3)
    running = cluster.app("h").ask(wire.GetOrders, peer=peers[0]).orders
    name = sorted(running, key=lambda each: each.terms.round)[which].order
    cluster.operator("h").ask(wire.Cancel, order=name)
    cluster.run(2.5)
    is_lucky = isinstance(group.result, Group)  # The rounds that it had booked run on.
    assert is_lucky or (group.result and group.result.reason == "cancelled")


def test_a_refused_group_takes_no_more_work_for_a_later_deadline(monkeypatch):
    sizes, works = [], rounds.chance_of
    monkeypatch.setattr(
        rounds, "chance_of", lambda *args: sizes.append(len(args[0])) or works(*args)
    )
    cluster, peers = star(2, seed=1)
    terms = replace(group_terms(4, 600_000, 0.9), min_fidelity=0.999)
    assert run_group(cluster, peers, terms).reason == "fidelity_unreachable"
    assert max(sizes) <= rounds.MAX_ROUNDS + 1
