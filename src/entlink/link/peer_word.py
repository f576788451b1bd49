"""Has the peer confirm that this end is up to date, before it says that an order is unknown.

A node can be out of date and not know it: it may have been frozen while another took its place.
So it asks its peer for an echo. The channel keeps its order, and a session has the same two
processes throughout. An echo therefore shows that this end was still the peer's partner after it
asked, and that it has every order that the peer had by then.
"""

from entlink.link.history.replica import SERVING, Replica
from entlink.model.time import NEVER
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Echo


class PeerWord:
    """One question is under way at a time, and its answer serves all that were waiting before."""

    def __init__(self, replica: Replica, channel: Channel) -> None:
        self._replica = replica
        self._channel = channel
        self._wanted_since = self.heard_since = -NEVER
        self._asked_in = 0  # the session in which an answer is owed

    def is_since(self, since: int) -> bool:
        """Whether the peer has answered a question that was sent at that time or later."""
        return self.heard_since >= since

    def can_come(self, now: int) -> bool:
        """Whether an answer is likely within a round trip, and would then prove an absence."""
        replica = self._replica
        is_heard = replica.state is SERVING and not self._channel.is_silent(now)
        return is_heard and not replica.book.has_gaps

    def want(self, since: int, now: int) -> None:
        self._wanted_since = max(self._wanted_since, since)
        self.ask_if_due(now)

    def ask_if_due(self, now: int) -> None:
        """Call when a session has caught up too, as the last one may have lost the question."""
        session = self._channel.session
        is_free = self._replica.state is SERVING and self._asked_in != session
        if is_free and session and not self.is_since(self._wanted_since):
            self._asked_in = session
            self._channel.send(Echo(now))

    def peer_says(self, echo: Echo, now: int) -> None:
        if not echo.is_answer:
            self._channel.send(Echo(echo.asked_at, is_answer=True))
            return
        assert self._asked_in == self._channel.session and echo.asked_at <= now
        self.heard_since, self._asked_in = echo.asked_at, 0
        self.ask_if_due(now)
