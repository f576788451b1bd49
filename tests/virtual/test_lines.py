"""What an admitted order is owed is enforced while the link runs, and so is the reserve."""

import pytest
from msgspec.structs import replace

from benchmarks.policy.lines import violations_of
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.raw_client import RawClient
from tests.support.virtual import audited, key, link, run_to_end
from tests.virtual.test_workloads import Request, Run, hardware, restart_with, traffic

LINK = link(success_prob=1e-4, decay_ms=2000)


def keep(pairs, deadline_ms, *, together=False, hold_ms=5):
    return Terms("keep", pairs, 0.8, deadline_ms, together, hold_ms)


def steadily(app, terms, per_s, start_s, end_s):
    return [Request(start_s + n / per_s, app, terms) for n in range(int((end_s - start_s) * per_s))]


def after(*steps):
    """Each order, some seconds in and from an application of its own."""
    return [Request(at_s, f"other{n}", terms) for n, (at_s, terms) in enumerate(steps)]


STARVING = {
    "short holds": (
        key(3000, 30_000),
        steadily("other", keep(17, 1000, together=True, hold_ms=950), 0.8, 1.1, 30),
    ),
    "orders that pass each other": (
        key(2800, 20_000),
        after(
            (1.7, keep(291, 20_000, hold_ms=100)),
            (1.8, keep(156, 8000, hold_ms=100)),
            (5, keep(128, 8000, hold_ms=300)),
        ),
    ),
    "a set that waits for qubits": (
        key(1000, 15_000),
        after(
            (0, keep(6, 2000, together=True, hold_ms=18_000)),
            (1.5, keep(15, 60_000, together=True)),
        ),
    ),
    "a second key order beside long holds": (
        key(750, 20_000),
        after((0, keep(15, 3000, together=True, hold_ms=60_000)), (1.1, key(600, 20_000))),
    ),
    "a later key order": (
        key(900, 25_000),
        after((1.1, keep(5000, 200_000)), (1.2, key(45_000, 600_000))),
    ),
    "a later standing order": (
        key(900, 25_000),
        after((1.1, keep(5000, 200_000)), (1.2, Terms.standing(8, 0.8, 120, 300))),
    ),
    "orders with no confidence": (
        key(1500, 20_000),
        steadily("other", replace(key(150, 900), confidence=0), 10, 1.1, 20),
    ),
}


@pytest.mark.parametrize("rivals", STARVING)
def test_a_key_order_gets_its_pairs_beside(rivals):
    terms, others = STARVING[rivals]
    run = Run([Request(1, "key", terms), *others], 2 + terms.deadline_ms / 1000, LINK)
    assert run.fulfilled("key")
    assert run.longest_silence_s("key") < 4.2


@pytest.mark.parametrize(("reserve", "pairs"), [(0, 10_800), (0.1, 10_200)])
def test_a_new_key_order_is_not_taken_to_be_ahead(reserve, pairs):
    orders = [Request(0, "key", key(pairs, 6000)), Request(0.01, "other", key(1800, 2000))]
    assert Run(orders, 7, link(success_prob=1e-3), reserve).fulfilled("key")


def test_cancelled_orders_have_paid_a_key_order_nothing():
    cancelled = steadily("gone", keep(250, 120_000), 100, 0.1, 0.25)
    run = Run(
        [
            Request(0, "key", key(1500, 20_000)),
            *cancelled,
            *traffic(20, flood=(keep(20, 1000), 15)),
        ],
        0.3,
        LINK,
    )
    for order in reversed(run.orders("gone")):
        run.cluster.app("a", "gone").cancel(order)
    run.cluster.run(20)
    assert run.fulfilled("key")


def test_a_key_order_does_not_wait_for_a_stored_order_that_came_first():
    first = [Request(0, "stored", keep(5000, 200_000)), Request(0.1, "key", key(40_000, 400_000))]
    run = Run(first + steadily("new", keep(4, 500, together=True), 2, 1, 20), 21, LINK)
    assert run.most_behind_s("key") < 5 and run.share_fulfilled("new") > 0.9


@pytest.mark.parametrize("trouble", ["absence", "dark"])
def test_a_late_key_order_takes_nothing_from_a_punctual_one(trouble):
    run = Run(
        [Request(0, "late", key(3000, 40_000)), Request(29, "key", key(600, 10_000))], 0.1, LINK
    )
    if trouble == "dark":
        run.cluster.inject("dark", "a:b", for_s=26)
    else:
        run.cluster.inject("kill_app", "a/late", for_s=29)
    run.cluster.run(40)
    assert run.fulfilled("key")


