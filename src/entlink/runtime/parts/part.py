"""The life of a node's or a station's process: start, signals, main loop, stop."""

import contextlib
import gc
import logging
import os
import random
import signal
import socket
import time
from collections.abc import Callable, Container
from functools import partial

import msgspec

from entlink.model.incarnations import Replaced
from entlink.model.limits import HOUSEKEEPING_NS
from entlink.model.time import NEVER, SECOND
from entlink.runtime import linux
from entlink.runtime.config import files, incarnations
from entlink.runtime.config.concerns import shared_concerns
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import (
    PROCESSOR_PREFIX,
    RECORDER_PREFIX,
    is_hardware,
    is_node,
)
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import HARDWARE_ACTIONS, Timeline
from entlink.runtime.io.impairment import Impairment
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.logs import start_logging
from entlink.runtime.parts import control, heap, locks
from entlink.runtime.parts.control import FaultSchedule, PartOptions, PartStatus
from entlink.runtime.parts.desk import Caller, Desk, DeskAnswer, Question
from entlink.system.paths import exists

GC_THRESHOLDS = 5_000, 0, 100
"""Young collections are rare. The middle generation is kept as small, or it would take 30 ms."""
RECORDER_GC_THRESHOLD = 200_000
"""No order waits for a recorder, and a commit's rows should be gone before a collection."""
GC_EVERY_NS = 60 * SECOND
GC_SHARE = 1e-4
"""A collection stalls a node with thousands of clients for 50 ms, so it then comes less often."""
MAX_REPORTED_LINKS = 100
EXIT_GRACE_S = 5
"""A process that a driver keeps from ending is killed after this long."""
_ASKED = 0
"""Stands among the signals for a question at the desk."""

log = logging.getLogger(__name__)


class CoreHost:
    """Connects a protocol core to a `Loop`. A host leaves out the calls that it has no use for."""

    __slots__ = ()
    udp: UdpPort | None

    def turn(self) -> int:
        """Act on the inputs so far, and say when to be called again at the latest."""
        raise NotImplementedError

    def reload(self) -> None:
        """Read the files again. `NetworkError` says what keeps its old configuration."""

    def report(self) -> DeskAnswer:
        return DeskAnswer()

    def new_trouble(self) -> str | None:
        """What has failed since the last call, and will be tried again."""
        return None

    def rest(self, at_most_s: float, /) -> None:
        """Finish any writing. No more begins before the next turn, if that comes in time."""

    def follow(self, timeline: Timeline) -> None:
        """Take on the injected faults that are the host's own to apply."""

    def unready_links(self) -> list[str]:
        return []

    def stop(self) -> None:
        raise NotImplementedError

    def abandon(self) -> None:
        """After an exception: let go of what would outlive the process."""


class Stopped(Exception):
    """A host has ended by itself, and nothing is wrong."""


def run_part(
    layout: Layout, name: str, options: PartOptions, supervisor: socket.socket | None = None
) -> None:
    """Serve until told to stop. This takes over the process: its signals, log and limits."""
    os.umask(0o077)
    linux.raise_open_file_limit()
    if supervisor is None:  # Otherwise the part has inherited this.
        linux.create_files_for_owner_of(layout.directory)
    part = _Part(layout, name, options, supervisor)
    part.run(name, part.make_host)


def run_worker(
    layout: Layout,
    node: str,
    name: str,
    options: PartOptions,
    foreman: socket.socket,
    make_host: Callable[[Loop], CoreHost],
) -> None:
    """Serve as one of a node's workers, which has a log and a desk under its own `name`."""
    _Part(layout, node, options, foreman).run(name, make_host)


