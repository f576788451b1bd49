"""Puts entlink behind NetQASM's SDK, and plays each role of an application in a thread."""

import importlib
import math
import os
import sys
from collections import deque
from collections.abc import Callable
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from typing import Any, ClassVar

import numpy
from netqasm.backend import messages, qnodeos
from netqasm.logging.output import save_all_struct_loggers
from netqasm.runtime import settings
from netqasm.runtime.app_config import AppConfig
from netqasm.sdk import connection
from netqasm.sdk.classical_communication.thread_socket.socket_hub import _SocketHub
from netqasm.sdk.config import LogConfig

import entlink
from entlink.netqasm.application import Application, ApplicationError
from entlink.netqasm.executor import Executor
from entlink.netqasm.pairs import EprSocket, PairSource

POLL_S = 0.001
"""NetQASM's classical sockets poll. At their own 0.1 s, qubits would decay between messages."""


class RoleFailed(Exception):
    """A role raised an exception, which is this one's cause. The text is the role's name."""


class _Controller(qnodeos.QNodeController):
    @classmethod
    def _get_executor_class(cls, flavour: Any = None) -> type[Executor]:
        return Executor


class NetqasmConnection(connection.BaseNetQASMConnection):
    """What applications import as `NetQASMConnection`."""

    source: ClassVar[PairSource]

    def __init__(self, app_name: str, *arguments: Any, **options: Any) -> None:
        self._role = self.source.role(app_name)
        self._role.release_left_over()
        self._controller = _Controller(app_name, source=self.source, role=self._role)
        self.executor: Executor = self._controller._executor
        for address in ("addr", "port", "dev"):  # These name another back end's hardware.
            options.pop(address, None)
        super().__init__(app_name, *arguments, **options)

    def _get_network_info(self) -> Any:
        return connection.DebugNetworkInfo

    def _setup_epr_socket(
        self, epr_socket_id: int, remote_node_id: int, remote_epr_socket_id: int, min_fidelity: int
    ) -> None:
        """The SDK's default minimum is 100%, which stands for none."""
        minimum = min_fidelity / 100 if min_fidelity < 100 else None
        self._role.sockets[remote_node_id, epr_socket_id] = EprSocket(remote_epr_socket_id, minimum)

    def _commit_serialized_message(
        self, raw_msg: bytes, block: bool = True, callback: Callable[[], None] | None = None
    ) -> None:
        deque(self._controller.handle_netqasm_message(0, messages.deserialize_host_msg(raw_msg)), 0)
        self.executor.run_collected()
        if callback:
            callback()


def get_qubit_state(qubit: Any, reduced_dm: bool = True) -> Any:
    """None where the operator does not show states, as on hardware."""
    NetqasmConnection.flush(qubit._conn)  # The state follows the gates that have been named.
    try:
        state = qubit._conn.executor.state_of(
            qubit._conn.app_id, int(qubit.qubit_id), not reduced_dm
        )
    except entlink.Denied:
        return None
    return numpy.array(state)


def run(
    application: Application, clients: dict[str, entlink.Client], logs: Path, timeout_s: float
) -> dict[str, Any]:
    """Each role's result. NetQASM keeps global state, so a process can run one application."""
    _install(source := PairSource(clients, timeout_s))
    sys.dont_write_bytecode = True  # The folder may be inside an installed package.
    sys.path.insert(0, os.fspath(application.folder))
    mains = {role: _main_of(role) for role in clients}
    log_config = LogConfig(log_subroutines_dir=os.fspath(logs), comm_log_dir=os.fspath(logs))
    ended: SimpleQueue[tuple[str, Any, BaseException | None]] = SimpleQueue()

    def play(role: str) -> None:
        inputs = application.inputs[role]
        try:
            config = AppConfig(role, role, mains[role], log_config, inputs)
            ended.put((role, _plain(mains[role](app_config=config, **inputs)), None))
        except BaseException as error:
            ended.put((role, None, error))

    for role in clients:  # If one fails, the others may wait for it for ever.
        Thread(target=play, args=[role], name=role, daemon=True).start()
    results = dict.fromkeys(clients)
    for _ in clients:
        role, results[role], error = ended.get()
        if error:
            raise RoleFailed(role) from error
    for each in source.roles:
        each.release_left_over()
    save_all_struct_loggers()
    return results


def _install(source: PairSource) -> None:
    """NetQASM has no hook for another back end, so this one replaces that for debugging."""
    settings.set_simulator(settings.Simulator.DEBUG)
    external: Any = importlib.import_module("netqasm.sdk.external")
    external.NetQASMConnection, external.get_qubit_state = NetqasmConnection, get_qubit_state
    connection.DebugConnection.node_ids = {role.name: role.number for role in source.roles}
    _SocketHub._CONNECT_SLEEP_TIME = _SocketHub._RECV_SLEEP_TIME = POLL_S
    NetqasmConnection.source = source


def _main_of(role: str) -> Callable[..., Any]:
    try:
        main: Callable[..., Any] | None = getattr(
            importlib.import_module(f"app_{role}"), "main", None
        )
    except Exception as error:
        raise RoleFailed(role) from error
    if main is None:
        raise ApplicationError(f"app_{role}.py has no function `main`")
    return main


def _plain(value: Any) -> Any:
    """For JSON. A complex number becomes its two parts, and a future its value."""
    if isinstance(value, numpy.ndarray | numpy.generic):
        return _plain(value.tolist())
    if isinstance(value, dict):
        return {str(key): _plain(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(each) for each in value]
    if isinstance(value, complex):
        return _plain([value.real, value.imag])
    if isinstance(value, float) and not math.isfinite(value):
        return str(value)  # JSON has no such numbers.
    if value is None or isinstance(value, bool | float | str):
        return value
    return int(value) if isinstance(value, int) else str(value)
