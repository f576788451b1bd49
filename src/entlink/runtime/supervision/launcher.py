"""The process that holds a `Fleet` for a `Supervisor`.

It is a fresh interpreter with one thread, which makes it safe to fork whatever its owner does. It
ends when its owner does, and the kernel ends its children when it does.
"""

import importlib
import logging
import signal
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection

from entlink.model.time import NEVER
from entlink.runtime import linux
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.logs import start_logging
from entlink.runtime.parts import control, heap, hot_code, locks
from entlink.runtime.parts.control import STOP_GRACE_S, WardenOptions
from entlink.runtime.parts.desk import Desk, DeskAnswer
from entlink.runtime.supervision.fleet import Fleet
from entlink.runtime.supervision.wardship import Wardship, layout_for
from entlink.system.paths import exists

PRELOADED = (
    "entlink.runtime.workers.start",
    "entlink.runtime.parts.processor_host",
    "entlink.runtime.parts.station_host",
    "entlink.runtime.recorder.host",
    "entlink.simulator.driver",
    "encodings.idna",
)
"""With what they would load on first use, when the files may be those of another release."""
DATABASE_DRIVER = "entlink.records.postgres"
REHEARSAL = "entlink.lab.virtual.rehearsal"
"""Named and not imported, as it lies above the runtime. journal/native.md has what it gains."""
REHEARSES_FOR_PARTS = 16
"""Fewer would not repay the time that it takes."""

log = logging.getLogger("entlink.runtime.supervision.launcher")


class Launcher:
    """Runs each `(method of Fleet, arguments)` that its owner sends, and returns the result."""

    def __init__(self, owner: Connection, owner_pid: int) -> None:
        self._owner = owner
        self._loop = Loop()
        self._grace_s: float | None = None
        self.status = 0
        layout, host, options, pin, release, cpu_share = owner.recv()
        layout = layout_for(layout, host)
        linux.create_files_for_owner_of(layout.directory)
        locks.claim(layout, locks.supervisor_name(host))
        self._desk = Desk(self._loop, layout, locks.supervisor_name(host), self._answer_command)
        options.schedule_file.unlink(missing_ok=True)
        if exists(layout.database_url):
            with suppress(ImportError):  # Its recorder names what is missing.
                importlib.import_module(DATABASE_DRIVER)
        self._fleet = Fleet(self._loop, layout, host, options, pin=pin, cpu_share=cpu_share)
        self._loop.watch(owner.fileno(), self._answer)
        # The owner's own forks may keep its end of the socket open after it is gone.
        self._loop.watch(linux.pidfd_open(owner_pid), self._abandon)
        self._loop.watch_signals(control.SIGNALS, self._obey)
        self._warden: Wardship | None = None
        if layout.memory:
            of_warden = WardenOptions(host, release, options.baton.own, options.schedule_file)
            self._warden = Wardship(self._loop, self._fleet.layout, of_warden)

    def serve(self) -> None:
        warden = self._warden
        if len(warden.held_parts if warden else self._fleet.parts) >= REHEARSES_FOR_PARTS:
            rehearse = importlib.import_module(REHEARSAL).rehearse
            self._replaced_code = hot_code.gather(partial(rehearse, rounds=1))
            rehearse()
        heap.prepare_to_share()
        while self._grace_s is None:
            self._loop.wait(min(self._fleet.tend(), warden.tend() if warden else NEVER))
        if warden:
            warden.signal(signal.SIGTERM if self._grace_s else signal.SIGKILL)
        self._fleet.end_all(self._grace_s)
        if warden:
            warden.await_end()

    def _answer(self, events: int) -> None:
        try:
            method, arguments = self._owner.recv()
            try:
                result = method(self._fleet, *arguments)
            except (NetworkError, OSError) as error:
                result = error
            self._owner.send(result)
        except (EOFError, OSError):
            self._abandon(events)

    def _answer_command(self) -> None:
        """The command asks each part itself, so a reload only starts and stops them."""
        question, caller = self._desk.waiting.popleft()
        answer = DeskAnswer(failing=self._fleet.errors)
        try:
            if question.what == "reload":
                self._fleet.rearrange()
            elif question.what == "withhold":
                self._fleet.withhold(question.nodes, question.since_ns, stops=question.stops)
            elif question.what == "release":
                self._fleet.release(question.nodes)
            elif question.what == "trust" and self._warden:
                self._warden.signal(control.TRUST_FILES)
            answer.started, answer.first_runs = self._fleet.started(), [*self._fleet.first_runs]
        except NetworkError as error:
            answer.error = str(error)
        caller.send(answer)
        caller.close()

    def _abandon(self, _events: int) -> None:
        self._grace_s = 0

    def _obey(self, signals: set[int]) -> None:
        if signals & {*control.STOP, control.SWITCH}:
            self._grace_s = STOP_GRACE_S
            self.status = 0 if signals & control.STOP else control.SWITCH_STATUS
            return
        try:
            if control.NEW_VERSION in signals:
                self._fleet.follow_version()
            if control.RELOAD in signals:
                self._fleet.reload()
        except NetworkError as error:
            log.error("kept the old configuration: %s", error)


def main(fd: int, owner_pid: int) -> None:
    owner = Connection(fd)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # or the kernel reaps the parts unseen
    linux.raise_open_file_limit()
    start_logging("supervisor", None)
    for module in PRELOADED:
        importlib.import_module(module)
    try:
        launcher = Launcher(owner, owner_pid)
    except (NetworkError, OSError) as error:
        owner.send(error)
        return
    owner.send(None)
    launcher.serve()
    raise SystemExit(launcher.status)
