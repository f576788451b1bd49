"""One process of the load generator: many applications, each on a connection of its own."""

import asyncio
import gc
import heapq
import os
import select
import signal
import sys
from collections import Counter, deque
from functools import partial
from multiprocessing.connection import Connection as Pipe
from pathlib import Path
from typing import Literal

from msgspec import Struct

from entlink.client.connection import Connection
from entlink.client.credential import Credential
from entlink.client.events import Event, Rejected
from entlink.client.timer import timers_of
from entlink.lab.audit.records import VERSION, Frozen, Header
from entlink.lab.bench.load.event_loop import LeanLoop
from entlink.lab.bench.load.freezes import FreezeWatch
from entlink.lab.bench.load.player import Player
from entlink.lab.bench.load.setbacks import Setbacks
from entlink.lab.bench.load.succession import Seat, read_legacy
from entlink.lab.bench.recording import Recorder
from entlink.lab.scenario import Order
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.runtime import linux
from entlink.runtime.config.layout import Layout
from entlink.runtime.linux import now_ns

WATCH_EVERY_NS = (MS // 2, 10 * MS)
"""Bounds on the gap between timers. Only a timer can show that the process was frozen."""
WARY_NS = 100 * MS
"""Freezes come in spells. So long after one, the gap is half of the tightest verdict margin."""
PROGRESS_EVERY_S, BUSY_PROGRESS_EVERY_S = 0.1, 0.5
"""A report runs cold code, so they are rarer while orders are being submitted."""
MAX_NAMED = 3
LATENESS_STEP_NS = 50 * US
MAX_AHEAD_NS = 120 * US
AHEAD_STEP_NS = 2 * US
"""Waking up and preparing a release take time, so they start about that long before it is due."""
WITHHELD_PER_PASS = 4
"""Orders that the library refuses by itself cost less than a pass of the loop."""
RECORDS_PER_BATCH = 200
"""A kill takes the records that are held, which are no older than the last report."""


class Assignment(Struct, frozen=True):
    layout: Layout
    seats: list[Seat]
    orders: list[tuple[int, Order]]
    """With their rows, in order of time."""
    history: Path
    clock: str
    earlier_parts: list[Path]
    """The history of any processes that ran these applications before."""


class BeginLoad(Struct, frozen=True):
    start_ns: int
    skip_before_ns: int
    """Orders that were due earlier belong to a process that is gone."""


Command = BeginLoad | Literal["cancel", "stop"]


class LoadProgress(Struct):
    accepting: bool = False
    awaited: list[Seat] = []
    """A few of the applications that do not accept orders yet."""
    unsubmitted: int = 1
    tally: dict[str, int] = {}
    release_late: dict[int, int] = {}
    """How many releases were how many steps of LATENESS_STEP_NS late. Only in the last report."""
    stalls: int = 0
    longest_stall_ns: int = 0


def run_generator(assignment: Assignment, pipe: Pipe, parent: int) -> None:
    """The process's entry point."""
    linux.die_with_parent(parent)
    linux.set_process_name("applications")
    linux.raise_open_file_limit()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    frozen: deque[Frozen] = deque()
    with (
        Recorder(assignment.history, assignment.clock) as recorder,
        FreezeWatch(frozen.append) as freezes,
        asyncio.Runner(loop_factory=LeanLoop) as runner,
    ):
        runner.run(_serve(assignment, pipe, recorder, freezes, frozen))


async def _serve(
    assignment: Assignment,
    pipe: Pipe,
    recorder: Recorder,
    freezes: FreezeWatch,
    frozen: deque[Frozen],
) -> None:
    loop = freezes.loop = asyncio.get_running_loop()
    assert isinstance(loop, LeanLoop)
    generator = _Generator(assignment, recorder, freezes, loop)
    generator.connect(assignment)
    commands: asyncio.Queue[Command] = asyncio.Queue()
    loop.add_reader(pipe.fileno(), lambda: commands.put_nowait(pipe.recv()))
    gc.collect()
    gc.freeze()
    gc.disable()

    def write_records() -> None:
        while frozen:
            recorder.held.append(frozen.popleft())
        recorder.flush()

    def report() -> None:
        write_records()
        gc.collect(1)  # A full collection would stop every application here.
        if select.select([], [pipe], [], 0)[1]:  # A busy parent can do without.
            pipe.send(generator.progress())
        loop.call_later(BUSY_PROGRESS_EVERY_S if generator.due else PROGRESS_EVERY_S, report)

    report()
    while True:
        command = await commands.get()
        if isinstance(command, BeginLoad):
            generator.begin(command)
        elif command == "cancel":
            generator.cancel_open()
        else:
            write_records()
            os.set_blocking(pipe.fileno(), True)
            pipe.send(generator.progress(last=True))
            os._exit(0)  # The record has ended, so the clients must do nothing more.


class _Application:
    """A player on a connection."""

    def __init__(self, generator: "_Generator", credential: Credential, recorder: Recorder) -> None:
        self.alarm_at = NEVER
        self.connection = Connection(credential, self._handle)
        session, node, app = self.connection.session, credential.node, credential.app
        shared = generator.tally, generator.failures
        self.player = Player(session, node, app, recorder.held.append, now_ns, None, *shared)
        self.player.save_records = recorder.flush
        self.player.on_earlier_wake = partial(generator.schedule_release, self)

    def _handle(self, event: Event) -> None:
        if type(event) is Rejected:
            sys.exit(f"{self.connection.session.credential} was rejected: {event.error}")
        self.player.handle(event)


class _Generator:
    """Submits and releases on the loop's precise timer."""

    def __init__(
        self, assignment: Assignment, recorder: Recorder, freezes: FreezeWatch, loop: LeanLoop
    ) -> None:
        self.tally: Counter[str] = Counter()
        self.failures = Setbacks()
        self._recorder = recorder
        self._orders = assignment.orders
        self.due: list[tuple[int, int, Order]] = []  # the next is last
        self._begun = False
        self._releases: list[tuple[int, int, _Application]] = []
        self._release_late: Counter[int] = Counter()
        self._ahead_ns = 0
        self._freezes = freezes
        margin_ns = min((order.terms.verdict_margin_ns for _, order in self._orders), default=NEVER)
        self._watch_every_ns = min(max(margin_ns // 2, WATCH_EVERY_NS[0]), WATCH_EVERY_NS[1])
        self._loop, loop.on_time = loop, self._wake
        self._deadlines, self._loose_timers = timers_of(loop), timers_of(loop, is_exact=False)
        self._deadlines.set_alarm = self._loose_timers.set_alarm = loop.wake_by
        self._applications: dict[Seat, _Application] = {}
        self._not_yet_accepting = assignment.seats

    def connect(self, assignment: Assignment) -> None:
        recorder = self._recorder
        legacy = read_legacy(assignment.earlier_parts, assignment.seats)
        if legacy.obituaries:
            for record in (*legacy.obituaries, Header(VERSION, assignment.clock)):
                recorder.write(record)
        for seat in assignment.seats:
            credential = Credential.load(assignment.layout.credential(*seat))
            application = self._applications[seat] = _Application(self, credential, recorder)
            # A machine that replaces a lost one has no legacy, and learns only from `BeginLoad`
            # that it is not the first.
            application.player.start(legacy.cursors.get(seat, ()))
            application.connection.flush_soon()
        recorder.flush()

    def begin(self, command: BeginLoad) -> None:
        due = ((command.start_ns + round(o.at_s * SECOND), row, o) for row, o in self._orders)
        self.due = [each for each in due if each[0] >= command.skip_before_ns][::-1]
        self._begun = True
        for application in self._applications.values():
            application.player.has_predecessor = command.skip_before_ns > command.start_ns
        self._loop.wake_at = now_ns()

    def cancel_open(self) -> None:
        self.due.clear()
        for application in self._applications.values():
            application.player.cancel_open(after_each=partial(self._flush, application))
            self._flush(application)

    def progress(self, *, last: bool = False) -> LoadProgress:
        self._not_yet_accepting = [
            seat
            for seat in self._not_yet_accepting
            if not self._applications[seat].player.accepting
        ]
        return LoadProgress(
            accepting=not self._not_yet_accepting,
            awaited=self._not_yet_accepting[:MAX_NAMED],
            unsubmitted=len(self.due if self._begun else self._orders),
            tally=dict(self.tally),
            release_late=dict(self._release_late) if last else {},
            stalls=self._freezes.count,
            longest_stall_ns=self._freezes.longest_ns,
        )

    def schedule_release(self, application: _Application) -> None:
        at = application.alarm_at = application.player.wake_at
        if at < NEVER:
            heapq.heappush(self._releases, (at, id(application), application))
            self._loop.wake_by(at - self._ahead_ns)

    def _flush(self, application: _Application) -> None:
        """Outcomes can fall due in the middle of a long job."""
        application.connection.flush()
        self._deadlines.ring_overdue(now_ns())

    def _wake(self, now: int) -> None:
        """Outcomes go first, and orders one at a time, so that decaying pairs need not wait."""
        due, releases, deadlines = self.due, self._releases, self._deadlines
        while True:
            if now >= deadlines.earliest:
                deadlines.ring_overdue(now)
            if not releases or releases[0][0] - self._ahead_ns > now:
                break
            at, _, application = heapq.heappop(releases)
            if at == application.alarm_at:
                self._release(application, at if at > now else now)
                now = now_ns()
                self._release_late[(now - at) // LATENESS_STEP_NS] += 1
                self.schedule_release(application)
        for _ in range(WITHHELD_PER_PASS):
            if not due or not due[-1][0] <= now < deadlines.earliest:
                break
            _, row, order = due.pop()
            application = self._applications[order.node, order.app]
            is_withheld = application.player.submit(row, order)
            application.connection.flush()
            if not is_withheld:
                break
            now = now_ns()
        if now >= self._loose_timers.earliest:
            self._loose_timers.ring_overdue(now)
        is_wary = now < self._freezes.thawed_at + WARY_NS
        wake_at = now + (self._watch_every_ns if is_wary else WATCH_EVERY_NS[1])
        if deadlines.earliest < wake_at:
            wake_at = deadlines.earliest
        if due and due[-1][0] < wake_at:
            wake_at = due[-1][0]
        if releases and releases[0][0] - self._ahead_ns < wake_at:
            wake_at = releases[0][0] - self._ahead_ns
        self._loop.wake_at = wake_at
        self._freezes.expect(wake_at, now_ns(), deadlines.earliest)
        if len(self._recorder.held) > RECORDS_PER_BATCH:
            self._recorder.flush()
            gc.collect(1)

    def _release(self, application: _Application, at: int) -> None:
        """Never early. One release in four is ready before its time, and waits for it."""
        application.player.release_until(at)
        if now_ns() < at:
            self._ahead_ns = max(self._ahead_ns - 3 * AHEAD_STEP_NS, 0)
            while now_ns() < at:
                pass
        elif self._ahead_ns < MAX_AHEAD_NS:
            self._ahead_ns += AHEAD_STEP_NS
        application.connection.flush()
