"""One end's channels to its link's station and to its own device, and the link's clock."""

import logging
from collections.abc import Callable

from msgspec import msgpack

from entlink.hardware.device import FromDevice
from entlink.model.config import LinkEnd
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER, US
from entlink.wire.channel import (
    KEEPALIVE_NS,
    Channel,
    Pace,
    device_channel_name,
    station_channel_name,
)
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Route
from entlink.wire.station_messages import FromStation

_LOCAL_GRACE_NS = 100 * US
_SLOW_PAIRS_PER_S = 12
_FROM_STATION = msgpack.Decoder(FromStation)
_FROM_DEVICE = msgpack.Decoder(FromDevice)
_log = logging.getLogger("entlink.link")


class Hardware:
    def __init__(
        self,
        link: str,
        node: str,
        end: LinkEnd,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self.clock = RemoteClock()
        self.station = Channel(
            station_channel_name(link, node),
            Route(end.station_address, link, (node,), classical=True),
            end.station_secrets,
            dials=True,
            decoder=_FROM_STATION,
            random_bytes=random_bytes,
            clock=self.clock,
            # The follower only keeps its clock from drifting, which would shorten its deadlines.
            keepalive_ns=KEEPALIVE_NS * (1 if node < end.peer else 2),
            parties=end.parties.with_station,
        )
        self.device = Channel(
            device_channel_name(link, node),
            Route(end.device_address, link, (node,), classical=False),
            end.device_secrets,
            dials=True,
            decoder=_FROM_DEVICE,
            random_bytes=random_bytes,
            clock=self.clock,
            keepalive_ns=NEVER,
            parties=end.parties.with_device,
        )
        self.arm_pace = Pace.TWICE if node < end.peer else Pace.URGENT
        self._note_device(end)
        self._calibration_name = end.calibration.name
        self._at_odds: list[str] = []  # the channels to parts with another calibration
        self._unanswered_bytes = 0
        self.generation = 0
        """This number grows whenever either channel starts afresh.

        It is 0 while one is not ready, or leads to a part with another calibration.
        """

    @property
    def grace_ns(self) -> int:
        """How long a command usually takes to reach the device, at most."""
        return _LOCAL_GRACE_NS if self.is_local else MS + self.device.usual_rtt_ns

    def configure(self, end: LinkEnd) -> None:
        self.station.readdress(end.station_address, end.station_secrets, end.parties.with_station)
        self.device.readdress(end.device_address, end.device_secrets, end.parties.with_device)
        self._note_device(end)
        if end.calibration.name != self._calibration_name:
            self._calibration_name = end.calibration.name
            self.station.reset()  # which ends the epoch, and makes it say again what it has found
            self.station.greet_as_newcomer()  # A station that runs on would not greet this end.

    def _note_device(self, end: LinkEnd) -> None:
        """A machine loses its own datagrams only when a socket is full, and then both copies."""
        self.is_local, link = end.device_is_local, end.calibration
        self.command_pace = Pace.ONCE if self.is_local else Pace.TWICE
        self.calibration = link
        pairs_per_s = link.emitters * link.emitter_rate
        self.is_slow = pairs_per_s <= _SLOW_PAIRS_PER_S and not link.best_fidelity
        """Whether a rule that comes a few milliseconds late costs only a small part of one pair."""

    def shares_calibration(self, channel: Channel) -> bool:
        return channel.calibration_name == self._calibration_name

    def update_generation(self) -> None:
        channels = self.station, self.device
        for channel in channels:
            if channel.session and channel.clock_name != self.clock.name:
                channel.reset()  # a late datagram would bring a reading of the earlier clock
        at_odds = [c.name for c in channels if c.agreed and not self.shares_calibration(c)]
        for name in at_odds:
            if name not in self._at_odds:
                _log.warning(
                    "%s: the calibrations differ, so the link is down until a reload", name
                )
        self._at_odds = at_odds
        station, device = self.station.agreed, self.device.agreed
        self.generation = station + device if station and device and not at_odds else 0

    def keep_house(self, *, has_grants: bool) -> None:
        """A lost command comes with the next one, but an order that waits for it may cause none.

        Measured orders can wait for a second round, which spares their links most of the probes.
        """
        backlog = self.device.backlog
        if backlog and (has_grants or backlog == self._unanswered_bytes):
            self.device.probe()
        self._unanswered_bytes = backlog

    def trouble(self, now: int) -> Reason | None:
        station, device = self.station, self.device
        if self.generation and not (station.is_stalled(now) or device.is_stalled(now)):
            return None
        is_down = not self.generation or station.is_down(now, 0) or device.is_down(now, 0)
        return Reason.LINK_DOWN if is_down else Reason.OVERLOADED
