"""A bare event loop: one epoll and one precise timer.

A part spends most of its CPU on waking up, and asyncio's timers are rounded to a millisecond.
journal/event-loop.md has the measurements.
"""

import os
import select
import signal
from collections.abc import Callable, Iterable
from select import EPOLLET, EPOLLIN

from entlink.clock import now_ns
from entlink.libc import TimerFd
from entlink.model.time import NEVER

MAX_EVENTS = 64
"""Handled in one turn. The kernel serves the rest first in the next."""

Handler = Callable[[int], None]
"""Takes the epoll events that are ready."""


class Loop:
    def __init__(self) -> None:
        self.turns = 0
        self._epoll = select.epoll()
        self._handlers: dict[int, Handler] = {}
        self._timer = TimerFd()
        self._timer_at = NEVER
        self._only_timer = [(self._timer.fd, EPOLLIN)]
        # Edge-triggered, which saves reading it.
        self.watch(self._timer.fd, self._timer_fired, EPOLLIN | EPOLLET)

    def watch(self, fd: int, handler: Handler, events: int = EPOLLIN) -> None:
        self._epoll.register(fd, events)
        self._handlers[fd] = handler

    def change(self, fd: int, events: int) -> None:
        self._epoll.modify(fd, events)

    def forget(self, fd: int) -> None:
        self._epoll.unregister(fd)
        del self._handlers[fd]

    def watch_signals(self, signals: Iterable[int], handler: Callable[[set[int]], None]) -> None:
        """Deliver these signals as events, including any that were blocked until now."""
        reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
        self.watch(reader, lambda _: handler(set(os.read(reader, 4096))))
        signals = list(signals)
        for number in signals:
            signal.signal(number, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, signals)

    def wait(self, until: int) -> None:
        """Sleep until that time or until something is ready, and run the handlers."""
        if until != self._timer_at:
            self._timer_at = until
            self._timer.set(until)
        self.turns += 1
        ready = self._epoll.poll(None, MAX_EVENTS)
        while ready == self._only_timer and now_ns() < until:
            self._timer.set(until)
            ready = self._epoll.poll(None, MAX_EVENTS)
        handlers = self._handlers
        for fd, events in ready:
            if handler := handlers.get(fd):
                handler(events)

    def close(self) -> None:
        self._epoll.close()
        os.close(self._timer.fd)

    def _timer_fired(self, _events: int) -> None:
        self._timer_at = NEVER
