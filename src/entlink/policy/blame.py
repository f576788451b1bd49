"""How many orders of modest flows a flow over its share has kept out, beyond what is tolerated.

It is counted for all modest flows together, as each may order seldom. It is also counted for each
one, or else one flow's many easy orders would excuse the loss of all of another's tight ones.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

_TOLERATED, _FORGIVEN = 0.045, 1.5
"""A flow over its share may keep out this part of a modest flow's orders, and so many more."""
_EASES_AFTER = 12
"""Blame fades twice as fast after this many orders in a row that were not kept out.
That only keeps the link from idling, so it does not apply while bookings take the gaps."""
_SLOWING, _SLOWEST = 1.5, 8
"""Each further order that a flow keeps out slows it by this factor, but by at most the second."""
_MOST = _FORGIVEN + math.log(_SLOWEST, _SLOWING)
_EVERYONE = ""


@dataclass(slots=True)
class _Grievance:
    """Who has kept out the orders of one modest flow, or of all of them together."""

    answered_at: int
    unharmed: int = 0
    blames: dict[Hashable, float] = field(default_factory=dict)


class Blame:
    def __init__(self, memory_ns: int) -> None:
        """Harm is forgotten once those who suffered it have ordered nothing for `memory_ns`."""
        self._memory_ns = memory_ns
        self._accounts: dict[str, _Grievance] = {}
        self._worst: dict[Hashable, float] = {}

    def of(self, flow: Hashable) -> float:
        return self._worst.get(flow, 0.0)

    def slowing(self, flow: Hashable) -> float:
        """The flow must rest for this many times the length of its order."""
        excess = self.of(flow) - _FORGIVEN
        return math.pow(_SLOWING, excess) if excess > 0 else 0.0

    def answered(self, modest: str, would_idle: bool, now: int) -> None:
        self._accounts = {
            name: account
            for name, account in self._accounts.items()
            if account.blames and now <= account.answered_at + self._memory_ns
        }
        for name in _EVERYONE, modest:
            if account := self._accounts.get(name):
                account.answered_at, account.unharmed = now, account.unharmed + 1
                fading = _TOLERATED * (1 + account.unharmed / _EASES_AFTER * would_idle)
                account.blames = {f: b - fading for f, b in account.blames.items() if b > fading}
        self._find_worst()

    def kept_out(self, modest: str, flow: Hashable, blame: float, now: int) -> None:
        for name in _EVERYONE, modest:
            account = self._accounts.setdefault(name, _Grievance(now))
            account.blames[flow] = min(account.blames.get(flow, 0) + blame, _MOST)
            account.unharmed = 0
        self._find_worst()

    def _find_worst(self) -> None:
        self._worst = {}
        for account in self._accounts.values():
            for flow, blame in account.blames.items():
                self._worst[flow] = max(blame, self.of(flow))