@pytest.mark.parametrize("first", [[], [Request(0, "stored", keep(2000, 60_000))]])
def test_an_absent_reader_runs_up_no_debt(first):
    later = [Request(25, "key", key(66_000, 600_000)), *steadily("new", keep(4, 500), 2, 26, 40)]
    run = Run([*first, Request(0.1, "away", key(500, 100_000)), *later], 0.5, LINK)
    run.cluster.inject("kill_app", "a/away", for_s=100)
    run.cluster.run(41)
    assert run.orders("key")[0].chance and run.share_fulfilled("new") > 0.9


def test_an_order_whose_reader_has_stalled_keeps_nobody_out():
    stalled = [Request(0, "slow", keep(300, 40_000)), Request(0.01, "slow", keep(4500, 41_000))]
    run = Run(stalled + steadily("new", keep(2, 500), 2, 18, 34), 0.5, LINK)
    run.cluster.inject("pause_app", "a/slow", for_s=100)
    run.cluster.run(35)
    assert all(order.chance for order in run.orders("slow")) and run.share_fulfilled("new") > 0.9


def test_pairs_that_are_called_lost_are_made_up_only_in_the_gaps():
    run = Run(steadily("honest", keep(8, 1000), 3, 1, 9), 0, LINK, apps=["liar"])
    liar, answered = RawClient(run.cluster, "a", "liar"), 0
    small = {"mode": "measure", "pairs": 2, "min_fidelity": 0.8, "deadline_ms": 500}
    for step in range(2000):
        if not step % 20:
            submitted = run.cluster.loop.now
            liar.send(
                "order", id=f"o{step}", peer="b", receiver="liar", terms=small, submitted=submitted
            )
        run.cluster.run(0.005)
        for block in liar.of_type("measured_pairs")[answered:]:
            answered, through = answered + 1, block["position"] + len(block["seqs"])
            pair = f"{block['prefix']}{block['seqs'][-1]:012x}"
            lost = {"position": 0, "count": through, "first_pair": pair, "last_pair": pair}
            liar.send("ack", order=block["order"], through=through, lost=[lost])
    assert answered > 300 and not liar.closed
    assert run.share_fulfilled("honest") == 1


def test_a_client_that_comes_and_goes_does_not_stop_the_measuring():
    cluster = Cluster([LINK], ["app", "flighty"])
    cluster.inject("delay", "a:b", for_s=100, value=2)
    cluster.run(1)
    theirs = [cluster.app("a", "flighty").order("b", key(100_000, 600_000_000)) for _ in range(8)]
    cluster.run(0.5)
    cluster.inject("kill_app", "a/flighty", for_s=100)
    order, turn = cluster.app("a").order("b", key(700, 6000)), 0
    while not order.is_over:
        client, turn = RawClient(cluster, "a", "flighty"), turn + 1
        client.send("resume", order=theirs[turn % 8].name, peer="b", through=0)
        cluster.run(0.0012)
        client.close()
        cluster.run(0.0012)
    assert order.outcome.fulfilled


def test_a_measured_order_s_chance_allows_for_every_holder_that_passes_it():
    holders = traffic(60, holder=(keep(2, 500, together=True, hold_ms=200), 12))
    run = Run(holders + steadily("key", key(480, 4000), 0.24, 2, 56), 61, hardware(8, 8, 200, 30))
    assert run.fulfilled("key") == sum(bool(order.chance) for order in run.orders("key")) > 5


def missed_periods(run):
    (order,) = run.orders("standing")
    return order.terms.periods - run.pairs(order) // order.terms.pairs if order.chance else 0


def test_holders_that_fill_the_memory_between_them_leave_a_standing_order_its_share():
    standing = Request(0, "standing", Terms.standing(2, 0.9, 50, 400, hold_ms=25))
    holders = traffic(20, holder=(keep(6, 500, hold_ms=200), 16))
    run = Run([standing, *holders], 22, link(emitters=1, success_prob=7e-3, decay_ms=2000))
    assert run.orders("standing")[0].chance and missed_periods(run) < 10


def test_a_standing_order_s_share_allows_for_a_hoard_that_is_renewed():
    standing = Request(1, "standing", Terms.standing(8, 0.8, 200, 150, confidence=0.9))
    assert (
        missed_periods(
            Run([Request(0, "hoard", keep(800, 180_000, hold_ms=700)), standing], 34, LINK)
        )
        < 25
    )


def test_a_standing_order_keeps_its_share_when_the_reserve_is_raised():
    orders = [
        Request(0, "standing", Terms.standing(8, 0.9, 200, 100)),
        Request(0, "key", key(3000, 25_000)),
    ]
    run = Run(orders, 1, link())
    restart_with(run.cluster, 0.9)
    run.cluster.run(20)
    assert run.orders("standing")[0].chance and missed_periods(run) < 10


