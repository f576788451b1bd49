"""What the operator has set: each node's reserve, and its applications' weights."""

from collections.abc import Iterable

from entlink.lab.audit.evidence.history import Application
from entlink.lab.audit.records import Sharing


class Entitlements:
    """Those of one link. Of settings that change while it has orders, the least is owed."""

    def __init__(self, link: str, settings: Iterable[tuple[int, Sharing]], since: int) -> None:
        self._settings = {node: [Sharing(0, node)] for node in link.split(":")}
        for at, setting in sorted(settings, key=lambda each: each[0]):
            if (known := self._settings.get(setting.node)) is not None:
                known[:] = [setting] if at <= since else [*known, setting]
        self.reserve = min(each.reserve for known in self._settings.values() for each in known)
        """Of the link's time, qubits and queue places."""

    def weights(self, who: Application) -> tuple[float, float]:
        """Its least and its greatest."""
        weights = [each.weights.get(who[1], 1.0) for each in self._settings.get(who[0], ())]
        return min(weights, default=1.0), max(weights, default=1.0)
