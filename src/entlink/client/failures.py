"""The orders that a receiver knows to be stopped, for as long as old disks could revive them.

Such an order has failed, or both nodes have lost it. Its application has stopped reading it.
"""

from collections.abc import Iterator

from entlink.model.orders import MAX_DEADLINE_MS, Reason, Terms
from entlink.model.time import MAX_DRIFT, MS
from entlink.wire import client_messages as wire

MAX_FAILURES = 1024
"""Past this, the one whose deadline is soonest is forgotten."""


class HeardFailures:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[int, wire.Verdict]] = {}  # with until when

    def add(
        self,
        name: str,
        peer: str,
        terms: Terms | None,
        reason: Reason | None,
        now: int,
        opened: int = 0,
    ) -> None:
        """The order was submitted before now, so its holder cannot fulfil it for longer."""
        verdict = wire.Verdict(name, peer, "failed", reason, opened=opened, now=now)
        deadline_ns = terms.deadline_ns if terms else MAX_DEADLINE_MS * MS
        self._heard[name] = now + int(deadline_ns * (1 + 3 * MAX_DRIFT)), verdict
        if len(self._heard) > MAX_FAILURES:
            self._forget_expired(now)
        if len(self._heard) > MAX_FAILURES:
            del self._heard[min(self._heard, key=lambda each: self._heard[each][0])]

    def discard(self, name: str) -> None:
        """The name is now another order's."""
        self._heard.pop(name, None)

    def verdicts(self, now: int) -> Iterator[wire.Verdict]:
        self._forget_expired(now)
        for _, verdict in self._heard.values():
            verdict.now = now
            yield verdict

    def _forget_expired(self, now: int) -> None:
        self._heard = {name: heard for name, heard in self._heard.items() if heard[0] > now}
