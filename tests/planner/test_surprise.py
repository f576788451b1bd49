"""What a flow's missed hand-overs say about its next ones."""

from random import Random

import pytest

from entlink.model.time import SECOND
from entlink.planner.chances.surprise import FlowSurprise

GAP_NS = SECOND // 2
RISK = 0.01
"""What the hand-over times alone suggest for each order."""
REFUSED_ABOVE = 4


def play(misses, refused_above=REFUSED_ABOVE):
    """Two orders a second. Returns, for each one admitted, its stated risk and if it missed."""
    surprise, admitted = FlowSurprise(), {}
    for n, miss in enumerate(misses):
        now = n * GAP_NS
        if (value := surprise.value(now)) <= refused_above:
            admitted[n] = value * RISK, miss
            surprise.expect(RISK, now)
            if miss:
                surprise.missed(now)
    return admitted


@pytest.mark.parametrize("spell", [4, 20, 60])
def test_a_spell_of_misses_gets_a_flow_refused_for_at_most_three_times_as_long(spell):
    admitted = play(n < spell for n in range(400))
    assert len(admitted) < 400
    assert set(admitted) >= set(range(4 * spell, 400))


def test_a_flow_that_always_misses_is_tried_ever_less_often():
    admitted = play([True] * 1200)
    assert sum(n < 120 for n in admitted) <= 5
    assert sum(n >= 120 for n in admitted) <= 9  # one a minute


@pytest.mark.parametrize("share", [0.02, 0.05, 0.2])
def test_a_flow_that_misses_now_and_then_is_told_how_often(share):
    rng = Random(1)
    admitted = play((rng.random() < share for _ in range(20_000)), refused_above=100)
    told, missed = map(sum, zip(*admitted.values(), strict=True))
    assert missed < 1.25 * told
