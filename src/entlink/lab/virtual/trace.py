"""A readable account of a virtual run: every message, log line, sync and fault, in true time."""

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest import mock

import msgspec

from entlink.link.end import End
from entlink.model.time import MS
from entlink.wire.channel import Channel, Pace

MAX_LINE = 400


class Tracer(logging.Handler):
    """Pass it to a `Cluster` as its `trace`, inside `with tracer.listening():`."""

    def __init__(self, write: Callable[[str], object] = print) -> None:
        super().__init__()
        self._write = write
        self._now = 0
        self._who = ""

    def __call__(self, now: int, who: str, what: str) -> None:
        """With nothing for `what`, it only says whose turn it is."""
        self._now, self._who = now, who
        if what:
            self._line(what)

    def emit(self, record: logging.LogRecord) -> None:
        self._line(f"logs {record.levelname}: {record.getMessage()}")

    @contextmanager
    def listening(self) -> Iterator[None]:
        """Datagrams are encrypted, so this taps the channels. The product has no such switch."""
        send, receive, deliver = Channel.send, Channel.receive, End.receive

        def tapped_send(
            channel: Channel, message: msgspec.Struct, pace: Pace = Pace.URGENT
        ) -> None:
            how = pace.name.lower() if channel.session else "dropped"
            self._line(f"=> {channel.name} ({how}) {message!r}")
            send(channel, message, pace)

        def tapped_receive(channel: Channel, datagram: bytes, now: int) -> list[Any]:
            session = channel.session
            messages = receive(channel, datagram, now)
            if channel.session != session:
                self._line(f"has session {channel.session} on {channel.name}")
            self._arrived(channel, messages)
            return messages

        def tapped_deliver(end: End, channel: Channel, messages: list[Any], now: int) -> None:
            self._arrived(channel, messages)
            deliver(end, channel, messages, now)

        logger = logging.getLogger("entlink")
        level = logger.level
        logger.setLevel(logging.DEBUG)
        logger.addHandler(self)
        try:
            with (
                mock.patch.multiple(Channel, send=tapped_send, receive=tapped_receive),
                mock.patch.object(End, "receive", tapped_deliver),
            ):
                yield
        finally:
            logger.removeHandler(self)
            logger.setLevel(level)

    def _arrived(self, channel: Channel, messages: list[Any]) -> None:
        if messages:
            self._line(f"<= {channel.name} {', '.join(type(m).__name__ for m in messages)}")

    def _line(self, what: str) -> None:
        self._write(f"{self._now / MS:10.3f} ms  {self._who:<8} {what[:MAX_LINE]}")
