"""Floors for the goodput of busy links, in virtual time. A change may raise them, never lower."""

from random import Random

import pytest

from benchmarks.policy.goodput import figures, tally
from benchmarks.policy.replay import hardware, poisson
from entlink.lab.scenario import Scenario
from entlink.lab.scenario.builtin import build

HAND_OVER_MS = 0.6
FLOORS = [  # a scenario, its load, which of its links are played, for how many seconds
    ("overload", 1, slice(6), 30, {"goodput": 0.948, "kept": 0.98}),
    ("overload", 2, slice(3), 20, {"goodput": 0.98, "kept": 0.975}),
    ("rough", 1, slice(4), 25, {"goodput": 0.946, "kept": 0.98}),
    ("fleeting", 1, slice(5), 12, {"sense": 0.865, "kept": 0.98}),
    ("crowded", 1, slice(3), 25, {"goodput": 0.795, "kept": 0.985, "modest": 0.92, "key": 1}),
    ("tunable", 1, slice(5, 12), 25, {"sense": 0.63, "weak": 0.85, "kept": 0.985}),
]


@pytest.mark.parametrize(("name", "load", "links", "seconds", "floors"), FLOORS)
def test_a_busy_link_stays_near_its_capacity(name, load, links, seconds, floors):
    scenario = build(name, 1, seconds, load)
    found = figures(tally(scenario, HAND_OVER_MS, link) for link in scenario.links[links])
    assert {figure: found[figure] for figure in floors if found[figure] < floors[figure]} == {}


def uneven_tallies(links, seed=1):
    scenario = build("uneven", seed, 25, 1)
    return [tally(scenario, HAND_OVER_MS, link) for link in scenario.links[:links]]


def test_twelve_uneven_links_do_so_and_the_first_six_by_themselves():
    """The six should keep 0.983 too, which is an expected failure in checks/open_bugs."""
    tallies = uneven_tallies(12)
    for count, goodput, kept in (12, 0.922, 0.983), (6, 0.917, 0.976):
        found = figures(tallies[:count])
        assert found["goodput"] >= goodput and found["kept"] >= kept, (count, found)


def test_sets_of_pairs_that_last_for_five_hand_overs_are_nearly_all_served():
    orders = poisson(Random(1), "brief", ("keep", 2, 0.9, 30, True, 1), 60, 10)
    scenario = Scenario([hardware(8, 8, 3, 2e-3)], list(orders))
    found = figures([tally(scenario, HAND_OVER_MS, scenario.links[0])])
    assert found["brief"] > 0.9 and found["kept"] > 0.985


def test_a_set_that_fills_the_memory_is_served_though_its_hold_outlasts_its_pairs():
    orders = poisson(Random(1), "whole", ("keep", 4, 0.9, 200, True, 20), 60, 10)
    scenario = Scenario([hardware(4, 4, 15, 1e-3)], list(orders))
    assert figures([tally(scenario, 1.3, scenario.links[0])])["goodput"] > 0.6
