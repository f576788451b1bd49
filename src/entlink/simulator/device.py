"""One end's quantum hardware, as its node sees it over the device channel."""

from collections.abc import Callable

import msgspec

from entlink.hardware.device import (
    Begin,
    Discard,
    Done,
    Keep,
    Kept,
    Move,
    Occupied,
    Operate,
    Release,
    Rule,
    Sample,
    Streams,
    ToDevice,
)
from entlink.model.config import StationConfig
from entlink.simulator.nature import Nature
from entlink.simulator.parcels import NONCE_BYTES, Parcel, seal
from entlink.simulator.store import MAX_OPERATIONS, MAX_RESULTS, Operations
from entlink.wire.channel import Channel, Pace, device_channel_name
from entlink.wire.datagram import Route

_DECODER = msgspec.msgpack.Decoder(ToDevice)


class Device:
    def __init__(
        self,
        config: StationConfig,
        end: int,
        nature: Nature,
        operations: Operations,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        node = config.ends[end]
        self.config = config
        self._end = end
        self._random_bytes = random_bytes
        self._nature = nature
        self._operations = operations
        self._results_held = sum(map(len, operations.values()))
        self.channel = Channel(
            device_channel_name(config.link, node),
            Route(config.addresses[end], config.link, (node,), classical=False),
            config.secrets[end],
            dials=False,
            decoder=_DECODER,
            random_bytes=random_bytes,
            parties=config.parties[end],
        )
        self.channel.name_own_calibration(config.calibration.name)

    def receive(self, datagram: bytes, now: int, read_at: int) -> None:
        """It takes effect at `now`, and had surely arrived by `read_at`."""
        nature, end = self._nature, self._end
        for command in self.channel.receive(datagram, read_at):
            if type(command) is Release:
                nature.release(end, command.halves, command.by_application, now)
            elif type(command) is Rule:
                nature.set_rule(end, command, now)
            elif type(command) is Keep:
                self._keep(command, now)
            elif type(command) is Operate:
                self.channel.send(self._operate(command, now))
            elif type(command) is Streams:
                nature.set_streams(end, command, now)
            elif type(command) is Discard:
                nature.discard(end, command.before, now)
            elif type(command) is Sample:
                nature.sample(end, command, now)
            elif type(command) is Begin:
                nature.begin(end, command, now)
                self._tell_occupied(command.keep)

    def _tell_occupied(self, kept: list[int]) -> None:
        timers = self._nature.memory.timers[self._end]
        if left := {half: timers[half] for half in timers.keys() - kept}:
            self.channel.send(Occupied(left))

    def _keep(self, command: Keep, now: int) -> None:
        """The host saves the timers before the answer leaves."""
        if halves := command.halves:
            has_all = self._nature.memory.timers[self._end].keys() >= set(halves)
            self._nature.keep(self._end, halves, command.until, now)
            if command.is_awaited:
                self.channel.send(Kept(halves[0], has_all), Pace.TWICE)

    def _operate(self, command: Operate, now: int) -> Done:
        """A parcel is not remembered, so the half of one that must be sent again is gone."""
        parcels: dict[int, bytes] = {}
        if not command.actions:
            return Done(command.operation, [])
        # A restarted node may use a number again, but never on the same half.
        key = (command.operation, command.actions[0].half)
        operations = self._operations
        if (results := operations.get(key)) is None:
            results = []
            for index, result in enumerate(self._nature.operate(self._end, command, now)):
                if isinstance(result, Parcel):
                    parcels[index] = self._seal(result)
                    results.append(0 if isinstance(command.actions[index], Move) else None)
                else:
                    results.append(result)
            # What did nothing will do nothing again, so it need not be remembered.
            if command.corrections or any(result is not None for result in results):
                operations[key] = results
                self._results_held += len(results)
            while len(operations) > MAX_OPERATIONS or self._results_held > MAX_RESULTS:
                self._results_held -= len(operations.pop(next(iter(operations))))
        return Done(command.operation, results, parcels)

    def _seal(self, parcel: Parcel) -> bytes:
        """Without a secret it is empty, and the half is gone."""
        if not (secrets := self.config.parcel_secrets):
            return b""
        return seal(parcel, self.config.link, secrets[0], self._random_bytes(NONCE_BYTES))
