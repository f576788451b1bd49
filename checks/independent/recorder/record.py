"""One process's record: JSON lines, each written through before the process acts on it."""

import asyncio
import json
import os
from pathlib import Path

from entlink.system import clock

VERSION = 1


def now() -> int:
    """The clock of the truth record."""
    return clock.now_ns()


def clock_name() -> str:
    """Monotonic readings may be compared only between processes for which this is equal."""
    return clock.clock_name()


class Record:
    def __init__(self, folder: Path, name: str, durable: bool = False, **header):
        """A `durable` record keeps, through a power cut, all that came before its last `sync`."""
        self._durable = durable
        folder.mkdir(parents=True, exist_ok=True)
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND
        self._fd = os.open(folder / f"{name}.jsonl", flags, 0o600)
        self.write("header", version=VERSION, clock=clock_name(), name=name, **header)
        if durable:
            os.fdatasync(self._fd)
            for parent in folder.parents[1], folder.parent, folder:
                fd = os.open(parent, os.O_RDONLY)
                os.fsync(fd)
                os.close(fd)

    def write(self, kind: str, **fields) -> None:
        line = json.dumps({"kind": kind, "t": now(), **fields}, separators=(",", ":"))
        os.write(self._fd, line.encode() + b"\n")

    async def sync(self) -> None:
        """Before an act that a later life, or the other end, could show to be missing here.

        A thread waits for the disk, so that the client's timers keep running.
        """
        if self._durable:
            await asyncio.to_thread(os.fdatasync, self._fd)

    def observe(self, check: str, holds: bool, detail: object) -> None:
        """For what can be judged on the spot."""
        self.write("observation", check=check, holds=bool(holds), detail=str(detail))


def read_earlier(folder: Path, name: str) -> list[list[dict]]:
    """The whole lines of each earlier life of a process."""
    lives = sorted(folder.glob(f"{name}.*.jsonl"))
    return [[json.loads(line) for line in path.read_text().split("\n")[:-1]] for path in lives]
