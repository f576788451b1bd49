"""Copies, damages and fills a node's disk, knowing only the file names of docs/storage.md."""

import shutil
from pathlib import Path
from random import Random

from .processes import Process


def copy(process: Process, disk: Path, target: Path) -> None:
    process.pause()
    if disk.exists():
        shutil.copytree(disk, target)
    process.resume()


def corrupt(disk: Path, rng: Random) -> None:
    """Flips a bit in a stopped node's log, or destroys the head of a file of its archive."""
    written = {path: len(path.read_bytes().rstrip(b"\0")) for path in sorted(disk.rglob("log.?"))}
    logs = [path for path, length in written.items() if length]
    if not logs:
        return
    log = rng.choice(logs)
    path = log if rng.random() < 0.7 else rng.choice(sorted(log.parent.glob("archive*")))
    data = bytearray(path.read_bytes())
    if path == log:
        data[rng.randrange(written[log])] ^= 1 << rng.randrange(8)
    else:
        data[:100] = rng.randbytes(100)
    path.write_bytes(data)


def files_holding(folder: Path, needles: list[bytes]) -> list[Path]:
    files = (path for path in sorted(folder.rglob("*")) if path.is_file())
    return [path for path in files if any(map(path.read_bytes().__contains__, needles))]
