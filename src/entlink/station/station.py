"""The station's protocol core: datagrams and the link's time go in, and heralds come out."""

import heapq
from collections.abc import Callable

import msgspec

from entlink.model.config import StationConfig
from entlink.model.time import NEVER
from entlink.station.agreement import Agreement, same_epoch
from entlink.station.epoch import Epoch
from entlink.station.optics import Optics
from entlink.station.stored import Wishes
from entlink.wire.channel import Channel, Pace, station_channel_name
from entlink.wire.datagram import Datagram, Route
from entlink.wire.station_messages import Arm, Light, Measured

LEAD = 0

_DECODER = msgspec.msgpack.Decoder(Arm)


class Station:
    """Ends are numbered, the lead being 0. Call `run` for the present time before anything else."""

    def __init__(
        self, config: StationConfig, optics: Optics, random_bytes: Callable[[int], bytes]
    ) -> None:
        self._link = config.link
        self._optics = optics
        self.channels = tuple(
            Channel(
                station_channel_name(config.link, node),
                Route(address, config.link, (node,), classical=True),
                secrets,
                dials=False,
                decoder=_DECODER,
                random_bytes=random_bytes,
            )
            for node, address, secrets in zip(
                config.ends, config.addresses, config.secrets, strict=True
            )
        )
        self._sessions = [0, 0]
        self._agreement = Agreement()
        self._epoch: Epoch | None = None
        self._wishes = Wishes()
        self._told_lit: bool | None = None
        self._batches: list[tuple[int, int, Measured]] = []  # a heap, by the time to leave
        self.herald_due = NEVER
        """When the next herald must leave. Valid after `transmit`, like `wake_at`."""
        self.wake_at = NEVER

    def run(self, now: int) -> None:
        if self._epoch is not None:
            self._epoch.run(now)

    def receive(self, end: int, datagram: bytes, now: int) -> None:
        arms: list[Arm] = self.channels[end].receive(datagram, now)
        self._notice_session(end, now)
        for arm in arms:
            if end == LEAD:
                self._wishes = Wishes(arm.report_at, arm.report_within_ns)
            self._agreement.arm(end, arm.plan)
            self._follow_agreement(now)

    def close_batches(self, now: int, stream: int | None = None) -> None:
        """Call this before a device changes its bases for one stream, or for all."""
        if self._epoch is not None:
            self._epoch.streams.close(now, stream)

    def optics_changed(self, now: int) -> None:
        """Call this after a change in the light, or in a device's epoch or bases."""
        if self._epoch is not None:
            self._epoch.streams.forget_finished()
            self._epoch.choose_work(now)

    def transmit(self, now: int, out: list[Datagram]) -> None:
        lead, follower = self.channels
        if lead.session and self._told_lit != self._optics.lit:
            self._told_lit = self._optics.lit
            lead.send(Light(self._told_lit))
        if self._epoch is not None and (report := self._epoch.report(self._wishes, now)):
            lead.send(report, Pace.TWICE)
        while self._batches and self._batches[0][0] <= now:
            lead.send(heapq.heappop(self._batches)[2])
        for end, channel in enumerate(self.channels):
            channel.transmit(now, out)
            self._notice_session(end, now)
        self.herald_due = min(
            self._batches[0][0] if self._batches else NEVER,
            self._epoch.wake_at(self._wishes) if self._epoch is not None else NEVER,
        )
        self.wake_at = min(self.herald_due, lead.wake_at, follower.wake_at)

    def _notice_session(self, end: int, now: int) -> None:
        session = self.channels[end].session
        if session == self._sessions[end]:
            return
        self._sessions[end] = session
        self._agreement.void(end)
        if self._epoch is not None:
            self._epoch.disarm(now)
        if end == LEAD:
            self._told_lit = None

    def _follow_agreement(self, now: int) -> None:
        plan, epoch = self._agreement.plan, self._epoch
        if plan is None:
            return
        if epoch is None or not same_epoch(epoch.plan, plan):
            self.close_batches(now)
            epoch = self._epoch = Epoch(self._link, plan, self._optics, self._hold_batch)
        elif plan is epoch.plan:
            return
        epoch.arm(plan, now)

    def _hold_batch(self, batch: Measured, leaves_at: int) -> None:
        heapq.heappush(self._batches, (leaves_at, batch.first_at, batch))
