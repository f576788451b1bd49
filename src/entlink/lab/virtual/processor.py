"""The shipped simulator of all nodes' processors in a virtual process."""

from collections.abc import Mapping
from functools import partial
from random import Random

from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.process import Process, Step, Turn
from entlink.lab.virtual.timing import Timing
from entlink.model.config import ServedNode
from entlink.runtime.drivers.processors import Processors
from entlink.simulator.processor.driver import SimulatedProcessor
from entlink.simulator.processor.register import Register


class ProcessorProcess(Process):
    def __init__(
        self,
        name: str,
        nodes: Mapping[str, ServedNode],
        parcel_secrets: Mapping[str, tuple[bytes, ...]],
        network: VirtualNetwork,
        loop: VirtualLoop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(name, loop, timing, rng)
        self.register: Register
        self._processors: Processors
        self._nodes = nodes
        self._parcel_secrets = parcel_secrets
        self._network = network

    def datagrams_arrived(self, datagrams: list[bytes]) -> None:
        self.post(self._read, datagrams)

    def _boot(self) -> None:
        self.register = register = Register.seeded(self.rng.randbytes(16))
        register.parcel_secrets = self._parcel_secrets
        self._processors = Processors(partial(SimulatedProcessor, register), self.rng.randbytes)
        self._processors.configure(self._nodes)

    def _die(self) -> None:
        del self.register, self._processors

    def _read(self, datagrams: list[bytes]) -> None:
        for data in datagrams:
            self._processors.datagram_received(data, self.now())

    def _act(self) -> Turn:
        if datagrams := self._processors.advance(self.now()):
            yield Step.DECIDED
            yield from self._send(self._network, None, datagrams)
        self._sleep_until(self._processors.wake_at)
