"""Promise 5's fairness, on made-up records of who was admitted."""

import random
from collections import Counter

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.check import audit
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.needs import need
from entlink.lab.audit.script import links_of, schedule_of
from entlink.lab.scenario import Fault, Scenario
from entlink.lab.scenario.blocks import ONE_PAIR, SENSING, make_link, traffic
from entlink.lab.scenario.builtin import build
from entlink.lab.scenario.capacity import physical_limit
from entlink.model.orders import Terms
from tests.support import cases

LINK = make_link(0, 1, 20, 20, 80, 10)
KEY = Terms("measure", 100, 0.9, 10_000)


def asked(terms):
    return r.Asked(**structs.asdict(terms))


def audited(
    scenario, serve, reason="overloaded", cause=None, settings=(), answer_ms=1, outcome="fulfilled"
):
    """`serve` says how long an order takes, or None to refuse it."""
    history = [r.Header(r.VERSION, "host"), r.RunStarted(0), r.RunEnded(10**6 * SECOND), *settings]
    for row, order in enumerate(scenario.orders):
        t, who = (
            round(order.at_s * SECOND),
            (order.node, order.app, f"{order.node}/{order.app}/{row}"),
        )
        history.append(r.Submitted(t, *who, order.peer, order.app, asked(order.terms)))
        if (takes_s := serve(order)) is None:
            history.append(r.Refused(t + MS, *who, reason, 0.5, cause=cause))
            continue
        done = t + answer_ms * MS + round(takes_s * SECOND)
        history.append(r.Acknowledged(t + answer_ms * MS, *who, 0.99))
        if order.mode == "keep" and outcome == "fulfilled":
            seqs, count = [*range(row << 10, (row << 10) + order.pairs)], order.pairs
            history.append(
                r.Stored(done, *who, f"{order.link}/1/", seqs, bytes(count), [0] * count)
            )
        history.append(r.Outcome(done, *who, outcome))
    return audit(history, [], links_of(scenario), schedule_of(scenario))


def denied(*arguments, **options):
    report = audited(*arguments, **options)
    return [each.detail for each in report.violations if each.kind == "share_denied"]


def admitting(**shares):
    """Of each kind of application, the first orders of every 20, up to this share."""
    seen = Counter()

    def serve(order):
        seen[order.app] += 1
        if (seen[order.app] - 1) % 20 >= 20 * shares.get(order.kind, 1):
            return None
        return order.deadline_ms / 2000 if order.mode == "measure" else 0.05

    return serve


def first_come_first_served(seconds_each, places):
    ends = []

    def serve(order):
        ends[:] = [end for end in ends if end > order.at_s]
        start = max([order.at_s, *ends])
        if len(ends) >= places or start + seconds_each > order.at_s + order.deadline_ms / 1000:
            return None
        ends.append(start + seconds_each)
        return ends[-1] - order.at_s

    return serve


def poisson(rates, terms, link=LINK, seconds=60):
    rng = random.Random(1)
    flows = (traffic(rng, seconds, rate, kind, [link], terms) for kind, rate in rates.items())
    return Scenario([link], sorted((o for flow in flows for o in flow), key=lambda o: o.at_s))


@pytest.mark.parametrize(
    ("case", "wrong", "right"),
    [
        (cases.queue_slots, {"modest": 0, "single": 0}, {"booker": 0.75, "modest": 0.95}),
        (cases.long_booking, {"modestkey": 0}, {"modestkey": 0.4}),
        (cases.first_hoarder, {"modest": 0}, {"hoard": 0, "modest": 0.9}),
        (cases.light_holder, {"holder": 0.35}, {"holder": 0.95, "sense": 0.35}),
    ],
)
def test_a_lock_out_is_found_and_the_right_result_passes(case, wrong, right):
    assert denied(case(), admitting(**wrong))
    assert denied(case(), admitting(**right)) == []


def test_a_modest_application_must_not_share_a_floods_fate():
    scenario = poisson({"flood": 60, "modest": 1}, SENSING)
    (detail,) = denied(scenario, first_come_first_served(0.052, places=3))
    assert detail.startswith("modest")
    assert denied(scenario, admitting(flood=0.3)) == []


@pytest.mark.parametrize(("admitted", "is_found"), [(0, True), (0.05, True), (0.3, False)])
def test_refusing_a_flood_until_the_link_idles_is_no_way_out(admitted, is_found):
    assert bool(denied(poisson({"flood": 40}, SENSING), admitting(flood=admitted))) == is_found


def test_a_long_run_does_not_hide_a_lock_out():
    scenario = poisson({"modest": 1}, ONE_PAIR, seconds=1000)
    assert denied(scenario, lambda order: None if 500 < order.at_s < 530 else 0.01)


