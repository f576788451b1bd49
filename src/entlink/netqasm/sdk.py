"""Mends the calls in which NetQASM's SDK drops an argument, or does other than its manual says."""

import dataclasses
import functools
import inspect
import itertools
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

from netqasm.lang.encoding import REG_INDEX_BITS, RegisterName
from netqasm.lang.ir import BranchLabel, GenericInstr, ICmd
from netqasm.lang.operand import ArrayEntry, Label, Register
from netqasm.lang.subroutine import Subroutine
from netqasm.qlink_compat import EPRRole
from netqasm.sdk import Qubit, builder, connection
from netqasm.sdk.build_epr import deserialize_epr_keep_results
from netqasm.sdk.build_types import NVHardwareConfig
from netqasm.sdk.constraint import ValueAtMostConstraint
from netqasm.sdk.epr_socket import EPRSocket
from netqasm.sdk.futures import Future, RegFuture

from entlink.netqasm.application import ApplicationError
from entlink.netqasm.futures import (
    Hook,
    Method,
    Probe,
    check_of,
    fixed_for,
    mend_futures,
    renewal_of,
    resolved,
)

_HALVINGS_OF_PI = {GenericInstr.S: 1, GenericInstr.T: 2}
_USUAL_REGISTERS = 2**REG_INDEX_BITS
_GATES = *"XYZHKST", "rot_X", "rot_Y", "rot_Z", "cnot", "cphase", "swap", "reset", "free"
_REQUESTS = {"K": "keep", "M": "measure", "R": "rsp"}


def mend_sdk() -> None:
    connection.Builder = Builder
    EPRSocket.create, EPRSocket.recv = _by_type(EPRSocket.create), _by_type(EPRSocket.recv)
    EPRSocket.create_measure = _with_one_basis(EPRSocket.create_measure)
    EPRSocket.create_rsp = _with_one_basis(EPRSocket.create_rsp)
    Subroutine.instantiate = _keeping_templates(Subroutine.instantiate)
    for name in _GATES:
        setattr(Qubit, name, _on_own_qubits(getattr(Qubit, name)))
    mend_futures()


def ensure_own_address(qubit: Any) -> None:
    """A qubit that a branch may have spared can be used until another gets its address."""
    if not qubit.active:
        taken = (each.qubit_id for each in qubit.builder._mem_mgr.get_active_qubits())
        if type(qubit.qubit_id) is int and qubit.qubit_id in (
            at for at in taken if type(at) is int
        ):
            qubit.assert_active()


