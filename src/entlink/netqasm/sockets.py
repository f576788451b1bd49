"""NetQASM's classical sockets, on which no role waits for ever for one that has ended."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from netqasm.sdk.classical_communication.thread_socket.socket_hub import _SocketHub

from entlink.netqasm.application import ApplicationError
from entlink.netqasm.roles import NetqasmRole

_LOOK_EVERY_S = 0.1


class SocketHub(_SocketHub):
    _CONNECT_SLEEP_TIME = _RECV_SLEEP_TIME = 0.001
    """The sockets poll. At their own 0.1 s, qubits would decay between messages."""

    def __init__(self, roles: list[NetqasmRole]) -> None:
        super().__init__()
        self._roles = {role.name: role for role in roles}

    def recv(self, socket: Any, block: bool = True, timeout: float | None = None) -> Any:
        return self._wait(partial(super().recv, socket, block), socket, timeout)

    def _wait_for_remote(self, socket: Any, timeout: float | None = None) -> None:
        self._wait(partial(super()._wait_for_remote, socket), socket, timeout)

    def _wait(self, within: Callable[[float], Any], socket: Any, timeout: float | None) -> Any:
        if timeout is not None:
            return within(timeout)
        far = socket.remote_app_name
        while True:
            had_ended = self._has_ended(socket)
            with suppress(TimeoutError):
                return within(_LOOK_EVERY_S)
            if had_ended:
                raise ApplicationError(f"it waits on a socket for {far}, which has ended")

    def _has_ended(self, socket: Any) -> bool:
        """A socket's name need not be a role's, and any role's thread may then be behind it."""
        if role := self._roles.get(socket.remote_app_name):
            return role.has_ended
        running = sum(not role.has_ended for role in self._roles.values())
        return running <= 1 and not self.is_connected(socket)