@pytest.mark.parametrize(("until_s", "is_found"), [(1.9, False), (2.9, True)])
def test_one_hiccup_is_no_lock_out(until_s, is_found):
    scenario = poisson({"modest": 20}, ONE_PAIR, seconds=3)
    assert bool(denied(scenario, lambda o: None if 1 < o.at_s < until_s else 0.01)) == is_found


@pytest.mark.parametrize(
    ("times_s", "is_found"),
    [
        pytest.param([1] * 25 + [7], False, id="a burst and one more"),
        pytest.param([1] * 25 + [7] * 25, True, id="two bursts"),
        pytest.param([1] * 25 + [*range(7, 13)], True, id="a burst and six more"),
        pytest.param([1 + n / 100 for n in range(25)] + [7], True, id="a flood and one more"),
    ],
)
def test_only_one_burst_of_failures_counts_as_one_order(times_s, is_found):
    order = poisson({"modest": 1}, structs.replace(ONE_PAIR, deadline_ms=1000)).orders[0]
    scenario = Scenario([LINK], [structs.replace(order, at_s=at_s) for at_s in times_s])
    assert bool(denied(scenario, lambda _: 0.001, outcome="failed")) == is_found
    assert denied(scenario, lambda _: None), "every refusal counts"


@pytest.mark.parametrize(
    ("is_announced", "is_refused", "is_found"),
    [(True, False, False), (False, False, True), (False, True, True), (True, True, True)],
)
def test_an_order_that_reached_its_receiver_had_a_place(is_announced, is_refused, is_found):
    """A burst meets a link with room for one. The first order is never acknowledged."""
    tight = Terms("keep", 1, 0.9, 28, together=True, hold_ms=5, confidence=0.5)
    link = structs.replace(LINK, qubits=1, emitters=1, km=10, attempt_hz=100_000, success_prob=0.01)
    order = poisson({"modest": 1}, tight, link).orders[0]
    scenario = Scenario([link], [structs.replace(order, at_s=s) for s in [1] * 24 + [7]])
    t, name = SECOND - 1, f"{order.node}/{order.app}/first"
    who = order.node, order.app, name
    first = [r.Submitted(t, *who, order.peer, order.app, asked(tight))]
    if is_announced:
        first.append(r.Incoming(t + 20 * MS, order.peer, order.app, name, asked(tight)))
    if is_refused:
        first.append(r.Refused(t + 21 * MS, *who, "overloaded", 0.5))
    else:
        first.append(r.Outcome(t + 21 * MS, *who, "failed", "deadline"))
    assert bool(denied(scenario, lambda _: None, settings=first)) == is_found


@pytest.mark.parametrize("load", [1.1, 1.5, 3])
@pytest.mark.parametrize("applications", [1, 6, 20, 1000])
@pytest.mark.parametrize(
    ("terms", "seconds_each", "places"), [(SENSING, 0.052, 3), (ONE_PAIR, 0.0053, 8), (KEY, 0.5, 8)]
)
def test_equal_applications_may_overload_a_link(terms, seconds_each, places, applications, load):
    rates = {f"app{n}": load / seconds_each / applications for n in range(applications)}
    scenario = poisson(rates, terms, seconds=min(800 * seconds_each, 100))
    assert denied(scenario, first_come_first_served(seconds_each, places)) == []


def test_modest_applications_that_all_order_at_once_cannot_all_be_served():
    first = poisson({"app": 1}, SENSING).orders[0]
    orders = [
        structs.replace(first, at_s=s, app=f"app{n}") for s in range(0, 200, 5) for n in range(9)
    ]
    assert denied(Scenario([LINK], orders), first_come_first_served(0.052, places=3)) == []


@pytest.mark.parametrize(
    ("link", "terms"),
    [
        pytest.param(make_link(0, 1, 20, 20, 40, 10), SENSING, id="a chance of 0.94"),
        pytest.param(make_link(0, 1, 20, 20, 8, 10), ONE_PAIR, id="pairs that last 8 ms"),
        pytest.param(make_link(0, 1, 20, 20, 80, 5000), ONE_PAIR, id="a long fibre"),
        pytest.param(LINK, structs.replace(SENSING, deadline_ms=110), id="a tight deadline"),
        pytest.param(
            LINK, structs.replace(ONE_PAIR, min_fidelity=0.98), id="a new pair's fidelity"
        ),
        pytest.param(LINK, structs.replace(ONE_PAIR, hold_ms=30_000), id="a long hold"),
    ],
)
def test_what_the_hardware_can_barely_serve_is_not_owed(link, terms):
    assert denied(poisson({"modest": 1}, terms, link), admitting(modest=0)) == []


