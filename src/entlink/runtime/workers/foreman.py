"""The own process of a node that has workers. It serves no link, and is in no order's path.

It forks the workers, and answers for them to supervisors and commands, which so see one node. The
workers start and end together. While one of them is paused, the foreman waits for it, as a paused
node would keep a command waiting.
"""

import logging
import os
import select
import signal
import socket
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import partial
from typing import NamedTuple, NoReturn

import msgspec

from entlink.model.limits import HOUSEKEEPING_NS
from entlink.node.workers.board import Board
from entlink.node.workers.share import Share
from entlink.runtime import linux
from entlink.runtime.config.addresses import listening_address
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts import control, desk
from entlink.runtime.parts.control import PartOptions, PartStatus
from entlink.runtime.parts.desk import Caller, DeskAnswer, Question
from entlink.runtime.parts.forking import fork
from entlink.runtime.parts.node_settings import NodeSettings
from entlink.runtime.parts.part import CoreHost, Stopped, run_worker
from entlink.runtime.workers import ledgers
from entlink.runtime.workers.host import Post, WorkerHost
from entlink.runtime.workers.ports import open_sockets
from entlink.runtime.workers.streams import open_door
from entlink.storage.directory import Directory
from entlink.storage.interface import DiskError

_STOP_WITHIN_S = control.STOP_GRACE_S - 1
_STILL_WITHIN_S = 0.1

log = logging.getLogger(__name__)


class _Forked(NamedTuple):
    name: str
    pid: int
    reports: socket.socket
    """It is hung up once the worker has ended."""