def test_an_order_that_renews_its_holds_leaves_the_reserve_of_qubits():
    newcomer = traffic(20, new=(keep(2, 200, together=True), 2))
    run = Run([Request(0, "hoard", keep(700, 90_000, hold_ms=950)), *newcomer], 90, LINK)
    assert run.fulfilled("hoard") and run.share_fulfilled("new") > 0.9


@pytest.mark.parametrize(("qubits", "taken"), [(4, (3, 1)), (20, (15, 4, 1)), (2, (2, 1, 1))])
def test_long_holds_never_take_the_last_qubit(qubits, taken):
    holds = after(*((n * 2, keep(pairs, 5000, hold_ms=60_000)) for n, pairs in enumerate(taken)))
    run = Run(
        [*holds, Request(7, "new", keep(1, 5000))],
        12,
        replace(LINK, qubits=qubits, emitters=qubits),
    )
    assert run.fulfilled("other") and run.fulfilled("new")


def test_a_newcomer_passes_a_set_that_has_been_unlucky():
    slow = Request(
        0, "slow", Terms("keep", 16, 0.8, 40_000, together=True, hold_ms=5, confidence=0.5)
    )
    run = Run(
        [slow, *steadily("new", keep(2, 1000), 2, 1, 36)], 37, link(success_prob=1e-4, decay_ms=290)
    )
    (order,) = run.orders("slow")
    assert order.chance and (
        not order.outcome or order.outcome.at_ns - order.submitted_ns > 10 * SECOND
    )
    assert run.share_fulfilled("new") > 0.95


def test_a_restart_forgets_no_queue_place():
    cluster, orders = Cluster([LINK]), []
    for _ in range(2):
        for _ in range(100):
            orders.append(cluster.app("a").order("b", key(50_000, 7 * 86_400_000)))
            cluster.run(0.005)
        cluster.inject("kill", "a", for_s=0)
        cluster.run(2)
    assert sum(bool(order.chance) for order in orders) == 96


def quote(cluster, terms, app="app"):
    return cluster.app("a", app).ask(wire.GetQuote, peer="b", terms=terms).quote


def test_a_quote_has_forgotten_an_old_flood():
    run = Run(traffic(3, one=(keep(8, 200), 40), two=(keep(8, 200), 40)), 18, LINK, apps=["app"])
    assert quote(run.cluster, key(66_000, 600_000)).reason is None


@pytest.mark.parametrize("first", [key(330_000, 3_000_000), Terms.standing(8, 0.8, 100, 36_000)])
def test_a_booking_that_does_not_fit_is_told_when_the_one_in_its_way_ends(first):
    run = Run([Request(0, "first", first)], 1, LINK, apps=["app"])
    run.cluster.inject("kill_app", "a/first", for_s=100)
    run.cluster.run(1)
    answer = quote(run.cluster, key(6000, 60_000))
    assert answer.cause in ("queue", "reserve") and answer.retry_after_ms > 2_000_000


def test_a_dim_link_does_not_blame_the_application():
    cluster = Cluster([LINK])
    cluster.inject("dim", "a:b", for_s=100, value=0.4)
    run_to_end(cluster, cluster.app("a").order("b", key(500, 86_400_000)))
    causes = {quote(cluster, key(pairs, 60_000)).cause for pairs in range(2000, 7001, 250)}
    assert causes == {None, "dim"}


@pytest.mark.parametrize("seed", [0, 1, 13, 1098, 50425])
def test_random_mixes_keep_their_promises(seed):
    assert violations_of(seed) == []


def test_tight_orders_pass_a_long_one_that_holds_the_whole_memory_briefly():
    assert violations_of(50997, unruly=True) == []


@pytest.mark.parametrize("held", [3, 8])
@pytest.mark.parametrize("hold_ms", [900, 10_000])
@pytest.mark.parametrize("holder_s", [0, 0.7])
def test_a_rationed_order_keeps_its_chance_beside_other_holds(held, hold_ms, holder_s):
    holder = keep(held, 20_000, together=True, hold_ms=hold_ms)
    orders = [Request(0.5, "rationed", keep(150, 10_000, hold_ms=300))]
    run = Run([*orders, *steadily("holder", holder, 2, holder_s, holder_s + 0.5)], 11, LINK)
    (order,) = run.orders("rationed")
    is_crowded_out = holder_s == 0 and hold_ms > 1000 and order.declined
    assert is_crowded_out or order.outcome.fulfilled