class Builder(builder.Builder):
    """It turns an application's calls into instructions."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._line_tracker = self._connection._line_tracker
        self._track_lines = self._connection._track_lines
        self._counts_down = False
        self._own_registers = (
            Register(RegisterName.M, index) for index in itertools.count(_USUAL_REGISTERS)
        )
        """Each is one future's for good. Every subroutine may overwrite the usual registers."""
        self._unused, self._addend = itertools.islice(self._own_registers, 2)
        self._context_qubits: dict[Register, list[Any]] = {}  # by an open EPR context's register
        self._first = BranchLabel("FIRST")
        """It heads the pending commands, unless an open block has set the earlier ones aside."""
        self.subrt_add_pending_command(self._first)

    def subrt_pop_pending_subroutine(self) -> Any:
        """Inside a block, the SDK would run the body so far once, whatever the block says."""
        if next(iter(self._pending_commands), None) is not self._first:
            raise ApplicationError(
                "`flush`, `compile` and `get_qubit_state` are not served inside a loop, "
                "a condition or another block of a subroutine"
            )
        del self._pending_commands[0]
        pending = super().subrt_pop_pending_subroutine()
        self.subrt_add_pending_command(self._first)
        return pending

    def sdk_try_context(self, max_tries: int = 1) -> AbstractContextManager[None]:
        """The SDK's block adds no instruction, so it need not set the earlier commands aside."""
        return nullcontext()

    @contextmanager
    def sdk_new_loop_until_context(self, max_iterations: int) -> Iterator[Any]:
        """If the body raised before it set the condition, the SDK's assertion would hide why."""
        with super().sdk_new_loop_until_context(max_iterations) as loop:
            loop.set_exit_condition(unset := ValueAtMostConstraint(loop.loop_register, 0))
            yield loop
            if loop.exit_condition is unset:
                raise ApplicationError("`loop_until` needs a call of `set_exit_condition`")

    def hook(self, run: Callable[[], None]) -> Any:
        """A command that only calls `run`."""
        (operand := Hook()).run = run
        return ICmd(instruction=GenericInstr.SET, operands=[self._unused, operand])

    @contextmanager
    def _if_held(self, address: int) -> Iterator[None]:
        """Skip the block if a branch that ran has freed the qubit, which the SDK cannot know."""
        connection, end = self._connection, self._label_mgr.new_label(start_with="NOT_HELD")
        (is_held := Probe()).read = lambda: connection.executor.holds(connection.app_id, address)
        self._add(GenericInstr.SET, self._unused, is_held)
        self._add(GenericInstr.BEZ, self._unused, Label(end))
        yield
        self.subrt_add_pending_command(BranchLabel(end))

    def register_with(self, future: Any) -> Any:
        """A register that has the future's value, until the next call."""
        if isinstance(future, RegFuture):
            self.subrt_add_pending_command(check_of(future))
            return future.reg
        self.subrt_add_pending_commands(future.get_load_commands(self._addend))
        return self._addend

    def new_register(self, init_value: int = 0, return_reg: bool = True) -> Any:
        future = RegFuture(self._connection, next(self._own_registers))
        self._add(GenericInstr.SET, future.reg, init_value)
        self.subrt_add_pending_command(renewal_of(future))
        return future

    def sdk_epr_keep(self, role: Any, params: Any, reset_results_array: bool = False) -> Any:
        """For Ψ+ the SDK would turn qubit 0, whichever has the pair. All pairs come as Φ+."""
        turns, routine = params.expect_psi_plus, params.post_routine
        params = dataclasses.replace(params, expect_psi_plus=False)
        if routine and isinstance(self._hardware_config, NVHardwareConfig):
            params.sequential = True  # All come to one qubit. The SDK would allocate others too.
        are_freed = False

        def after_pair(own: Any, qubit: Any, pair: Any) -> None:
            nonlocal are_freed
            if turns:
                qubit.X()
            routine(own, qubit, pair)
            are_freed = self._has_freed(qubit)

        params.post_routine = routine and after_pair
        qubits, results = super().sdk_epr_keep(role, params, reset_results_array)
        for qubit in qubits:
            qubit.active = not are_freed
        self._wait_for(results.get_future_index(len(results) - 1))  # With one qubit, it does not.
        if turns and not routine:
            for qubit in qubits:
                qubit.X()
        return qubits, results

    def sdk_create_epr_keep(self, params: Any) -> Any:
        return self._keep(EPRRole.CREATE, _with_tries(params))

    def sdk_recv_epr_keep(self, params: Any) -> Any:
        return self._keep(EPRRole.RECV, _with_tries(params))

    def _keep(self, role: Any, params: Any) -> Any:
        """Between tries the SDK would free qubits by `sequential` alone, held or not."""
        if (limit := params.min_fidelity_all_at_end) is None:
            qubits, array = self.sdk_epr_keep(role, params)
            return qubits, deserialize_epr_keep_results(params, array)

        def give_up_try(_: Any) -> None:
            array.undefine()
            for qubit in qubits:
                if qubit.active and not (params.sequential and params.post_routine):
                    with self._if_held(qubit.qubit_id):
                        qubit.free(deactivate=False)

        self._build_cmds_free_up_qubit_location(0)  # On NV hardware, a qubit moves aside only once.
        with self.sdk_new_loop_until_context(params.max_tries) as loop:
            qubits, array = self.sdk_epr_keep(role, params, reset_results_array=True)
            results = deserialize_epr_keep_results(params, array)
            longest = builder.NVEprCompiler.get_max_time_for_fidelity(limit)
            loop.set_exit_condition(ValueAtMostConstraint(results[-1].generation_duration, longest))
            loop.set_cleanup_code(give_up_try)
        self._end_tries(params, results)
        return qubits, results

    def sdk_create_epr_rsp(self, params: Any) -> Any:
        """Here the SDK would keep the results of a last try that was too slow."""
        results = super().sdk_create_epr_rsp(_with_tries(params))
        if (limit := params.min_fidelity_all_at_end) is not None:
            duration = results[-1].generation_duration
            with duration.if_ge(builder.NVEprCompiler.get_max_time_for_fidelity(limit) + 1):
                self._add(GenericInstr.UNDEF, duration.get_address_entry())
        self._end_tries(params, results)
        return results

    def sdk_recv_epr_rsp(self, params: Any) -> Any:
        """The instruction is the same, but the SDK frees no qubit here before it tries again."""
        return self.sdk_recv_epr_keep(params)

    def _end_tries(self, params: Any, results: Any) -> None:
        """The subroutine fails here if the last try has missed the limit too."""
        if (limit := params.min_fidelity_all_at_end) is not None:
            duration = results[-1].generation_duration
            self._connection.executor.retry_limits[duration._address] = limit
            self._wait_for(duration)

    def _wait_for(self, future: Any) -> None:
        self._add(GenericInstr.WAIT_SINGLE, future.get_address_entry())

    def _add(self, instruction: Any, *operands: Any) -> None:
        self.subrt_add_pending_command(ICmd(instruction=instruction, operands=[*operands]))

    def _build_cmds_measure(self, qubit_id: int, future: Any, **options: Any) -> None:
        if not isinstance(future, RegFuture):
            super()._build_cmds_measure(qubit_id, future, **options)
            return
        super()._build_cmds_measure(qubit_id, outcome := RegFuture(self._connection), **options)
        self._mem_mgr.get_registers_to_return().remove(outcome.reg)
        self._mem_mgr.meas_register_set_unused(outcome.reg)
        if future.reg is None or future.reg.index < _USUAL_REGISTERS:
            future.reg = next(self._own_registers)
        self._add(GenericInstr.ADD, future.reg, outcome.reg, 0)
        self.subrt_add_pending_command(renewal_of(future))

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

    def _build_cmds_move_qubit(self, source: int, target: int) -> None:
        with self._if_held(source):
            super()._build_cmds_move_qubit(source, target)

    def _create_ent_qubits(self, ent_info_slices: list[Any], sequential: bool) -> Any:
        """The SDK only asserts that these addresses are free."""
        if isinstance(self._hardware_config, NVHardwareConfig) and not sequential:
            self._build_cmds_free_up_qubit_location(0)
            if any(map(self._mem_mgr.is_qubit_id_used, range(1, len(ent_info_slices)))):
                raise ApplicationError(
                    "on NV hardware, a request for several pairs needs the lowest addresses, but "
                    "another qubit has one: make the pairs first, or request one at a time"
                )
        return super()._create_ent_qubits(ent_info_slices, sequential)

    def _build_cmds_loop(self, *, step: Any, **others: Any) -> None:
        if not step:
            raise ApplicationError("a loop's `step` cannot be 0")
        self._counts_down = isinstance(step, int) and step < 0
        super()._build_cmds_loop(step=step, **others)

    def _loop_get_entry_commands(self, *, stop: Any, **others: Any) -> Any:
        """The SDK's loop ends only if it meets `stop` exactly. This one reads that as it begins."""
        bound = next(self._own_registers)
        *entry, branch = super()._loop_get_entry_commands(stop=bound, **others)
        index, _, label = branch.operands
        branch.instruction = GenericInstr.BGE
        branch.operands = [bound, index, label] if self._counts_down else [index, bound, label]
        return [ICmd(instruction=GenericInstr.ADD, operands=[bound, stop, 0]), *entry, branch]

    def _loop_get_register(self, register: Any, activate: bool = False) -> Any:
        """The SDK does not set a register aside if the application has named it."""
        found = super()._loop_get_register(register, activate)
        if activate and register is not None:
            self._mem_mgr.add_active_register(found)
        return found

    def _get_condition_operand(self, value: Any) -> Any:
        """The SDK would not load an index that is itself a future."""
        if isinstance(value, Future):
            register = self._mem_mgr.get_inactive_register(activate=True)
            return value.get_load_commands(register), register
        commands, operand = super()._get_condition_operand(value)
        return [check_of(value)] if isinstance(value, RegFuture) else commands, operand

    def _loop_until_get_break_commands(self, context: Any, exit_label: str) -> Any:
        """The SDK tests "at most" as "less than"."""
        commands = super()._loop_until_get_break_commands(context, exit_label)
        operands = commands[-1].operands
        operands[1] = resolved(operands[1], fixed_for("`ValueAtMostConstraint`")) + 1
        self._free_operand(context.exit_condition.future, commands[-1])
        return [*self.subrt_pop_all_pending_commands(), *commands]

    def _get_branch_commands_single_operand(self, branch_instruction: Any, op: Any) -> Any:
        start, end = super()._get_branch_commands_single_operand(branch_instruction, op)
        self._free_operand(op, start[-1])
        return start, end

    def _free_operand(self, value: Any, branch: Any) -> None:
        """The SDK frees the register of a loaded entry only if a condition has two operands."""
        if isinstance(value, Future):
            self._mem_mgr.remove_active_register(branch.operands[0])

    def _loop_until_context_enter(self, context_id: int) -> Any:
        """The count outlives its loop, so the SDK would use up one of the usual registers."""
        self._mem_mgr.remove_active_register(super()._loop_until_context_enter(context_id))
        self._pre_context_registers[context_id] = [count := next(self._own_registers)]
        return count

    def _pre_epr_context(self, role: Any, params: Any) -> Any:
        earlier = len(self._mem_mgr.get_active_qubits())
        *others, pair = super()._pre_epr_context(role, params)
        self._context_qubits[pair] = self._mem_mgr.get_active_qubits()[earlier:]
        return *others, pair

    def _post_epr_context(self, *, pair: Any, **others: Any) -> None:
        """The SDK would keep the pairs' addresses, though the body has measured or freed each."""
        *holders, bodys_qubit = self._context_qubits.pop(pair)
        for holder in holders:
            holder.active = not self._has_freed(bodys_qubit)
        super()._post_epr_context(pair=pair, **others)

    def _has_freed(self, qubit: Any) -> bool:
        """Whether the pending commands free it, and no branch of theirs can skip that."""
        targets, passed, is_named = set[str](), set[str](), False
        for command in self._pending_commands:
            match command:
                case BranchLabel(name=name):
                    passed.add(name)
                case ICmd(instruction=GenericInstr.QFREE) if is_named and targets - passed:
                    return False
                case ICmd(
                    instruction=GenericInstr.SET | GenericInstr.LOAD,
                    operands=[Register(name=RegisterName.Q, index=0), source],
                ):
                    is_named = isinstance(source, ArrayEntry) and (
                        source.address.address == qubit.qubit_id._address
                    )
                case _:
                    targets |= {each.name for each in command.operands if isinstance(each, Label)}
        return not qubit.active


