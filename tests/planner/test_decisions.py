from msgspec.structs import replace

from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER, SECOND
from tests.support.planning import (
    KEY,
    NOW,
    ONE_PAIR,
    SENSING,
    admitted,
    hardware,
    job,
    planner,
    view,
)

ONE_BY_ONE = replace(SENSING, together=False)


def test_an_idle_link_stores_nothing_and_sleeps():
    at = view(ages_ms=[3])
    decision = planner().decide(at)
    assert (decision.stock, decision.drop, decision.wake_at) == (0, at.halves, NEVER)


def test_a_set_takes_the_oldest_halves_and_leaves_the_rest_to_the_next():
    policy = planner()
    first, _ = admitted(policy, SENSING), admitted(policy, SENSING)
    at = view(ages_ms=range(1, 11))
    decision = policy.decide(at)
    assert decision.assign == [(first, at.halves[:8])]
    assert (decision.drop, decision.stock, decision.report_at) == ([], 8, 8)


def test_an_order_is_attempted_for_but_gets_nothing_until_it_is_ready():
    policy = planner()
    policy.admit(job(SENSING, ready=False), view())
    assert policy.decide(view()).stock == 8
    decision = policy.decide(view(ages_ms=range(1, 9)))
    assert (decision.assign, decision.drop) == ([], [])


def test_a_half_too_old_to_hand_over_is_dropped():
    policy = planner()
    admitted(policy, SENSING)
    at = view(ages_ms=[78, 7, 6, 5, 4, 3, 2, 1])
    decision = policy.decide(at)
    assert (decision.assign, decision.drop) == ([], at.halves[:1])


def test_a_half_too_old_for_one_order_goes_to_another_that_can_use_it():
    policy = planner()
    admitted(policy, SENSING)
    modest = admitted(policy, replace(ONE_PAIR, min_fidelity=0.8))
    at = view(ages_ms=[78, 1])
    assert policy.decide(at).assign == [(modest, at.halves[:1])]


def test_a_fresh_half_is_committed_however_slow_hand_overs_have_become():
    policy = planner()
    single = admitted(policy, ONE_PAIR)
    at = view(ages_ms=[1], handover_ms=10, slow_ms=100)
    assert policy.decide(at).assign == [(single, at.halves)]


def test_an_order_gets_only_later_halves_and_no_more_than_its_readers_have_room_for():
    policy = planner()
    stream = admitted(policy, ONE_BY_ONE)
    at = view(ages_ms=[9, 7, 5, 3])
    stream.credit, stream.newest = 2, at.halves[0]
    assert policy.decide(at).assign == [(stream, at.halves[1:3])]


def test_pairs_one_by_one_share_commits_but_the_last_does_not_wait():
    policy = planner()
    admitted(policy, ONE_BY_ONE)
    decision = policy.decide(view())
    assert 10 * MS < decision.report_within_ns <= 30 * MS
    assert decision.report_at == 8


def test_only_a_doomed_order_is_failed_early_and_the_next_inherits_its_halves():
    policy = planner()
    first, _ = admitted(policy, SENSING), admitted(policy, replace(SENSING, deadline_ms=400))
    assert policy.decide(view(first.deadline - 15 * MS, [3, 2, 1])).fail == []
    decision = policy.decide(view(first.deadline - 4 * MS, [3, 2, 1]))
    assert (decision.fail, decision.drop) == ([(first, Reason.DEADLINE)], [])


def test_a_key_order_yields_to_a_stored_one_with_no_change_of_its_share():
    policy = planner()
    key = admitted(policy, KEY)
    alone = policy.decide(view())
    admitted(policy, SENSING)
    beside = policy.decide(view())
    assert alone.shares == beside.shares
    assert (beside.shares[0].job, beside.shares[0].first, beside.stock) == (key, 0, 8)


def test_a_measured_order_that_cannot_wait_goes_before_a_stored_one_that_can():
    policy = planner()
    admitted(policy, replace(KEY, pairs=40, deadline_ms=300))
    admitted(policy, replace(ONE_BY_ONE, pairs=40, deadline_ms=5000))
    assert policy.decide(view()).shares[0].first == 40


def test_a_stalled_reader_costs_others_nothing():
    policy = planner()
    admitted(policy, replace(KEY, pairs=150, deadline_ms=1000)).credit = 0
    admitted(policy, SENSING)
    assert policy.decide(view()).shares == []


def test_a_set_of_fleeting_halves_is_stored_for_without_pause():
    policy = planner(hardware(48, 48, 4, 200))
    admitted(policy, replace(SENSING, deadline_ms=40))
    assert policy.decide(view()).stock == 48


def test_a_half_is_dropped_on_time_if_the_rest_of_its_set_will_need_the_qubit():
    policy = planner(hardware(20, 5, 11, 500))
    admitted(policy, replace(SENSING, pairs=18))
    assert policy.decide(view(ages_ms=[5, 4, 3])).wake_at < NOW + 4 * MS


def test_restored_orders_are_served_by_deadline():
    policy, late, soon = planner(), job(ONE_PAIR, NOW + SECOND), job(ONE_PAIR)
    policy.restore(late, view())
    policy.restore(soon, view())
    assert [served for served, _ in policy.decide(view(ages_ms=[1])).assign] == [soon]


def flooded(policy, orders):
    """Refuse this many sensing orders over 3 s, for qubits that are held, and return the time."""
    for i in range(orders):
        now = NOW + i * 3 * SECOND // orders
        assert policy.admit(job(SENSING, now), view(now, held=[(500, 20)])).reason
    return now


def test_only_an_overloaded_link_commits_a_set_with_less_than_a_slow_hand_over_left():
    for orders, commits in (30, False), (150, True):
        policy = planner()
        at = view(flooded(policy, orders), ages_ms=[77.5, *range(1, 8)])
        admitted(policy, SENSING, at)
        assert bool(policy.decide(at).assign) == commits


def test_a_warm_memory_leaves_its_drops_to_the_next_herald_report():
    policy = planner()
    now = flooded(policy, 30)
    decision = policy.decide(view(now, ages_ms=[60, 30]))
    assert (decision.drop, decision.stock) == ([], 20)
    assert decision.wake_at > now + 17 * MS + decision.report_within_ns
    at = view(now, ages_ms=[75, 65, 30])
    assert policy.decide(at).drop == at.halves[:2]
