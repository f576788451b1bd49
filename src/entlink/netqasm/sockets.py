"""NetQASM's classical sockets, on which no role waits for ever for one that has ended."""

import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext
from threading import Thread, current_thread
from typing import Any

from netqasm.sdk.classical_communication import ThreadBroadcastChannel, ThreadSocket
from netqasm.sdk.classical_communication.thread_socket.socket_hub import _SocketHub

from entlink.netqasm.application import ApplicationError
from entlink.netqasm.roles import Awaited, NetqasmRole

_LOOK_EVERY_S = 0.001
"""At the SDK's own 0.1 s, qubits would decay between messages."""
_OPEN_WITHIN_S = 0.1
"""A role's own thread has so long to open a socket whose name is no role's."""
_DEADLOCK_AFTER_S = 1


class SocketHub(_SocketHub):
    def __init__(self, roles: list[NetqasmRole]) -> None:
        super().__init__()
        self._roles = {role.name: role for role in roles}
        self._openers: dict[tuple[str, str, int], Thread] = {}
        self._runners_threads = {*threading.enumerate()}
        self._endless_waits: dict[Thread, Awaited] = {}

    def install(self) -> None:
        ThreadSocket._SOCKET_HUB = self
        ThreadSocket.wait = lambda socket: self._wait_until_lost(socket)
        ThreadBroadcastChannel._socket_class = staticmethod(_socket_of_channel)
        ThreadBroadcastChannel.recv = lambda channel, block=True, timeout=None: self._recv_any(
            channel._sockets.values(), block, timeout
        )

    def connect(self, socket: Any, timeout: float | None = None) -> None:
        self._openers[socket.key] = current_thread()
        self._add_callbacks(socket)  # The SDK adds them only after the far end can send.
        super().connect(socket, timeout)

    def recv(self, socket: Any, block: bool = True, timeout: float | None = None) -> Any:
        if block:
            self._wait(self._has_message, [socket], timeout)
        return super().recv(socket, block, timeout)

    def _recv_any(self, sockets: Collection[Any], block: bool, timeout: float | None) -> Any:
        if block:
            self._wait(self._has_message, sockets, timeout)
        for socket in filter(self._has_message, sockets):
            return socket.remote_app_name, socket.recv(block, timeout)
        raise RuntimeError("No message broadcasted")

    def _has_message(self, socket: Any) -> bool:
        return bool(self._messages.get(socket.key))

    def _wait_for_remote(self, socket: Any, timeout: float | None = None) -> None:
        known = self._open_sockets, self._remote_sockets
        self._wait(lambda _: any(socket.remote_key in keys for keys in known), [socket], timeout)

    def _wait_until_lost(self, socket: Any) -> None:
        while self.is_connected(socket) and not self._has_ended(socket):
            time.sleep(_LOOK_EVERY_S)

    def _wait(
        self, is_ready: Callable[[Any], bool], sockets: Collection[Any], timeout: float | None
    ) -> None:
        """Returns once any of the sockets is ready."""

        def awaited() -> list[NetqasmRole]:
            if any(map(is_ready, sockets)):
                return []
            far = [self._role_at(each.remote_key) for each in sockets]
            return [role for role in self._roles.values() if role in far or None in far]

        began, role = time.monotonic(), next((self._role_at(s.key) for s in sockets), None)
        names = " or ".join(each.remote_app_name for each in sockets)
        with (
            role.waiting_for(awaited, gives_up=timeout is not None) if role else nullcontext(),
            self._endless(awaited) if timeout is None else nullcontext(),
        ):
            while True:
                had_ended, waited_s = all(map(self._has_ended, sockets)), time.monotonic() - began
                if any(map(is_ready, sockets)):
                    return
                if waited_s > (math.inf if timeout is None else timeout):
                    raise TimeoutError(f"it waited {timeout} s on a socket for {names}")
                if had_ended and timeout is None and waited_s > _OPEN_WITHIN_S:
                    raise ApplicationError(f"it waits on a socket for {names}, which has ended")
                if (
                    waited_s > _DEADLOCK_AFTER_S
                    and self._is_deadlocked()
                    and not all(map(self._has_ended, sockets))
                ):
                    raise ApplicationError(f"it waits on a socket for {names}, and all others wait")
                time.sleep(_LOOK_EVERY_S)

    @contextmanager
    def _endless(self, awaited: Awaited) -> Iterator[None]:
        self._endless_waits[current_thread()] = awaited
        try:
            yield
        finally:
            del self._endless_waits[current_thread()]

    def _is_deadlocked(self) -> bool:
        """Whether all the application's threads wait in vain, and none moved during this look."""
        waits = self._endless_waits.copy()
        threads = {*threading.enumerate()} - self._runners_threads
        is_stuck = all(thread in waits and waits[thread]() for thread in threads)
        return is_stuck and waits == self._endless_waits

    def _role_at(self, key: tuple[str, str, int]) -> NetqasmRole | None:
        """The role that opened this end of a socket, or else the one that it is named after."""
        opener = self._openers.get(key)
        opened = (role for role in self._roles.values() if opener and role.thread is opener)
        return next(opened, self._roles.get(key[0]))

    def _has_ended(self, socket: Any) -> bool:
        """If no role is known at the far end, any role's thread may be behind it."""
        if role := self._role_at(socket.remote_key):
            return role.has_ended
        running = sum(not role.has_ended for role in self._roles.values())
        return running <= 1 and not self.is_connected(socket)


def _socket_of_channel(*, use_callbacks: bool = False, **options: Any) -> Any:
    if use_callbacks:  # The SDK would drop every message.
        raise ApplicationError("a `BroadcastChannel` does not serve `use_callbacks`")
    return ThreadSocket(**options)
