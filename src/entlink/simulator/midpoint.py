"""One link's station, devices and nature, joined for a host that has the sockets and the clock."""

from collections.abc import Callable
from functools import partial

from entlink.model.config import StationConfig
from entlink.model.time import NEVER, SECOND
from entlink.simulator.clock import Host, LinkClock
from entlink.simulator.device import Device
from entlink.simulator.nature import Nature
from entlink.simulator.store import NatureStore, Snapshot
from entlink.simulator.truth import Truth, WriteTruth
from entlink.station.station import Station
from entlink.wire.channel import CHANNEL_ID
from entlink.wire.datagram import Datagram

MAX_CATCH_UP_NS = SECOND
"""A process that oversleeps by more than this finds that the link was dark for the rest."""

MAX_UNSAVED_NS = SECOND
"""No reading of the link's clock leaves the process if it is this far past the saved one."""


class Midpoint:
    """Sans-IO. Each `now` is the host's monotonic time, from which it derives the link's."""

    def __init__(
        self,
        config: StationConfig,
        store: NatureStore,
        *,
        seed: int,
        host: Host,
        random_bytes: Callable[[int], bytes],
        now: int,
        write_truth: WriteTruth | None = None,
    ) -> None:
        self._config = config
        self._store = store
        past = store.load()
        self._clock = LinkClock.start(
            host, now, past.clock if past else None, past.saved_at + MAX_UNSAVED_NS if past else 0
        )
        self._now = self._clock.read(now)
        self._truth = Truth(config, self._clock, write_truth)
        if past is None:
            self._state = Snapshot(self._clock, self._now, 1, True, {}, ({}, {}))
        else:
            self._state = Snapshot(
                self._clock, self._now, past.starts + 1, True, past.pairs, past.operations
            )
            machine_failed = past.running and past.clock.boot_id != host.boot_id
            self._truth.down(past.saved_at, self._now, truth_lost=machine_failed)
        store.save(self._state)

        stream = f"{seed}/{config.link}/{self._state.starts}"
        self._nature = Nature(config.calibration, self._state.pairs, self._truth, stream, self._now)
        self._station = Station(config, self._nature, random_bytes)
        self._devices = tuple(
            Device(config, end, self._nature, self._station, operations, random_bytes)
            for end, operations in enumerate(self._state.operations)
        )
        self._receivers: dict[bytes, Callable[[bytes, int, int], None]] = {}
        for end, device in enumerate(self._devices):
            self._receivers[device.channel.id] = device.receive
            self._receivers[self._station.channels[end].id] = partial(self._station.receive, end)
        self._device_channels = tuple(device.channel for device in self._devices)
        for channel in (*self._station.channels, *self._device_channels):
            channel.name_own_clock(self._clock.name)
        self.channel_ids = tuple(self._receivers)

    def datagram_received(self, data: bytes, now: int, waited_ns: int = 0) -> None:
        """It takes effect as of `waited_ns` ago, when it arrived: hardware has no need to wake.

        That is an estimate, so the bounds on the link's clock do not rest on it.
        """
        if receive := self._receivers.get(data[CHANNEL_ID]):
            arrived_at, read_at = self._catch_up(now - waited_ns), self._clock.read(now)
            receive(data, arrived_at, read_at if read_at > arrived_at else arrived_at)

    def set_dark(self, dark: bool, now: int) -> None:
        self._set_lit(not dark, self._catch_up(now))

    def advance(self, now: int) -> tuple[list[Datagram], int]:
        """What to send, and when to call again. Call it after each batch of inputs too."""
        now = self._catch_up(now)
        nature, station = self._nature, self._station
        while nature.read_out and (outcomes := nature.next_outcomes(now)):
            for channel, message in zip(self._device_channels, outcomes, strict=True):
                channel.send(message)
        out: list[Datagram] = []
        wake_at = NEVER
        for channel in self._device_channels:
            if now >= channel.wake_at:
                channel.transmit(now, out)
            if channel.wake_at < wake_at:
                wake_at = channel.wake_at
        station.transmit(now, out)
        if station.wake_at < wake_at:
            wake_at = station.wake_at
        # The truth goes first: whatever nature remembers after a kill is then on record.
        self._truth.flush()
        if nature.memory.changed or now - self._state.saved_at >= MAX_UNSAVED_NS:
            self._save()
        return out, NEVER if wake_at >= NEVER else self._clock.host_time(wake_at)

    def occupied(self) -> tuple[int, int]:
        """How many qubits hold a half that no timer will reset, at the lead and at the follower."""
        lead, follower = self._nature.memory.occupied
        return lead, follower

    def reconfigure(self, config: StationConfig) -> None:
        """Take new secrets and addresses."""
        if (config.ends, config.calibration) != (self._config.ends, self._config.calibration):
            raise ValueError(
                f"the hardware of link {self._config.link} cannot change while it runs"
            )
        self._config = config
        for end, device in enumerate(self._devices):
            for channel in (device.channel, self._station.channels[end]):
                channel.secrets = config.secrets[end]
                channel.route = channel.route._replace(address=config.addresses[end])

    def close(self) -> None:
        self._truth.closed(self._now)
        self._truth.flush()
        self._state.running = False
        self._save()
        self._store.close()

    def _catch_up(self, host_time: int) -> int:
        """Let nature run up to the present, and return that on the link's clock."""
        now = self._clock.read(host_time)
        if now <= self._now:
            return self._now
        due = self._station.herald_due
        late_ns = self._truth.late_ns = now - due if now > due else 0
        if late_ns > MAX_CATCH_UP_NS and self._nature.lit:
            gave_up_at = max(due + MAX_CATCH_UP_NS, self._now)
            self._station.run(gave_up_at)
            self._set_lit(False, gave_up_at)
            self._station.run(now)
            self._set_lit(True, now)
        else:
            self._station.run(now)
        self._now = now
        return now

    def _set_lit(self, lit: bool, now: int) -> None:
        self._nature.lit = lit
        self._station.optics_changed(now)

    def _save(self) -> None:
        self._state.saved_at = self._now
        self._store.save(self._state)
        self._nature.memory.changed = False
