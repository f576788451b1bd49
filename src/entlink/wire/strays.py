"""Finds the channel of another wire version's greeting, as versions may derive IDs differently."""

from collections.abc import Iterable

from entlink.model.time import MS, US
from entlink.wire.channel import Channel
from entlink.wire.header import VERSION

_PRICE_NS = 50 * US
"""It is charged for each channel, and is about ten times what checking a signature takes."""
_CREDIT_NS = 100 * MS


class Strays:
    def __init__(self) -> None:
        self._paid_until = 0

    def examine(self, datagram: bytes, channels: Iterable[Channel], now: int) -> None:
        """The datagram has no known ID. A channel whose other end signed it notes the mismatch."""
        if not datagram or datagram[0] == VERSION or now < self._paid_until:
            return
        self._paid_until = max(self._paid_until, now - _CREDIT_NS)
        for channel in channels:
            self._paid_until += _PRICE_NS
            channel.note_other_version(datagram, now)
