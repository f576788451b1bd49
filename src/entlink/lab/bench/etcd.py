"""A real member of etcd on loopback, for replays and tests."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Self

from entlink.lab.bench.errors import BenchError
from entlink.runtime import linux
from entlink.runtime.config.addresses import LOOPBACK, free_ports

START_WITHIN_S = 60


class LocalEtcd:
    """It ends with the thread that started it, at the latest."""

    def __init__(
        self, folder: Path, options: Sequence[str] = (), peer_ports: Sequence[int] = ()
    ) -> None:
        """Without `peer_ports`, of which the first is its own, it is the only member."""
        if (program := shutil.which("etcd")) is None:
            raise BenchError("take-over needs etcd: on Debian, `apt install etcd-server`")
        self.data, self._log, ports = folder / "data", folder / "log", free_ports(LOOPBACK)
        peers = {f"m{port}": f"http://{LOOPBACK}:{port}" for port in peer_ports or [next(ports)]}
        self._port, (name, peer) = (
            next(p for p in ports if p not in peer_ports),
            next(iter(peers.items())),
        )
        cluster = ",".join(map("=".join, peers.items()))
        has_tls = any(option.startswith("--cert-file") for option in options)
        self.url = f"{'https' if has_tls else 'http'}://{LOOPBACK}:{self._port}"
        self._command = [
            *(program, f"--data-dir={self.data}", f"--name={name}", f"--initial-cluster={cluster}"),
            *(f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", *options),
        ]
        folder.mkdir(parents=True, exist_ok=True)
        self._is_alone = not peer_ports
        self.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def start(self) -> None:
        with self._log.open("wb") as log:
            dies_with_us = partial(linux.die_with_parent, os.getpid())
            self.process = subprocess.Popen(
                self._command, stdout=log, stderr=log, preexec_fn=dies_with_us, process_group=0
            )
        deadline_s = time.monotonic() + START_WITHIN_S
        while self._is_alone and not self.serves():  # A member of several waits for the others.
            if self.process.poll() is not None or time.monotonic() > deadline_s:
                self.kill()
                raise BenchError(f"etcd has not started: {self._log.read_text()[-500:]}")
            time.sleep(0.02)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def serves(self) -> bool:
        """It listens early, but reads no request until it has a leader."""
        with suppress(OSError), socket.create_connection((LOOPBACK, self._port), 1) as connection:
            with suppress(ConnectionResetError):  # With TLS, that is its answer.
                connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                connection.recv(1)
            return self.process.poll() is None
        return False
