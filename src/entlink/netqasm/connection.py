"""A role's connection to its node, which runs the role's subroutines in order."""

from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from queue import Queue
from threading import Thread, current_thread
from typing import Any, ClassVar

import numpy
from netqasm.backend import messages, qnodeos
from netqasm.lang.instr.flavour import NVFlavour, VanillaFlavour
from netqasm.sdk import connection

import entlink
from entlink.netqasm.application import ApplicationError
from entlink.netqasm.executor import Executor
from entlink.netqasm.pairs import PairSource
from entlink.netqasm.roles import EprSocket

MAX_POSTED = 1024
"""A flush that is not to block does so while this many subroutines wait."""
_FLAVOURS = VanillaFlavour(), NVFlavour()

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
        """The command places the roles, whatever `node_name` says."""
        self._role = self.source.role(app_name)
        self._role.release_left_over()
        self._controller = _Controller(app_name, source=self.source, role=self._role)
        self.executor: Executor = self._controller._executor
        self._posted: Queue[Callback | None] = Queue(MAX_POSTED)
        self._worker: Thread | None = None
        for address in ("addr", "port", "dev"):  # These name another back end's hardware.
            options.pop(address, None)
        super().__init__(app_name, None, *arguments, **options)

    def commit_subroutine(
        self, subroutine: Any, block: bool = True, callback: Callback | None = None
    ) -> None:
        message = bytes(messages.SubroutineMessage(subroutine=subroutine))
        run = partial(self._run, message, _flavour_of(subroutine), callback)
        if block:
            self.block()
            run()
            return
        if self._worker is None:
            self._worker = Thread(target=self._run_posted, daemon=True)
            self._worker.start()
            self._role.unfinished.add(self.block)
        self._posted.put(run)

    def flush(self, block: bool = True, callback: Callback | None = None) -> None:
        super().flush(block, callback)
        if block:
            self.block()

    def block(self) -> None:
        """Wait for the subroutines that were flushed without blocking."""
        if (worker := self._worker) is current_thread():
            if not self._posted.empty():
                raise ApplicationError(
                    "a callback cannot wait for later subroutines: flush with `block=False` in it"
                )
        elif worker:
            self._posted.join()
            self._posted.put(None)
            worker.join()
            self._worker = None
            self._role.unfinished.discard(self.block)

    def _run_posted(self) -> None:
        try:
            while run := self._posted.get():
                run()
                self._posted.task_done()
            self._posted.task_done()
        except BaseException as error:
            NetqasmConnection.fail(self._role.name, error)

    def _run(self, message: bytes, flavour: Any, callback: Callback | None) -> None:
        self._controller.flavour = flavour
        deque(self._controller.handle_netqasm_message(0, messages.deserialize_host_msg(message)), 0)
        self.executor.run_collected()
        if callback:
            callback()

    def _get_network_info(self) -> Any:
        return connection.DebugNetworkInfo

    def _init_new_app(self, max_qubits: int) -> None:
        self.source.reserve(self._role, max_qubits)
        super()._init_new_app(max_qubits)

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
        self._run(raw_msg, None, callback)


def get_qubit_state(qubit: Any, reduced_dm: bool = True) -> Any:
    """Of one qubit or of several. None where the operator does not show states, as on hardware."""
    qubits = [*qubit] if isinstance(qubit, Iterable) else [qubit]
    if len(owners := {each._conn for each in qubits}) != 1:
        raise ApplicationError("`get_qubit_state` needs one or more qubits of one connection")
    (owner,) = owners
    NetqasmConnection.flush(owner)  # The state follows the gates that have been named.
    addresses = [int(each.qubit_id) for each in qubits]
    try:
        return numpy.array(owner.executor.state_of(owner.app_id, addresses, not reduced_dm))
    except entlink.Denied:
        return None


def _flavour_of(subroutine: Any) -> Any:
    """Flavours give the same numbers to different gates, so its bytes alone do not tell."""
    kinds: set[Any] = {*map(type, subroutine.instructions)}
    for flavour in _FLAVOURS:
        if kinds.issubset(flavour.id_map.values()):
            return flavour
    names = sorted(kind.mnemonic for kind in kinds.difference(_FLAVOURS[0].id_map.values()))
    raise ApplicationError(f"{names} are not all of NetQASM's vanilla flavour, or of that for NV")