def _keeping_templates(method: Method) -> Method:
    """The SDK would ignore the values of every call but the first."""

    @functools.wraps(method)
    def instantiate(self: Any, app_id: int, arguments: Any = None) -> None:
        if arguments:
            self.instructions = vars(self).setdefault("with_templates", self.instructions)
        method(self, app_id, resolved(arguments, int))

    return instantiate


def _on_own_qubits(method: Method) -> Method:
    @functools.wraps(method)
    def call(*arguments: Any, **options: Any) -> None:
        for each in *arguments, *options.values():
            if isinstance(each, Qubit):
                ensure_own_address(each)
        method(*arguments, **options)

    return call


def _with_tries(params: Any) -> Any:
    if params.min_fidelity_all_at_end is not None and params.max_tries is None:
        raise ApplicationError("`min_fidelity_all_at_end` needs a call that is given `max_tries`")
    if not 0 <= (params.min_fidelity_all_at_end or 0) <= 100:
        raise ApplicationError("`min_fidelity_all_at_end` is a percentage, from 0 to 100")
    return params


def _given(method: Method, *arguments: Any, **options: Any) -> dict[str, Any]:
    """The arguments that differ from their defaults."""
    signature = inspect.signature(method)
    bound = signature.bind(*arguments, **options).arguments
    bound.update({name: resolved(v, fixed_for(f"`{name}`")) for name, v in bound.items()})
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
