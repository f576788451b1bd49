"""Which flows keep qubits for longer than their terms say, by taking their pairs late."""

from entlink.model.time import MS, SECOND
from entlink.node.limits import HANDOVER_LIMIT_NS
from entlink.node.recent import Recent
from entlink.node.samples import Samples

OVERSTAY_NS = 20 * MS
"""Less than this is an ordinary delay, and counts only if it is usual."""
_FAULT_NS = HANDOVER_LIMIT_NS + 2 * OVERSTAY_NS
"""A running node has reclaimed them by then, so this is no application's doing."""
_LAG_NS = 3 * MS // 2
"""An application that is usually later than this is far from its node."""
_SAMPLES = 16
_MEMORY_NS = 30 * SECOND
_MAX_COMMITS = _MAX_FLOWS = 256


class Overstays:
    def __init__(self) -> None:
        self._commits = Recent[int, tuple[str, int]](_MAX_COMMITS)  # flow, and when due free
        self._late = Recent[str, Samples](_MAX_FLOWS)  # of the flows that have overstayed

    def committed(self, stamp: int, flow: str, due_at: int) -> None:
        self._commits.put(stamp, (flow, due_at), due_at)

    def freed(self, stamp: int, now: int) -> None:
        """One end's qubits of a commit are free."""
        self._commits.forget_before(now - _MEMORY_NS)
        self._late.forget_before(now - _MEMORY_NS)
        if commit := self._commits.get(stamp):
            flow, due_at = commit
            if now - due_at > OVERSTAY_NS:
                self._commits.forget(stamp)  # or the other end's would make a habit of it
            if now - due_at > _FAULT_NS:
                return
            samples = self._late.get(flow)
            if samples or now - due_at > _LAG_NS:
                samples = samples or Samples(_SAMPLES, _MEMORY_NS, least=2)
                samples.add(now, now - due_at)
                self._late.put(flow, samples, now)

    def expected_ns(self, flow: str, now: int) -> tuple[int, int]:
        """The overstay or else the lag of its next order. One late hand-over counts for nothing."""
        samples = self._late.get(flow)
        usual_ns, long_ns = (samples and samples.summary(now)) or (0, 0)
        if long_ns > OVERSTAY_NS:
            return long_ns, 0
        return 0, -(-usual_ns // MS) * MS if usual_ns > _LAG_NS else 0  # coarse, to share forecasts
