"""Devices that run a set timer keep a whole set for longer, and free its lone halves sooner."""

from random import Random

import pytest

from entlink.hardware.device import Rule, SetTimer
from entlink.hardware.optics import Trigger
from entlink.model.time import MS, NEVER, SECOND
from tests.simulator.test_memory import QUBITS, RATE, assert_same_mean, warm
from tests.support.midpoint import ENDS, Rig, recipe

TIMER = SetTimer(5, 50 * MS, 55 * MS, 120 * MS)


def plain_timers(random, until):
    """Each qubit attempts by itself, and the rule is applied at each success."""
    comes, resets = [random.expovariate(RATE / SECOND) for _ in range(QUBITS)], {}
    halves = [None] * QUBITS
    while (at := min(comes)) <= until:
        halves[comes.index(at)], resets[at] = at, at + TIMER.lone_cutoff_ns
        young = [half for half in halves if half and at - half <= TIMER.within_ns]
        for half in young:
            if len(young) >= TIMER.pairs:
                resets[half] = half + TIMER.set_cutoff_ns
            comes[halves.index(half)] = resets[half] + random.expovariate(RATE / SECOND)
    return [(half, reset) for half, reset in resets.items() if reset > until]


@pytest.mark.parametrize("after_ms", [100, 400, 2000])
def test_the_memory_is_that_of_independent_qubits_under_the_rule(after_ms):
    def simulated(seed):
        nature = warm(seed)
        for end in ENDS:
            nature.set_rule(end, Rule(70 * MS, set_timer=TIMER), 0)
        return nature.usable(Trigger(1, NEVER, NEVER, 0), now)

    now, random = after_ms * MS, Random(1)
    ours, theirs = [*map(simulated, range(800))], [plain_timers(random, now) for _ in range(800)]
    for measure in (len, lambda halves: sum(reset - now for _, reset in halves)):
        assert_same_mean([*map(measure, ours)], [*map(measure, theirs)])


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_a_bound_set_lasts_for_just_as_long_as_its_herald_says(seed, is_warm):
    rig, how = Rig(seed=seed), recipe(TIMER.within_ns)
    if is_warm:  # These halves are made before the devices get the set timer.
        rig.command(Rule(how.cutoff_ns))
        rig.run(SECOND)
    rig.command(Rule(how.cutoff_ns, set_timer=TIMER))
    herald = rig.next_herald(rig.arm(rig.grant(TIMER.pairs, how)))
    assert herald.lasts_until == herald.halves[0] + TIMER.set_cutoff_ns
    rig.run(herald.lasts_until - rig.link_now - 1)
    assert rig.occupied() == (5, 5)
    rig.run(1)
    assert rig.occupied() == (4, 4)
