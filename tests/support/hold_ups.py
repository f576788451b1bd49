"""Ways for a process to stand still for half a second. Spawned processes import them from here."""

import mmap
import os
import signal
import subprocess
import time

from entlink.client import events
from entlink.client.connection import Connection
from entlink.lab.bench.load.freezes import FreezeWatch
from entlink.lab.bench.load.generator import run_generator
from entlink.lab.bench.load.player import Player
from entlink.runtime import linux

HOLD_UP_S = 0.5


def busy_loop(for_s=HOLD_UP_S):
    until = time.thread_time() + for_s
    while time.thread_time() < until:
        pass


def long_calls_into_c():
    until = time.thread_time() + HOLD_UP_S
    while time.thread_time() < until:
        sum(range(20_000_000))


def long_calls_into_the_kernel():
    until = time.thread_time() + HOLD_UP_S
    while time.thread_time() < until:
        mmap.mmap(-1, 1 << 28, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE).close()


def blocking_call():
    time.sleep(HOLD_UP_S)


def stopped(for_s=HOLD_UP_S):
    pid = os.getpid()
    subprocess.run(f"kill -STOP {pid}; sleep {for_s}; kill -CONT {pid}", shell=True, check=True)


def stopped_with_its_alarm():
    """A host can withhold the CPU of the alarm's timer, while the process wakes on another."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    stopped()


def busy_loop_on_a_shared_cpu():
    for _ in range(50):
        stopped(0.03)
        busy_loop(HOLD_UP_S / 50)


def watch_an_unseen_stop():
    """As `watch`, on a machine whose kernel counts the stop as the process's CPU time."""
    time.thread_time_ns = time.monotonic_ns
    return watch(stopped)


def watch(hold_up):
    """The seconds that are recorded as frozen, and those that the kernel saw it wait for a CPU."""
    freezes = []
    waited_ns, _ = linux.cpu_waits(os.getpid())
    with FreezeWatch(freezes.append) as freeze_watch:
        freeze_watch.expect(now := linux.now_ns(), now)
        hold_up()
        freeze_watch.expect(now := linux.now_ns(), now)
    frozen_ns = sum(freeze.until - freeze.t for freeze in freezes)
    return frozen_ns / 1e9, (linux.cpu_waits(os.getpid())[0] - waited_ns) / 1e9


def run_generator_that_is_stopped_once_it_has_ordered(assignment, *arguments):
    """Each of its applications takes 2 ms over an outcome."""
    submit, last_row = Player.submit, assignment.orders[-1][0]

    def submit_and_stop(player, row, order):
        submit(player, row, order)
        if row == last_row:
            stopped()

    Player.submit = submit_and_stop
    run_generator_with_a_busy_client(assignment, *arguments, hold_up=lambda: busy_loop(0.002))


def run_generator_that_is_stopped_briefly(*arguments):
    """The stop comes as the first outcome is told, and each outcome takes 30 µs more."""
    stops = [0.07]

    def hold_up():
        return stopped(stops.pop()) if stops else busy_loop(30e-6)

    run_generator_with_a_busy_client(*arguments, hold_up=hold_up)


def run_generator_whose_cancels_are_slow(*arguments):
    """Each application takes 10 ms, whether or not it has an order open."""
    cancel_open = Player.cancel_open
    Player.cancel_open = lambda *args, **more: (cancel_open(*args, **more), time.sleep(0.01))
    run_generator(*arguments)


def run_generator_whose_releases_are_slow(*arguments):
    release_until = Player.release_until

    def slowly(player, at):
        release_until(player, at)
        time.sleep(0.01)

    Player.release_until = slowly
    run_generator(*arguments)


def run_generator_with_a_busy_client_on_a_shared_cpu(*arguments):
    run_generator_with_a_busy_client(*arguments, hold_up=busy_loop_on_a_shared_cpu)


def run_generator_with_a_busy_client(*arguments, hold_up=busy_loop):
    create = Connection.__init__

    def create_slow(connection, credential, on_event):
        def slowly(event):
            if isinstance(event, events.OrderEnded | events.OrderRefused):
                hold_up()
            on_event(event)

        create(connection, credential, slowly)

    Connection.__init__ = create_slow
    run_generator(*arguments)
