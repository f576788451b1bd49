"""One end's quantum hardware, as its node sees it over the device channel."""

import logging
import math
from collections.abc import Callable

import msgspec

from entlink.model.config import StationConfig
from entlink.model.orders import MAX_BASES
from entlink.model.physics import Basis
from entlink.simulator.nature import Nature
from entlink.simulator.store import MAX_OPERATIONS, MAX_RESULTS, Operations
from entlink.simulator.werner import is_axis
from entlink.station.station import Station
from entlink.wire.channel import Channel, device_channel_name
from entlink.wire.datagram import Route
from entlink.wire.device_messages import Begin, Done, Operate, Release, SetBases, ToDevice

MAX_STREAMS = 1024

_DECODER = msgspec.msgpack.Decoder(ToDevice)
_log = logging.getLogger("entlink.simulator")


class Device:
    def __init__(
        self,
        config: StationConfig,
        end: int,
        nature: Nature,
        station: Station,
        operations: Operations,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        node = config.ends[end]
        self._name = device_channel_name(config.link, node)
        self._end = end
        self._nature = nature
        self._station = station
        self._operations = operations
        self._results_held = sum(map(len, operations.values()))
        self.channel = Channel(
            self._name,
            Route(config.addresses[end], config.link, (node,), classical=False),
            config.secrets[end],
            dials=False,
            decoder=_DECODER,
            random_bytes=random_bytes,
        )

    def receive(self, datagram: bytes, now: int, read_at: int) -> None:
        for message in self.channel.receive(datagram, read_at):
            if type(message) is Release:
                self._nature.release(self._end, message.halves, message.by_application, now)
            else:
                self._obey(message, now)

    def _obey(self, command: Operate | SetBases | Begin, now: int) -> None:
        match command:
            case Operate():
                self.channel.send(Done(command.operation, self._operate(command, now)))
            case SetBases():
                self._station.close_batches(now, command.stream)
                self._nature.set_bases(self._end, command.stream, self._usable(command))
                self._station.optics_changed(now)
            case Begin():
                self._station.close_batches(now)
                self._nature.begin(self._end, command.nonce, command.keep, now)
                self._station.optics_changed(now)

    def _operate(self, command: Operate, now: int) -> list[int | None]:
        if not command.actions:
            return []
        # A restarted node may use a number again, but never on the same half.
        key = (command.operation, command.actions[0].half)
        operations = self._operations
        if (results := operations.get(key)) is None:
            results = self._nature.operate(self._end, command.actions, now)
            # What did nothing will do nothing again, so it need not be remembered.
            if any(result is not None for result in results):
                operations[key] = results
                self._results_held += len(results)
            while len(operations) > MAX_OPERATIONS or self._results_held > MAX_RESULTS:
                self._results_held -= len(operations.pop(next(iter(operations))))
        return results

    def _usable(self, command: SetBases) -> tuple[Basis, ...]:
        """The bases, or none if the hardware cannot apply them."""
        bases, known = command.bases, self._nature.bases[self._end]
        if not bases:
            return bases
        if len(bases) > MAX_BASES:
            problem = f"there are more than {MAX_BASES}"
        elif not all(map(is_axis, bases)):
            problem = "an angle is not a finite number"
        elif not all(0 <= b.weight < math.inf for b in bases) or not any(b.weight for b in bases):
            problem = "their weights must be finite, not negative and not all zero"
        elif len(known) >= MAX_STREAMS and command.stream not in known:
            problem = f"it already has those of {MAX_STREAMS} streams"
        else:
            return bases
        _log.warning("%s ignores the bases of stream %d: %s", self._name, command.stream, problem)
        return ()
