"""What a session has to say, to its node and to its application."""

from collections import deque

from entlink.client.codec import encode
from entlink.client.events import Event
from entlink.wire import client_messages as wire


class Outbox:
    def __init__(self) -> None:
        self.events: deque[Event] = deque()
        self.online = False
        """Whether there is a connection to write to."""
        self.welcomed = False
        """Whether the node has answered on it."""
        self._lines: list[bytes] = []

    def __bool__(self) -> bool:
        return bool(self._lines or self.events)

    def send(self, request: wire.Request) -> None:
        """Dropped while offline: a new connection is told the state, not the backlog."""
        if self.online:
            self._lines.append(encode(request))

    def drain(self) -> bytes:
        if not self._lines:
            return b""
        data = b"\n".join(self._lines) + b"\n"
        self._lines.clear()
        return data

    def disconnect(self) -> None:
        self.online = self.welcomed = False
        self._lines.clear()
