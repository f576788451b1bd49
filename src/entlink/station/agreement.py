"""Which plan both ends have armed."""

from collections import deque

from msgspec.structs import replace

from entlink.wire.station_messages import Plan

LEAD = 0

MAX_UNMATCHED_ARMS = 256
"""How far one end may run ahead of the other before its oldest arms are forgotten."""

REMEMBERED_EPOCHS = 64
"""Channels deliver in order, so only a faulty pair of ends would return to an epoch at all."""


def same_epoch(a: Plan, b: Plan) -> bool:
    return a.nonce == b.nonce and a.epoch == b.epoch


def _alike(a: Plan, b: Plan) -> bool:
    """The cut-off is the lead's: a follower of version 0.1.0 does not pass it on."""
    return a.version == b.version and a == replace(b, cutoff_ns=a.cutoff_ns, gather=a.gather)


class Agreement:
    """Each end arms increasing versions and may skip some; the newest common one is agreed."""

    def __init__(self) -> None:
        self._arms: tuple[deque[Plan], ...] = tuple(
            deque(maxlen=MAX_UNMATCHED_ARMS) for _ in range(2)
        )
        self._left: deque[tuple[int, int]] = deque(maxlen=REMEMBERED_EPOCHS)
        self._latest: Plan | None = None

    def arm(self, end: int, plan: Plan) -> Plan | None:
        """Returns the plan to run, if the ends have now agreed on it."""
        mine, theirs = self._arms[end], self._arms[1 - end]
        if self._superseded(plan) or (mine and mine[-1] == plan):
            return None
        mine.append(plan)
        if not any(_alike(plan, other) for other in theirs):
            return None
        # The agreed plan stays armed, for an end that loses its session and arms it again.
        for arms in self._arms:
            while not _alike(plan, arms[0]):
                arms.popleft()
        plan = self._arms[LEAD][0]
        if self._latest is not None and not same_epoch(self._latest, plan):
            self._left.append((self._latest.epoch, self._latest.nonce))
        self._latest = plan
        return plan

    def void(self, end: int) -> None:
        """Forget all that this end has armed."""
        self._arms[end].clear()

    def _superseded(self, plan: Plan) -> bool:
        if self._latest is not None and same_epoch(self._latest, plan):
            return plan.version < self._latest.version
        return (plan.epoch, plan.nonce) in self._left
