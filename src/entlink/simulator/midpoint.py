"""One link's station, devices and nature, joined for a host that has the sockets and the clock."""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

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


class Conditions(NamedTuple):
    """How the hardware departs from its calibration."""

    lit: bool = True
    brightness: float = 1.0
    fidelity_loss: float = 0.0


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
            self._state = replace(
                past, clock=self._clock, saved_at=self._now, starts=past.starts + 1, running=True
            )
            if self._clock != past.clock:  # A device's timers do not jump with it.
                for timer in past.timers:
                    timer |= {at: reset + self._now - past.saved_at for at, reset in timer.items()}
            machine_failed = past.running and past.clock.boot_id != host.boot_id
            self._truth.down(past.saved_at, self._now, truth_lost=machine_failed)
        store.save(self._state)

        stream = f"{seed}/{config.link}/{self._state.starts}"
        memory = self._state.pairs, self._state.timers
        self._nature = Nature(
            config.link, config.calibration, *memory, self._truth, stream, self._now
        )
        self._station = Station(config, self._nature, random_bytes)
        self._devices = tuple(
            Device(config, end, self._nature, operations, random_bytes)
            for end, operations in enumerate(self._state.operations)
        )
        self._device_channels = tuple(device.channel for device in self._devices)
        self._device_of = {device.channel.id: device for device in self._devices}
        self._end_of = {channel.id: end for end, channel in enumerate(self._station.channels)}
        for channel in (*self._station.channels, *self._device_channels):
            channel.name_own_clock(self._clock.name)
        self.channel_ids = (*self._device_of, *self._end_of)
        self._conditions = Conditions()
        self._due_at = NEVER  # when nature next has something to show
        self._was_serving = False

    def datagram_received(self, data: bytes, now: int, waited_ns: int = 0) -> None:
        """A command takes effect as of `waited_ns` ago, when it arrived: a device need not wake.

        That is an estimate, so the bounds on the link's clock do not rest on it.
        """
        read_at, name = self._clock.read(now), data[CHANNEL_ID]
        if device := self._device_of.get(name):
            arrived_at = self._catch_up(read_at - waited_ns)
            device.receive(data, arrived_at, max(read_at, arrived_at))
        elif (end := self._end_of.get(name)) is not None:
            self._station.receive(end, data, max(read_at, self._now))

    def set_conditions(self, conditions: Conditions, now: int) -> bool:
        """Returns whether they are new."""
        if is_new := conditions != self._conditions:
            self._nature.set_conditions(*conditions, self._catch_up(self._clock.read(now)))
            self._conditions = conditions
        return is_new

    def advance(self, now: int) -> tuple[list[Datagram], int]:
        """What to send, and when to call again. Call it after each batch of inputs too."""
        now = self._catch_up(self._clock.read(now))
        nature, station = self._nature, self._station
        out: list[Datagram] = []
        station.advance(now, out)
        if self._was_serving != (nature.trigger is not None):
            self._was_serving = not self._was_serving
            self._truth.attempted(now, nature.so_far())
        for outcomes in nature.outcomes:
            for channel, message in zip(self._device_channels, outcomes, strict=True):
                channel.send(message)
        nature.outcomes.clear()
        lead, follower = self._device_channels
        lead.transmit(now, out)
        follower.transmit(now, out)
        # The truth goes first: whatever nature remembers after a kill is then on record.
        self._truth.flush()
        if nature.memory.changed or now - self._state.saved_at >= MAX_UNSAVED_NS:
            self._save()
        self._due_at = nature.wake_at()
        wake_at = min(self._due_at, station.wake_at, lead.wake_at, follower.wake_at)
        return out, NEVER if wake_at >= NEVER else self._clock.host_time(wake_at)

    def occupied(self) -> tuple[int, int]:
        """How many qubits hold a half that the station has bound, at the lead and the follower."""
        pairs, (lead, follower) = self._nature.memory.pairs, self._nature.memory.timers
        return sum(pairs[at].born > 0 for at in lead), sum(pairs[at].born > 0 for at in follower)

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
        self._nature.run(self._now)
        self._truth.closed(self._now)
        self._truth.flush()
        self._state.running = False
        self._save()
        self._store.close()

    def _catch_up(self, now: int) -> int:
        """Let whatever is due happen. The link's time never goes back, so this returns it."""
        if now <= self._now:
            return self._now
        nature, due = self._nature, self._due_at
        self._truth.late_ns = now - due if now > due else 0
        if now - due > MAX_CATCH_UP_NS:
            nature.set_conditions(
                False, *self._conditions[1:], max(due + MAX_CATCH_UP_NS, self._now)
            )
            nature.set_conditions(*self._conditions, now)
        if now >= due - self._config.calibration.herald_delay_ns:
            nature.run(now)
            self._due_at = NEVER
        self._now = now
        return now

    def _save(self) -> None:
        self._state.saved_at = self._now
        self._store.save(self._state)
        self._nature.memory.changed = False
