"""The life of a node's or a station's process: start, signals, main loop, stop."""

import contextlib
import gc
import logging
import os
import random
import socket
from typing import Protocol

import msgspec

from entlink.runtime import control, files, linux, locks
from entlink.runtime.control import PartOptions, Schedule, Status
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.impairment import Impairment
from entlink.runtime.layout import Layout
from entlink.runtime.logs import start_logging
from entlink.runtime.loop import Loop
from entlink.runtime.network import is_station
from entlink.runtime.udp import UdpPort

GC_THRESHOLD = 5_000
"""Net allocations between young collections: rare, yet each far below a millisecond."""
MAX_REPORTED_LINKS = 100

log = logging.getLogger(__name__)


class Host(Protocol):
    """Connects a protocol core to a `Loop`."""

    udp: UdpPort

    def turn(self) -> int:
        """Act on the inputs so far, and say when to be called again at the latest."""

    def reload(self) -> None:
        """Read the files again. On `NetworkError` the old configuration stays."""

    def follow(self, timeline: Timeline) -> None:
        """Take on the injected faults that are the host's own to apply."""

    def unready_links(self) -> list[str]: ...

    def stop(self) -> None: ...


def run_part(
    layout: Layout, name: str, options: PartOptions, supervisor: socket.socket | None = None
) -> None:
    """Serve until told to stop. This takes over the process: its signals, log and limits."""
    os.umask(0o077)
    linux.raise_open_file_limit()
    part = _Part(layout, name, options, supervisor)
    try:
        part.serve()
    except Exception as error:
        expected = isinstance(error, NetworkError | OSError)
        log.critical("cannot go on: %s", error, exc_info=not expected)
        part.report(Status([], str(error) if expected else repr(error)))
        raise


class _Part:
    def __init__(
        self, layout: Layout, name: str, options: PartOptions, supervisor: socket.socket | None
    ) -> None:
        self._layout = layout
        self._name = name
        self._options = options
        self._supervisor = supervisor
        self._signals: set[int] = set()
        self._reload_error: str | None = None
        self._timeline = Timeline((), 0)

    def serve(self) -> None:
        loop = Loop()
        loop.watch_signals(control.SIGNALS, self._signals.update)
        log_file = self._layout.log(self._name) if self._options.log_to_file else None
        start_logging(self._name, log_file, self._skew_ns)
        locks.claim(self._layout, self._name)
        host = self._make_host(loop)
        self._read_schedule(host)
        gc.freeze()
        gc.set_threshold(GC_THRESHOLD)
        log.info("started", extra={"pid": os.getpid()})

        signals, wait, turn = self._signals, loop.wait, host.turn
        while not signals & control.STOP:
            self._obey(host)
            while not signals:
                wait(turn())
        host.stop()
        log.info("stopped")

    def report(self, status: Status) -> None:
        if self._supervisor:
            with contextlib.suppress(OSError):
                self._supervisor.send(msgspec.msgpack.encode(status), socket.MSG_DONTWAIT)

    def _make_host(self, loop: Loop) -> Host:
        # Imported here, because a node must not pay for the simulator.
        if is_station(self._name):
            from entlink.runtime.station_host import StationHost

            return StationHost(loop, self._layout, self._name, self._options)
        from entlink.runtime.node_host import NodeHost

        return NodeHost(loop, self._layout, self._name)

    def _obey(self, host: Host) -> None:
        """The report comes last, so that it confirms the requests sent before it."""
        if control.RELOAD in self._signals:
            self._reload(host)
        if control.READ_SCHEDULE in self._signals:
            self._read_schedule(host)
        if control.REPORT in self._signals:
            self.report(Status(host.unready_links()[:MAX_REPORTED_LINKS], self._reload_error))
            self._reload_error = None
        self._signals.clear()

    def _reload(self, host: Host) -> None:
        try:
            host.reload()
        except NetworkError as error:
            self._reload_error = str(error)
            log.error("kept the old configuration: %s", error)
        else:
            self._reload_error = None
            log.info("reloaded")

    def _read_schedule(self, host: Host) -> None:
        path = self._options.schedule_file
        if path is None or not path.exists():
            return
        schedule = files.read(path, Schedule)
        seed = self._options.seed
        host.udp.impairment = Impairment(
            schedule.faults,
            schedule.start_ns,
            node=None if is_station(self._name) else self._name,
            rng=random.Random(None if seed is None else f"{seed}/{self._name}"),
        )
        self._timeline = Timeline(schedule.faults, schedule.start_ns)
        host.follow(Timeline([f for f in schedule.faults if f.action == "dark"], schedule.start_ns))

    def _skew_ns(self) -> int:
        return self._timeline.skew_ns(self._name, linux.now_ns())
