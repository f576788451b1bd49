"""A draining end asks which qubits are held at its peer, since its restart drops those too."""

from entlink.link.hardware.qubits import Qubits
from entlink.model.time import NEVER, SECOND
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import QubitsHeld

_ASK_EVERY_NS = SECOND // 50
_PATIENCE_NS = 2 * SECOND
"""How long to wait for a silent peer's first answer. After one, its holds are waited out."""


class FarHolds:
    def __init__(self, qubits: Qubits, channel: Channel) -> None:
        self._qubits = qubits
        self._channel = channel
        self._asked_at = -NEVER
        self._wanted_since = NEVER
        self._answer: QubitsHeld | None = None
        self._held_until = 0
        self._has_answered = False  # in this drain

    def count(self, now: int) -> tuple[int | None, int]:
        """The peer's held qubits of stored orders (None until it answers) and of standing ones."""
        answer, is_silent = self._answer, not self._ask(now)
        self._wanted_since = min(self._wanted_since, now)
        patient_until = 0 if answer else self._wanted_since + _PATIENCE_NS
        if is_silent and now > max(self._held_until, patient_until):
            return 0, 0
        return (answer.qubits, answer.standing) if answer else (None, 0)

    def expect_more(self, hold_ns: int, now: int) -> None:
        """While an order is open, a hold of this length may begin after any answer."""
        self._ask(now)
        self.ask_again()
        if self._has_answered:
            self._held_until = max(self._held_until, now + hold_ns)

    def ask_again(self) -> None:
        """There may be new holds, as well as those that the peer has told of."""
        self._wanted_since, self._answer = NEVER, None

    def forget(self) -> None:
        self.ask_again()
        self._held_until, self._has_answered = 0, False

    def peer_says(self, held: QubitsHeld, now: int) -> None:
        if held.qubits is None:
            holds = self._qubits.by_pair.values()
            standing = sum(hold.recurs for hold in holds)
            for_ns = max((hold.since + hold.hold_ns - now for hold in holds), default=0)
            self._channel.send(QubitsHeld(held.asked_at, len(holds) - standing, standing, for_ns))
            return
        self._has_answered = True
        if held.asked_at >= self._wanted_since:
            self._answer, self._held_until = held, now + held.for_ns
        else:
            self._held_until = max(self._held_until, now + held.for_ns)

    def _ask(self, now: int) -> bool:
        """Returns whether the peer can be reached."""
        channel = self._channel
        is_reached = bool(channel.session) and not channel.is_silent(now)
        if is_reached and now >= self._asked_at + _ASK_EVERY_NS:
            self._asked_at = now
            channel.send(QubitsHeld(now))
        return is_reached
