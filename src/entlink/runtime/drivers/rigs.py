"""A driver with the protocol around it: all that one process runs of one link."""

import os
from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

from msgspec import DecodeError, msgpack

from entlink.hardware.device import ToDevice
from entlink.hardware.driver import DeviceDriver, Instrument, Site, StationDriver
from entlink.model.config import DeviceConfig, StationConfig
from entlink.model.time import NEVER
from entlink.runtime.errors import NetworkError
from entlink.simulator.midpoint import HardwareConditions
from entlink.station.station import Legacy, Station
from entlink.station.trust import FirstStart
from entlink.wire.channel import CHANNEL_ID, Channel, device_channel_name
from entlink.wire.datagram import Datagram, Route

_COMMANDS = msgpack.Decoder(ToDevice)


class Rig(Protocol):
    """The simulator's `Midpoint` is one, and describes each member. Times are the host's."""

    channels: Sequence[Channel]
    ahead_from: int
    is_routine: bool

    def datagram_received(self, data: bytes, now: int, arrived_at: int) -> bool: ...

    def set_conditions(self, conditions: HardwareConditions, now: int) -> bool: ...

    def advance(self, now: int) -> list[Datagram]: ...

    def wake_at(self) -> int: ...

    def reconfigure(self, config: Any) -> None: ...

    def close(self, now: int) -> None: ...


@runtime_checkable
class StationRig(Protocol):
    """A rig that has the link's station, and not just a device."""

    def bequeath(self) -> Legacy: ...

    def inherit(self, legacy: Legacy) -> None: ...


class _Driven(ABC):
    """Real hardware has its own clock, and can neither run ahead of it nor be dimmed."""

    ahead_from, is_routine = NEVER, False

    def __init__(self, link: str, instrument: Instrument) -> None:
        name = instrument.clock_name
        if not isinstance(name, int) or not 0 < name < 1 << 63:
            raise NetworkError(
                f"the driver of {link} has the clock_name {name!r}, not 1 to 2⁶³ − 1"
            )
        self._link = link
        self._instrument = instrument
        self._now = self._wake_at = 0

    def _connect(self, channels: Sequence[Channel]) -> None:
        for channel in channels:
            channel.name_own_clock(self._instrument.clock_name)
        self.channels = channels
        self._channel_ids = [channel.id for channel in channels]

    def datagram_received(self, data: bytes, now: int, arrived_at: int) -> bool:
        self._receive(data, self._read_clock())
        return True

    def set_conditions(self, conditions: HardwareConditions, now: int) -> bool:
        return False

    def advance(self, now: int) -> list[Datagram]:
        out: list[Datagram] = []
        reading = self._read_clock()
        at = min(self._instrument.poll(reading), self._serve(reading, out))
        self._wake_at = now + at - reading if at < NEVER else NEVER
        return out

    def wake_at(self) -> int:
        return self._wake_at

    def close(self, now: int) -> None:
        self._instrument.close()

    @abstractmethod
    def _receive(self, data: bytes, now: int) -> None: ...

    @abstractmethod
    def _serve(self, now: int, out: list[Datagram]) -> int:
        """Returns when to call again."""

    def _read_clock(self) -> int:
        now = self._instrument.now()
        if not isinstance(now, int) or now < self._now:
            raise NetworkError(
                f"the driver of {self._link} read its clock as {now!r} after {self._now}: "
                "it must count whole nanoseconds, and never go back"
            )
        self._now = now
        return now


class DrivenStation(_Driven):
    def __init__(self, config: StationConfig, driver: StationDriver, site: Site) -> None:
        super().__init__(config.link, driver)
        start = FirstStart(config.calibration.fidelity, driver.clock_name, self._read_clock())
        file = site.folder / f"{config.link}.first-start"
        first = _keep(start, file, has_moved=config.has_moved)
        self._station = Station(config, driver, os.urandom, first.seen_from(start))
        self._connect(self._station.channels)

    def bequeath(self) -> Legacy:
        return self._station.bequeath()

    def inherit(self, legacy: Legacy) -> None:
        self._station.inherit(legacy)

    def reconfigure(self, config: StationConfig) -> None:
        for end, channel in enumerate(self._station.channels):
            channel.readdress(config.addresses[end], config.secrets[end], config.parties[end])

    def _receive(self, data: bytes, now: int) -> None:
        if now >= self._station.serve_at:  # A sample must have ended here before its results come.
            self._instrument.poll(now)
            self._station.serve(now)
        self._station.receive(self._channel_ids.index(data[CHANNEL_ID]), data, now)

    def _serve(self, now: int, out: list[Datagram]) -> int:
        self._station.serve(now)
        return min(self._station.transmit(now, out), self._station.serve_at)


def _keep(start: FirstStart, file: Path, *, has_moved: bool) -> FirstStart:
    """Both ends' disks have the same and more, so a station runs even if it cannot."""
    earlier = None
    with suppress(OSError, DecodeError):
        earlier = msgpack.decode(file.read_bytes(), type=FirstStart)
    if (first := start.unless(earlier, has_moved=has_moved)) != earlier:
        with suppress(OSError):
            file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            file.write_bytes(msgpack.encode(first))
    return first


class DrivenDevice(_Driven):
    def __init__(self, config: DeviceConfig, driver: DeviceDriver) -> None:
        self._driver = driver
        self._channel = Channel(
            device_channel_name(config.link, config.node),
            Route(config.address, config.link, (config.node,), classical=False),
            config.secrets,
            dials=False,
            decoder=_COMMANDS,
            random_bytes=os.urandom,
            parties=config.parties,
        )
        self._channel.name_own_calibration(config.calibration.name)
        super().__init__(config.link, driver)
        self._connect([self._channel])

    def reconfigure(self, config: DeviceConfig) -> None:
        self._channel.readdress(config.address, config.secrets, config.parties)

    def _receive(self, data: bytes, now: int) -> None:
        for command in self._channel.receive(data, now):
            self._driver.obey(command, now)

    def _serve(self, now: int, out: list[Datagram]) -> int:
        for reply in self._driver.replies():
            self._channel.send(reply)
        self._channel.transmit(now, out)
        return self._channel.wake_at
