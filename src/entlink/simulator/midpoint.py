"""One link's station, devices and nature, joined for a host that has the sockets and the clock."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from entlink._native import transmit_all
from entlink.hardware.device import Outcomes
from entlink.model.config import StationConfig
from entlink.model.time import NEVER, SECOND
from entlink.simulator.clock import LinkClock, MachineClocks
from entlink.simulator.device import Device
from entlink.simulator.nature import Nature
from entlink.simulator.store import NatureSnapshot, NatureStore
from entlink.simulator.truth import TruthWriter, WriteTruth
from entlink.simulator.tunable import TunableNature
from entlink.station.station import Legacy, Station
from entlink.station.trust import FirstStart
from entlink.wire.channel import CHANNEL_ID, Channel, Pace
from entlink.wire.datagram import Datagram

MAX_CATCH_UP_NS = SECOND
"""A process that oversleeps by more than this finds that the link was dark for the rest."""

MAX_UNSAVED_NS = SECOND
"""No reading of the link's clock leaves the process if it is this far past the saved one."""


class HardwareConditions(NamedTuple):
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
        host: MachineClocks,
        random_bytes: Callable[[int], bytes],
        now: int,
        write_truth: WriteTruth | None = None,
    ) -> None:
        self._config = config
        self._store = store
        past = store.load()
        if past and past.saved_at >= NEVER:  # Its clock was started from a wrong date.
            past = None
        if past and past.incarnation != config.incarnation:  # The link has been elsewhere since.
            past = None
        self._clock = LinkClock.start(
            host, now, past.clock if past else None, past.saved_at + MAX_UNSAVED_NS if past else 0
        )
        self._read, self._host_time = self._clock.converters()
        self._now = self._read(now)
        self._truth = TruthWriter(config, self._clock, write_truth)
        if past is None:
            self._state = NatureSnapshot(self._clock, self._now, 1, True, {}, ({}, {}))
            self._state.incarnation = config.incarnation
        else:
            self._state = replace(
                past, clock=self._clock, saved_at=self._now, starts=past.starts + 1, running=True
            )
            if self._clock != past.clock:  # A device's timers do not jump with it.
                for timer in past.timers:
                    timer |= {at: reset + self._now - past.saved_at for at, reset in timer.items()}
            machine_failed = past.running and past.clock.boot_id != host.boot_id
            self._truth.down(past.saved_at, self._now, truth_lost=machine_failed)
        start = FirstStart(config.calibration.fidelity, self._clock.name, self._now)
        first = start.unless(self._state.first_start, has_moved=config.has_moved)
        self._state.first_start = first
        self._state.calibrate(config.calibration)
        store.save(self._state)

        stream = f"{seed}/{config.link}/{self._state.starts}"
        if config.incarnation:
            stream += f"/{config.incarnation}"
        memory = self._state.pairs, self._state.timers
        kind = Nature if config.calibration.best_fidelity is None else TunableNature
        self._nature = kind(
            config.link, config.calibration, *memory, self._truth, stream, self._now
        )
        since = first.seen_from(start)
        self._station = Station(config, self._nature, random_bytes, since)
        self._devices = tuple(
            Device(config, end, self._nature, operations, random_bytes)
            for end, operations in enumerate(self._state.operations)
        )
        self._device_channels = tuple(device.channel for device in self._devices)
        self._device_of = {device.channel.id: device for device in self._devices}
        self._end_of = {channel.id: end for end, channel in enumerate(self._station.channels)}
        self.channels: Sequence[Channel] = (*self._station.channels, *self._device_channels)
        for channel in self.channels:
            channel.name_own_clock(self._clock.name)
        self._conditions = HardwareConditions()
        self._memory = self._nature.memory
        self._due_at = self._now  # when the station is next to look at the optics
        self._shows_at = NEVER  # when nature next has something to show
        self._sends_at = NEVER
        self._was_triggered = False
        self.ahead_from = NEVER
        """If `wake_at` gave a herald's time, the host may advance to that once this has come.

        Before it, a timer is to run out that a `Keep` on its way could still change.
        """
        self.is_routine = False
        """Whether `wake_at` gave the time of work that can wait for other links' orders."""

    def datagram_received(self, data: bytes, now: int, arrived_at: int) -> bool:
        """Returns whether `advance` is now due.

        A command takes effect as of its arrival, since a device need not wake. That time is an
        estimate, so the bounds on the link's clock do not rest on it.
        """
        name, now = data[CHANNEL_ID], self._read(now)
        if now < self._now:
            now = self._now
        if device := self._device_of.get(name):
            arrived_at, nature = self._catch_up(self._read(arrived_at)), self._nature
            device.receive(data, arrived_at, now)
            if nature.has_news:
                self._due_at = min(self._due_at, arrived_at)
            return nature.is_stirred or self._memory.is_pressing or device.channel.wake_at <= now
        end = self._end_of.get(name)
        return end is not None and self._station.receive(end, data, now)

    def set_conditions(self, conditions: HardwareConditions, now: int) -> bool:
        """Returns whether they are new, so that `advance` is due."""
        if is_new := conditions != self._conditions:
            now = self._catch_up(self._read(now))
            self._nature.set_conditions(*conditions, now)
            self._conditions, self._due_at = conditions, min(self._due_at, now)
        return is_new

    def advance(self, now: int) -> list[Datagram]:
        """What to send. Every datagram that arrived before `now` must have been received."""
        now, station = self._catch_up(self._read(now)), self._station
        if now >= self._due_at or now >= station.serve_at:
            self._serve(now)
        out: list[Datagram] = []
        # A batch's outcomes leave first, so they are there when the lead commits it.
        sends_at = transmit_all(self._device_channels, now, out, NEVER)
        at = station.transmit(now, out)
        self._sends_at = at if at < sends_at else sends_at
        if out or self._memory.is_pressing:
            self._record()
        return out

    def wake_at(self) -> int:
        """When `advance` is next due. Ask after each, once its datagrams have left."""
        nature, station = self._nature, self._station
        if nature.is_stirred:
            serve_at = station.serve_at
            self._shows_at = at = nature.wake_at(serve_at)
            self._due_at = at if at < serve_at else serve_at
        at = self._due_at if self._due_at < self._sends_at else self._sends_at
        at = at if at < station.serve_at else station.serve_at
        self.ahead_from = NEVER
        self.is_routine = at == station.routine_at and nature.trigger is None
        if at >= NEVER:
            return NEVER
        if at == self._shows_at and nature.trigger is not None:
            self.ahead_from = self._host_time(self._memory.last_reset(at))
        return self._host_time(at)

    def occupied(self) -> tuple[int, int]:
        """How many qubits hold a half that the station has bound, at the lead and the follower."""
        pairs, (lead, follower) = self._memory.pairs, self._memory.timers
        return sum(pairs[at].born > 0 for at in lead), sum(pairs[at].born > 0 for at in follower)

    def reconfigure(self, config: StationConfig) -> None:
        """Take new secrets and addresses."""
        if (config.ends, config.calibration) != (self._config.ends, self._config.calibration):
            raise ValueError(
                f"the hardware of link {self._config.link} cannot change while it runs"
            )
        self._config = config
        for end, device in enumerate(self._devices):
            device.config = config
            for channel in (device.channel, self._station.channels[end]):
                channel.readdress(config.addresses[end], config.secrets[end], config.parties[end])

    def close(self, now: int) -> None:
        self._truth.closed(self._catch_up(self._clock.read(now)))
        self._state.running, self._memory.changed = False, True
        self._record()
        self._store.close()

    def bequeath(self) -> Legacy:
        return self._station.bequeath()

    def inherit(self, legacy: Legacy) -> None:
        self._station.inherit(legacy)

    def _catch_up(self, now: int) -> int:
        """Let the timers run. The link's time never goes back, so this returns it."""
        if now <= self._now:
            return self._now
        if now >= self._memory.next_reset:
            self._memory.reset_due(now)
        if now - self._due_at > MAX_CATCH_UP_NS:
            dark_at = max(self._due_at + MAX_CATCH_UP_NS, self._now)
            self._nature.set_conditions(False, *self._conditions[1:], dark_at)
            self._nature.set_conditions(*self._conditions, now)
        self._now = now
        return now

    def _serve(self, now: int) -> None:
        nature = self._nature
        late_ns = now - self._shows_at
        self._truth.late_ns = late_ns if late_ns > 0 else 0
        if late_ns >= 0 or nature.is_awaited():
            nature.run(now)
        self._station.serve(now)
        nature.is_stirred, nature.has_news = True, False
        if self._was_triggered != (nature.trigger is not None):
            self._was_triggered = not self._was_triggered
            self._truth.attempted(now, nature.so_far)
        while nature.outcomes:
            for channel, message in zip(self._device_channels, nature.outcomes.pop(0), strict=True):
                # A node asks for any outcomes that it lacks, but knows nothing of test pairs.
                channel.send(message, Pace.ONCE if type(message) is Outcomes else Pace.TWICE)

    def _record(self) -> None:
        """The truth goes first: whatever nature remembers after a kill is then on record."""
        self._truth.flush()
        memory, state = self._memory, self._state
        if memory.changed or self._now - state.saved_at >= MAX_UNSAVED_NS:
            state.saved_at = self._now
            self._store.save(state)
        memory.changed = memory.is_pressing = False
