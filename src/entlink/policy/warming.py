"""Whose refused order an idle memory fills for, when several need it at different fidelities."""

from entlink.model.slot import Warmth
from entlink.model.time import SECOND

_RETURNS_WITHIN_NS = 2 * SECOND
"""A flow is expected back this long after the time at which it was told to retry."""


class WarmingClaim:
    """A flow that was refused as `cold` keeps what was begun for it, until its retry is overdue.

    Only other flows' refusals are held off. Any order that is served changes the warmth.
    """

    def __init__(self) -> None:
        self._flow, self._warmth, self._until = "", Warmth(), 0

    def make(self, flow: str, warmth: Warmth, retry_ns: int, now: int) -> None:
        self._flow, self._warmth, self._until = flow, warmth, now + retry_ns + _RETURNS_WITHIN_NS

    def admitted(self, flow: str) -> None:
        if flow == self._flow:
            self._until = 0

    def bars(self, flow: str, warmth: Warmth, now: int) -> bool:
        """Whether another flow's claim keeps the memory at its present `warmth`."""
        return flow != self._flow and warmth == self._warmth and now < self._until
