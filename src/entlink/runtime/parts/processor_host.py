"""A processor's process: the drivers of its nodes' processors behind one socket."""

import os
from copy import copy

from entlink.hardware.processor import ProcessorDriver, ProcessorSite
from entlink.runtime.config.addresses import listening_address
from entlink.runtime.config.incarnations import check_is_current
from entlink.runtime.config.keyring import as_written
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import DEFAULT_DRIVER, HardwareEntry, Network
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.config.processors import parcel_secrets, served_by
from entlink.runtime.config.secret_marks import load_usable_keyring
from entlink.runtime.drivers.loading import Driver
from entlink.runtime.drivers.processors import Processors
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.name_book import NameBook
from entlink.runtime.parts.part import CoreHost
from entlink.simulator.processor.register import Register


class ProcessorHost(CoreHost):
    udp: UdpPort

    def __init__(self, loop: Loop, layout: Layout, name: str, seed: int | None) -> None:
        self._layout = layout
        self._name = name
        self._entry = self._read_files(None)
        self._register = Register.seeded(os.urandom(16) if seed is None else b"%d" % seed)
        self._processors = Processors(self._open, os.urandom)
        self._names = NameBook(loop, self._entry.host, self._configure)
        self.udp = UdpPort(loop, listening_address(self._entry), self._processors.datagram_received)
        self._take_on()

    def turn(self) -> int:
        now = now_ns()
        self.udp.send(self._processors.advance(now), now)
        return min(self._processors.wake_at, self.udp.wake_at)

    def reload(self) -> None:
        entry = self._read_files(self._network)
        self._take_on()
        (entry := copy(entry)).set_standbys(self._entry.standbys)
        if entry != self._entry:
            raise NetworkError(f"its own entry is new, which needs `entlink restart {self._name}`")

    def stop(self) -> None:
        self._processors.configure({})

    abandon = stop

    def _read_files(self, old: Network | None) -> HardwareEntry:
        network = load_neighbourhood(self._layout, self._name)
        if self._name not in network.hardware:
            raise NetworkError(f"{self._layout.network_file} has no processor {self._name!r}")
        check_is_current(self._layout, network, self._name, old)
        keyring = load_usable_keyring(self._layout, network, self._name)
        self._network, self._keyring = network, keyring
        return network.hardware[self._name]

    def _take_on(self) -> None:
        self._configure()
        served = served_by(self._network, self._name, self._keyring.shared, as_written)
        self._names.look_up({each.address[0] for each in served.values()})

    def _configure(self) -> None:
        network, shared = self._network, self._keyring.shared
        self._register.parcel_secrets = parcel_secrets(network, shared)
        self._processors.configure(served_by(network, self._name, shared, self._names))

    def _open(self, node: str) -> ProcessorDriver:
        name = self._entry.driver
        site = ProcessorSite(node, self._entry.options, self._layout.driver_files(name))
        shared = [self._register] if name == DEFAULT_DRIVER else []
        opened: ProcessorDriver = Driver(name).open(
            "processor", node, ProcessorDriver, site, *shared
        )
        return opened
