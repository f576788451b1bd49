"""The threads that keep the blocking clients' connections.

Their number is bounded. Thousands would all wake when their node goes, and then spend half a
minute contending for the interpreter.
"""

import asyncio
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

MAX_THREADS = 32
"""So many clients have one each. Further ones share them."""


def run_locked(lock: Any, work: Callable[[], T]) -> T:
    """An application's thread takes an `RLock` only here.

    Ctrl-C can strike between a `with` block and its lock, as it does on Python 3.14.
    """
    was_held = lock._is_owned()
    try:
        with lock:
            return work()
    except BaseException:
        if not was_held and lock._is_owned():
            lock._release_save()
        raise


class Latch:
    """It is set once. Unlike `threading.Event`, it has no lock that Ctrl-C could leave held."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: list[SimpleQueue[None]] = []

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(self, timeout_s: float) -> bool:
        self._waiters.append(waiter := SimpleQueue[None]())
        with suppress(Empty):
            waiter.get(not self.is_set, timeout_s)
        self._waiters.remove(waiter)
        return self.is_set


class ClientThread:
    """Runs an event loop until its last client has left."""

    def __init__(self) -> None:
        self.clients = 0
        self.lock = threading.RLock()
        """One for all of its clients, since it can wait for none without holding up the others."""
        self.loop = asyncio.new_event_loop()
        self._is_empty = asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="entlink client", daemon=True)
        try:
            self._thread.start()
        except RuntimeError:
            self.loop.close()
            raise

    @property
    def is_current(self) -> bool:
        return threading.current_thread() is self._thread

    def leave(self) -> None:
        """From its own loop."""
        with _pool.lock:
            self.clients -= 1
            if not self.clients:
                _pool.threads.remove(self)
                self._is_empty.set()

    def join_if_empty(self) -> None:
        if self._is_empty.is_set():
            self._thread.join()

    @contextmanager
    def unlocked(self) -> Iterator[None]:
        """For the application's code, which may wait for a thread that is making a call."""
        state = self.lock._release_save()  # type: ignore[attr-defined]
        try:
            yield
        finally:
            self.lock._acquire_restore(state)  # type: ignore[attr-defined]

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            asyncio.set_event_loop(self.loop)
            runner.run(self._is_empty.wait())


class _Pool:
    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self.lock = threading.RLock()
        self.threads: list[ClientThread] = []

    def assign(self) -> ClientThread:
        others = [thread for thread in self.threads if not thread.is_current]
        if len(self.threads) < MAX_THREADS:
            self.threads.append(chosen := ClientThread())
        else:
            chosen = min(others, key=lambda thread: thread.clients)
        chosen.clients += 1
        return chosen


_pool = _Pool()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_pool.reset)


def assign_thread() -> ClientThread:
    """For a new client, which must `leave` it. Never the caller's own, as the caller will wait."""
    return run_locked(_pool.lock, _pool.assign)