def test_a_rationed_order_uses_the_qubits_that_an_earlier_hold_leaves():
    holder = Request(0, "holder", keep(8, 2000, together=True, hold_ms=30_000))
    run = Run([holder, Request(0.5, "rationed", keep(150, 20_000, hold_ms=300))], 21, LINK)
    assert run.fulfilled("rationed")


@pytest.mark.parametrize(("qubits", "held"), [(4, 1), (20, 8)])
def test_a_key_order_leaves_room_for_holds_that_it_can_afford(qubits, held):
    holds = steadily("holder", keep(held, 1000, hold_ms=1000), 0.5, 2, 12)
    hardware = link(qubits=qubits, success_prob=2e-3 / qubits, decay_ms=2000)
    keys = Request(0, "key", key(38_000, 340_000)), Request(0.1, "other", key(10_500, 340_000))
    run = Run([*keys, *holds], 14, hardware)
    assert run.share_fulfilled("holder") == 1
    assert all(run.orders(app)[0].chance and run.most_behind_s(app) < 5 for app in ("key", "other"))


def test_a_key_order_that_has_all_its_pairs_needs_no_place():
    cluster = Cluster([LINK])
    mute = RawClient(cluster, "a", "app")
    small = {"mode": "measure", "pairs": 1, "min_fidelity": 0.8, "deadline_ms": 200_000}
    for number in range(110):
        submitted = cluster.loop.now
        mute.send(
            "order", id=f"o{number}", peer="b", receiver="app", terms=small, submitted=submitted
        )
        cluster.run(0.03)
    assert len(mute.of_type("acknowledged")) == 110


def test_many_key_orders_of_one_pair_keep_their_chances_on_a_slow_link():
    small = {f"key{n}": (key(1, 6000), 6) for n in range(2)}
    others = {"near": (key(1, 620), 6), "holder": (keep(1, 620, hold_ms=300), 30)}
    run = Run(traffic(40, **small, **others), 47, hardware(4, 4, 50, 5))
    assert run.surprise() < 3 and run.fulfilled("key") > 200


def test_a_chance_allows_for_a_turn_that_waits_for_held_qubits():
    standing = steadily("standing", Terms.standing(10, 0.8, 500, 7, confidence=0.5), 0.25, 1.2, 58)
    hoards = steadily("hoard", keep(73, 3500, hold_ms=300), 0.25, 1, 58)
    short = traffic(60, short=(keep(2, 220, together=True), 30))
    run = Run([*standing, *hoards, *short], 62, hardware(20, 1, 300, 200))
    assert run.surprise() < 3 and run.fulfilled("hoard") and run.share_fulfilled("short") > 0.7


def slow_disks():
    """The pause between two grants is then long enough for a few pairs."""
    timing = Timing(sync=Span(25 * MS, 30 * MS))
    return Cluster([hardware(8, 8, 3000, 25)], ["holder", "long", "first"], timing=timing)


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_no_later_hold_slips_between_the_grants_of_a_long_order(node, peer):
    cluster = slow_disks()
    long = cluster.app("a", "long").order("b", keep(1000, 11_000))
    cluster.run(0.2)
    holder = cluster.app(node, "holder").order(peer, keep(6, 30_000, hold_ms=10_000))
    assert run_to_end(cluster, long, holder) == ["fulfilled"] * 2
    audited(cluster)


def test_a_long_order_allows_for_holds_that_already_have_their_grant():
    cluster = slow_disks()
    cluster.app("a", "first").order("b", key(150, 1500))
    cluster.run(0.1)
    holder = cluster.app("a", "first").order("b", keep(6, 30_000, hold_ms=10_000))
    cluster.run(0.1)
    long = cluster.app("a", "long").order("b", keep(600, 7500))
    run_to_end(cluster, long, holder)
    assert holder.outcome.fulfilled
    assert long.outcome.fulfilled if long.chance else long.declined.chance < 0.5


def test_an_order_that_waits_for_its_grant_loses_its_place_with_its_reader():
    cluster = Cluster([hardware(8, 8, 3000, 25)], ["first", "gone", "last"])
    orders = []
    for app, terms in (
        ("first", keep(600, 8000)),
        ("gone", keep(600, 30_000, hold_ms=20)),
        ("last", keep(2, 60_000, hold_ms=1000)),
    ):
        orders.append(cluster.app("a", app).order("b", terms))
        cluster.run(0.2)
    cluster.app("b", "gone").kill()
    cluster.run(6)
    assert orders[1].chance and orders[0].outcome.fulfilled and orders[2].outcome.fulfilled
