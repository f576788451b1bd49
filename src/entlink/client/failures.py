"""The orders that a receiver knows to be stopped, for as long as old disks could revive them.

Such an order has failed, or both nodes have lost it. Its application has stopped reading it.
"""

from collections.abc import Iterator

from entlink.client.order import Outcome
from entlink.client.past import PackedVerdicts
from entlink.model.orders import MAX_DEADLINE_MS, Reason, Terms
from entlink.model.time import MAX_DRIFT, MS
from entlink.wire import client_messages as wire

MAX_FAILURES = 1024
"""Past this, the one whose deadline is soonest is recalled only if the order is offered again."""
_LONGEST_NS = int(MAX_DEADLINE_MS * MS * (1 + 3 * MAX_DRIFT))


class HeardFailures:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[int, wire.Verdict]] = {}  # with until when
        self._crowded_out = PackedVerdicts()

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
            _, said = self._heard.pop(min(self._heard, key=lambda each: self._heard[each][0]))
            outcome = Outcome("failed", said.reason, now)
            self._crowded_out.add(said.order, said.opened, outcome, _LONGEST_NS)

    def objection(self, offer: wire.Incoming, now: int) -> wire.Verdict | None:
        """The verdict on a revived order that `verdicts` had no room for."""
        said = offer.doubted and self._crowded_out.get(offer.order, offer.opened)
        if not said:
            return None
        return wire.Verdict(offer.order, offer.peer, *said, opened=offer.opened, now=now)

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
