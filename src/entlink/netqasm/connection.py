"""A role's connection to its node, which runs the role's subroutines in order."""

from collections import deque
from collections.abc import Callable, Iterable
from copy import copy
from functools import partial
from queue import Queue
from threading import Thread, current_thread
from typing import Any, ClassVar

import numpy
from netqasm.backend import messages, qnodeos
from netqasm.lang.instr.flavour import NVFlavour, VanillaFlavour
from netqasm.lang.operand import Template
from netqasm.sdk import connection

import entlink
from entlink.netqasm.application import ApplicationError
from entlink.netqasm.executor import Executor
from entlink.netqasm.pairs import PairSource
from entlink.netqasm.roles import EprSocket
from entlink.netqasm.sdk import ensure_own_address

MAX_POSTED = 1024
"""A flush that is not to block does so while this many subroutines wait."""
_SERVED = {*VanillaFlavour().name_map.values(), *NVFlavour().name_map.values()}

Callback = Callable[[], object]


class _Controller(qnodeos.QNodeController):
    @classmethod
    def _get_executor_class(cls, flavour: Any = None) -> type[Executor]:
        return Executor


class NetqasmConnection(connection.BaseNetQASMConnection):
    """What applications import as `NetQASMConnection`."""

    source: ClassVar[PairSource]
    fail: ClassVar[Callable[[str, BaseException], None]]
    """This ends the run, since a role may never look at a subroutine that it has posted."""

    def __init__(
        self, app_name: str, node_name: str | None = None, *arguments: Any, **options: Any
    ) -> None:
        self._role = self.source.role(app_name)
        if node_name not in (None, app_name, self._role.node):
            raise ApplicationError(
                f"its `node_name` is {node_name}, but it runs at {self._role.node}: "
                "place it with roles.yaml or --node"
            )
        self._role.release_left_over()
        self._controller = _Controller(app_name, source=self.source, role=self._role)
        self.executor: Executor = self._controller._executor
        self._posted: Queue[tuple[Callback, Callback | None] | None] = Queue(MAX_POSTED)
        self._worker: Thread | None = None
        self._is_broken_off = False
        self._callbacks: deque[Callback] = deque()
        """Their subroutines have run. Each is called once the one before it has returned."""
        self._declares_qubits = "max_qubits" in options or len(arguments) > 1
        for address in ("addr", "port", "dev"):  # These name another back end's hardware.
            options.pop(address, None)
        super().__init__(app_name, None, *arguments, **options)

    def commit_subroutine(
        self, subroutine: Any, block: bool = True, callback: Callback | None = None
    ) -> None:
        run = partial(self._run, _as_it_stands(subroutine))
        if block:
            self.block()
            run()
            if callback:
                callback()
            return
        if self._worker is None:
            self._worker = Thread(target=self._run_posted, daemon=True)
            self._worker.start()
            self._role.unfinished.add(self.block)
        if self._worker is current_thread() and self._posted.full():
            self.block()  # No other thread would make room.
        with self.source.deadlocks.waiting(partial(self._posted.full)):
            self._posted.put((run, callback))

    def flush(self, block: bool = True, callback: Callback | None = None) -> None:
        super().flush(block, callback)
        if block:
            self.block()

    def close(
        self, clear_app: bool = True, stop_backend: bool = False, exception: bool = False
    ) -> None:
        """It closes even if its last subroutine fails."""
        try:
            if not exception:
                self.flush()
        finally:
            super().close(clear_app, stop_backend, exception=True)

    def block(self) -> None:
        """Wait for the subroutines that were flushed without blocking."""
        if (worker := self._worker) is current_thread():
            for _ in range(self._posted.qsize()):
                self._run_next()
                self._posted.task_done()
        elif worker:
            with self.source.deadlocks.waiting(lambda: self._posted.unfinished_tasks):
                self._posted.join()
            self._posted.put(None)
            worker.join()
            self._worker = None
            self._role.unfinished.discard(self.block)

    def _run_posted(self) -> None:
        try:
            while self._run_next():
                while self._callbacks:
                    self._callbacks.popleft()()
                self._posted.task_done()
            self._posted.task_done()
        except BaseException as error:
            NetqasmConnection.fail(self._role.name, error)

    def _run_next(self) -> bool:
        """Returns False if the worker is to end."""
        with self.source.deadlocks.waiting(lambda: not self._posted.unfinished_tasks):
            posted = self._posted.get()
        if posted:
            run, callback = posted
            run()
            if callback:
                self._callbacks.append(callback)
        return bool(posted)

    def _run(self, subroutine: Any) -> None:
        if self._is_broken_off:
            raise ApplicationError("an earlier subroutine has failed, so no other can follow it")
        self._is_broken_off = True
        self.executor.consume_execute_subroutine(subroutine)
        self.executor.run_collected()
        self._is_broken_off = False

    def _get_network_info(self) -> Any:
        return connection.DebugNetworkInfo

    def _init_new_app(self, max_qubits: int) -> None:
        self.source.reserve(self._role, max_qubits, is_declared=self._declares_qubits)
        super()._init_new_app(max_qubits)
        self.executor.share_outcomes(self.app_id)

    def _setup_epr_socket(
        self, epr_socket_id: int, remote_node_id: int, remote_epr_socket_id: int, min_fidelity: int
    ) -> None:
        """The SDK's default minimum is 100%, which stands for none."""
        minimum = min_fidelity / 100 if min_fidelity < 100 else None
        self._role.sockets[remote_node_id, epr_socket_id] = EprSocket(remote_epr_socket_id, minimum)

    def _commit_serialized_message(
        self, raw_msg: bytes, block: bool = True, callback: Callback | None = None
    ) -> None:
        """Only the messages that open and close the connection come here."""
        self.block()
        deque(self._controller.handle_netqasm_message(0, messages.deserialize_host_msg(raw_msg)), 0)
        self.executor.run_collected()


def get_qubit_state(qubit: Any, reduced_dm: bool = True) -> Any:
    """Of one qubit or of several. None where the operator does not show states, as on hardware."""
    qubits = [*qubit] if isinstance(qubit, Iterable) else [qubit]
    if len(owners := {each._conn for each in qubits}) != 1:
        raise ApplicationError("`get_qubit_state` needs one or more qubits of one connection")
    (owner,) = owners
    for each in qubits:
        ensure_own_address(each)
    NetqasmConnection.flush(owner)  # The state follows the gates that have been named.
    addresses = [int(each.qubit_id) for each in qubits]
    try:
        return numpy.array(owner.executor.state_of(owner.app_id, addresses, not reduced_dm))
    except entlink.Denied:
        return None


def _as_it_stands(subroutine: Any) -> Any:
    """A copy to run. Its bytes would cut large numbers short, and have 0 for each future."""
    if unserved := {*map(type, subroutine.instructions)} - _SERVED:
        names = sorted(kind.mnemonic for kind in unserved)  # type: ignore[attr-defined]
        raise ApplicationError(f"{names} are not of NetQASM's vanilla flavour, or of that for NV")
    subroutine = copy(subroutine)
    subroutine.instructions = [*map(copy, subroutine.instructions)]
    for instruction in subroutine.instructions:
        for operand in vars(instruction).values():
            if isinstance(operand, Template):
                raise ApplicationError(f"`instantiate` has given `{operand.name}` no value")
    return subroutine
