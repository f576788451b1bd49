"""One application's latest requests on qubits, so that a repeat is answered and not done again.

Qubits note which of their requests have left this memory. If one of those may be coming again,
nobody knows whether it was done, and those qubits are gone.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from entlink.model.orders import MAX_HOLD_MS
from entlink.model.time import MS
from entlink.wire import client_messages as client

REMEMBERED = 1024
LONGEST_HELD_NS = int(2 * MAX_HOLD_MS * MS)
"""This is well past any hold, so an operation that is repeated later finds no qubits."""

ForgottenRefs = dict[str, range]
"""For each client, it has a range with the `ref` of every request that is no longer remembered."""
Send = Callable[[client.Event], None]


@dataclass(slots=True, eq=False)
class RememberedRequest:
    digest: int
    """The digest tells a repeat from another request with the same `ref`."""
    at: int
    send: Send
    notes: list[ForgottenRefs] = field(default_factory=list)
    """These notes belong to the qubits that the request acts on."""
    answer: client.Event | None = None

    def finish(self, answer: client.Event) -> None:
        self.answer = answer
        self.send(answer)


class Repeats:
    def __init__(self) -> None:
        self._recent: dict[tuple[str, int], RememberedRequest] = {}
        """The keys are a client and a `ref`, oldest first."""

    def __len__(self) -> int:
        return len(self._recent)

    def answer_if_repeat(self, asker: str, ref: int, asked: RememberedRequest) -> bool:
        """Returns whether the `ref` is in use. An answer that is yet to come goes to `asked`."""
        earlier = self._recent.get((asker, ref))
        if earlier is None:
            return False
        if earlier.digest != asked.digest:
            asked.send(client.Error("invalid", "this `ref` was used for other actions", ref))
            return True
        earlier.send = asked.send
        if earlier.answer is not None:
            asked.send(earlier.answer)
        return True

    def add(self, asker: str, ref: int, asked: RememberedRequest) -> None:
        self._recent[asker, ref] = asked
        if len(self._recent) > REMEMBERED:
            self._forget(next(key for key, each in self._recent.items() if each.answer))

    def forget_before(self, at: int) -> None:
        while self._recent and self._recent[oldest := next(iter(self._recent))].at < at:
            self._forget(oldest)

    def _forget(self, key: tuple[str, int]) -> None:
        asker, ref = key
        for forgotten in self._recent.pop(key).notes:
            refs = forgotten.get(asker, range(ref, ref + 1))
            forgotten[asker] = range(min(refs.start, ref), max(refs.stop, ref + 1))
