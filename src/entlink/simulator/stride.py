"""Smooth weighted round robin, in a form whose future can be computed without playing it out.

A member's turns are evenly spaced on a common axis, at a stride inverse to its weight, and the
rota serves them in the order of that axis (stride scheduling). The arithmetic is exact.
"""

import heapq
from collections.abc import Iterable, Sequence

_UNIT_STRIDE = 1 << 48


class StrideShare:
    """One member's weight, and how far off its next turn is. It outlives any one rota."""

    __slots__ = ("stride", "wait")

    def __init__(self) -> None:
        self.stride = _UNIT_STRIDE
        self.wait = _UNIT_STRIDE // 2

    def set_weight(self, weight: int) -> None:
        stride = max(_UNIT_STRIDE // max(weight, 1), 1)
        self.wait = self.wait * stride // self.stride
        self.stride = stride


def deal(shares: Sequence[StrideShare], turns: int) -> Sequence[Sequence[int]]:
    """Play `turns` turns. For each member, the numbers (from 0) of those that it gets."""
    hands: list[list[int]] = [[] for _ in shares]
    queue = sorted((share.wait, member) for member, share in enumerate(shares))
    reached = 0
    for turn in range(turns):
        reached, member = queue[0]
        hands[member].append(turn)
        heapq.heapreplace(queue, (reached + shares[member].stride, member))
    for due, member in queue:
        shares[member].wait = due - reached
    return hands


def turns_until_any(shares: Sequence[StrideShare], wants: Iterable[tuple[int, int]]) -> int:
    """How many turns pass until the first of these (member, count) wants is met."""
    due, first = min(
        (shares[member].wait + (count - 1) * shares[member].stride, member)
        for member, count in wants
    )
    # On a tie, the lower member goes first.
    return sum(
        max((due - share.wait - (member > first)) // share.stride + 1, 0)
        for member, share in enumerate(shares)
    )
