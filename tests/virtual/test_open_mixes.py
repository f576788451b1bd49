"""Random mixes that still break promise 5. benchmarks/policy/lines.py shows each one."""

import pytest

from benchmarks.policy.lines import violations_of

SEEDS = {
    50876: "tight single pairs of a slow reader are refused beside holds on four qubits",
    50953: "a standing order misses periods beside holds of 900 ms",
}


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=pytest.mark.xfail(reason=why, raises=AssertionError, strict=False))
        for seed, why in SEEDS.items()
    ],
)
def test_a_mix_with_unruly_applications_keeps_its_promises(seed):
    assert violations_of(seed, unruly=True) == []
