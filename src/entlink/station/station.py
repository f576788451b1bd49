"""The station's protocol core: datagrams and the link's time go in, and heralds come out."""

import heapq
from collections.abc import Callable

import msgspec

from entlink.model.config import StationConfig
from entlink.model.time import NEVER
from entlink.station.agreement import LEAD, Agreement, same_epoch
from entlink.station.epoch import Epoch
from entlink.station.optics import Optics
from entlink.wire.channel import Channel, Pace, station_channel_name
from entlink.wire.datagram import Datagram, Route
from entlink.wire.station_messages import Arm, Light, Measured, Plan

_NO_WISHES = Arm(Plan(0, 0, 0, 0, 0, ()))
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
        self._wishes = _NO_WISHES  # the lead's last arm, which says when to report
        self._told_lit: bool | None = None
        self._batches: list[tuple[int, int, Measured]] = []  # a heap, by the time to leave
        self.herald_due = NEVER
        """When the next herald must leave. Valid after `transmit`, like `wake_at`."""
        self.wake_at = NEVER

    def run(self, now: int) -> None:
        if self._epoch is not None:
            self._epoch.run(now)

    def receive(self, end: int, datagram: bytes, now: int, read_at: int) -> None:
        """It takes effect at `now`, and had surely arrived by `read_at`."""
        channel = self.channels[end]
        arms: list[Arm] = channel.receive(datagram, read_at)
        if channel.session != self._sessions[end]:
            self._session_changed(end, now)
        for arm in arms:
            if end == LEAD:
                self._wishes = arm
            if agreed := self._agreement.arm(end, arm.plan):
                self._follow(agreed, now)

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
            lead.send(Light(self._told_lit, has_cutoffs=True))
        epoch, batches = self._epoch, self._batches
        if epoch is not None and (report := epoch.report(self._wishes, now)) is not None:
            lead.send(report, Pace.TWICE)
        while batches and batches[0][0] <= now:
            lead.send(heapq.heappop(batches)[2])
        if lead.session != self._sessions[LEAD]:  # Sending resets a channel that is far behind.
            self._session_changed(LEAD, now)
        if now >= lead.wake_at:
            lead.transmit(now, out)
        if now >= follower.wake_at:
            follower.transmit(now, out)

        due = NEVER if epoch is None else epoch.wake_at(self._wishes)
        self.herald_due = min(due, batches[0][0]) if batches else due
        self.wake_at = min(self.herald_due, lead.wake_at, follower.wake_at)

    def _session_changed(self, end: int, now: int) -> None:
        self._sessions[end] = self.channels[end].session
        self._agreement.void(end)
        if self._epoch is not None:
            self._epoch.disarm(now)
        if end == LEAD:
            self._told_lit = None

    def _follow(self, plan: Plan, now: int) -> None:
        epoch = self._epoch
        if epoch is None or not same_epoch(epoch.plan, plan):
            self.close_batches(now)
            if epoch is not None:
                epoch.disarm(now)
            epoch = self._epoch = Epoch(self._link, plan, self._optics, self._hold_batch)
        epoch.arm(plan, now)

    def _hold_batch(self, batch: Measured, leaves_at: int) -> None:
        heapq.heappush(self._batches, (leaves_at, batch.first_at, batch))
