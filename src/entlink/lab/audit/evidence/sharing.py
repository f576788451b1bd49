"""What the operator has set: each node's reserve, and its applications' weights and limits."""

import math
from collections.abc import Iterable

from entlink.lab.audit.evidence.history import Application
from entlink.lab.audit.evidence.links import SECOND
from entlink.lab.audit.records import Sharing


class Entitlements:
    """Those of one link. Of settings that change while it has orders, the least is owed."""

    def __init__(self, link: str, settings: Iterable[tuple[int, Sharing]], since: int) -> None:
        settings = sorted(settings, key=lambda each: each[0])
        self._timed = [each for each in settings if each[1].node in link.split(":")]
        self.has_limits = any(setting.limits for _, setting in self._timed)
        self._settings = {node: [Sharing(0, node)] for node in link.split(":")}
        for at, setting in settings:
            if (known := self._settings.get(setting.node)) is not None:
                known[:] = [setting] if at <= since else [*known, setting]
        self.reserve = min(each.reserve for known in self._settings.values() for each in known)
        """Of the link's time, qubits and queue places."""

    def weights(self, who: Application) -> tuple[float, float]:
        """Its least and its greatest."""
        weights = [each.weights.get(who[1], 1.0) for each in self._settings.get(who[0], ())]
        return min(weights, default=1.0), max(weights, default=1.0)

    def limits(self, who: Application, at: int) -> tuple[float, float]:
        """The share and the duration that bind what it asks for then. A change takes a second."""
        own = [(at, Sharing(0, who[0])), *(k for k in self._timed if k[1].node == who[0])]
        first = max([n for n, (since, _) in enumerate(own) if since < at - SECOND], default=0)
        near = [each for since, each in own[first:] if since < at + SECOND]
        limits = [each.limits.get(who[1], (1.0, math.inf)) for each in near]
        return max([share for share, _ in limits]), max([duration for _, duration in limits])

    def tightest_limits(self, who: Application) -> tuple[float, float]:
        """The least share and the shortest duration that it has ever had."""
        own = [each.limits for _, each in self._timed if each.node == who[0]]
        limits = [(1.0, math.inf), *(each[who[1]] for each in own if who[1] in each)]
        return min([share for share, _ in limits]), min([duration for _, duration in limits])
