import random

import pytest

from entlink.lab.bench.outages import process_steps
from entlink.lab.scenario import Fault

NODES = ["a", "b", "c"]
STATIONS = {"a:b": "shared", "a:c": "shared", "b:c": "own"}


def steps(*faults):
    return [(s.at_s, s.verb, s.part) for s in process_steps(faults, NODES, STATIONS)]


def test_a_rollback_takes_its_snapshot_earlier_but_not_before_the_start():
    assert steps(Fault(3, "rollback", "a", 1, 2), Fault(1, "rollback", "b", 0, 5)) == [
        (0, "snapshot", "b"),
        (1, "snapshot", "a"),
        (1, "kill", "b"),
        (1, "rollback", "b"),
        (1, "start", "b"),
        (3, "kill", "a"),
        (3, "rollback", "a"),
        (4, "start", "a"),
    ]


def test_a_node_that_restarts_during_a_pause_stays_paused():
    assert steps(Fault(0, "pause", "a", 5), Fault(1, "kill", "a", 1)) == [
        (0, "pause", "a"),
        (1, "kill", "a"),
        (2, "start", "a"),
        (2, "pause", "a"),
        (5, "resume", "a"),
    ]


def test_a_star_hits_each_process_once_and_other_actions_hit_none():
    found = steps(
        Fault(1, "wipe_station", "*", 1), Fault(0, "cut", "a", 9), Fault(0, "kill", "z", 1)
    )
    assert found == [
        (1, "kill", "shared"),
        (1, "kill", "own"),
        (2, "start", "shared"),
        (2, "start", "own"),
    ]


@pytest.mark.parametrize("seed", range(50))
def test_a_node_runs_exactly_when_no_fault_holds_it(seed):
    rng = random.Random(seed)
    faults = [
        Fault(rng.randrange(20), rng.choice(("kill", "pause", "wipe")), "a", rng.randrange(5))
        for _ in range(8)
    ]
    plan = steps(*faults)
    after = {"kill": "down", "wipe": "down", "pause": "paused", "start": "up", "resume": "up"}
    for now in (second + 0.5 for second in range(25)):
        state = ["up", *(after[verb] for at_s, verb, _ in plan if at_s < now)][-1]
        holding = {fault.action for fault in faults if fault.at_s < now < fault.until_s}
        assert state == ("down" if holding - {"pause"} else "paused" if holding else "up")
