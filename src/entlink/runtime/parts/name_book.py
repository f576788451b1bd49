"""The addresses of a part's neighbours, whose names are looked up off the event loop."""

import logging
import os
import time
from collections.abc import Callable
from queue import SimpleQueue
from threading import Thread

from entlink.model.config import Address
from entlink.runtime.config.addresses import Endpoint, Resolver, fixed_address
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop

RETRY_S = 1
NOWHERE = ("0.0.0.0", 0)
"""The kernel drops what is sent to port 0."""

log = logging.getLogger(__name__)


class NameBook:
    """A name keeps its last address until it has another, and a failed look-up is tried again."""

    def __init__(self, loop: Loop, own_host: str, changed: Callable[[], None]) -> None:
        self._own_host = own_host
        self._changed = changed
        self._known: dict[str, str] = {}
        self._wanted: set[str] = set()
        self._sought: set[str] = set()
        self._results: SimpleQueue[tuple[str, str | NetworkError | None]] = SimpleQueue()
        self._ready = os.eventfd(0, os.EFD_CLOEXEC)
        loop.watch(self._ready, self._take_results)

    def __call__(self, endpoint: Endpoint) -> Address:
        host = fixed_address(endpoint.host) or self._known.get(endpoint.host)
        return (host, endpoint.port) if host else NOWHERE

    def look_up(self, hosts: set[str]) -> None:
        """Afresh, and from now on no others."""
        self._wanted = {host for host in hosts if not fixed_address(host)}
        self._known = {host: self._known[host] for host in self._wanted & self._known.keys()}
        for host in self._wanted - self._sought:
            try:
                Thread(target=self._seek, args=(host,), name="names", daemon=True).start()
            except RuntimeError as error:
                raise NetworkError(f"cannot look up the host {host!r}: {error}") from error
            self._sought.add(host)

    def _seek(self, host: str) -> None:
        """On its own thread, so that a slow name delays no other."""
        found, has_failed = None, False
        while not found and host in self._wanted:
            try:
                found, _ = Resolver(self._own_host)(Endpoint(host, 1))
            except NetworkError as error:
                if not has_failed:
                    self._hand_in(host, error)
                has_failed = True
                time.sleep(RETRY_S)
        self._hand_in(host, found)

    def _hand_in(self, host: str, result: str | NetworkError | None) -> None:
        self._results.put((host, result))
        os.eventfd_write(self._ready, 1)

    def _take_results(self, _events: int) -> None:
        os.eventfd_read(self._ready)
        before = self._known.copy()
        while not self._results.empty():
            host, result = self._results.get()
            if isinstance(result, NetworkError):
                log.error("%s; trying again", result)
                continue
            self._sought.remove(host)
            if host in self._wanted and result:
                self._known[host] = result
            elif host in self._wanted:  # it was dropped and then wanted again
                self.look_up(self._wanted)
        if self._known != before:
            self._changed()
