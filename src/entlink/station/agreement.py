"""Which plan both ends have armed."""

from collections import deque

from entlink.wire.station_messages import Plan

MAX_UNMATCHED_ARMS = 256
"""How far one end may run ahead of the other before its oldest arms are forgotten."""

REMEMBERED_EPOCHS = 64
"""Channels deliver in order, so only a faulty pair of ends would return to an epoch at all."""


def same_epoch(a: Plan, b: Plan) -> bool:
    return a.nonce == b.nonce and a.epoch == b.epoch


class Agreement:
    """Each end arms increasing versions and may skip some; the newest common one is agreed."""

    def __init__(self) -> None:
        self._arms: tuple[deque[Plan], ...] = tuple(
            deque(maxlen=MAX_UNMATCHED_ARMS) for _ in range(2)
        )
        self._left: deque[tuple[int, int]] = deque(maxlen=REMEMBERED_EPOCHS)
        self._latest: Plan | None = None
        self.plan: Plan | None = None

    def arm(self, end: int, plan: Plan) -> None:
        mine, theirs = self._arms[end], self._arms[1 - end]
        if self._superseded(plan) or (mine and mine[-1] == plan):
            return
        mine.append(plan)
        if plan not in theirs:
            return
        # The agreed plan stays armed, for an end that loses its session and arms it again.
        for arms in self._arms:
            while arms[0] != plan:
                arms.popleft()
        if self._latest is not None and not same_epoch(self._latest, plan):
            self._left.append((self._latest.epoch, self._latest.nonce))
        self.plan = self._latest = plan

    def void(self, end: int) -> None:
        """Forget all that this end has armed."""
        self._arms[end].clear()
        self.plan = None

    def _superseded(self, plan: Plan) -> bool:
        if self._latest is not None and same_epoch(self._latest, plan):
            return plan.version < self._latest.version
        return (plan.epoch, plan.nonce) in self._left
