"""One link's shipped station and simulator in a virtual process."""

import math
from collections import deque
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from entlink.lab.audit.records import TruthRecord
from entlink.lab.virtual.loop import TRUE_CLOCK, VirtualLoop
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.placement import Placement
from entlink.lab.virtual.process import Process, Step, Turn
from entlink.lab.virtual.timing import Timing
from entlink.model.config import StationConfig
from entlink.model.physics import Calibration
from entlink.model.time import SECOND
from entlink.simulator.clock import MachineClocks
from entlink.simulator.midpoint import HardwareConditions, Midpoint
from entlink.simulator.store import NatureStore

WALL_CLOCK_NS = 1_800_000_000 * SECOND
_BOOTS_A_MACHINE = 1000
"""Machines number their boots this far apart, so that no two have the same clock."""


class StationProcess(Process):
    """Its host keeps true time, as the truth must. The link's clock, made from that, drifts."""

    def __init__(
        self,
        config: StationConfig,
        network: VirtualNetwork,
        seed: int,
        truth: list[TruthRecord],
        loop: VirtualLoop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(config.link, loop, timing, rng)
        self.midpoint: Midpoint
        self.config = config
        self.placement = Placement()
        self._network = network
        self._seed = seed
        self._truth = truth
        self._store = NatureStore.in_memory(config)
        self._boots = 0
        self._wall_clock_ns = WALL_CLOCK_NS
        self._drift_ppb = self.clock.drift_ppb
        self.clock = TRUE_CLOCK
        self._impairments: list[HardwareConditions] = []
        self._unread: deque[tuple[int, list[bytes] | HardwareConditions]] = deque()
        self._is_due = False
        self._due_at = 0

    def lose_power(self, wall_clock_error_ns: int) -> None:
        """Follows a kill: the machine starts its monotonic clock anew."""
        self._boots += 1
        self._drift_ppb = self.new_clock().drift_ppb
        self._wall_clock_ns = WALL_CLOCK_NS + wall_clock_error_ns

    def replace_hardware(self) -> None:
        """Follows a kill: the halves are gone, and nothing keeps the clock from going back."""
        self._store = NatureStore.in_memory(self.config)

    def recalibrate(self, calibration: Calibration) -> None:
        """As on a reload, which closes the link's hardware and opens it again."""
        self.config = replace(self.config, calibration=calibration)
        if self.alive:
            former = self.midpoint
            self.close()
            self.revive()
            self.midpoint.inherit(former.bequeath())

    def reload(self, config: StationConfig) -> None:
        """With new secrets. A station that is down reads them when it starts."""
        self.config = config
        self.post(self._reconfigure)

    def reload_placement(self) -> None:
        self.post(self._reconfigure)

    def successor(self, left: "StationProcess | None") -> "StationProcess":
        """This station on another machine, with no files or those that it `left` there."""
        common = self.loop, self.timing, Random(self.rng.getrandbits(64))
        new = StationProcess(self.config, self._network, self._seed, self._truth, *common)
        new._boots, new.cpus = self._boots + _BOOTS_A_MACHINE, self.cpus
        if left:
            new._store = left._store
        return new

    def impair(self, conditions: HardwareConditions) -> Callable[[], None]:
        """The hardware departs from its calibration, on top of other faults. Returns the cure."""

        def cure() -> None:
            self._impairments.remove(conditions)
            self._arrive(self._conditions())

        self._impairments.append(conditions)
        self._arrive(self._conditions())
        return cure

    def occupied(self) -> tuple[int, int]:
        """How many qubits hold a half at each end. The simulator is lazy, so this wakes it."""
        self._is_due = True
        self.nudge()
        return self.midpoint.occupied()

    def close(self) -> None:
        """Stop cleanly and for good."""
        if self.alive:
            self._read()
            self.midpoint.close(self.loop.now)
        self.kill()

    def datagrams_arrived(self, datagrams: list[bytes]) -> None:
        self._arrive(datagrams)

    def _boot(self) -> None:
        now = self.loop.now
        self.midpoint = Midpoint(
            self.placement.of_station(self.config),
            self._store,
            seed=self._seed,
            host=MachineClocks(
                f"boot {self._boots}", self._wall_clock_ns + now, self._drift_ppb / 1000
            ),
            random_bytes=self.rng.randbytes,
            now=now,
            write_truth=self._truth.extend,
        )
        self.midpoint.set_conditions(self._conditions(), now)
        self._is_due = True

    def _die(self) -> None:
        del self.midpoint
        self._unread.clear()

    def _reconfigure(self) -> None:
        self.midpoint.reconfigure(self.placement.of_station(self.config))
        self._is_due = True

    def _conditions(self) -> HardwareConditions:
        faults = self._impairments
        return HardwareConditions(
            all(fault.lit for fault in faults),
            math.prod(fault.brightness for fault in faults),
            sum(fault.fidelity_loss for fault in faults),
        )

    def _arrive(self, news: list[bytes] | HardwareConditions) -> None:
        if self.alive:
            self._unread.append((self.loop.now, news))
            self.post(self._read)

    def _read(self) -> None:
        """Everything takes effect as of its arrival, however late the process is."""
        while self._unread:
            arrived_at, news = self._unread.popleft()
            if isinstance(news, HardwareConditions):
                self._is_due |= self.midpoint.set_conditions(news, arrived_at)
                continue
            for data in news:
                self._is_due |= self.midpoint.datagram_received(data, self.loop.now, arrived_at)

    def _act(self) -> Turn:
        self._read()
        if self._is_due or self.loop.now >= self._due_at:
            self._is_due = False
            datagrams = self.midpoint.advance(self.loop.now)
            self._due_at = self.midpoint.wake_at()
            if datagrams:
                yield Step.DECIDED
                yield from self._send(self._network, None, datagrams)
        self._sleep_until(self._due_at)