@pytest.mark.parametrize(
    ("sync_ms", "node", "deadline_ms", "is_found"),
    [
        (1, LINK.b, 150, True),
        (12, LINK.b, 150, False),
        (12, LINK.b, 300, True),
        (12, "other", 150, True),
    ],
)
def test_a_disk_that_is_always_slow_excuses_only_the_orders_that_it_rules_out(
    sync_ms, node, deadline_ms, is_found
):
    """Slow answers alone excuse nothing."""
    timed = [r.Timed(0, sync_ms * MS, nodes=(node,))]
    scenario = poisson({"modest": 1}, Terms("measure", 10, 0.9, deadline_ms))
    assert bool(denied(scenario, admitting(modest=0.2), settings=timed, answer_ms=12)) == is_found


@pytest.mark.parametrize("answer_ms", [10, 40, 70])
@pytest.mark.parametrize("terms", [SENSING, Terms("measure", 12, 0.9, 150)])
def test_slow_answers_excuse_no_refusal_of_terms_that_a_flood_is_served(terms, answer_ms):
    scenario = poisson({"flood": 60, "modest": 1}, terms)
    timed = [r.Timed(0, answer_ms * MS)]
    assert denied(scenario, admitting(modest=0, flood=0.25), settings=timed, answer_ms=answer_ms)


@pytest.mark.parametrize("timed", [r.Timed(0, 80 * MS), r.Timed(0, 0, 3 * MS)])
def test_a_slow_machine_excuses_nothing_if_answers_are_quick(timed):
    scenario = poisson({"modest": 1}, Terms("measure", 10, 0.9, 150))
    assert denied(scenario, admitting(modest=0.2), settings=[timed])


@pytest.mark.parametrize(
    ("slower_ms", "terms", "is_found"),
    [
        ([2], SENSING, True),
        ([10], KEY, True),
        ([11], KEY, False),
        ([6, 6], KEY, False),
        ([2], Terms("measure", 1, 0.9, 60), True),
        ([10], Terms("measure", 1, 0.9, 60), False),
    ],
)
def test_a_fault_that_slows_syncs_by_up_to_10_ms_excuses_only_the_orders_that_it_rules_out(
    slower_ms, terms, is_found
):
    faults = [Fault(0, "disk_slow", "*", 100, ms) for ms in slower_ms]
    scenario = Scenario([LINK], poisson({"modest": 0.2}, terms).orders, faults)
    assert bool(denied(scenario, lambda _: None)) == is_found


def test_answers_that_are_slower_than_a_disk_excuse_no_more_than_it_would():
    assert denied(poisson({"modest": 1}, SENSING), admitting(modest=0.2), answer_ms=100)


@pytest.mark.parametrize("per_s", [4, 8, 12])
def test_an_application_within_its_share_excuses_no_lock_out(per_s):
    scenario = poisson({"other": per_s, "modest": 1}, Terms("measure", 12, 0.9, 150))
    assert denied(scenario, admitting(modest=0, other=7 / per_s))


@pytest.mark.parametrize(("per_s", "is_found"), [(4, False), (16, True), (24, True)])
def test_only_an_application_within_its_share_may_be_in_the_way(per_s, is_found):
    """Each application orders from both ends, so its share is 8 orders a second."""
    terms = Terms("measure", 12, 0.9, 150)
    scenario = poisson({"other": per_s, "modest": 1}, terms, seconds=1000)
    assert bool(denied(scenario, first_come_first_served(0.1, places=1))) == is_found


@pytest.mark.parametrize(("drained_s", "is_found"), [(0.1, True), (200, False)])
def test_only_a_long_drain_excuses_a_wait_for_new_tests(drained_s, is_found):
    slow, terms = make_link(0, 1, 20, 2, 80, 10), structs.replace(ONE_PAIR, deadline_ms=1000)
    orders = poisson({"modest": 1}, terms, slow, seconds=225).orders
    drain = Fault(200 - drained_s, "drain_link", slow.name, drained_s)
    found = denied(Scenario([slow], orders, [drain]), lambda o: None if o.at_s > 200 else 0.05)
    assert bool(found) == is_found


def test_no_order_of_fleeting_is_owed():
    assert denied(build("fleeting", seconds=5), admitting(sense=0)) == []


@pytest.mark.parametrize(("pairs", "is_found"), [(2, True), (8, False)])
def test_only_the_reserve_is_owed_beside_a_long_hold(pairs, is_found):
    scenario = poisson({"modest": 0.5}, structs.replace(SENSING, pairs=pairs, deadline_ms=500))
    hold = structs.replace(cases.first_hoarder().orders[0], pairs=15)
    beside = Scenario([LINK], [hold, *(order for order in scenario.orders if 1 < order.at_s < 59)])
    assert bool(denied(beside, admitting(modest=0))) == is_found


@pytest.mark.parametrize(
    ("action", "value", "is_found"),
    [("kill", 0, False), ("dim", 0.1, False), ("drain", 0, False), ("skew", 80, True)],
)
def test_nothing_is_owed_while_a_fault_hinders_the_link(action, value, is_found):
    scenario = structs.replace(cases.first_hoarder(), faults=[Fault(0, action, "*", 60, value)])
    assert bool(denied(scenario, admitting(modest=0))) == is_found


