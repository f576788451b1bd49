"""Promise 2, on one clock and on several."""

import math
import random

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.links import MS, SECOND
from tests.support.histories import KEY, LINK, SENSING

BORN = SECOND + 40 * MS
DELIVERED = SECOND + 50 * MS
LIFE = round(500 * MS * math.log(0.73 / 0.65))


def deliver_at(run, t, bound=0.9):
    run.sensing_order()
    run.change(r.Stored, "b", t=t, bounds=[bound] * 2)
    for node in "ab":
        run.change(r.Outcome, node, t=t + 20 * MS)


@pytest.mark.parametrize(("excess", "found"), [(-100, set()), (100, {"below_minimum"})])
def test_the_minimum_is_judged_to_a_tenth_of_a_microsecond(run, excess, found):
    deliver_at(run, BORN + LIFE + excess, bound=0.25)
    assert run.found() == found


def test_a_claimed_bound_above_the_truth(run):
    deliver_at(run, DELIVERED, bound=LINK.fidelity_at(10 * MS) + 1e-6)
    assert run.found() == {"below_claimed_bound"}


@pytest.mark.parametrize(
    ("t", "by_application", "found"),
    [
        (DELIVERED - 1, False, {"below_minimum", "below_claimed_bound"}),
        (DELIVERED + 1, False, {"reset_within_hold"}),
        (DELIVERED + 5 * MS, False, set()),
        (DELIVERED - 1, True, set()),
    ],
)
def test_only_the_service_s_discard_spoils_a_pair(run, t, by_application, found):
    run.sensing_order()
    run.change(r.HalvesEnded, "a", t=t, by_application=by_application)
    assert run.found() == found


