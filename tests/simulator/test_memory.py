"""Memories under a cut-off, against a qubit-by-qubit simulation and against closed forms."""

import math
from random import Random
from statistics import fmean

import pytest
from msgspec.structs import asdict

from entlink.hardware.device import Begin, Keep, Rule
from entlink.hardware.optics import Trigger
from entlink.lab.audit.records import Born
from entlink.lab.scenario.blocks import make_link
from entlink.lab.scenario.capacity import physical_limit
from entlink.model.orders import Terms
from entlink.model.time import MS, NEVER, SECOND
from entlink.simulator.clock import LinkClock
from entlink.simulator.nature import Nature
from entlink.simulator.truth import TruthWriter
from entlink.wire.station_messages import Abandoned, Dropped
from tests.support.midpoint import ENDS, FOLLOWER, HOUR, Rig, link_config, recipe, stream

QUBITS, RATE, CUTOFF_NS = 12, 10.0, 70 * MS
TRIALS = 1500


def warm(seed, emitters=QUBITS, rate=RATE):
    config = link_config(qubits=QUBITS, emitters=emitters, success_prob=rate / 1e5, km=0)
    truth = TruthWriter(config, LinkClock("boot", 0, 0), None)
    nature = Nature(config.link, config.calibration, {}, ({}, {}), truth, str(seed), 0)
    for end in ENDS:
        nature.begin(end, Begin(1, 1, [], 0), 0)
        nature.set_rule(end, Rule(CUTOFF_NS), 0)
    return nature


def alive(nature, now):
    return [at for at, _ in nature.usable(Trigger(1, NEVER, NEVER, 0), now)]


def plain_successes(random, until):
    """Each qubit attempts, holds its half for the cut-off, and starts again."""
    times = []
    for _ in range(QUBITS):
        at = -CUTOFF_NS
        while (at := at + CUTOFF_NS + random.expovariate(RATE / SECOND)) <= until:
            times.append(at)
    return sorted(times)


def assert_same_mean(ours, theirs):
    def variance_of_mean(values):
        mean = fmean(values)
        return fmean((value - mean) ** 2 for value in values) / len(values)

    spread = math.sqrt(variance_of_mean(ours) + variance_of_mean(theirs))
    assert abs(fmean(ours) - fmean(theirs)) < 4 * spread


@pytest.mark.parametrize("after_ms", [30, 70, 120, 400, 700, 3000])
def test_the_count_and_ages_are_those_of_independent_qubits(after_ms):
    now, random = after_ms * MS, Random(1)
    ours = [alive(warm(seed), now) for seed in range(TRIALS)]
    theirs = [
        [at for at in plain_successes(random, now) if at > now - CUTOFF_NS] for _ in range(TRIALS)
    ]
    for measure in (len, lambda halves: len(halves) ** 2, lambda h: sum(now - at for at in h)):
        assert_same_mean([*map(measure, ours)], [*map(measure, theirs)])


def test_a_set_comes_as_soon_as_from_independent_qubits():
    def foreseen(nature):
        nature.usable(Trigger(6, NEVER, NEVER, 0), 0)
        return min(nature.wake_at(SECOND), SECOND)

    def first_set(times):
        sets = zip(times, times[5:], strict=False)
        return next((last for first, last in sets if last - first < CUTOFF_NS), SECOND)

    random = Random(2)
    ours = [foreseen(warm(seed)) for seed in range(TRIALS)]
    assert_same_mean(ours, [first_set(plain_successes(random, SECOND)) for _ in range(TRIALS)])


@pytest.mark.parametrize("after_ms", [300, 60_000], ids=["played", "settled"])
@pytest.mark.parametrize("held", [0, 3])
def test_one_emitter_fills_the_free_qubits_as_in_erlangs_loss_system(after_ms, held):
    def count(nature, now=0):
        if held:
            nature.usable(Trigger(held, NEVER, NEVER, 0), 0)
            halves = alive(nature, now := nature.wake_at(NEVER))
            nature.claim(halves, "a:b/", 1, bytes(held), now)
            nature.keep(0, halves, NEVER, now)
            nature.trigger = None
        return len(alive(nature, now + after_ms * MS))

    load, free = 150 * CUTOFF_NS / SECOND, QUBITS - held
    weights = [load**count / math.factorial(count) for count in range(free + 1)]
    expected = Random(3).choices(range(free + 1), weights, k=TRIALS)
    counts = [count(warm(seed, 1, 150)) for seed in range(TRIALS)]
    assert_same_mean(counts, expected)
    assert_same_mean([n == free for n in counts], [n == free for n in expected])


