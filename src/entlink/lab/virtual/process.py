"""A virtual process: it takes inputs in turns, and can be killed or paused at any step of one."""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterator
from enum import Enum
from random import Random
from typing import Any

from entlink.lab.virtual.cpus import Cpus
from entlink.lab.virtual.loop import TRUE_CLOCK, Clock, SystemClock, VirtualLoop
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.timing import Timing
from entlink.model.config import Address
from entlink.model.incarnations import Replaced
from entlink.model.time import NEVER, SECOND
from entlink.system.clock import MAX_OVERSLEEP_NS
from entlink.wire.datagram import Datagram

MAX_SPINS = 2_000
"""A process that asks this often in a row to be woken at once, with no input, is stuck."""
MAX_UPTIME_NS = 400 * 24 * 3600 * SECOND


class Step(Enum):
    """The places in a turn where a fault can strike."""

    RECEIVED = "after an input, before acting on it"
    DECIDED = "between its checks and its sends"
    SENDING = "with part of its output sent"
    WRITTEN = "between a write and its sync"
    SYNCED = "after a sync, before acting on it"


Turn = Iterator[Step | int]
"""Yields each step that it reaches, or the nanoseconds for which it blocks."""


class Spinning(Exception):
    """A process keeps asking for a wake-up that is already due."""


