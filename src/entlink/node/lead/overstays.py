"""Which flows keep qubits for longer than their terms say, by taking their pairs late."""

from entlink.model.time import MS, SECOND
from entlink.node.samples import Samples

OVERSTAY_NS = 20 * MS
"""Less than this is an ordinary delay, and counts for nothing."""
_SAMPLES = 16
_MEMORY_NS = 30 * SECOND
_MAX_COMMITS = 256


class Overstays:
    def __init__(self) -> None:
        self._commits: dict[int, tuple[str, int]] = {}  # the latest: flow, and when due free
        self._late: dict[str, Samples] = {}  # of the flows that have ever overstayed

    def committed(self, stamp: int, flow: str, due_at: int) -> None:
        self._commits[stamp] = flow, due_at
        if len(self._commits) > _MAX_COMMITS:
            del self._commits[next(iter(self._commits))]

    def freed(self, stamp: int, now: int) -> None:
        """One end's qubits of a commit are free."""
        if commit := self._commits.get(stamp):
            flow, due_at = commit
            if now - due_at > OVERSTAY_NS and flow not in self._late:
                self._late[flow] = Samples(_SAMPLES, _MEMORY_NS, least=2)
            if flow in self._late:
                self._late[flow].add(now, now - due_at)

    def expected_ns(self, flow: str, now: int) -> int:
        """What to add to the hold of the flow's next order. One late hand-over adds nothing."""
        samples = self._late.get(flow)
        _, long_ns = (samples and samples.summary(now)) or (0, 0)
        return long_ns if long_ns > OVERSTAY_NS else 0