@pytest.mark.parametrize(
    ("reason", "is_found"), [("not_accepting", False), ("link_down", True), ("hopeless", True)]
)
def test_the_links_own_word_excuses_no_refusal(reason, is_found):
    assert bool(denied(cases.first_hoarder(), admitting(modest=0), reason)) == is_found


def loaded(share, *nodes, until_s=100, is_foreign=True):
    return r.CpuLoad(0, until_s * SECOND, share, nodes, is_foreign)


@pytest.mark.parametrize(
    ("loads", "is_found", "unverified"),
    [
        pytest.param([], False, 55, id="not measured"),
        pytest.param([loaded(0.1, LINK.a)], False, 55, id="one end not measured"),
        pytest.param([loaded(0.6)], False, 55, id="busy"),
        pytest.param([loaded(0.95)], False, 0, id="full"),
        pytest.param([loaded(0.95, is_foreign=False)], False, 55, id="filled by the service"),
        pytest.param([loaded(0.1), loaded(1, LINK.b)], False, 0, id="one end full"),
        pytest.param([loaded(0.1)], True, 0, id="idle"),
        pytest.param([loaded(0.1), loaded(1, "other")], True, 0, id="another node full"),
        pytest.param([loaded(0.1), loaded(1, until_s=9)], True, 0, id="full long before"),
    ],
)
def test_refusals_for_lack_of_cpu_need_cpus_that_other_work_filled(loads, is_found, unverified):
    report = audited(cases.first_hoarder(), admitting(modest=0), cause="cpu", settings=loads)
    assert any(each.kind == "share_denied" for each in report.violations) == is_found
    assert report.unverified.get("owed_orders_refused_for_cpu", 0) == unverified


@pytest.mark.parametrize(("flood", "is_found"), [(0.3, True), (0, False)])
def test_lack_of_cpu_is_no_reason_to_prefer_a_heavier_user(flood, is_found):
    scenario = poisson({"flood": 60, "modest": 1}, SENSING)
    found = denied(scenario, admitting(modest=0, flood=flood), cause="cpu", settings=[loaded(1)])
    assert bool(found) == is_found


@pytest.mark.parametrize(("modest", "is_found"), [(0.8, True), (0.95, False)])
def test_a_flood_may_not_cost_a_modest_application_a_fifth_of_its_orders(modest, is_found):
    scenario = poisson({"flood": 60, "modest": 2}, SENSING, seconds=400)
    assert bool(denied(scenario, admitting(modest=modest, flood=0.3))) == is_found


def sharing(**settings):
    return [r.Sharing(0, node, **settings) for node in (LINK.a, LINK.b)]


@pytest.mark.parametrize(("weight", "is_found"), [(1, True), (0.01, False)])
def test_a_share_follows_the_operators_weights(weight, is_found):
    scenario = poisson({"flood": 60, "modest": 1}, SENSING)
    weights = {order.app: weight for order in scenario.orders if order.kind == "modest"}
    found = denied(scenario, admitting(modest=0, flood=0.3), settings=sharing(weights=weights))
    assert bool(found) == is_found


@pytest.mark.parametrize(("reserve", "pairs", "is_found"), [(0, 2, False), (0.8, 8, True)])
def test_the_reserve_is_the_operators(reserve, pairs, is_found):
    scenario = poisson({"modest": 0.5}, structs.replace(SENSING, pairs=pairs, deadline_ms=500))
    hold = structs.replace(cases.first_hoarder().orders[0], pairs=20)
    beside = Scenario([LINK], [hold, *(order for order in scenario.orders if 1 < order.at_s < 59)])
    assert bool(denied(beside, admitting(modest=0), settings=sharing(reserve=reserve))) == is_found


@pytest.mark.parametrize(
    ("qubits", "emitters", "life_ms", "pairs"),
    [(20, 20, 80, 8), (20, 20, 50, 8), (8, 8, 400, 8), (12, 2, 150, 3), (4, 4, 30, 1)],
)
def test_the_model_of_a_set_is_slower_than_the_physics_but_not_by_much(
    qubits, emitters, life_ms, pairs
):
    link, terms = (
        make_link(0, 1, qubits, emitters, life_ms, 10),
        structs.replace(SENSING, pairs=pairs),
    )
    (physics,) = links_of(Scenario([link])).values()
    work_s, sure_s = need(physics, asked(structs.replace(terms, deadline_ms=10_000)), qubits)
    limit = physical_limit(link.calibration, structs.replace(terms, deadline_ms=1000 * sure_s))
    assert 1 <= work_s * limit.sets_per_s < 2.5
    assert limit.chance >= 0.975
