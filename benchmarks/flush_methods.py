"""Compare ways to make one small record durable: `python benchmarks/flush_methods.py DIR`."""

import mmap
import os
import sqlite3
import statistics
import sys
import tempfile
import time
from pathlib import Path

RECORD = bytes(range(200))
BLOCK = 4096
SYNCS = 500
ROUNDS = 3


def zeroed(path, flags=0):
    with path.open("wb", buffering=0) as file:
        for _ in range(SYNCS):
            file.write(bytes(BLOCK))
        os.fsync(file.fileno())
    return os.open(path, os.O_RDWR | flags)


def with_fdatasync(fd):
    def commit(index):
        os.pwrite(fd, RECORD, index * len(RECORD))
        os.fdatasync(fd)

    return commit


def growing_fdatasync(path):
    return with_fdatasync(os.open(path, os.O_RDWR | os.O_CREAT))


def zeroed_fdatasync(path):
    return with_fdatasync(zeroed(path))


def zeroed_dsync(path):
    fd = zeroed(path, os.O_DSYNC)
    return lambda index: os.pwrite(fd, RECORD, index * len(RECORD))


def zeroed_direct_dsync(path):
    fd = zeroed(path, os.O_DSYNC | os.O_DIRECT)
    aligned = mmap.mmap(-1, BLOCK)

    def commit(index):
        aligned[: len(RECORD)] = RECORD
        os.pwrite(fd, aligned, index * len(RECORD) // BLOCK * BLOCK)

    return commit


def sqlite_wal(path):
    db = sqlite3.connect(path, isolation_level=None)
    db.executescript(
        "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
        "PRAGMA wal_autocheckpoint=100; CREATE TABLE log (record BLOB)"
    )
    return lambda _: db.execute("INSERT INTO log VALUES (?)", (RECORD,))


def main(parent):
    methods = growing_fdatasync, zeroed_fdatasync, zeroed_dsync, zeroed_direct_dsync, sqlite_wal
    samples = {method: [] for method in methods}
    for _ in range(ROUNDS):
        with tempfile.TemporaryDirectory(dir=parent) as directory:
            commits = {method: method(Path(directory, method.__name__)) for method in methods}
            for index in range(SYNCS):  # interleaved, so that all meet the same background load
                for method, commit in commits.items():
                    cpu, wall = time.process_time_ns(), time.perf_counter_ns()
                    commit(index)
                    wall, cpu = time.perf_counter_ns() - wall, time.process_time_ns() - cpu
                    samples[method].append((cpu / 1e3, wall / 1e3))
    for method, pairs in samples.items():
        cpu_us, wall_us = zip(*pairs, strict=True)
        cuts = statistics.quantiles(wall_us, n=100)
        print(
            f"{method.__name__:20} CPU {statistics.mean(cpu_us):4.0f} us"
            f"   p50 {cuts[49]:5.0f} us   p99 {cuts[98]:5.0f} us"
        )


if __name__ == "__main__":
    main(sys.argv[1])
