"""Puts entlink behind NetQASM's SDK, and plays each role of an application in a thread."""

import importlib
import os
import sys
from collections.abc import Callable
from pathlib import Path
from queue import SimpleQueue
from threading import Thread, current_thread
from typing import Any

from netqasm.logging.output import save_all_struct_loggers
from netqasm.runtime import settings
from netqasm.runtime.app_config import AppConfig
from netqasm.sdk.config import LogConfig
from netqasm.sdk.connection import DebugConnection

from entlink.netqasm.application import Application, ApplicationError
from entlink.netqasm.connection import NetqasmConnection, get_qubit_state
from entlink.netqasm.own_locks import watch_own_locks
from entlink.netqasm.pairs import PairSource
from entlink.netqasm.results import plain
from entlink.netqasm.sdk import mend_sdk
from entlink.netqasm.sockets import SocketHub


class RoleFailed(Exception):
    """A role raised an exception, which is this one's cause. The text is the role's name."""


def run(application: Application, source: PairSource, logs: Path) -> dict[str, Any]:
    """Each role's result. NetQASM keeps global state, so a process can run one application."""
    ended: SimpleQueue[tuple[str, Any, BaseException | None]] = SimpleQueue()

    def fail(role: str, error: BaseException) -> None:
        ended.put((role, None, error))

    def play(role: str) -> None:
        inputs = application.inputs[role]
        source.role(role).thread = current_thread()
        try:
            config = AppConfig(role, application.nodes[role], mains[role], log_config, inputs)
            result = mains[role](app_config=config, **inputs)
            for finish in [*source.role(role).unfinished]:
                finish()
            ended.put((role, plain(result), None))
        except BaseException as error:
            fail(role, error)
        source.end(source.role(role))

    _install(source, fail)
    watch_own_locks(application.folder, source.deadlocks)
    sys.dont_write_bytecode = True  # The folder may be inside an installed package.
    sys.path.insert(0, os.fspath(application.folder))
    mains = {role.name: _main_of(role.name) for role in source.roles}
    log_config = LogConfig(log_subroutines_dir=os.fspath(logs), comm_log_dir=os.fspath(logs))
    results = dict.fromkeys(mains)
    try:
        for role in mains:  # If one fails, the others may be anywhere.
            Thread(target=play, args=[role], name=role, daemon=True).start()
        for _ in mains:
            role, results[role], error = ended.get()
            if error:
                raise RoleFailed(role) from error
    finally:
        save_all_struct_loggers()
    for each in source.roles:
        each.release_left_over()
    return results


def _install(source: PairSource, fail: Callable[[str, BaseException], None]) -> None:
    """NetQASM has no hook for another back end, so this one replaces that for debugging."""
    settings.set_simulator(settings.Simulator.DEBUG)
    external: Any = importlib.import_module("netqasm.sdk.external")
    external.NetQASMConnection, external.get_qubit_state = NetqasmConnection, get_qubit_state
    DebugConnection.node_ids = {role.name: role.number for role in source.roles}
    SocketHub(source.roles, source.deadlocks).install()
    mend_sdk()
    NetqasmConnection.source, NetqasmConnection.fail = source, fail


def _main_of(role: str) -> Callable[..., Any]:
    try:
        main: Callable[..., Any] | None = getattr(
            importlib.import_module(f"app_{role}"), "main", None
        )
    except (Exception, SystemExit) as error:
        raise RoleFailed(role) from error
    if main is None:
        raise ApplicationError(f"app_{role}.py has no function `main`")
    return main
