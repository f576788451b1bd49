"""What the network's files ask of a station's or a device's process, and how that is opened."""

from typing import NamedTuple

from msgspec.structs import replace

from entlink.hardware.driver import DeviceDriver, Site, StationDriver
from entlink.model.config import DeviceConfig, StationConfig
from entlink.model.time import MS
from entlink.runtime.config.keyring import Keyring, Locate, device_configs, station_configs
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import DEFAULT_DRIVER, Network
from entlink.runtime.drivers.loading import Driver
from entlink.runtime.drivers.rigs import DrivenDevice, DrivenStation, Rig
from entlink.simulator.truth import WriteTruth

_LINKS_PER_PHASE, _BETWEEN_PHASES_NS = 8, 5 * MS
"""If a process read the rates of all its links at once, heralds would wait behind that."""


class Mount(NamedTuple):
    """All that cannot change while a rig runs."""

    driver: str
    kind: str
    site: Site


class Setup(NamedTuple):
    mount: Mount
    config: StationConfig | DeviceConfig

    def open(self, seed: int, now: int, write_truth: WriteTruth | None) -> Rig:
        """The arguments are for a driver that simulates a whole link."""
        (name, kind, site), config = self.mount, self.config
        driver = Driver(name)
        if isinstance(config, DeviceConfig):
            return DrivenDevice(config, driver.open(kind, site.link, DeviceDriver, site))
        if kind == "station":
            return DrivenStation(config, driver.open(kind, site.link, StationDriver, site), site)
        rig: Rig = driver.open(kind, site.link, object, site, config, seed, now, write_truth)
        return rig

    def with_driver_of(self, other: "Setup") -> "Setup | None":
        """The same with the other's driver and options, if the mounts differ in those alone."""
        ours, theirs = self.mount, other.mount
        fits = (ours.kind, ours.site.end, self.config.calibration) == (
            theirs.kind,
            theirs.site.end,
            other.config.calibration,
        )
        return Setup(theirs, self.config) if fits and ours != theirs else None


def setups_of(
    layout: Layout, network: Network, part: str, keyring: Keyring, locate: Locate
) -> dict[str, Setup]:
    """By link."""
    entry = network.hardware[part]
    folder = layout.nature if entry.driver == DEFAULT_DRIVER else layout.driver_files(entry.driver)
    sources = network, part, keyring, locate

    def setup(config: StationConfig | DeviceConfig, kind: str, end: int | None = None) -> Setup:
        site = Site(config.link, config.calibration, end, entry.options, folder)
        return Setup(Mount(entry.driver, kind, site), config)

    setups = [
        setup(each, "device", each.ends.index(each.node)) for each in device_configs(*sources)
    ]
    for number, each in enumerate(station_configs(*sources)):
        config = replace(each, phase_ns=number // _LINKS_PER_PHASE * _BETWEEN_PHASES_NS)
        setups.append(setup(config, "station" if network.links[config.link].devices else "link"))
    return {each.config.link: each for each in setups}