class Process(ABC):
    """Kills and pauses are counted, so overlapping faults hold it until the last one ends."""

    def __init__(self, name: str, loop: VirtualLoop, timing: Timing, rng: Random) -> None:
        self.name = name
        self.loop = loop
        self.timing = timing
        self.rng = rng
        self.clock: Clock | SystemClock = self.new_clock()
        self.alive = False
        self.cpus: Cpus | None = None
        """Without any, its turns take no time."""
        self.cpu_ns = 0
        self.reaches: Callable[[Address], bool] | None = None
        """Without it, no host is ever cut off."""
        self._life = 0
        self._kills = 0
        self._pauses = 0
        self._blocked = False
        self._inbox: deque[tuple[Callable[..., object], tuple[Any, ...]]] = deque()
        self._turn: Turn | None = None
        self._turn_wanted = False
        self._in_turn = False
        self._wake_at = NEVER
        self._timer_at = NEVER
        self._slew_rate, self._slew_until = 0.0, 0
        self._spins = 0
        self._traps: list[tuple[Step, Callable[[], object]]] = []

    @abstractmethod
    def _boot(self) -> None:
        """Build the program's state."""

    @abstractmethod
    def _die(self) -> None:
        """Forget the program's state, without letting it tidy up."""

    @abstractmethod
    def _act(self) -> Turn:
        """Act on the inputs just handled and on the time, and end with `_sleep_until`."""

    def now(self) -> int:
        """What its own clock reads."""
        return self.loop.now if self.clock is TRUE_CLOCK else self.clock.reading(self.loop.now)

    def new_clock(self) -> Clock:
        limit_ppb = round(self.timing.max_drift_ppm * 1000)
        if not limit_ppb:
            return TRUE_CLOCK
        drift_ppb = self.rng.choice(
            (-limit_ppb, limit_ppb, self.rng.randint(-limit_ppb, limit_ppb))
        )
        just_booted = -Clock(0, drift_ppb).reading(self.loop.now)
        uptime_ns = self.rng.choice((SECOND, self.rng.randrange(MAX_UPTIME_NS)))
        return Clock(just_booted + uptime_ns, drift_ppb)

    @property
    def running(self) -> bool:
        return self.alive and not self._pauses

    def start(self) -> None:
        if self.alive or self._kills:
            return
        self.note("starts")
        self.alive = True
        self._boot()
        self.nudge()

    def kill(self) -> None:
        """It stays down until a matching `revive`."""
        self._kills += 1
        self._life += 1
        if self.alive:
            self.alive = self._blocked = self._turn_wanted = False
            self._turn = None
            self._wake_at = NEVER
            self._inbox.clear()
            self._die()

    def revive(self) -> None:
        self._kills -= 1
        self.start()

    def restart(self) -> None:
        self.kill()
        self.revive()

    def pause(self) -> None:
        """Inputs queue up until a matching `resume`."""
        self._pauses += 1

    def resume(self) -> None:
        self._pauses -= 1
        self._proceed()

    def slew(self, rate: float, until: int) -> None:
        """Its machine's system clock gains `rate` of the time until then, and so do its timers."""
        self._slew_rate, self._slew_until = rate, until

    def trap(self, step: Step, strike: Callable[[], object], patience_ns: int) -> None:
        """Call `strike` when the process next reaches `step`, or once patience runs out."""
        self._traps.append((step, strike))
        self.loop.call_in(patience_ns, self._lose_patience, (step, strike))

    def post(self, handler: Callable[..., object], *args: object) -> None:
        """Have the process call `handler` in its next turn. A dead process never does."""
        if self.alive:
            self._inbox.append((handler, args))
            self._spins = 0
            self._turn_wanted = True
            self._proceed()

    def nudge(self) -> None:
        """Give it a turn as soon as it can take one."""
        self._turn_wanted = self.alive
        self._proceed()

    def note(self, event: str) -> None:
        if self.loop.trace:
            self.loop.trace(self.name, event)

    def _send(self, network: VirtualNetwork, node: str | None, datagrams: list[Datagram]) -> Turn:
        if reaches := self.reaches:
            datagrams = [each for each in datagrams if reaches(each[0].address)]
        if self._traps:
            sent = self.rng.randint(0, len(datagrams))
            network.send(node, datagrams[:sent])
            datagrams = datagrams[sent:]
            yield Step.SENDING
        if datagrams:
            network.send(node, datagrams)

    def _take_turn(self) -> Turn:
        if self.cpus:
            yield self._compute(self.cpus)
            self._turn_wanted = False  # it also takes the inputs that came meanwhile
        inbox = self._inbox
        if inbox:
            while inbox:
                handler, args = inbox.popleft()
                handler(*args)
            yield Step.RECEIVED
        yield from self._act()

    def _compute(self, cpus: Cpus) -> int:
        cost_ns = int(self.rng.expovariate(1 / cpus.turn_ns))
        self.cpu_ns += cost_ns
        return cpus.book(self, cost_ns, self.loop.now) + cost_ns

    def _proceed(self) -> None:
        if self._in_turn:
            return
        self._in_turn = True
        if self.loop.trace:
            self.loop.trace(self.name, "")
        while not (self._pauses or self._blocked):
            if (turn := self._turn) is None:
                if not self._turn_wanted:
                    break
                self._turn_wanted = False
                turn = self._turn = self._take_turn()
            try:
                for step in turn:
                    if isinstance(step, int):
                        self._blocked = True
                        self.loop.call_at(self.loop.now + step, self._unblock, self._life)
                        break
                    if self._traps and self._spring(step):
                        break
                else:
                    self._turn = None
            except Replaced as replaced:
                self.note(f"stops for good: {replaced}")
                self.kill()
        self._in_turn = False

    def _spring(self, step: Step) -> bool:
        for trap in self._traps:
            if trap[0] is step:
                self._traps.remove(trap)
                self.note(f"is caught {step.value}")
                trap[1]()
                return True
        return False

    def _lose_patience(self, trap: tuple[Step, Callable[[], object]]) -> None:
        if trap in self._traps:
            self._traps.remove(trap)
            trap[1]()

    def _unblock(self, life: int) -> None:
        if life == self._life:
            self._blocked = False
            self._proceed()

    def _sleep_until(self, reading: int) -> None:
        """Take the next turn when its clock shows `reading`, unless an input comes first."""
        exact = self.clock is TRUE_CLOCK and reading < NEVER
        self._wake_at = wake_at = reading if exact else self.clock.time_of(reading)
        if wake_at > self.loop.now:
            self._spins = 0
        elif (spins := self._spins + 1) > MAX_SPINS:
            raise Spinning(f"{self.name} keeps asking for a wake-up that is already due")
        else:
            self._spins = spins
        if wake_at < self._timer_at:
            self._set_timer(wake_at)

    def _set_timer(self, time: int) -> None:
        self._timer_at = time
        lateness_ns = self.timing.timer_lateness.draw(self.rng)
        if self._slew_rate < 0 and (slewed_ns := min(time, self._slew_until) - self.loop.now) > 0:
            lateness_ns += min(int(-self._slew_rate * slewed_ns), MAX_OVERSLEEP_NS)
        self.loop.call_at(max(time, self.loop.now) + lateness_ns, self._ring, time)

    def _ring(self, time: int) -> None:
        if time != self._timer_at:
            return
        self._timer_at = NEVER
        if self._wake_at <= self.loop.now:
            self.nudge()
        elif self._wake_at != NEVER:
            self._set_timer(self._wake_at)