class _Part:
    def __init__(
        self, layout: Layout, name: str, options: PartOptions, supervisor: socket.socket | None
    ) -> None:
        self._layout = layout
        self._name = name
        self._options = options
        self._supervisor = supervisor
        self._signals: set[int] = set()
        self._version = 0
        self._reload_error: str | None = None
        self._schedule: FaultSchedule | None = None
        self._near: set[str] = set()
        self._timeline = Timeline((), 0)
        self._host: CoreHost | None = None

    def run(self, process: str, make_host: Callable[[Loop], CoreHost]) -> None:
        try:
            self._serve(process, make_host)
        except Stopped:
            log.info("stopped")
        except Replaced as replaced:
            log.warning("stopping, as %s", replaced)
            self._abandon()
            with files.locked(self._layout.run):  # All of a node's workers may write it at once.
                incarnations.note_successor(self._layout, self._name, replaced.successor)
        except Exception as error:
            expected = isinstance(error, NetworkError | OSError)
            log.critical("cannot go on: %s", error, exc_info=not expected)
            self._report(PartStatus([], str(error) if expected else repr(error)))
            self._abandon()
            raise

    def _abandon(self) -> None:
        if self._host:
            self._limit_exit()
            self._host.abandon()

    def _limit_exit(self) -> None:
        if is_hardware(self._name):
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(EXIT_GRACE_S)

    def make_host(self, loop: Loop) -> CoreHost:
        layout, name = self._layout, self._name
        # Imported here, because a node must not pay for the simulator.
        if name.startswith(PROCESSOR_PREFIX):
            from entlink.runtime.parts.processor_host import ProcessorHost

            return ProcessorHost(loop, layout, name, self._options.seed)
        if name.startswith(RECORDER_PREFIX):
            from entlink.runtime.recorder.host import RecorderHost

            machine = self._options.machine
            return RecorderHost(layout, name, is_crowded=bool(machine and machine.is_crowded))
        if is_hardware(name):
            from entlink.runtime.parts.station_host import StationHost

            return StationHost(loop, layout, name, self._options)
        from entlink.runtime.workers.start import start_node

        return start_node(loop, layout, name, self._options, is_supervised=bool(self._supervisor))

    def _serve(self, process: str, make_host: Callable[[Loop], CoreHost]) -> None:
        loop = Loop()
        loop.watch_signals(control.SIGNALS, self._signals.update)
        log_file = self._layout.log(process) if self._options.log_to_file else None
        start_logging(process, log_file, self._skew_ns)
        if process == self._name:
            locks.claim(self._layout, self._name)
        if exists(self._layout.hold(self._name, "stopped")):
            return  # `stop` came after its starter had looked, and found no process to end.
        desk = Desk(loop, self._layout, process, partial(self._signals.add, _ASKED))
        self._version = shared_concerns(self._layout).version
        self._host = host = make_host(loop)
        self._read_schedule(host)
        gc.freeze()
        heap.give_back()
        is_recorder = self._name.startswith(RECORDER_PREFIX)
        gc.set_threshold(*[RECORDER_GC_THRESHOLD] if is_recorder else GC_THRESHOLDS)
        log.info("started", extra={"pid": os.getpid()})

        phase_ns = random.Random().randrange(HOUSEKEEPING_NS, GC_EVERY_NS)
        collect_at = NEVER if is_hardware(self._name) else linux.now_ns() + phase_ns
        signals, wait, turn = self._signals, loop.wait, host.turn
        while not signals & control.STOP:
            self._obey(host)
            while desk.waiting:
                self._answer(host, desk, *desk.waiting.popleft())
            while not signals:
                wake_at = turn()
                if wake_at > collect_at and linux.now_ns() + HOUSEKEEPING_NS > collect_at:
                    pause_ns = max(GC_EVERY_NS, int(heap.give_back() / GC_SHARE))
                    collect_at = max(collect_at, linux.now_ns()) + pause_ns
                wait(wake_at)
        if is_node(self._name):
            linux.begin_saving()
        host.stop()
        self._limit_exit()
        log.info("stopped")

    def _report(self, status: PartStatus) -> None:
        if self._supervisor:
            with contextlib.suppress(OSError):
                self._supervisor.send(msgspec.msgpack.encode(status), socket.MSG_DONTWAIT)

    def _obey(self, host: CoreHost) -> None:
        """The report comes last, so that it confirms the requests sent before it."""
        signals = self._signals.copy()
        self._signals.clear()
        if control.RELOAD in signals:
            self._reload_error = self._reload(host)
        if control.READ_SCHEDULE in signals:
            self._read_schedule(host)
        if control.REPORT in signals:
            error, self._reload_error = self._reload_error or host.new_trouble(), None
            self._report(PartStatus(host.unready_links()[:MAX_REPORTED_LINKS], error))

    def _answer(self, host: CoreHost, desk: Desk, question: Question, caller: Caller) -> None:
        if question.wish:
            desk.pass_on(question.wish, host.report().address, caller)
            return
        if question.what == "stop":
            self._signals.add(signal.SIGTERM)
            caller.keep_until_exit()
            return
        error = None
        if question.what == "reload":
            error, self._reload_error = self._reload(host), None
        elif question.what == "stand_still":
            # It ends with the command, or at its limit. The second answer says that it lasted.
            until_s = time.monotonic() + question.seconds
            host.rest(question.seconds)
            is_done = caller.send(DeskAnswer()) and caller.receive(until_s - time.monotonic())
            if not is_done or time.monotonic() >= until_s:
                caller.close()
                return
        caller.send(msgspec.structs.replace(host.report(), error=error, version=self._version))
        caller.close()

    def _reload(self, host: CoreHost) -> str | None:
        """Returns what it has refused."""
        version = shared_concerns(self._layout).version
        try:
            host.reload()
        except (NetworkError, OSError) as error:
            log.error("kept the old configuration: %s", error)
            return str(error)
        self._version = version
        log.info("reloaded")
        self._read_schedule(host)
        return None

    def _read_schedule(self, host: CoreHost) -> None:
        path = self._options.schedule_file
        if path is None or not exists(path):
            return
        schedule = files.read(path, FaultSchedule)
        nodes = self._nodes_near() if schedule.faults else ()
        schedule.faults = [fault for fault in schedule.faults if fault.may_touch(nodes)]
        if schedule == self._schedule:
            return
        self._schedule, seed = schedule, self._options.seed
        if host.udp:
            host.udp.impairment = Impairment(
                schedule.faults,
                schedule.start_ns,
                node=self._name if is_node(self._name) else None,
                rng=random.Random(None if seed is None else f"{seed}/{self._name}"),
            )
        self._timeline = Timeline(schedule.faults, schedule.start_ns)
        own = [fault for fault in schedule.faults if fault.action in HARDWARE_ACTIONS]
        host.follow(Timeline(own, schedule.start_ns))

    def _nodes_near(self) -> Container[str]:
        """Following every fault of a large network would be most of a part's work."""
        if self._name.startswith((RECORDER_PREFIX, PROCESSOR_PREFIX)):
            return ()
        with contextlib.suppress(NetworkError):  # The part is being removed.
            self._near = {*load_neighbourhood(self._layout, self._name).nodes}
        return self._near

    def _skew_ns(self) -> int:
        return self._timeline.skew_ns(self._name, linux.now_ns())