class Foreman(CoreHost):
    udp = None

    def __init__(
        self,
        loop: Loop,
        layout: Layout,
        settings: NodeSettings,
        options: PartOptions,
        cpus: set[int],
    ) -> None:
        self._layout, self._settings, self._options, self._cpus = layout, settings, options, cpus
        self._workers: list[_Forked] = []
        self._standing_still: list[Caller] = []
        self._end: Exception | None = None
        folder = layout.node_disk(settings.name)
        try:
            self._disk = Directory(folder)  # Its lock is held until the last worker has ended.
        except DiskError as error:
            raise NetworkError(str(error)) from error
        division = ledgers.division_in(folder)
        board = Board(len(division.starts), os.urandom)
        # They stay open here too, because the kernel renumbers the rest when one of them closes.
        self._sockets = open_sockets(listening_address(settings.address), division)
        run = os.open(layout.run, os.O_PATH | os.O_DIRECTORY)  # A socket's path must be short.
        names = [f"{settings.name}+{worker}" for worker in division.workers]
        paths = [f"/proc/self/fd/{run}/{name}.lanes" for name in names]
        doors = list(map(open_door, paths))
        for worker, home in enumerate(ledgers.homes_in(folder)):
            share = Share(worker, division, board)
            post = Post(share, home, self._sockets[worker], doors[worker], paths)
            ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
            with theirs, post.door:
                pid = fork(names[worker], partial(self._become, names[worker], post, run, theirs))
            self._workers.append(_Forked(names[worker], pid, ours))
            loop.watch(ours.fileno(), self._end_with_workers, select.EPOLLRDHUP)
        for status in self._statuses():  # Each has then opened its disk and its desk.
            if status.error:
                self._end_with_workers(error=status.error)

    def turn(self) -> int:
        self._let_go_on()
        with suppress(DiskError):  # Each worker looks after its own folder, and reports the disk.
            self._disk.hold()
            self._disk.declare_format()
        return linux.now_ns() + HOUSEKEEPING_NS

    def reload(self) -> None:
        for answer in self._ask_all(Question("reload")):
            if answer.error:
                raise NetworkError(answer.error)

    def report(self) -> DeskAnswer:
        self._let_go_on()
        first, *others = self._ask_all(Question("report"))
        for answer in others:
            first.histories |= answer.histories
            first.forgone += answer.forgone
            first.marks = first.marks if answer.marks == first.marks else None
        return first

    def rest(self, at_most_s: float) -> None:
        """No worker stands still for long while another has yet to. A slow disk needs patience."""
        until_s, patience_s = time.monotonic() + at_most_s, _STILL_WITHIN_S
        while time.monotonic() < until_s:
            self._ask_all(Question("report"))
            self._standing_still = self._call_all(Question("stand_still", at_most_s))
            by_s = time.monotonic() + patience_s
            if all(caller.answer(by_s - time.monotonic()) for caller in self._standing_still):
                return
            self._let_go_on()
            patience_s *= 2

    def follow(self, timeline: Timeline) -> None:
        self._signal_all(control.READ_SCHEDULE)

    def unready_links(self) -> list[str]:
        return [link for status in self._statuses() for link in status.unready_links]

    def stop(self) -> None:
        self._end_workers()

    abandon = stop

    def _become(self, name: str, post: Post, run: int, reports: socket.socket) -> None:
        logging.basicConfig(handlers=[], force=True)  # This closes the foreman's log.
        own = reports, post.door, *post.sockets
        linux.close_files_except(run, self._disk.lock, *(each.fileno() for each in own))
        os.sched_setaffinity(0, self._cpus)
        layout, settings, options = self._layout, self._settings, self._options

        def make_host(loop: Loop) -> WorkerHost:
            return WorkerHost(loop, layout, settings, options.machine, post)

        run_worker(layout, settings.name, name, options, reports, make_host)

    def _statuses(self) -> Iterator[PartStatus]:
        self._signal_all(control.REPORT)
        for worker in self._workers:
            self._await(worker.reports.fileno())
            yield _status_of(worker) or self._end_with_workers()

    def _signal_all(self, number: int) -> None:
        for worker in self._workers:
            os.kill(worker.pid, number)

    def _call_all(self, question: Question) -> list[Caller]:
        if self._end:  # A reload has taken it for a refusal.
            raise self._end
        calls = (desk.call(self._layout, worker.name, question) for worker in self._workers)
        return [caller or self._end_with_workers() for caller in calls]

    def _ask_all(self, question: Question) -> list[DeskAnswer]:
        answers = []
        for caller in self._call_all(question):
            with closing(caller):
                answers.append(self._answer_of(caller))
        return answers

    def _answer_of(self, caller: Caller) -> DeskAnswer:
        self._await(caller.fileno())
        return caller.answer(0) or self._end_with_workers()

    def _await(self, readable: int) -> None:
        """Wait for an answer, unless any worker ends first."""
        poller = select.poll()
        for worker in self._workers:
            poller.register(worker.reports, select.POLLRDHUP)
        poller.register(readable, select.POLLIN)
        if readable not in dict(poller.poll()):
            self._end_with_workers()

    def _let_go_on(self) -> None:
        while self._standing_still:
            self._standing_still.pop().close()

    def _end_with_workers(self, _events: int = 0, error: str | None = None) -> NoReturn:
        """One has ended. The node ends as that one did, so that it is restarted in the same way."""
        for name, code, last_word in self._end_workers():
            if code < 0:
                log.error("its worker %s was killed by signal %d", name, -code)
                signal.raise_signal(signal.SIGKILL)
            error = error or last_word or (f"its worker {name} failed" if code else None)
        self._end = self._end or (NetworkError(error) if error else Stopped())
        raise self._end

    def _end_workers(self) -> list[tuple[str, int, str | None]]:
        """Returns each one's name, its exit code or minus its signal, and its last word."""
        self._let_go_on()
        self._signal_all(signal.SIGTERM)
        self._signal_all(signal.SIGCONT)
        workers, self._workers, ends = self._workers, [], []
        linux.kill_after([worker.pid for worker in workers], _STOP_WITHIN_S)
        for worker in workers:
            code = os.waitstatus_to_exitcode(os.waitpid(worker.pid, 0)[1])
            statuses = list(iter(partial(_status_of, worker), None))
            ends.append((worker.name, code, statuses[-1].error if statuses else None))
        return ends


def _status_of(worker: _Forked) -> PartStatus | None:
    report = worker.reports.recv(control.MAX_STATUS_BYTES)
    return msgspec.msgpack.decode(report, type=PartStatus) if report else None
