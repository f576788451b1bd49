"""A bare event loop: one epoll and one precise timer.

A part spends most of its CPU on waking up, and asyncio's timers are rounded to a millisecond.
journal/event-loop.md has the measurements.
"""

import os
import select
import signal
from collections.abc import Callable, Iterable
from select import EPOLLET, EPOLLIN

from entlink._native import Poller
from entlink.model.time import MAX_SLEW
from entlink.system.clock import MAX_OVERSLEEP_NS
from entlink.system.libc import TimerFd

Handler = Callable[[int], None]
"""Takes the epoll events that are ready."""


class Loop(Poller):
    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._handlers: dict[int, Handler] = {}
        self._timer = TimerFd().fd
        self._epoll.register(self._timer, EPOLLIN | EPOLLET)  # which saves reading it
        epoll = self._epoll.fileno()
        super().__init__(epoll, self._timer, self._handlers, MAX_SLEW, MAX_OVERSLEEP_NS)

    def watch(self, fd: int, handler: Handler, events: int = EPOLLIN) -> None:
        self._epoll.register(fd, events)
        self._handlers[fd] = handler

    def change(self, fd: int, events: int) -> None:
        self._epoll.modify(fd, events)

    def forget(self, fd: int) -> None:
        self._epoll.unregister(fd)
        del self._handlers[fd]

    def nested(self) -> "Loop":
        """A loop that gets one turn in each of this one's, however many events it has."""
        self.watch((inner := Loop())._epoll.fileno(), lambda _: inner.wait(0))
        return inner

    def watch_signals(self, signals: Iterable[int], handler: Callable[[set[int]], None]) -> None:
        """Deliver these signals as events, including any that were blocked until now."""
        reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
        self.watch(reader, lambda _: handler(set(os.read(reader, 4096))))
        signals = list(signals)
        for number in signals:
            signal.signal(number, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, signals)

    def close(self) -> None:
        self._epoll.close()
        os.close(self._timer)
