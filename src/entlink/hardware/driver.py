"""What a plug-in gives the service. docs/hardware.md is the guide.

A driver is a module that an entry point in the group `entlink.drivers` names. It has
`open_station(site) -> StationDriver`, `open_device(site) -> DeviceDriver`, or both. All calls come
from one thread, which serves nothing else until they return.
"""

from pathlib import Path
from typing import Any, NamedTuple, Protocol

from entlink.hardware.device import FromDevice, ToDevice
from entlink.hardware.optics import Optics
from entlink.model.physics import Calibration


class DriverError(Exception):
    """A driver cannot serve its site. The message tells the operator why."""


class Site(NamedTuple):
    """What a driver is opened for."""

    link: str
    calibration: Calibration
    end: int | None
    """For a device: 0 at the link's lead, and 1 at its follower."""
    options: dict[str, Any]
    """As the network file has them."""
    folder: Path
    """For the driver's own files, on this machine. It may not exist yet."""


class Instrument(Protocol):
    clock_name: int
    """From 1 to 2⁶³ − 1, and the same in all three parts of a link. It is read once.

    It must differ after the clock has jumped, so a driver that sees a jump raises.
    """

    def now(self) -> int:
        """The link's clock in nanoseconds, which its station and both its devices share."""

    def poll(self, now: int) -> int:
        """Look at the hardware. Returns when to do so again, if no message comes first."""

    def close(self) -> None: ...


class StationDriver(Instrument, Optics, Protocol):
    """The station reads the optics after each `poll`."""


class DeviceDriver(Instrument, Protocol):
    def obey(self, command: ToDevice, now: int) -> None:
        """A `poll` follows the commands that came together."""

    def replies(self) -> list[FromDevice]:
        """What is new for the node, in order. It is asked after each `poll`."""
