"""An entlink driver for a make-believe optical table. entlink's docs/hardware.md explains it."""

from tabletop.device import Device as open_device
from tabletop.station import Station as open_station

__all__ = ["open_device", "open_station"]
