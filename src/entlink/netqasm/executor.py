"""NetQASM's interpreter, with its quantum instructions run on a node's processor."""

import math
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from copy import copy
from typing import Any

from netqasm.backend import executor, network_stack
from netqasm.lang.encoding import RegisterName
from netqasm.lang.operand import Immediate
from netqasm.qlink_compat import LinkLayerOKTypeK
from netqasm.sdk.futures import RegFuture
from netqasm.sdk.shared_memory import SharedMemoryManager

import entlink
from entlink.client.qlink_bases import BasisChoice
from entlink.model.physics import Z
from entlink.model.processor import MAX_OPERATIONS
from entlink.netqasm.application import ApplicationError
from entlink.netqasm.futures import Hook, require_one_value
from entlink.netqasm.pairs import ROTATION_AXES, PairSource
from entlink.netqasm.roles import Arrival, NetqasmRole

_MEASUREMENTS = dict(
    zip(("meas_basis", "meas_basis_yzy", "meas_basis_zxz"), ROTATION_AXES, strict=True)
)
_MOST_OPERATIONS_OF_AN_INSTRUCTION = 4
_UNSERVED_FIELDS = "minimum_fidelity", "priority", "atomic", "consecutive", "probability_dist"
"""Only a subroutine that was written by hand can set these."""


class _Sockets(network_stack.BaseNetworkStack):
    """The executor makes each pair as it waits for it, so a request needs no work here."""

    def get_purpose_id(self, remote_node_id: int, epr_socket_id: int) -> int:
        return epr_socket_id

    def setup_epr_socket(self, **_: Any) -> None:
        pass

    def put(self, request: Any) -> None:
        for field, value in request._asdict().items():
            if value and field.startswith(_UNSERVED_FIELDS):
                raise ApplicationError(f"the field `{field}` of `create_epr` is not served")


