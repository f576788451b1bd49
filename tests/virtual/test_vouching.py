"""A link vouches only for what it has lately tested, whatever its traffic and its faults."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.sweep import run_seed
from entlink.link.lead.findings import Findings
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.physics import MAX_LOSS
from entlink.station.fidelity_meter import FidelityMeter
from entlink.wire import client_messages as wire
from tests.station.test_sampler import samples
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, audited, key, link, recorded, run_to_end, tunable
from tests.virtual.test_off_calibration import at_lead

NOTICE_S = 150


def metro_link(seed, **hardware):
    return Cluster([link(success_prob=1e-4, **hardware)], seed=seed)


def loss(cluster):
    return at_lead(cluster).measured.fidelity_loss


def seconds_until(cluster, condition, limit_s, each_second=lambda second: None):
    for second in range(limit_s):
        if condition():
            return second
        each_second(second)
        cluster.run(1)
    return limit_s


def answer(cluster, terms=ONE_PAIR):
    order = cluster.app("a").order("b", terms)
    run_to_end(cluster, order)
    return order.declined.reason if order.declined else str(order.outcome)


def long_key(min_fidelity):
    return replace(key(200_000, 9_000_000), min_fidelity=min_fidelity)


@pytest.mark.parametrize(("seed", "is_noisy"), [(0, False), (0, True), (1, True), (2, True)])
def test_a_link_whose_qubits_are_held_is_tested_in_time(seed, is_noisy):
    cluster = metro_link(seed, decay_ms=5000)
    cluster.app("a").order("b", Terms("keep", 8000, 0.9, 9_000_000, hold_ms=900))
    cluster.run(5)
    if is_noisy:
        cluster.inject("noisy", "a:b", 1000, 0.17)
    noticed_s = seconds_until(cluster, lambda: loss(cluster), 170)
    assert noticed_s < NOTICE_S if is_noisy else noticed_s == 170


@pytest.mark.parametrize("seed", range(2))
def test_each_fall_and_recovery_of_a_busy_link_is_noticed_in_time(seed):
    cluster = metro_link(seed)
    cluster.app("a").order("b", long_key(0.25))
    for _ in range(3):
        cluster.inject("noisy", "a:b", NOTICE_S + 40, 0.17)
        cluster.run(NOTICE_S)
        assert 0 < loss(cluster) < MAX_LOSS
        cluster.run(40)
        assert seconds_until(cluster, lambda: not loss(cluster), 30) < 30


def test_a_fast_busy_link_notices_each_of_many_falls_in_time():
    """Its tests never lapse that soon, so only their rate keeps the time. Times are scaled."""
    speed, noticed_s = 15, []
    for seed in range(20):
        cluster = Cluster([link(success_prob=speed * 1e-4)], seed=seed)
        cluster.app("a").order("b", replace(long_key(0.25), pairs=10**7))
        for _ in range(4):
            cluster.run(Random(seed).uniform(15, 45) / speed)
            cluster.inject("noisy", "a:b", NOTICE_S / speed, 0.17)
            fell_s = cluster.now_s
            while not loss(cluster) and cluster.now_s < fell_s + 2 * NOTICE_S / speed:
                cluster.run(2 / speed)
            noticed_s.append((cluster.now_s - fell_s) * speed)
            assert seconds_until(cluster, lambda c=cluster: not loss(c), 30) < 30
    assert max(noticed_s) < NOTICE_S


@pytest.mark.parametrize("seed", range(2))
def test_a_busy_link_of_a_poorer_calibration_notices_in_time(seed):
    cluster = metro_link(seed, fidelity=0.8)
    cluster.app("a").order("b", long_key(0.75))
    assert seconds_until(cluster, lambda: loss(cluster), 200) == 200
    cluster.inject("noisy", "a:b", 1000, 0.17)
    assert seconds_until(cluster, lambda: loss(cluster), NOTICE_S) < NOTICE_S


@pytest.mark.parametrize("is_noisy", [False, True])
@pytest.mark.parametrize(("action", "target"), [("kill_station", "a:b"), ("kill", "a")])
def test_evidence_outlives_a_part_that_keeps_restarting(action, target, is_noisy):
    cluster = metro_link(1)
    cluster.app("a").order("b", long_key(0.25))
    if is_noisy:
        cluster.inject("noisy", "a:b", 1000, 0.17)
    for _ in range(NOTICE_S // 5):
        cluster.inject(action, target, 0.05)
        cluster.run(5)
    assert answer(cluster) == (Reason.LINK_NOISY if is_noisy else "fulfilled")
    assert loss(cluster) < MAX_LOSS
    audited(cluster)


@pytest.mark.parametrize(
    "fault", [("loss", "*", 200, 0.97), ("dark", "a:b", 200), ("kill_station", "a:b", 200)]
)
@pytest.mark.parametrize("is_noisy", [False, True])
def test_a_link_that_has_gone_untested_serves_again_once_it_is_tested(fault, is_noisy):
    cluster = metro_link(1)
    cluster.inject(*fault)
    if is_noisy:
        cluster.inject("noisy", "a:b", 1000, 0.17)
    cluster.run(NOTICE_S)
    assert loss(cluster) == MAX_LOSS
    cluster.run(50)
    for _ in range(40 if fault[0] == "loss" else 8):  # Samples have grown long, to get through.
        assert answer(cluster) != "fulfilled" or not is_noisy
        cluster.run(0.5)
    assert answer(cluster) == (Reason.LINK_NOISY if is_noisy else "fulfilled")
    assert loss(cluster) < MAX_LOSS


def test_going_untested_outlives_the_station_and_the_lead_together():
    cluster = metro_link(1)
    cluster.inject("dark", "a:b", 200)
    cluster.run(NOTICE_S)
    cluster.inject("kill_station", "a:b", 0.1)
    cluster.inject("kill", "a", 0.1)
    cluster.run(5)
    assert loss(cluster) == MAX_LOSS
    cluster.run(50)
    assert answer(cluster) == "fulfilled"


@pytest.mark.parametrize("is_noisy", [False, True])
@pytest.mark.parametrize(
    "faults",
    [
        {"a:b": "kill_station", "a": "kill"},
        {"a:b": "kill_station", "a": "wipe"},
        {"a:b": "kill_station", "a": "wipe", "b": "wipe"},
        {"a:b": "power_cut_station", "a": "power_cut", "b": "power_cut"},
    ],
    ids=lambda faults: "+".join(faults.values()),
)
def test_evidence_outlives_the_station_and_the_lead_together(faults, is_noisy):
    """By design, test pairs vouch for a noisy link about once in a hundred looks."""

    def life(seed):
        cluster = metro_link(seed)
        cluster.app("a").order("b", long_key(0.25))
        if is_noisy:
            cluster.inject("noisy", "a:b", 1000, 0.17)
        for _ in range(NOTICE_S // 5):
            for target, action in faults.items():
                cluster.inject(action, target, 0.05)
            cluster.run(5)
        return answer(cluster)

    if is_noisy:
        assert [life(seed) for seed in range(1, 9)].count(Reason.LINK_NOISY) >= 7
    else:
        assert life(1) == "fulfilled"


def test_a_smaller_fall_adds_up_over_restarts_of_the_station_and_the_lead():
    cluster = metro_link(1)
    cluster.inject("noisy", "a:b", 1000, 0.085)

    def restart(second):
        if second % 5 == 0:
            cluster.inject("kill_station", "a:b", 0.05)
            cluster.inject("kill", "a", 0.05)
        cluster.run(0.2)

    def is_noticed():
        return 0 < loss(cluster) < MAX_LOSS

    seconds_until(cluster, is_noticed, 4 * NOTICE_S, restart)
    assert cluster.now_s < 4 * NOTICE_S


@pytest.mark.parametrize("is_noisy", [False, True])
def test_a_network_that_was_stopped_for_long_is_tested_before_it_serves(is_noisy):
    cluster = metro_link(1)
    cluster.inject("kill_station", "a:b", 1000)
    cluster.inject("kill", "*", 1000)
    if is_noisy:
        cluster.inject("noisy", "a:b", 2000, 0.17)
    cluster.run(1000.2)
    assert answer(cluster) == Reason.LINK_NOISY
    cluster.run(2)
    assert answer(cluster) == (Reason.LINK_NOISY if is_noisy else "fulfilled")


@pytest.mark.parametrize("seed", range(4))
def test_an_untested_link_gets_its_tests_soon_beside_an_order_for_any_fidelity(seed):
    cluster = metro_link(seed)
    cluster.app("a").order("b", long_key(0.25))
    cluster.inject("dark", "a:b", 200)
    cluster.run(200)
    assert seconds_until(cluster, lambda: not loss(cluster), 10) <= 4


@pytest.mark.parametrize("success_prob", [1e-4, 5e-5, 1e-5])
def test_a_long_stop_is_noticed_though_the_wall_clock_comes_back_as_far_behind(success_prob):
    cluster = Cluster([link(success_prob=success_prob)], seed=1)
    cluster.inject("power_cut_station", "a:b", 1000, -1_000_000)
    cluster.inject("kill", "*", 1000)
    cluster.inject("noisy", "a:b", 2000, 0.17)
    cluster.run(1000.2)
    assert answer(cluster) == Reason.LINK_NOISY


@pytest.mark.parametrize("success_prob", [1e-4, 1e-5])
@pytest.mark.parametrize("wall_clock_ms", [0, 2_000_000, -2_000_000])
@pytest.mark.parametrize("lead_down_s", [0.1, 0.3, 1])
def test_a_follower_that_kept_running_times_a_reboot(success_prob, wall_clock_ms, lead_down_s):
    cluster = Cluster([link(success_prob=success_prob)], seed=1)
    cluster.run(1)
    cluster.inject("power_cut_station", "a:b", 0.3, wall_clock_ms)
    cluster.inject("kill", "a", lead_down_s)
    cluster.run(max(lead_down_s, 0.3) + 0.3)
    assert not loss(cluster)


@pytest.mark.parametrize("stop_s", [100, 1000])
def test_a_follower_s_timing_makes_no_test_younger(stop_s):
    cluster = metro_link(1)
    cluster.inject("dark", "a:b", 2000)
    cluster.run(1)
    cluster.inject("power_cut_station", "a:b", stop_s, -1000 * stop_s)
    cluster.inject("kill", "a", stop_s)
    cluster.run(max(stop_s + 1, 145))
    assert loss(cluster) == MAX_LOSS


@pytest.mark.parametrize("seed", range(12))
def test_no_run_of_reboots_makes_a_test_younger(seed):
    cluster, rng, dark_s = metro_link(seed), Random(seed), 0.0
    cluster.run(rng.choice([0.1, 40]))
    cluster.inject("dark", "a:b", 10_000)
    while dark_s < 146:
        stop_s = rng.choice([0.01, 0.3, 5, 60])
        cluster.inject("power_cut_station", "a:b", stop_s, rng.choice([-1000, 0, 1e5]) * stop_s)
        cluster.inject(rng.choice(["kill", "power_cut", "wipe", "pause"]), "a", stop_s)
        if fault := rng.choice(["", "", "", "pause", "cut", "kill"]):
            cluster.inject(fault, "b", rng.uniform(0, 2 * stop_s))
        cluster.run(took_s := 2 * stop_s + rng.choice([0.07, 1, 10]))
        dark_s += took_s
    cluster.run(0.5)
    assert loss(cluster) == MAX_LOSS


@pytest.mark.parametrize("seed", [430305, 8300272, 8401305])
def test_an_untested_link_loses_no_time_over_its_tests(seed):
    assert run_seed(seed, "mixed").failures == []


def test_a_slow_link_whose_first_sample_falls_short_is_still_tested_within_25_s():
    cluster = Cluster([link(qubits=1, success_prob=2e-4, decay_ms=20_000)], seed=1)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.inject("power_cut_station", "a:b", for_s=0.1)
    cluster.inject("dark", "a:b", for_s=15)
    cluster.run(25)
    order = cluster.app("a").order("b", Terms("keep", 1, 0.9, 5000))
    assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("seed", range(4))
def test_an_untested_link_keeps_no_memory_warm(seed):
    cluster = Cluster(
        [link(qubits=1, success_prob=2e-3, fidelity=0.93, decay_ms=20_000)], seed=seed
    )
    cluster.inject("power_cut_station", "a:b", 0.3)
    cluster.inject("kill", "*", 0.3)
    cluster.run(0.6)
    assert answer(cluster, Terms("keep", 1, 0.25, 10_000, hold_ms=1)) == "fulfilled"
    assert loss(cluster) == MAX_LOSS
    cluster.run(5)
    assert not loss(cluster)


@pytest.mark.parametrize(("qubits", "decay_ms"), [(1, 700), (8, 20_000)])
def test_an_order_that_asks_for_no_fidelity_slows_no_test(qubits, decay_ms):
    """A sample takes 8 s here, and about one in ten is followed by another."""
    hardware = link(qubits=qubits, success_prob=2e-4, fidelity=0.93, decay_ms=decay_ms)

    def untested_s(seed):
        cluster = Cluster([replace(hardware, emitters=1)], seed=seed)
        cluster.inject("power_cut_station", "a:b", 0.3)
        cluster.inject("kill", "*", 0.3)
        cluster.run(1.2)
        assert answer(cluster, Terms("keep", 1, 0.25, 10_000, hold_ms=1)) == "fulfilled"
        return seconds_until(cluster, lambda: not loss(cluster), 60)

    waits_s = sorted(map(untested_s, range(9)))
    assert 0 < waits_s[4] <= 10 and waits_s[-1] <= 26


@pytest.mark.parametrize("mode", ["keep", "measure"])
def test_an_untested_tunable_link_serves_only_orders_that_ask_for_no_fidelity(mode):
    cluster = Cluster([tunable(qubits=2)], seed=1)
    waiting = cluster.app("a").order("b", Terms("measure", 100, 0.99, 120_000))
    cluster.run(1)
    cluster.inject("power_cut_station", "a:b", 0.3)
    cluster.inject("kill", "*", 0.3)
    cluster.run(1)
    assert answer(cluster, Terms(mode, 2, 0.25, 4000)) == "fulfilled"
    assert answer(cluster, Terms(mode, 2, 0.26, 4000)) == Reason.LINK_NOISY
    assert run_to_end(cluster, waiting) == ["fulfilled"]
    audited(cluster)


def test_a_key_order_waits_for_no_warm_memory_after_a_reboot():
    assert run_seed(9300313, "turmoil").failures == []


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_link_refuses_no_order_just_as_its_tests_clear_it(node, peer):
    cluster = metro_link(1)
    cluster.inject("power_cut_station", "a:b", 0.3)
    cluster.inject("kill", "*", 0.3)
    cluster.run(0.5)
    orders = []
    for _ in range(1000):
        orders.append(cluster.app(node).order(peer, Terms("keep", 21, 0.25, 200, together=True)))
        cluster.run(0.001)
    assert {order.declined.reason for order in orders[:-9]} == {Reason.TOO_FEW_QUBITS}


@pytest.mark.xfail(reason="one sample in ten is unlucky", raises=AssertionError, strict=True)
def test_a_link_serves_within_a_second_of_a_restart_of_all_its_parts():
    for seed in range(300):
        cluster = metro_link(seed, fidelity=0.93)
        cluster.inject("power_cut_station", "a:b", 0.3)
        cluster.inject("kill", "*", 0.3)
        cluster.run(1.3)
        assert not loss(cluster)


@pytest.mark.parametrize("wall_clock_ms", [0, 2_000_000, -2_000_000])
@pytest.mark.parametrize("wiped", ["", "ab"])
def test_a_slow_link_is_tested_after_a_reboot_whatever_its_wall_clock_says(wall_clock_ms, wiped):
    """To every clock, a short stop looks like a long one with the wall clock set back."""
    cluster = Cluster([link(success_prob=1e-5)], seed=1)
    cluster.inject("power_cut_station", "a:b", 0.3, wall_clock_ms)
    for node in "ab":
        cluster.inject("wipe" if node in wiped else "kill", node, 0.3)
    cluster.run(1)
    assert loss(cluster) == MAX_LOSS
    assert seconds_until(cluster, lambda: not loss(cluster), 15) < 15


def test_a_new_length_of_fibre_does_not_count_as_a_test():
    cluster = metro_link(1)
    cluster.inject("dark", "a:b", 200)
    cluster.run(100)
    cluster.recalibrate(replace(link(success_prob=1e-4), km=11), ("a", "b", "a:b"))
    cluster.run(50)
    assert loss(cluster) == MAX_LOSS


def test_a_grant_stops_with_the_vouching_though_the_ends_cannot_open_an_epoch():
    cluster = metro_link(1)
    cluster.app("a").order("b", Terms.standing(1, 0.9, 20_000, 15))
    cluster.run(1)
    cluster.inject("noisy", "a:b", 1000, 0.17)
    cluster.inject("cut", "b>a", 1000)
    cluster.app("a").order("b", ONE_PAIR)  # Its record stays unsafe.
    cluster.run(NOTICE_S)
    delivered = len(recorded(cluster, records.Stored))
    cluster.run(100)
    assert len(recorded(cluster, records.Stored)) == delivered > 0


@pytest.mark.parametrize("period_ms", [60, 700, 12_000])
@pytest.mark.parametrize(("dead", "other"), ["ab", "ba"])
def test_sets_stop_about_a_second_after_an_end_has_died(dead, other, period_ms):
    cluster = metro_link(1)
    cluster.app("a").order("b", Terms.standing(1, 0.9, period_ms, 100, confidence=0.5))
    cluster.run(1)
    cluster.inject("kill", dead, 1000)
    cluster.run(1.5)
    delivered = len(recorded(cluster, records.Stored, other))
    cluster.run(30)
    assert len(recorded(cluster, records.Stored, other)) == delivered > 0


def test_a_station_binds_no_pair_past_the_vouching_though_its_lead_does_nothing(monkeypatch):
    cluster = metro_link(1)
    cluster.app("a").order("b", Terms.standing(1, 0.9, 20_000, 15))
    cluster.run(1)
    monkeypatch.setattr(Findings, "_vouch", lambda self, now: False)
    cluster.inject("noisy", "a:b", 1000, 0.17)
    cluster.run(NOTICE_S)
    delivered = len(recorded(cluster, records.Stored, "b"))
    cluster.run(100)
    assert len(recorded(cluster, records.Stored, "b")) == delivered > 0


def test_measured_pairs_keep_the_fidelity_of_the_time_when_they_were_made():
    cluster = Cluster([link(success_prob=1e-3)], ("app", "raw"), seed=1)
    cluster.inject("noisy", "a:b", 20, 0.17)
    cluster.run(19)
    receiver = RawClient(cluster, "b", "raw")
    receiver.answer_to(receiver.line("accept", ref=1, senders=["*"]))
    order = cluster.app("a").order("b", Terms("measure", 20, 0.5, 60_000), receiver="raw")
    cluster.run(15)
    assert not loss(cluster)
    heir = RawClient(cluster, "b", "raw")
    heir.send("resume", order=order.name, peer="a", through=0)
    cluster.run(1)
    first, again = (each.of_type("measured_pairs")[0]["fidelity"] for each in (receiver, heir))
    assert first == again < 0.81


@pytest.mark.parametrize("seed", range(6))
def test_a_change_of_the_loss_cuts_no_herald_in_two(seed):
    cluster = Cluster([link(success_prob=1e-3, decay_ms=5000)], seed=seed)
    cluster.inject("delay", "a:b", 1000, 2)
    cluster.inject("noisy", "a:b", 1000, 0.17)
    orders = []
    while not loss(cluster):
        orders.append(cluster.app("a").order("b", Terms("keep", 200, 0.25, 5000, hold_ms=1)))
        run_to_end(cluster, orders[-1])
    assert "failed: handover_missed" not in [str(order.outcome) for order in orders]


def test_a_link_whose_measured_loss_changes_is_not_said_to_be_down():
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)], ["first", "later"], seed=1)
    cluster.app("a", "first").order("b", Terms("keep", 30_000, 0.9, 45_000, False, 0))
    cluster.inject("noisy", "a:b", for_s=20, value=0.17)
    question = {"peer": "b", "terms": Terms("measure", 10, 0.5, 25_000)}
    for _ in range(600):
        cluster.run(0.025)
        quote = cluster.app("a", "later").ask(wire.GetQuote, **question).quote
        assert quote.reason is not Reason.LINK_DOWN


@pytest.mark.parametrize("seed", range(10))
def test_a_loss_that_was_recalled_as_nearly_none_still_ends(seed):
    meter = FidelityMeter(15, 0.97)
    meter.assume(0.2, 0.969, None)
    assert not [*samples(meter, Random(seed), 60, 100)][-1]


@pytest.mark.parametrize("seed", range(4))
def test_a_long_lived_warm_memory_leaves_attempts_enough_to_show_half_the_rate(seed):
    cluster = metro_link(seed, decay_ms=30_000)
    assert answer(cluster, Terms("keep", 1, 0.8, 2000)) == "fulfilled"
    cluster.run(1)
    cluster.inject("dim", "a:b", 100, 0.5)
    cluster.run(4)
    order = cluster.app("a").order("b", Terms("measure", 600, 0.8, 4000))
    run_to_end(cluster, order)
    assert order.declined and order.declined.cause is Cause.DIM


@pytest.mark.parametrize("seed", range(3))
def test_an_idle_tunable_link_attempts_enough_to_show_half_the_rate(seed):
    cluster = Cluster([tunable(decay_ms=60_000)], seed=seed)
    assert answer(cluster, Terms("keep", 1, 0.9995, 20_000)) == "fulfilled"
    cluster.run(1)
    cluster.inject("dim", "a:b", 100, 0.5)
    cluster.run(2)
    order = cluster.app("a").order("b", Terms("measure", 600, 0.98, 4000))
    run_to_end(cluster, order)
    assert order.declined and order.declined.cause is Cause.DIM


@pytest.mark.parametrize(("seed", "deadline_ms"), [(0, 2000), (1, 2000), (2, 20_000)])
def test_a_healthy_link_whose_small_memory_is_kept_full_never_stops_vouching(seed, deadline_ms):
    small = link(qubits=4, success_prob=5e-4, decay_ms=1e5)
    cluster = Cluster([small], ("app", "other"), seed=seed)

    def keep_it_full(second):
        cluster.app("a").order("b", Terms("keep", 3, 0.9, 1000, True, 10_000))
        cluster.app("a", "other").order("b", Terms("keep", 1, 0.9, deadline_ms, False, 900))

    assert seconds_until(cluster, lambda: loss(cluster), 300, keep_it_full) == 300
