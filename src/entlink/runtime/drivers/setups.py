"""What the network's files ask of a station's or a device's process, and how that is opened."""

from typing import NamedTuple

from entlink.hardware.driver import DeviceDriver, Site, StationDriver
from entlink.model.config import DeviceConfig, StationConfig
from entlink.runtime.config.keyring import Keyring, Locate, device_configs, station_configs
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import DEFAULT_DRIVER, Network
from entlink.runtime.drivers.loading import Driver
from entlink.runtime.drivers.rigs import DrivenDevice, DrivenStation, Rig
from entlink.simulator.truth import WriteTruth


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
    for config in station_configs(*sources):
        setups.append(setup(config, "station" if network.links[config.link].devices else "link"))
    return {each.config.link: each for each in setups}
