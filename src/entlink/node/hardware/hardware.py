"""One end's channels to its link's station and to its own device, and the link's clock."""

from collections.abc import Callable

from msgspec import msgpack

from entlink.model.config import LinkEnd
from entlink.model.time import MAX_DRIFT, MS, NEVER, SECOND
from entlink.node.limits import HANDOVER_LIMIT_NS, SILENCE_NS
from entlink.wire.channel import (
    KEEPALIVE_NS,
    Channel,
    Pace,
    device_channel_name,
    station_channel_name,
)
from entlink.wire.clock import RemoteClock
from entlink.wire.datagram import Route
from entlink.wire.device_messages import FromDevice
from entlink.wire.station_messages import Arm, FromStation, Plan, Stream

_FROM_STATION = msgpack.Decoder(FromStation)
_FROM_DEVICE = msgpack.Decoder(FromDevice)

_STALE_CLOCK_NS = SECOND
_REPEAT_AFTER_NS = 200 * MS

LONGEST_HANDOVER_NS = int(HANDOVER_LIMIT_NS * (1 + MAX_DRIFT))
"""The limit on T, on a clock other than the link's."""


def is_silent(channel: Channel, now: int) -> bool:
    """Whether it has no session, or has owed an answer for too long."""
    if not channel.session:
        return True
    waited_ns = channel.waiting_ns(now)
    return waited_ns > SILENCE_NS and waited_ns > 4 * channel.rtt_ns


class Hardware:
    def __init__(
        self, link: str, node: str, end: LinkEnd, random_bytes: Callable[[int], bytes], now: int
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
            keepalive_ns=KEEPALIVE_NS if node < end.peer else NEVER,
        )
        self.device = Channel(
            device_channel_name(link, node),
            Route(end.station_address, link, (node,), classical=False),
            end.station_secrets,
            dials=True,
            decoder=_FROM_DEVICE,
            random_bytes=random_bytes,
            clock=self.clock,
            keepalive_ns=NEVER,
        )
        self.generation = 0
        """Grows whenever either channel starts afresh; 0 while one is not ready."""
        # The peer may still be handing over pairs whose halves a previous process left here.
        self.quiet_until = now + LONGEST_HANDOVER_NS
        self._quiet_spells = 0
        self._armed: tuple[int, tuple[Stream, ...]] = (0, ())  # the epoch and its streams

    def update_generation(self, now: int) -> None:
        for channel in (self.station, self.device):
            if channel.session and channel.clock_name != self.clock.name:
                channel.reset()  # a late datagram would bring a reading of the earlier clock
        station, device = self.station.session, self.device.session
        ready = station and device and self.clock.known and now >= self.quiet_until
        self.generation = station + device + self._quiet_spells if ready else 0

    def pace(self, plan: Plan) -> Pace:
        """Nothing else would show that a measured order's arm, or an epoch's first, was lost."""
        return Pace.TWICE if (plan.epoch, plan.streams) == self._armed else Pace.URGENT

    def arm(self, arm: Arm, now: int, *, for_clock: bool = False) -> None:
        """With `for_clock`, ask for an answer if the bounds on the link's clock have grown wide."""
        stale = for_clock and now - self.station.heard_at > _STALE_CLOCK_NS
        self.station.send(arm, Pace.URGENT if stale else self.pace(arm.plan))
        self._armed = arm.plan.epoch, arm.plan.streams
        self.device.repeat(now - _REPEAT_AFTER_NS)  # a lost release would now cost pairs

    def keep_quiet(self, now: int) -> None:
        """The peer has only now stopped listening to an earlier process that was still running."""
        self.quiet_until = now + LONGEST_HANDOVER_NS
        self._quiet_spells += 1
        self.generation = 0
