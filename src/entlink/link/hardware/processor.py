"""A node's channel to its processor. It exists only while the processor is in use.

Each session of the channel is a new run. When a run ends, its qubits are gone and its programs are
unanswered for good, so nothing is ever done twice.
"""

import logging
from collections.abc import Callable

from msgspec import msgpack

from entlink.hardware.processor import Execute, Executed, FromProcessor, Ready, Reset, Step, Take
from entlink.model.config import ProcessorEnd
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import CHANNEL_ID, Channel, processor_channel_name
from entlink.wire.datagram import Datagram, Route

PATIENCE_NS = 2 * SECOND
"""A processor that has been silent for this long is given up, with its qubits."""
IDLE_NS = 10 * SECOND
"""The channel is closed once it has had no use for this long."""
_TICK_NS = 100 * MS
_KEEPALIVE_NS = 200 * MS
"""It is short, so that a restart is noticed before the next program runs into it."""
_DECODER = msgpack.Decoder(FromProcessor)
_log = logging.getLogger("entlink.link")

Then = Callable[[Executed | None, int], None]
"""It is called with the answer, or with None if the run has ended, and with the time."""


class Processor:
    def __init__(self, node: str, random_bytes: Callable[[int], bytes]) -> None:
        self.config: ProcessorEnd | None = None
        self.channel: Channel | None = None
        self.ready: Ready | None = None
        self.tick_at = NEVER
        self.on_change: Callable[[int], None] = lambda _: None
        """It is called at each tick, and after a run has begun or ended."""
        self._node = node
        self._random_bytes = random_bytes
        self._session = self._run = self._last_number = 0
        self._unready_since = self._used_at = 0
        self._unanswered: dict[int, tuple[Execute, Then]] = {}
        self._elsewhere: Callable[[str, list[Step], Then], None] | None = None

    def leave_to(self, execute: Callable[[str, list[Step], Then], None], first_slot: int) -> None:
        """Another worker of this node has the channel. Slots from this one on are this worker's."""
        self._elsewhere, self._last_number = execute, first_slot

    def configure(self, config: ProcessorEnd | None, now: int) -> None:
        """New settings need a new run, and a processor at a new address has none of the qubits."""
        old, self.config = self.config, config
        is_same = (
            old and config and (old.settings, old.address) == (config.settings, config.address)
        )
        if self.channel and config and is_same:
            self.channel.readdress(config.address, config.secrets, config.parties)
            self._follow_session(self.channel, now)
        elif self.channel:
            self._close(now)

    def use(self, now: int) -> None:
        """Open the channel, or keep it open."""
        self._used_at = now
        if self.config and not self.channel:
            self.channel = Channel(
                processor_channel_name(self._node),
                Route(self.config.address, "", (self._node,), classical=False),
                self.config.secrets,
                dials=True,
                decoder=_DECODER,
                random_bytes=self._random_bytes,
                keepalive_ns=_KEEPALIVE_NS,
                parties=self.config.parties,
            )
            self._session, self._unready_since, self.tick_at = 0, now, now + _TICK_NS

    def tick_by(self, at: int) -> None:
        if self.channel:
            self.tick_at = min(self.tick_at, at)

    def new_slot(self) -> int:
        self._last_number += 1
        return self._last_number

    def execute(
        self, app: str, steps: list[Step], then: Then, now: int, *, only_checks: bool = False
    ) -> None:
        """If there is no run, the steps wait for the next."""
        if self._elsewhere:
            self._elsewhere(app, steps, then)
            return
        self.use(now)
        if self.channel is None:
            then(None, now)
            return
        program = Execute(self.new_slot(), app, steps, only_checks)
        self._unanswered[program.number] = program, then
        if self.ready:
            self.channel.send(program)

    def receive(self, datagram: bytes, now: int) -> None:
        if not (channel := self.channel) or datagram[CHANNEL_ID] != channel.id:
            return
        replies = channel.receive(datagram, now)
        self._follow_session(channel, now)
        for reply in replies:
            if reply.run != self._run:
                continue
            if isinstance(reply, Ready):
                self.ready = reply
                for program, _ in self._unanswered.values():
                    channel.send(program)
                self.on_change(now)
            elif waiting := self._unanswered.pop(reply.number, None):
                program, then = waiting
                if _answers(reply, program):
                    then(reply, now)
                else:
                    _log.error("the processor gave the wrong number of results, so it is reset")
                    self._close(now)
                    then(None, now)

    def tick(self, now: int) -> None:
        assert self.channel
        self.tick_at = now + _TICK_NS
        self._follow_session(self.channel, now)
        self.on_change(now)
        if now - (self.channel.silent_since if self.ready else self._unready_since) >= PATIENCE_NS:
            if self.ready:
                _log.warning("the processor does not answer, so its qubits are gone")
            self._close(now)
        elif now - self._used_at >= IDLE_NS and not self._unanswered:
            self._close(now)

    def transmit(self, out: list[Datagram], now: int) -> int:
        """Returns when to call again."""
        assert self.channel
        self.channel.transmit(now, out)
        return min(self.channel.wake_at, self.tick_at)

    def _follow_session(self, channel: Channel, now: int) -> None:
        if self._session == channel.agreed:
            return
        self._session, self._run = channel.agreed, 0
        if self.ready:
            self._end_run(now)
        if self._session and self.config:
            self._run = int.from_bytes(self._random_bytes(7)) + 1
            channel.send(Reset(self._run, self.config.settings))

    def _close(self, now: int) -> None:
        self.channel, self.tick_at, self._run = None, NEVER, 0
        self._end_run(now)

    def _end_run(self, now: int) -> None:
        unanswered, self._unanswered = self._unanswered, {}
        self.ready, self._unready_since = None, now
        self.on_change(now)
        for _, then in unanswered.values():
            then(None, now)


def _answers(executed: Executed, program: Execute) -> bool:
    done = [step for step in program.steps if isinstance(step, Take) or not executed.passed]
    return len(executed.results) == (0 if program.only_checks else len(done))
