"""One link's shipped station and simulator in a virtual process."""

from random import Random

from entlink.audit.records import TruthRecord
from entlink.model.config import StationConfig
from entlink.model.time import SECOND
from entlink.simulator.clock import Host
from entlink.simulator.midpoint import Conditions, Midpoint
from entlink.simulator.store import NatureStore
from entlink.virtual.loop import TRUE_CLOCK, Loop
from entlink.virtual.network import Network
from entlink.virtual.process import Process, Step, Turn
from entlink.virtual.timing import Timing

WALL_CLOCK_NS = 1_800_000_000 * SECOND


class StationProcess(Process):
    """Its host keeps true time, as the truth must. The link's clock, made from that, drifts."""

    def __init__(
        self,
        config: StationConfig,
        network: Network,
        seed: int,
        truth: list[TruthRecord],
        loop: Loop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(config.link, loop, timing, rng)
        self.midpoint: Midpoint
        self._config = config
        self._network = network
        self._seed = seed
        self._truth = truth
        self._store = NatureStore.in_memory(config)
        self._boots = 0
        self._wall_clock_ns = WALL_CLOCK_NS
        self._drift_ppb = self.clock.drift_ppb
        self.clock = TRUE_CLOCK
        self._darkness = 0

    def lose_power(self, wall_clock_error_ns: int) -> None:
        """Follows a kill: the machine starts its monotonic clock anew."""
        self._boots += 1
        self._drift_ppb = self.new_clock().drift_ppb
        self._wall_clock_ns = WALL_CLOCK_NS + wall_clock_error_ns

    def darken(self, change: int) -> None:
        """The fibre is dark while the changes add up to more than 0."""
        self._darkness += change
        self.post(self._tell_light)

    def occupied(self) -> tuple[int, int]:
        """How many qubits hold a half at each end. The simulator is lazy, so this wakes it."""
        self.nudge()
        return self.midpoint.occupied()

    def close(self) -> None:
        """Stop cleanly and for good."""
        if self.alive:
            self.midpoint.advance(self.loop.now)
            self.midpoint.close()
        self.kill()

    def datagrams_arrived(self, datagrams: list[bytes]) -> None:
        self.post(self._read_datagrams, datagrams)

    def _boot(self) -> None:
        now = self.loop.now
        self.midpoint = Midpoint(
            self._config,
            self._store,
            seed=self._seed,
            host=Host(f"boot {self._boots}", self._wall_clock_ns + now, self._drift_ppb / 1000),
            random_bytes=self.rng.randbytes,
            now=now,
            write_truth=self._truth.extend,
        )
        if self._darkness:
            self._tell_light()

    def _die(self) -> None:
        del self.midpoint

    def _tell_light(self) -> None:
        self.midpoint.set_conditions(Conditions(not self._darkness), self.loop.now)

    def _read_datagrams(self, datagrams: list[bytes]) -> None:
        for data in datagrams:
            self.midpoint.datagram_received(data, self.loop.now)

    def _act(self) -> Turn:
        datagrams, wake_at = self.midpoint.advance(self.loop.now)
        if datagrams:
            yield Step.DECIDED
            yield from self._send(self._network, None, datagrams)
        self._sleep_until(wake_at)
