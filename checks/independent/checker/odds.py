"""How unlikely a count of independent events is."""

import math

SIGNIFICANCE = 1e-6


def at_least(count: int, chances: list[float]) -> float:
    """The exact chance that `count` or more of these events happen."""
    if count == 0:
        return 1.0
    exactly, tail = [1.0] + [0.0] * (count - 1), 0.0
    for p in chances:
        tail += exactly[-1] * p
        exactly = [a * (1 - p) + b * p for a, b in zip(exactly, [0.0, *exactly], strict=False)]
    return tail


def is_plausible(count: int, expected: float, trials: int) -> bool:
    """Two-sided, by Hoeffding's relative-entropy bound, which allows unequal chances."""
    seen, mean = count / trials, min(max(expected / trials, 1e-12), 1 - 1e-12)
    divergence = sum(q * math.log(q / p) for q, p in [(seen, mean), (1 - seen, 1 - mean)] if q)
    return 2 * math.exp(-trials * divergence) >= SIGNIFICANCE


def is_few_enough(count: int, chance: float, trials: int) -> bool:
    return at_least(count, [chance] * trials) >= SIGNIFICANCE
