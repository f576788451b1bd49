"""A hub's main process. It has the node's sockets, and starts the workers.

They live and die together: the kernel kills the workers when the front ends, and the front ends
when any worker does.
"""

import fcntl
import logging
import mmap
import os
import signal
import socket
from collections.abc import Callable, MutableSequence
from functools import partial
from pathlib import Path
from typing import cast

from msgspec import msgpack

from entlink.hub.front import Front
from entlink.hub.messages import ToFront
from entlink.hub.seats import Seats
from entlink.hub.shares import share_out
from entlink.model.names import link_name
from entlink.model.time import SECOND
from entlink.runtime import linux
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.listener import Listener
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts import control
from entlink.runtime.parts.forking import fork
from entlink.runtime.parts.hub.pipe import Pipe
from entlink.runtime.parts.hub.worker_host import WorkerHost
from entlink.runtime.parts.node_settings import NodeSettings

SURVEY_PATIENCE_NS = SECOND
SEATS_BYTES = 4 << 20
"""Four for each connection. Only the pages that are used take memory."""

Serve = Callable[[str, Callable[[Loop], WorkerHost]], None]
"""Runs a process of this name, with the host that it makes, until it is told to stop."""

log = logging.getLogger(__name__)
_decode = msgpack.Decoder(list[ToFront]).decode


class FrontHost:
    def __init__(
        self, loop: Loop, settings: NodeSettings, folders: list[Path], serve: Serve
    ) -> None:
        config = settings.config
        self._loop = loop
        self._settings = settings
        self._front = front = Front(config, len(folders), now_ns())
        self.udp = UdpPort(loop, settings.address, front.datagram_received)
        self._pids: list[int] = []
        self._pipes: list[Pipe[ToFront]] = []
        seats = _share_seats()
        for number, share in enumerate(share_out(config, len(folders))):
            ours, theirs = socket.socketpair()
            with theirs:
                name = f"{config.name}+{number}"
                make_host = partial(
                    WorkerHost, share, folders[number], seats, self.udp, theirs, cpus=settings.cpus
                )
                self._pids.append(fork(name, partial(serve, name, make_host)))
            receive = partial(front.receive, number)
            self._pipes.append(Pipe(loop, ours, _decode, receive, waits=True))
        self._listener = Listener(loop, settings.address, front, settings.tls)

    def turn(self) -> int:
        listener, now = self._listener, now_ns()
        if listener.wake_at <= now:
            listener.tidy(now)
        out = self._front.advance(now)
        for connection, data in out.writes:
            listener.write(connection, data)
        for connection in out.closes:
            listener.close(connection)
        for connection, wanted in out.reading:
            listener.read(connection, wanted)
        for worker, messages in out.to_workers:
            self._pipes[worker].send(messages)
        for worker, pipe in enumerate(self._pipes):
            if pipe.ended:
                self._end_like(worker)
        return min(out.wake_at, listener.wake_at)

    def reload(self) -> None:
        self._settings = settings = self._settings.read_again()
        self._front.reconfigure(settings.config, now_ns())
        self._listener.tls = settings.tls

    def follow(self, timeline: Timeline) -> None:
        """The workers have the disks and send the datagrams, so the faults are theirs."""
        for pid in self._pids:
            os.kill(pid, control.READ_SCHEDULE)

    def unready_links(self) -> list[str]:
        front, config = self._front, self._settings.config
        front.survey()
        until = now_ns() + SURVEY_PATIENCE_NS
        while front.surveys_owed and now_ns() < until:
            self._loop.wait(self.turn())
        return [
            link_name(config.name, end.peer)
            for end in config.links
            if front.link_states.get(end.peer, "down") in UNREADY_STATES
        ]

    def stop(self) -> None:
        for worker, messages in self._front.advance(now_ns()).to_workers:
            self._pipes[worker].send(messages)
        for pipe in self._pipes:
            pipe.finish()
        for pid in self._pids:
            os.waitpid(pid, 0)

    def _end_like(self, worker: int) -> None:
        """The node fails, is killed or stops, as one of its workers has."""
        end = os.waitid(os.P_PID, self._pids[worker], os.WEXITED | os.WNOWAIT)
        assert end is not None
        if end.si_code != os.CLD_EXITED:
            log.critical("its worker %d was killed by signal %d", worker, end.si_status)
            signal.raise_signal(signal.SIGKILL)
        if end.si_status:
            raise NetworkError(f"its worker {worker} has failed, and has logged why")
        signal.raise_signal(signal.SIGTERM)


class _FileLock:
    def __init__(self, fd: int) -> None:
        self._fd = fd

    def __enter__(self) -> None:
        fcntl.lockf(self._fd, fcntl.LOCK_EX)

    def __exit__(self, *_: object) -> None:
        fcntl.lockf(self._fd, fcntl.LOCK_UN)


def _share_seats() -> Seats:
    counts = memoryview(mmap.mmap(-1, SEATS_BYTES)).cast("i")
    return Seats(cast(MutableSequence[int], counts), _FileLock(linux.memfd_create("seats")))
