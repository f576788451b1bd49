from random import Random

import pytest

from entlink.simulator.stride import StrideShare, deal, turns_until_any


def shares_of(weights):
    shares = [StrideShare() for _ in weights]
    for share, weight in zip(shares, weights, strict=True):
        share.set_weight(weight)
    return shares


@pytest.mark.parametrize("seed", range(30))
def test_the_forecast_matches_the_deal_and_every_prefix_is_fair(seed):
    random = Random(seed)
    weights = [random.choice([1, 1, 2, 3, 8, 20]) for _ in range(random.randint(1, 6))]
    shares = shares_of(weights)
    got, turns = [0] * len(weights), 0
    for _ in range(40):
        wants = [(member, random.randint(1, 5)) for member in range(len(weights))]
        needed = turns_until_any(shares, wants)
        hands = deal(shares, needed)
        assert [hands[m][-1] for m, count in wants if len(hands[m]) >= count] == [needed - 1]
        turns += needed
        for member, hand in enumerate(hands):
            got[member] += len(hand)
            assert abs(got[member] - turns * weights[member] / sum(weights)) <= len(weights) / 2


def test_senseless_weights_still_get_turns():
    assert [len(hand) for hand in deal(shares_of([0, -5, 1]), 30)] == [10, 10, 10]
    assert [len(hand) for hand in deal(shares_of([2**63, 2**62]), 30)] == [15, 15]
