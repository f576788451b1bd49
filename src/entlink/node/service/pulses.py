"""Tells a client that runs and does nothing from one that is paused, by a ping in each round."""

from collections.abc import Hashable
from typing import NamedTuple

from entlink.node.connection import ClientConnection


class Check(NamedTuple):
    """A ping, whose answer shows that the client has read all that was sent before."""

    connection: ClientConnection
    number: int

    @property
    def is_answered(self) -> bool:
        return self.connection.pongs >= self.number


class Pulses:
    def __init__(self) -> None:
        self._last: dict[Hashable, tuple[Check, int]] = {}
        self._next: dict[Hashable, tuple[Check, int]] = {}

    def begin_round(self) -> None:
        """A subject that was not asked about in the last round starts afresh."""
        self._last, self._next = self._next, {}

    def take(self, subject: Hashable, connection: ClientConnection, now: int) -> int | None:
        """How many pings the client has answered about this subject, or None while it owes one."""
        check, answers = self._last.get(subject, (None, 0))
        if check is None or check.connection is not connection:
            answers = 0
        elif check.is_answered:
            answers += 1
        else:
            self._next[subject] = check, answers
            return None
        self._next[subject] = Check(connection, connection.probe(now)), answers
        return answers