class Executor(executor.Executor):
    """It collects gates in one program, which runs when a result or a pair is needed."""

    def __init__(self, name: str, source: PairSource, role: NetqasmRole, **options: Any) -> None:
        super().__init__(name, **options)
        self.network_stack = _Sockets()
        self.retry_limits: dict[int, int] = {}
        """Each request's `min_fidelity_all_at_end`, by the address of its results."""
        self._source, self._role = source, role
        self._qubits: dict[int, entlink.Qubit] = {}  # by NetQASM's physical address
        self._open = ExitStack()
        self._collected: entlink.Program | None = None
        self._calls = 0
        self._instruction_handlers |= dict.fromkeys(_MEASUREMENTS, self._measure_after_turns)
        self._instruction_handlers["breakpoint"] = self._refuse_breakpoint
        self._basis = Z

    @property
    def node_id(self) -> int:
        return self._role.number

    def share_outcomes(self, app_id: int) -> None:
        """The application reads the M registers as it does arrays, and has any number of them."""
        outcomes = self._registers[app_id][RegisterName.M]
        outcomes._size = sys.maxsize
        self._shared_memories[app_id]._registers[RegisterName.M] = outcomes

    def holds(self, app_id: int, address: int) -> bool:
        return self._qubit_unit_modules[app_id][address] is not None

    def run_collected(self) -> None:
        self._collected, self._calls = None, 0
        self._open.close()

    def state_of(self, app_id: int, addresses: list[int], whole: bool) -> list[list[complex]]:
        qubits = [self._qubit_at(self._get_position(address=at, app_id=app_id)) for at in addresses]
        state = self._program().state(*qubits, whole=whole)
        self.run_collected()
        return state

    def _program(self) -> entlink.Program:
        if self._calls >= MAX_OPERATIONS // _MOST_OPERATIONS_OF_AN_INSTRUCTION:
            self.run_collected()
        self._calls += 1
        if self._collected is None:
            self._collected = self._open.enter_context(self._role.client.program())
        return self._collected

    def _qubit_at(self, position: int) -> entlink.Qubit:
        if position not in self._qubits:
            self._qubits[position] = self._program().new()
        return self._qubits[position]

    def _qubit(self, subroutine_id: int, address: int) -> entlink.Qubit:
        return self._qubit_at(self._get_position(subroutine_id, address))

    # The rest overrides NetQASM's hooks.

    def _execute_command(self, subroutine_id: int, command: Any) -> Any:
        """A future that stands for a number is read as its instruction runs."""
        for field, operand in vars(command).items():
            if isinstance(operand, Immediate) and type(operand.value) is not int:
                if isinstance(operand.value, Hook):
                    operand.value.run()
                elif isinstance(operand.value, RegFuture):
                    require_one_value(operand.value)
                setattr(command := copy(command), field, Immediate(int(operand.value)))
        return super()._execute_command(subroutine_id, command)

    def _do_single_qubit_instr(self, instr: Any, subroutine_id: int, address: int) -> None:
        if instr.mnemonic == "init":
            self._clear_phys_qubit_in_memory(self._get_position(subroutine_id, address))
        qubit, program = self._qubit(subroutine_id, address), self._program()
        if instr.mnemonic == "k":  # (Y + Z) / √2
            program.rotate(qubit, "z", -math.pi / 2)
            program.h(qubit)
            program.s(qubit)
        elif instr.mnemonic != "init":
            getattr(program, instr.mnemonic)(qubit)

    def _do_single_qubit_rotation(
        self, instr: Any, subroutine_id: int, address: int, angle: float
    ) -> None:
        qubit = self._qubit(subroutine_id, address)
        self._program().rotate(qubit, instr.mnemonic.removeprefix("rot_"), angle)

    def _do_two_qubit_instr(self, instr: Any, subroutine_id: int, *addresses: int) -> None:
        first, second = (self._qubit(subroutine_id, address) for address in addresses)
        if instr.mnemonic == "cnot":
            self._program().cnot(first, second)
        elif instr.mnemonic == "cphase":
            self._program().cz(first, second)
        else:  # `mov` and `swp` only exchange names.
            positions = self._get_positions(subroutine_id, addresses)
            self._qubits.update(zip(positions, (second, first), strict=True))

    def _do_controlled_qubit_rotation(
        self, instr: Any, subroutine_id: int, *addresses: int, angle: float
    ) -> None:
        """The target turns by the angle if the control is 0, and the other way if it is 1."""
        control, target = (self._qubit(subroutine_id, address) for address in addresses)
        program = self._program()
        program.cz(control, target)
        program.rotate(target, instr.mnemonic.removeprefix("crot_"), angle)
        program.cz(control, target)

    def _refuse_breakpoint(self, *_: Any) -> None:
        raise ApplicationError("`insert_breakpoint` is not served: use `get_qubit_state`")

    def _do_meas(self, subroutine_id: int, q_address: int) -> int | None:
        qubit = self._qubit(subroutine_id, q_address)
        bits = self._program().measure(qubit, basis=self._basis, keep=True)
        self.run_collected()
        return bits[0]

    def _measure_after_turns(self, subroutine_id: int, instr: Any) -> Iterator[None]:
        """The turns only name a basis, in which the qubit is then left."""
        steps = instr.imm0, instr.imm1, instr.imm2
        angles = tuple(each.value * math.pi / 2**instr.imm3.value for each in steps)
        self._basis = BasisChoice(angles=angles, axes=_MEASUREMENTS[instr.mnemonic]).bases()["Z"]
        yield from self._instr_meas(subroutine_id, instr)
        self._basis = Z

    def _clear_phys_qubit_in_memory(self, physical_address: int) -> None:
        if qubit := self._qubits.pop(physical_address, None):
            self._program().release(qubit)

    def _clear_qubits(self, app_id: int) -> Iterator[None]:
        self._role.left_over += self._qubits.values()
        self._qubits = {}
        yield from super()._clear_qubits(app_id)

    def _clear_shared_memory(self, app_id: int) -> None:
        """A role can then open another connection."""
        super()._clear_shared_memory(app_id)
        SharedMemoryManager._MEMORIES.pop((self._name, app_id))

    def _do_create_epr(self, **request: int) -> None:
        self._clear_results(request)
        super()._do_create_epr(**request)

    def _do_recv_epr(self, **request: int) -> None:
        self._clear_results(request)
        super()._do_recv_epr(**request)

    def _clear_results(self, request: dict[str, int]) -> None:
        """A request that runs again must not find the results of its last run."""
        arrays = self._app_arrays[self._get_app_id(request["subroutine_id"])]
        results = arrays._get_array(request["ent_results_array_address"])
        results[:] = [None] * len(results)

    def _clear_subroutine(self, subroutine_id: int) -> None:
        """Pairs that it has not waited for have nowhere to go later."""
        while self._has_requests():
            self._do_wait()
        super()._clear_subroutine(subroutine_id)

    def _has_requests(self) -> bool:
        return any((*self._epr_create_requests.values(), *self._epr_recv_requests.values()))

    def _do_wait(self) -> None:
        waiting = len(self._pending_epr_responses)
        self._handle_pending_epr_responses()
        if len(self._pending_epr_responses) < waiting:
            return
        self.run_collected()
        # A pair that waits for its address to be freed holds back those behind it.
        blocked = {(each.remote_node_id, each.purpose_id) for each in self._pending_epr_responses}
        creating, receiving = (
            {key: queue[0] for key, queue in requests.items() if queue and key not in blocked}
            for requests in (self._epr_create_requests, self._epr_recv_requests)
        )
        if not self._has_requests():
            raise ApplicationError(
                "it waits for a pair that it has not requested, or that has missed its "
                "`min_fidelity_all_at_end` in all of its `max_tries`"
            )
        if not (creating or receiving):
            raise ApplicationError(
                "it waits for a pair that has no free qubit: where pairs come to one address, "
                "the `post_routine` or EPR context must measure or free each"
            )
        requests = [
            each.request._replace(minimum_fidelity=self._retry_limit(each))
            for each in creating.values()
        ]
        arrival = self._source.next_arrival(self._role, receiving, requests)
        if (response := arrival.response).directionality_flag:
            self._check_match(arrival, receiving[response.remote_node_id, response.purpose_id])
        if arrival.qubit:
            self._qubits[arrival.response.logical_qubit_id] = arrival.qubit
        self._handle_epr_response(arrival.response)

    def _store_ent_info(self, epr_cmd_data: Any, response: Any, pair_index: int) -> None:
        """An application knows its qubits only by their virtual addresses."""
        if isinstance(response, LinkLayerOKTypeK):
            app_id = self._get_app_id(epr_cmd_data.subroutine_id)
            address = self._get_virtual_address_from_epr_data(epr_cmd_data, pair_index, app_id)
            response = response._replace(logical_qubit_id=address)
        super()._store_ent_info(epr_cmd_data, response, pair_index)

    def _retry_limit(self, asked: Any) -> int | None:
        return self.retry_limits.get(asked.ent_results_array_address)

    def _check_match(self, arrival: Arrival, asked: Any) -> None:
        """Each end decides alone whether to try again, so both need the same terms."""
        far, created = self._source.roles[arrival.response.remote_node_id], arrival.request
        if (asked.q_array_address is None) != (arrival.qubit is None):
            use = "keep" if arrival.qubit else "measure"
            raise ApplicationError(f"{far.name} has created a pair for it to {use}")
        own, theirs = self._retry_limit(asked), created.minimum_fidelity
        if own != theirs or (own is not None and asked.tot_pairs != created.number):
            raise ApplicationError(
                f"both ends need the same `min_fidelity_all_at_end` and `number`, but it gives "
                f"{own} and {asked.tot_pairs}, and {far.name} gives {theirs} and {created.number}"
            )

    def _wait_to_handle_epr_responses(self) -> None:
        """`_do_wait` tries them again."""

    def _handle_command_exception(self, exc: Exception, *_: Any) -> None:
        raise exc
