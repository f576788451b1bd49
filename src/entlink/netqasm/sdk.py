"""Mends the calls in which NetQASM's SDK drops an argument, or does other than its manual says."""

import dataclasses
import functools
import inspect
from collections.abc import Callable
from copy import copy
from typing import Any

from netqasm.lang.ir import GenericInstr, ICmd
from netqasm.sdk import builder, connection
from netqasm.sdk.epr_socket import EPRSocket
from netqasm.sdk.futures import Future, RegFuture

from entlink.netqasm.application import ApplicationError

_HALVINGS_OF_PI = {GenericInstr.S: 1, GenericInstr.T: 2}
_REQUESTS = {"K": "keep", "M": "measure", "R": "rsp"}

Method = Callable[..., Any]


def mend_sdk() -> None:
    connection.Builder = Builder
    EPRSocket.create, EPRSocket.recv = _by_type(EPRSocket.create), _by_type(EPRSocket.recv)
    EPRSocket.create_measure = _with_one_basis(EPRSocket.create_measure)
    EPRSocket.create_rsp = _with_one_basis(EPRSocket.create_rsp)
    Future.add, RegFuture.add = _adding_registers(Future.add), _adding_registers(RegFuture.add)


class Builder(builder.Builder):
    """It turns an application's calls into instructions."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._line_tracker = self._connection._line_tracker
        self._track_lines = self._connection._track_lines
        self._in_registers: list[tuple[Any, Any]] = []

    def subrt_compile_subroutine(self, pre_subroutine: Any) -> Any:
        """The subroutine notes the outcomes in its registers, which the next will overwrite."""
        subroutine = copy(super().subrt_compile_subroutine(pre_subroutine))
        subroutine.in_registers, self._in_registers = self._in_registers, []
        return subroutine

    def sdk_epr_keep(self, role: Any, params: Any, reset_results_array: bool = False) -> Any:
        """For Ψ+ the SDK would turn qubit 0, whichever has the pair. All pairs come as Φ+."""
        turns, routine = params.expect_psi_plus, params.post_routine
        params = dataclasses.replace(params, expect_psi_plus=False)
        if turns and routine:
            params.post_routine = lambda own, qubit, pair: (qubit.X(), routine(own, qubit, pair))
        qubits, results = super().sdk_epr_keep(role, params, reset_results_array)
        self._wait_for(results.get_future_index(len(results) - 1))  # With one qubit, it does not.
        if turns and not routine:
            for qubit in qubits:
                qubit.X()
        return qubits, results

    def sdk_create_epr_keep(self, params: Any) -> Any:
        qubits, results = super().sdk_create_epr_keep(_with_tries(params))
        self._wait_for(results[-1].generation_duration)  # This fails if no try was kept.
        return qubits, results

    def sdk_recv_epr_keep(self, params: Any) -> Any:
        qubits, results = super().sdk_recv_epr_keep(_with_tries(params))
        self._wait_for(results[-1].generation_duration)
        return qubits, results

    def sdk_create_epr_rsp(self, params: Any) -> Any:
        return super().sdk_create_epr_rsp(_with_tries(params))

    def sdk_recv_epr_rsp(self, params: Any) -> Any:
        """The instruction is the same, but the SDK frees no qubit here before it tries again."""
        return self.sdk_recv_epr_keep(params)

    def _wait_for(self, future: Any) -> None:
        wait = ICmd(instruction=GenericInstr.WAIT_SINGLE, operands=[future.get_address_entry()])
        self.subrt_add_pending_command(wait)

    def _build_cmds_measure(self, qubit_id: int, future: Any, **options: Any) -> None:
        super()._build_cmds_measure(qubit_id, future, **options)
        if isinstance(future, RegFuture):
            self._in_registers.append((future, future.reg))

    def _build_cmds_single_qubit(self, instr: Any, qubit_id: int) -> None:
        """The compiler for NV centres would invert S and T."""
        if self._compiler and (halvings := _HALVINGS_OF_PI.get(instr)):
            self._build_cmds_single_qubit_rotation(GenericInstr.ROT_Z, qubit_id, 1, halvings)
        else:
            super()._build_cmds_single_qubit(instr, qubit_id)

    def _build_cmds_free_up_qubit_location(self, virtual_address: int) -> None:
        """Right after an allocation, the SDK would take the new qubit for the one to move."""
        self._build_cmds_set_register_value(self._get_qubit_register(), virtual_address)
        super()._build_cmds_free_up_qubit_location(virtual_address)

    def _build_cmds_loop(self, *, stop: Any, start: Any, step: Any, **others: Any) -> None:
        """The SDK's loop ends only if it meets `stop` exactly."""
        if all(isinstance(each, int) for each in (start, stop, step)):
            if not step:
                raise ApplicationError("a loop's `step` cannot be 0")
            start, step = int(start), int(step)
            stop = start + step * len(range(start, int(stop), step))
        super()._build_cmds_loop(stop=stop, start=start, step=step, **others)

    def _loop_get_register(self, register: Any, activate: bool = False) -> Any:
        """The SDK does not set a register aside if the application has named it."""
        found = super()._loop_get_register(register, activate)
        if activate and register is not None:
            self._mem_mgr.add_active_register(found)
        return found

    def _get_condition_operand(self, value: Any) -> Any:
        """An earlier subroutine's outcome is no longer in its register."""
        is_outcome = isinstance(value, RegFuture) and value.reg.name.name == "M"
        if is_outcome and value._value is not None:
            value = value._value
        return super()._get_condition_operand(value)

    def _loop_until_get_break_commands(self, context: Any, exit_label: str) -> Any:
        """The SDK tests "at most" as "less than"."""
        commands = super()._loop_until_get_break_commands(context, exit_label)
        commands[-1].operands[1] += 1
        return commands


def _with_tries(params: Any) -> Any:
    if params.min_fidelity_all_at_end is not None and params.max_tries is None:
        raise ApplicationError("`min_fidelity_all_at_end` needs a call that is given `max_tries`")
    return params


def _adding_registers(method: Method) -> Method:
    """The SDK would add a future in a register as the constant 0."""

    @functools.wraps(method)
    def add(self: Any, other: Any, mod: int | None = None) -> None:
        if isinstance(other, RegFuture):
            other = other.reg if other._value is None else other._value
        method(self, other, mod)

    return add


def _given(method: Method, *arguments: Any, **options: Any) -> dict[str, Any]:
    """The arguments that differ from their defaults."""
    signature = inspect.signature(method)
    bound = signature.bind(*arguments, **options).arguments
    return {name: v for name, v in bound.items() if v != signature.parameters[name].default}


def _by_type(method: Method) -> Method:
    """The deprecated `create` and `recv` pass every argument on, or refuse it."""

    @functools.wraps(method)
    def call(*arguments: Any, **options: Any) -> Any:
        given = _given(method, *arguments, **options)
        kind = given.pop("tp").name if "tp" in given else "K"
        serve = getattr(EPRSocket, f"{method.__name__}_{_REQUESTS[kind]}")
        if unused := given.keys() - inspect.signature(serve).parameters:
            raise ApplicationError(f"`{min(unused)}` means nothing in a request of type {kind}")
        return serve(**given)

    return call


def _with_one_basis(method: Method) -> Method:
    @functools.wraps(method)
    def call(*arguments: Any, **options: Any) -> Any:
        given = _given(method, *arguments, **options)
        for end in "local", "remote":
            if {f"basis_{end}", f"rotations_{end}"} <= given.keys():
                raise ApplicationError(f"give `basis_{end}` or `rotations_{end}`, but not both")
        return method(**given)

    return call
