"""The simulator's own record of what happened, for the audit. The service never reads it."""

import os
from collections.abc import Callable, Iterable
from itertools import count, repeat
from pathlib import Path

import msgspec

from entlink.lab.audit import records
from entlink.lab.audit.records import TruthRecord, Yield
from entlink.model.config import StationConfig
from entlink.simulator.clock import LinkClock, MachineClocks
from entlink.simulator.measuring import ClosedBatch

WriteTruth = Callable[[list[TruthRecord]], object]


class TruthWriter:
    """Takes one link's events on its clock, and writes them on the host's. Off with no `write`."""

    def __init__(self, config: StationConfig, clock: LinkClock, write: WriteTruth | None) -> None:
        self._link = config.link
        self._ends = config.ends
        self._fidelity = config.calibration.fidelity
        self._is_tunable = config.calibration.best_fidelity is not None
        self._host_time = clock.converters()[1]
        self._write = write
        self._unwritten: list[TruthRecord] = []
        self._attempted_at = 0
        self.late_ns = 0
        """How late the simulator woke for the events that it is now working through."""

    def born(
        self,
        halves: list[int],
        prefix: str,
        seq: int,
        bells: bytes,
        fidelities: Iterable[float | None],
        settings: Iterable[float],
        now: int,
    ) -> list[int]:
        """The station has bound the pairs of these attempt times. Returns their names here."""
        names = list(map(self._host_time, halves))
        if self._write:
            timing = repeat(self.late_ns), map(now.__sub__, halves)
            columns = names, repeat(prefix), count(seq), bells, *timing, repeat(None), fidelities
            self._unwritten += map(
                records.Born, *columns, settings if self._is_tunable else repeat(None)
            )
        return names

    def attempted(self, at: int, so_far: Callable[[], Yield]) -> None:
        if self._write and at != self._attempted_at:
            self._attempted_at = at
            self._unwritten.append(records.Attempted(self._host_time(at), self._link, so_far()))

    def halves_ended(self, end: int, born: list[int], by_application: bool, now: int) -> None:
        if self._write:
            t, node = self._host_time(now), self._ends[end]
            self._unwritten.append(records.HalvesEnded(t, self._link, node, born, by_application))

    def half_measured(self, end: int, born: int, bit: int, now: int) -> None:
        if self._write and born:
            t, node = self._host_time(now), self._ends[end]
            self._unwritten.append(records.HalfMeasured(t, self._link, node, born, bit))

    def measured(self, batch: ClosedBatch, prefix: str, seq: int) -> None:
        if self._write:
            t, until = self._host_time(batch.first_at), self._host_time(batch.last_at)
            seqs = list(range(seq, seq + len(batch.readings.bells)))
            setting = batch.setting if self._is_tunable else None
            fidelity = None if batch.fidelity == self._fidelity else batch.fidelity
            self._unwritten.append(
                records.MeasuredBatch(
                    t, until, prefix, seqs, *batch.readings, self.late_ns, fidelity, setting
                )
            )

    def down(self, since: int, now: int, truth_lost: bool) -> None:
        if self._write:
            t, until = self._host_time(since), self._host_time(now)
            self._unwritten.append(records.Down(t, until, self._link, truth_lost))

    def closed(self, now: int) -> None:
        if self._write:
            self._unwritten.append(records.Closed(self._host_time(now), self._link))

    def flush(self) -> None:
        if self._unwritten and self._write:
            self._write(self._unwritten)
            self._unwritten = []


class TruthFile:
    """Appends a part of truth.jsonl, unbuffered, so that it survives the death of the process.

    Any number of links in one process can share it. It holds outcomes, so only its owner reads it.
    """

    def __init__(self, path: Path) -> None:
        self._encoder = msgspec.json.Encoder()
        self._fd = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o600)
        size = os.fstat(self._fd).st_size
        if size and os.pread(self._fd, 1, size - 1) != b"\n":
            os.write(self._fd, b"\n")  # the previous writer died in mid-line
        self.write([records.Header(records.VERSION, MachineClocks.this_machine().boot_id)])

    def write(self, batch: list[TruthRecord]) -> None:
        data = self._encoder.encode_lines(batch)
        while data:
            data = data[os.write(self._fd, data) :]

    def close(self) -> None:
        os.close(self._fd)
