"""NetQASM's classical sockets, on which no role waits for ever for one that has ended."""

import math
import time
from collections.abc import Callable, Collection
from contextlib import nullcontext
from threading import Thread, current_thread
from typing import Any

from netqasm.sdk.classical_communication import ThreadBroadcastChannel, ThreadSocket
from netqasm.sdk.classical_communication.thread_socket.socket_hub import _SocketHub

from entlink.netqasm.application import ApplicationError
from entlink.netqasm.deadlocks import DEADLOCK_AFTER_S, Deadlocks
from entlink.netqasm.roles import NetqasmRole

_LOOK_EVERY_S = 0.001
"""At the SDK's own 0.1 s, qubits would decay between messages."""
_OPEN_WITHIN_S = 0.1
"""A role's own thread has so long to open a socket whose name is no role's."""


class _FutileWait(ApplicationError, TimeoutError):
    """A wait could only end in its timeout."""


class SocketHub(_SocketHub):
    def __init__(self, roles: list[NetqasmRole], deadlocks: Deadlocks) -> None:
        super().__init__()
        self._roles = {role.name: role for role in roles}
        self._openers: dict[tuple[str, str, int], Thread] = {}
        self._deadlocks = deadlocks

    def install(self) -> None:
        self._deadlocks.watch_joins()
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
        self._wait(
            lambda _: not self.is_connected(socket) or self._has_ended(socket), [socket], None
        )

    def _wait(
        self, is_ready: Callable[[Any], bool], sockets: Collection[Any], timeout: float | None
    ) -> None:
        """Returns once any of the sockets is ready."""

        def awaited() -> list[NetqasmRole]:
            if any(map(is_ready, sockets)):
                return []
            far = [self._role_at(each.remote_key) for each in sockets]
            return [role for role in self._roles.values() if role in far or None in far]

        def is_stuck() -> bool:
            return bool(awaited()) and not all(map(self._has_ended, sockets))

        began, role = time.monotonic(), next((self._role_at(s.key) for s in sockets), None)
        names = " or ".join(each.remote_app_name for each in sockets)
        with (
            role.waiting_for(awaited, gives_up=timeout is not None) if role else nullcontext(),
            self._deadlocks.waiting(is_stuck) if timeout is None else nullcontext(),
        ):
            while True:
                had_ended, waited_s = all(map(self._has_ended, sockets)), time.monotonic() - began
                if any(map(is_ready, sockets)):
                    return
                if waited_s > (math.inf if timeout is None else timeout):
                    raise TimeoutError(f"it waited {timeout} s on a socket for {names}")
                if had_ended and timeout is None and waited_s > _OPEN_WITHIN_S:
                    raise ApplicationError(f"it waits on a socket for {names}, which has ended")
                if waited_s > DEADLOCK_AFTER_S:
                    if timeout is None and self._deadlocks.are_all_stuck(is_stuck):
                        raise ApplicationError(
                            f"it waits on a socket for {names}, and all others wait"
                        )
                    if had_ended and self._deadlocks.are_all_stuck(awaited):
                        raise _FutileWait(f"it waits on a socket for {names}, which has ended")
                time.sleep(_LOOK_EVERY_S)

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
