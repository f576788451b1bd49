"""Kills, pauses and rolls back real processes on schedule, and records what it really did."""

import threading
from collections.abc import Callable, Iterable

from entlink.lab.audit import records
from entlink.lab.bench.hosts import Site
from entlink.lab.bench.outages import OutageStep
from entlink.model.time import SECOND
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from entlink.runtime.supervision.disks import Snapshot


class Injector:
    """`run` takes a thread of its own, so that nothing else in this process makes it late."""

    def __init__(
        self,
        supervisor: Site,
        steps: Iterable[OutageStep],
        record: Callable[[records.Fault], None],
    ) -> None:
        self._supervisor = supervisor
        self._steps = steps
        self._record = record
        self._called_off = threading.Event()
        self._snapshots: dict[tuple[str, Fault], Snapshot] = {}
        self._outages: dict[str, dict[Fault, int]] = {}

    def run(self, start_ns: int) -> None:
        """Take the steps until they end or are called off, then bring everything back."""
        joined_at = now_ns()
        for step in self._steps:
            if start_ns + step.fault.until_s * SECOND < joined_at:
                continue  # over before this machine restarted
            if self._called_off.wait(step.at_s - (now_ns() - start_ns) / SECOND):
                break
            self._take(step)
        for part in list(self._outages):
            self._revive(part)

    def call_off(self) -> None:
        self._called_off.set()

    def _take(self, step: OutageStep) -> None:
        supervisor, part, fault = self._supervisor, step.part, step.fault
        if step.verb in ("kill", "pause"):
            self._outages.setdefault(part, {}).setdefault(fault, now_ns())
        match step.verb:
            case "kill":
                supervisor.kill(part)
            case "pause":
                supervisor.pause(part)
            case "wipe":
                supervisor.wipe(part)
            case "snapshot":
                paused_at = now_ns()
                self._snapshots[part, fault] = supervisor.snapshot(part)
                self._record(records.Fault(paused_at, now_ns(), "snapshot", part))
            case "rollback":
                supervisor.rollback(part, self._snapshots[part, fault])
            case "start" | "resume":
                self._revive(part)

    def _revive(self, part: str) -> None:
        self._supervisor.start(part)
        self._supervisor.resume(part)
        for fault, since in self._outages.pop(part, {}).items():
            self._record(records.Fault(since, now_ns(), fault.action, fault.target, fault.value))