@pytest.mark.parametrize(
    ("action", "target", "excused"),
    [
        ("kill", "a", True),
        ("kill", "b", True),
        ("power_cut_station", "a:b", True),
        ("kill_station", "a:b", False),
        ("pause_station", "a:b", False),
        ("device_loss", "a", False),
        ("rekey", "a", False),
        ("recalibrate", "a", False),
        ("pause", "b", False),
        ("cut", "a:b", False),
        ("dark", "a:b", False),
    ],
)
def test_only_a_restart_or_a_lost_memory_cuts_a_hold_short(run, action, target, excused):
    run.sensing_order()
    run.change(r.HalvesEnded, "a", t=DELIVERED + MS, by_application=False)
    run.fault(action, target, DELIVERED / SECOND, (DELIVERED + MS // 2) / SECOND)
    assert run.found() == (set() if excused else {"reset_within_hold"})


@pytest.mark.parametrize(
    "down_s", [(DELIVERED / SECOND, 2), (0.1, 0.5)], ids=["not back", "back before the order"]
)
def test_a_peers_restart_cuts_short_only_the_holds_whose_partners_it_resets(run, down_s):
    run.sensing_order()
    run.change(r.HalvesEnded, "a", t=DELIVERED + MS, by_application=False)
    run.fault("kill", "b", *down_s)
    assert run.found() == {"reset_within_hold"}


@pytest.mark.parametrize(
    ("arrived_ms", "excused"),
    [
        pytest.param((1050, 1050), True, id="the successor has just started"),
        pytest.param((500, 1050), True, id="its peer has just learnt of it"),
        pytest.param((3000, 4000), False, id="it has yet to start"),
        pytest.param((500, 900), False, id="it admitted the order itself"),
        pytest.param(None, False, id="its start is not on record"),
    ],
)
def test_a_move_cuts_a_hold_short_only_as_the_successor_starts(run, arrived_ms, excused):
    run.sensing_order()
    run.change(r.HalvesEnded, "a", t=DELIVERED + MS, by_application=False)
    run.fault("move", "b", 0.1, 5)
    run.history += [r.Arrived(*(ms * MS for ms in arrived_ms), "b")] if arrived_ms else []
    assert run.found() == (set() if excused else {"reset_within_hold"})


@pytest.mark.parametrize(
    ("action", "cut_until_s", "found"),
    [("cut", 5, set()), ("cut", 3, {"reset_within_hold"}), ("loss", 5, {"reset_within_hold"})],
)
def test_a_cut_can_hold_up_the_news_of_a_restart(run, action, cut_until_s, found):
    name = run.submit(SECOND, structs.replace(SENSING, deadline_ms=9000))
    run.store(6 * SECOND, name, 2)
    run.end(6 * SECOND + MS, name)
    run.change(r.HalvesEnded, "a", t=6 * SECOND + MS, by_application=False)
    run.fault("kill", "b", 2, 2.1)
    run.fault(action, "a:b", 2, cut_until_s, 0.02)
    assert run.found() == found


def test_a_missing_end_of_a_half_is_trusted_only_if_the_truth_is_whole(run):
    run.sensing_order()
    run.drop(r.HalvesEnded, "a")
    assert run.found() == set()
    run.truth.append(r.Down(BORN, 2 * SECOND, "a:b", truth_lost=True))
    assert run.found() == {"fidelities_undecided?", "claimed_bounds_undecided?"}


def test_a_pair_delivered_before_its_birth(run):
    deliver_at(run, BORN - MS)
    run.change(r.Outcome, "a", t=DELIVERED)
    run.change(r.Outcome, "b", t=DELIVERED)
    assert run.found() == {"pair_never_made"}


def test_measured_pairs_from_a_link_below_the_minimum(run):
    name = run.submit(SECOND, structs.replace(KEY, min_fidelity=0.99))
    run.measure(2 * SECOND, name, 40)
    run.end(3 * SECOND, name)
    assert run.found() == {"below_minimum"}


def move_receiver_to_another_machine(run, round_trip_ns):
    offset = 777 * SECOND
    moved = [record for record in run.history if record.node == "b"]
    run.history = [record for record in run.history if record.node != "b"]
    if round_trip_ns is not None:
        half = round_trip_ns // 2
        run.history.append(r.ClockSample(SECOND - half, SECOND + half, "far", SECOND + offset))
    run.history.append(r.Header(r.VERSION, "far"))
    run.history += [structs.replace(record, t=record.t + offset) for record in moved]


@pytest.mark.parametrize(
    ("excess_ms", "found"),
    [
        (-2, set()),
        (-0.5, {"fidelities_undecided?"}),
        (0.5, {"fidelities_undecided?"}),
        (2, {"below_minimum"}),
    ],
)
def test_clock_error_makes_a_close_call_unverified(run, excess_ms, found):
    deliver_at(run, BORN + LIFE + int(excess_ms * MS), bound=0.25)
    move_receiver_to_another_machine(run, round_trip_ns=2 * MS)
    assert run.found() == found
    assert 2 * MS < run.audit().clock_error_ns < 2.2 * MS


def test_a_clock_that_nobody_sampled_passes_nothing(run):
    run.sensing_order()
    move_receiver_to_another_machine(run, round_trip_ns=None)
    assert run.found() == {
        "fidelities_undecided?",
        "claimed_bounds_undecided?",
        "timings_undecided?",
    }


@pytest.mark.parametrize("seed", range(20))
def test_intervals_hold_the_truth_for_drifting_clocks_related_through_a_third(seed):
    rng, clocks = random.Random(seed), Clocks()
    origins = {name: clocks.origin(r.Header(r.VERSION, name)) for name in "pqr"}
    laws = {name: (rng.randrange(10**15), rng.choice((-2e-4, 2e-4))) for name in origins}

    def read(name, t):
        return laws[name][0] + t + round(t * laws[name][1])

    for _ in range(100):
        here, there = rng.choice(["pq", "qp", "qr"])
        t, out, back = rng.randrange(60 * SECOND), rng.randrange(5 * MS), rng.randrange(5 * MS)
        trip = read(here, t), read(here, t + out + back), there, read(there, t + out)
        clocks.add_sample(origins[here], r.ClockSample(*trip))
    clocks.relate_to(origins["p"])
    for _ in range(100):
        t, name = rng.randrange(70 * SECOND), rng.choice("qr")
        earliest, latest = clocks.span(origins[name] + read(name, t))
        assert earliest <= read("p", t) <= latest < earliest + 50 * MS
        least, most = clocks.elapsed(*(origins[n] + read(n, t) for n in rng.sample("pqr", 2)))
        assert least <= 0 <= most
