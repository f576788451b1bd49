"""Hosts ask each other directly whether they run, and which version they have.

A thread does nothing else, so a host answers even while it waits for etcd or for its disk.
"""

import math
import os
import socket
from collections.abc import Callable, Mapping
from contextlib import suppress
from threading import Thread

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from entlink.model.time import SECOND
from entlink.runtime.config.addresses import Endpoint, family_of, listening_address
from entlink.runtime.config.hosts_keys import HostsKeys
from entlink.runtime.config.network import Revision
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import bind
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.name_book import NameBook

PROBE_EVERY_S = 0.25
SILENT_ROUNDS = 6
"""They pass just before the shortest lease can lapse."""
_FAREWELLS = 3
_PURPOSE = "probe"
_MAX_BYTES = 1024


class _Probe(Struct):
    asker: str
    answerer: str
    run: bytes
    """It is the asker's, so that an answer to an earlier process does not count."""
    round: int
    answer: Revision | None = None
    is_farewell: bool = False


class Probes:
    """Silence is counted in rounds and not in seconds, so a pause of this host blames no other."""

    def __init__(
        self, own: Endpoint, keys: HostsKeys, revision: Revision, is_cut_off: Callable[[str], bool]
    ) -> None:
        self.revision = revision
        """The version that this host says it has."""
        self.targets: Mapping[str, Endpoint] = {}
        """The owner replaces this as a whole."""
        self._is_cut_off = is_cut_off
        self.heard: dict[str, Revision] = {}
        """The version of each host that has answered."""
        self.keys = keys
        self._host, self._run = own.host, os.urandom(8)
        self._last_answers: dict[str, tuple[_Probe, tuple[str, int]]] = {}  # by asker
        self._left_in: dict[str, int] = {}
        """The round in which each host has said farewell."""
        self._round = 0
        self._is_leaving = False
        self._answered: dict[str, int] = {}
        self._socket = socket.socket(family_of(own.host), socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        bind(self._socket, listening_address(own))
        Thread(target=self._serve, name="probes", daemon=True).start()

    def has_been_silent(self, host: str, at_least_s: float = 0) -> bool:
        latest, rounds = self._round, max(SILENT_ROUNDS, at_least_s / PROBE_EVERY_S)
        return latest - self._answered.get(host, latest) >= rounds

    def say_farewell(self) -> None:
        """Tell those who ask that this host stops cleanly. As an answer, it cannot be replayed."""
        self._is_leaving = True
        for probe, source in list(self._last_answers.values()) * _FAREWELLS:
            self._send(replace(probe, is_farewell=True), source)

    def since_farewell_s(self, host: str) -> float:
        return (self._round - self._left_in.get(host, -math.inf)) * PROBE_EVERY_S

    def _serve(self) -> None:
        loop, targets = Loop(), dict[str, Endpoint]()
        names = NameBook(loop, self._host, lambda: None)
        loop.watch(self._socket.fileno(), self._receive)
        while True:
            if targets != self.targets:
                targets = dict(self.targets)
                names.look_up(set(targets))
                self._answered = {host: self._answered.get(host, self._round) for host in targets}
            self._round += 1
            for host, endpoint in targets.items():
                self._send(_Probe(self._host, host, self._run, self._round), names(endpoint))
            until = now_ns() + int(PROBE_EVERY_S * SECOND)
            while now_ns() < until:
                loop.wait(until)

    def _receive(self, _events: int) -> None:
        with suppress(OSError, NetworkError, msgspec.DecodeError):
            data, source = self._socket.recvfrom(_MAX_BYTES)
            probe = msgspec.msgpack.decode(self.keys.unseal(_PURPOSE, data), type=_Probe)
            if probe.answer is None and probe.answerer == self._host:
                probe.answer = self.revision.without_ancestors()
                probe.is_farewell = self._is_leaving
                self._last_answers[probe.asker] = probe, source
                self._send(probe, source)
            elif probe.answer is not None and probe.run == self._run:
                self.heard = self.heard | {probe.answerer: probe.answer}
                if probe.round > self._answered.get(probe.answerer, probe.round):
                    self._answered[probe.answerer] = probe.round
                    self._left_in.pop(probe.answerer, None)
                if probe.is_farewell and probe.round == self._answered.get(probe.answerer):
                    self._left_in[probe.answerer] = probe.round

    def _send(self, probe: _Probe, address: tuple[str, int]) -> None:
        if not self._is_cut_off(address[0]):
            with suppress(OSError):
                self._socket.sendto(
                    self.keys.seal(_PURPOSE, msgspec.msgpack.encode(probe)), address
                )