@pytest.mark.parametrize(
    ("qubits", "emitters", "life_ms", "success_prob", "pairs"),
    [(20, 20, 80, 1e-4, 8), (14, 14, 35, 3e-4, 8), (12, 2, 25, 2e-3, 8), (6, 6, 40, 3e-4, 4)],
)
def test_a_controller_with_no_delay_reaches_the_physical_limit_and_no_more(
    qubits, emitters, life_ms, success_prob, pairs
):
    link = make_link(0, 1, qubits, emitters, life_ms, 0, success_prob).calibration
    rig, how, sets = Rig(**asdict(link)), recipe(life_ms * MS), 3000
    following = rig.order(pairs, how)
    for _ in range(sets):
        arm, following = following, rig.arm(rig.grant(pairs, how))
        rig.command(Keep(rig.next_herald(arm).halves, rig.link_now + 5 * MS))
    limit = physical_limit(link, Terms("keep", pairs, 0.9, 200, together=True, hold_ms=5))
    assert sets / (rig.now - SECOND) * SECOND == pytest.approx(limit.sets_per_s, rel=0.05)


WARM = recipe(40 * MS)


def warm_rig(**hardware):
    """Its 8 qubits are nearly always full."""
    rig = Rig(**{"emitters": 8, "success_prob": 1e-2} | hardware)
    rig.command(Rule(WARM.cutoff_ns))
    rig.run(SECOND)
    return rig


def ages_of_new(rig, count, how=WARM):
    """How old the halves are that an order gets; below 0 if they are made for it."""
    asked_at = rig.link_now
    return [asked_at - half for half in rig.next_herald(rig.order(count, how)).halves]


def test_a_warm_memory_sends_nothing_records_nothing_and_wakes_nobody():
    rig = warm_rig()
    rig.received.clear()
    rig.run(HOUR)
    assert (rig.wake_ups, rig.received, rig.truth) == (0, [], [])
    ages = ages_of_new(rig, 4)
    assert 0 <= min(ages) < max(ages) < WARM.life_ns
    assert [born.timed_ns for born in rig.records(Born)] == ages


def test_held_halves_leave_fewer_qubits_to_keep_warm():
    rig = warm_rig()
    rig.command(Keep(rig.next_herald(rig.order(6, WARM)).halves, rig.link_now + HOUR))
    rig.run(SECOND)
    arm = rig.order(8, recipe(40 * MS, batch=1))
    assert len(rig.halves(arm)) == 2


def test_measuring_gets_every_emitter_and_leaves_the_memory_cold():
    rig = warm_rig()
    rig.measure(stream(1), rule=Rule(WARM.cutoff_ns, shared=NEVER))
    rig.run(SECOND)
    assert rig.count(1) > 0.88 * 8000
    assert max(ages_of_new(rig, 4)) < 0


def test_a_new_epoch_has_none_of_the_old_ones_pairs():
    rig = warm_rig()
    rig.new_epoch(within_ns=SECOND)
    assert max(ages_of_new(rig, 4)) < 0
    (abandoned,) = rig.messages(Abandoned, FOLLOWER)
    assert len(abandoned.halves) > 4
    assert not set(abandoned.halves) & set(rig.halves())


def test_darkness_stops_attempts_and_resets_nothing():
    rig = warm_rig()
    rig.impair(lit=False)
    rig.run(MS)
    assert min(ages_of_new(rig, 4)) >= MS


@pytest.mark.parametrize(("life_ms", "drops"), [(10, 1), (60, 0)])
def test_only_a_shorter_cutoff_drops_the_warm_pairs(life_ms, drops):
    rig = warm_rig()
    ages = ages_of_new(rig, 4, recipe(life_ms * MS))
    assert [len(rig.messages(Dropped, end)) for end in ENDS] == [drops] * 2
    assert max(ages) < 0 if drops else min(ages) > 0
