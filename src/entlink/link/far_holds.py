"""A draining end asks what applications still hold at the other, as its restart drops that too."""

from entlink.link.hardware.qubits import Qubits
from entlink.model.time import NEVER, SECOND
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Held

_ASK_EVERY_NS = SECOND // 50


class FarHolds:
    def __init__(self, qubits: Qubits, channel: Channel) -> None:
        self._qubits = qubits
        self._channel = channel
        self._asked_at = -NEVER
        self._wanted_since = NEVER
        self._count: int | None = None

    def count(self, now: int) -> int | None:
        """Without standing orders'. None until the peer has answered since `forget`."""
        channel = self._channel
        if not channel.session or channel.is_silent(now):
            return 0
        self._wanted_since = min(self._wanted_since, now)
        if now >= self._asked_at + _ASK_EVERY_NS:
            self._asked_at = now
            channel.send(Held(now))
        return self._count

    def forget(self) -> None:
        """There may be new holds."""
        self._wanted_since, self._count = NEVER, None

    def peer_says(self, held: Held, now: int) -> None:
        if held.qubits is None:
            holds = self._qubits.by_pair.values()
            self._channel.send(Held(held.asked_at, sum(not hold.order.standing for hold in holds)))
        elif held.asked_at >= self._wanted_since:
            self._count = held.qubits
