"""Hosts ask each other directly whether they run, and which version they have.

A thread does nothing else, so a host answers even while it waits for etcd or for its disk.
"""

import math
import os
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from threading import Thread

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from entlink.model.time import SECOND
from entlink.runtime.config.addresses import Endpoint, family_of, listening_address
from entlink.runtime.config.hosts_keys import HostsKeys
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.config.revocations import ASKING, CONFIRMING
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import bind
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.name_book import NameBook

ROUND_S = 0.05
SUSPECT_AFTER_S, LOST_AFTER_S = 0.3, 0.8
"""They run from the first probe without an answer. journal/moves_model.py checks both."""
_CALM_ROUNDS = 5
"""A host that answers is asked only this often, unless the asker stands by for it."""
_WARDS_A_ROUND = 8
_HOPE_S = 2
"""After a longer silence, nothing about a host is urgent."""
_FAREWELLS = 3
_PURPOSE = "probe"
_MAX_BYTES = 1024


class _Probe(Struct):
    asker: str
    answerer: str
    run: bytes
    """It is the asker's, so that an answer to an earlier process does not count."""
    round: int
    version: int = 0
    """The number of the asker's."""
    answer: Revision | None = None
    is_farewell: bool = False


class Probes:
    """Silence is counted in rounds and not in seconds, so a pause of this host blames no other."""

    def __init__(
        self,
        own: Endpoint,
        keys: HostsKeys,
        is_cut_off: Callable[[str], bool],
        on_news: Callable[[], object],
        on_revocation: Callable[[bytes, Callable[[], None]], None] = lambda *_: None,
    ) -> None:
        """The news is that a host is suspect or has a later version, or that a ward is lost.

        A command's revocation comes to the same port, and is passed on with a way to confirm it.
        """
        self._on_revocation = on_revocation
        self._revision, self._latest = Revision(), 0
        self._targets: dict[str, tuple[Endpoint, int]] = {}  # each with its rounds between probes
        self._asked = self._targets
        self.wards: set[str] = set()
        self._is_cut_off, self._on_news = is_cut_off, on_news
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
        self._thread = Thread(target=self._serve, name="probes", daemon=True)

    def aim(self, network: Network) -> None:
        """Ask its hosts from now on, and first tell them of this version."""
        self.wards = wards = {at.host for at in network.parts.values() if self._host in at.standbys}
        often = min(math.ceil(len(wards) / _WARDS_A_ROUND), _CALM_ROUNDS)
        self._revision, self._targets = (
            network.revision.without_ancestors(),
            {
                host: (
                    Endpoint(host, network.hosts[host].port),
                    often if host in wards else _CALM_ROUNDS,
                )
                for host in network.hosts.keys() - {self._host}
            },
        )
        if not self._thread.ident:
            self._thread.start()

    def silence_s(self, host: str) -> float:
        latest, (_, gap) = self._round, self._targets.get(host, (None, 0))
        return round((latest - self._answered.get(host, latest) - gap) * ROUND_S, 3)

    def say_farewell(self) -> None:
        """Tell those who ask that this host stops cleanly. As an answer, it cannot be replayed."""
        self._is_leaving = True
        for probe, source in list(self._last_answers.values()) * _FAREWELLS:
            self._send(replace(probe, is_farewell=True), source)

    def since_farewell_s(self, host: str) -> float:
        return (self._round - self._left_in.get(host, -math.inf)) * ROUND_S

    def _serve(self) -> None:
        loop, named = Loop(), set[str]()
        names = NameBook(loop, self._host, lambda: None)
        loop.watch(self._socket.fileno(), self._receive)
        while True:
            if (wanted := set(self._targets)) != named:
                names.look_up(named := wanted)
            self._play_round(names)
            until = now_ns() + int(ROUND_S * SECOND)
            while now_ns() < until:
                loop.wait(until)

    def _play_round(self, locate: Callable[[Endpoint], tuple[str, int]]) -> None:
        self._round += 1
        if is_new := self._asked is not (targets := self._targets):
            self._asked = targets
            self._answered = {host: self._answered.get(host, self._round - 1) for host in targets}
        for host, (endpoint, _) in targets.items():
            silence_s = self.silence_s(host)
            is_urgent = host in self.wards and LOST_AFTER_S <= silence_s <= _HOPE_S
            if is_urgent or silence_s == SUSPECT_AFTER_S:
                self._on_news()
            is_due = self._round % _CALM_ROUNDS == 0 if silence_s > _HOPE_S else silence_s >= 0
            if is_new or is_due:
                probe = _Probe(self._host, host, self._run, self._round, self._revision.number)
                self._send(probe, locate(endpoint))

    def _receive(self, _events: int) -> None:
        with suppress(OSError, NetworkError, msgspec.DecodeError):
            data, source = self._socket.recvfrom(_MAX_BYTES)
            try:
                probe = self.keys.unseal(_PURPOSE, data)
            except NetworkError:
                notice = self.keys.unseal(ASKING, data)
                self._on_revocation(notice, partial(self._send_sealed, CONFIRMING, notice, source))
            else:
                self._hear(msgspec.msgpack.decode(probe, type=_Probe), source)

    def _hear(self, probe: _Probe, source: tuple[str, int]) -> None:
        if probe.answer is None and probe.answerer == self._host:
            probe.answer, probe.is_farewell = self._revision, self._is_leaving
            self._last_answers[probe.asker] = probe, source
            self._send(probe, source)
            if probe.version > max(self._latest, self._revision.number):
                self._latest = probe.version
                self._on_news()
        elif probe.answer is not None and probe.run == self._run:
            self.heard = self.heard | {probe.answerer: probe.answer}
            if probe.round > self._answered.get(probe.answerer, probe.round):
                self._answered[probe.answerer] = probe.round
                self._left_in.pop(probe.answerer, None)
            if probe.is_farewell and probe.round == self._answered.get(probe.answerer):
                self._left_in[probe.answerer] = probe.round

    def _send(self, probe: _Probe, address: tuple[str, int]) -> None:
        self._send_sealed(_PURPOSE, msgspec.msgpack.encode(probe), address)

    def _send_sealed(self, purpose: str, data: bytes, address: tuple[str, int]) -> None:
        if not self._is_cut_off(address[0]):
            with suppress(OSError):
                self._socket.sendto(self.keys.seal(purpose, data), address)
