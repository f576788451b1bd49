"""Mends the SDK's futures, so that each stands for the latest outcome that it was given.

Where a future could stand for two values, its subroutine fails before it uses either.
"""

import functools
from collections.abc import Callable
from copy import copy
from typing import Any

from netqasm.lang.ir import GenericInstr
from netqasm.sdk.build_epr import EntRequestParams
from netqasm.sdk.classical_communication import ThreadSocket
from netqasm.sdk.futures import Array, BaseFuture, Future, NonConstantIndexError, RegFuture

from entlink.netqasm.application import ApplicationError
from entlink.netqasm.numbers import count_futures_as_numbers

Method = Callable[..., Any]
Reading = Callable[[Any], Any]


class Probe(int):
    """An operand that is read as its instruction runs."""

    read: Callable[[], int]

    def __int__(self) -> int:
        return int(self.read())

    def __reduce__(self) -> tuple[Any, ...]:
        return int, ()


class Hook(int):
    """An operand that has the executor call `run` when it comes to the instruction."""

    run: Callable[[], None]

    def __reduce__(self) -> tuple[Any, ...]:
        """The SDK pickles subroutines for its logs."""
        return int, ()


def mend_futures() -> None:
    Future.value = RegFuture.value = property(_kept_value)  # The SDK would keep the first for good.
    Future._get_access_commands = _with_hooks(Future._get_access_commands)
    Future.add, RegFuture.add = _adding_registers(Future.add), _adding_registers(RegFuture.add)
    Array.__init__ = _with_values(Array.__init__, fixed_for("`new_array`"))
    Array.get_future_slice = _futures_in_slice
    EntRequestParams.__init__ = _with_values(EntRequestParams.__init__, fixed_for("a request"))
    ThreadSocket.send_structured = _sending_values(ThreadSocket.send_structured)
    count_futures_as_numbers()


def fixed_for(use: str) -> Reading:
    """Reads a future for a call that needs a number before its subroutine runs."""

    def read(future: Any) -> int:
        def check() -> None:
            if future.value != value:
                raise ApplicationError(
                    f"{use} took {value} from a future that has become {future.value} since: "
                    "make a blocking flush first, and pass `int(future)`"
                )

        value = int(future)
        future.builder.subrt_add_pending_command(future.builder.hook(check))
        return value

    return read


def resolved(value: Any, read: Reading) -> Any:
    """A copy in which each future is replaced by what `read` gives for it."""
    if isinstance(value, list):
        return [resolved(each, read) for each in value]
    if isinstance(value, tuple):
        return tuple(resolved([*value], read))
    if isinstance(value, dict):
        return dict(resolved([*value.items()], read))
    if isinstance(value, slice):
        return slice(*resolved([value.start, value.stop, value.step], read))
    return read(value) if isinstance(value, BaseFuture) else value


def renewal_of(future: Any) -> Any:
    """The command after a write. A future then keeps the first value that is read from it."""
    unwritten = future.unwritten = [future]  # Copies join it until the write has run.

    def renew() -> None:
        kept = [None]  # A read that began before now fills another list.
        for each in future, *unwritten:
            each.kept = kept
        unwritten.clear()

    return future.builder.hook(renew)


def check_of(future: Any) -> Any:
    """The command that fails a subroutine if the future stands for two values."""
    return future.builder.hook(lambda: require_one_value(future))


def require_one_value(future: Any) -> None:
    (kept,) = getattr(future, "kept", [None])
    if kept is not None and kept != _read(future):
        raise ApplicationError(
            f"it uses a future that was read as {kept}, but another future has overwritten its "
            "entry, or a loop counts there: give each outcome its own entry, or use `int(future)`"
        )


def _with_hooks(method: Method) -> Method:
    @functools.wraps(method)
    def access(future: Any, instruction: Any, register: Any) -> list[Any]:
        checks = [check_of(future._index)] if isinstance(future._index, RegFuture) else []
        hook = check_of if instruction is GenericInstr.LOAD else renewal_of
        return [*checks, *method(future, instruction, register), hook(future)]

    return access


def _kept_value(future: Any) -> Any:
    kept = getattr(future, "kept", [None])
    if kept[0] is None:
        kept[0] = _read(future)
    return kept[0]


def _read(future: Any) -> Any:
    return future._try_get_value() if isinstance(future, RegFuture) else _read_entry(future)


def _read_entry(future: Any) -> Any:
    index = future._index.value if isinstance(future._index, BaseFuture) else future._index
    if index is None:
        return None
    if not isinstance(index, int):
        raise NonConstantIndexError(
            "an entry at a loop's index has no value outside its subroutine, and nor has the "
            "address of a qubit that a `post_routine` or an EPR context has not measured or freed"
        )
    return Future(future._connection, future._address, index)._try_get_value()


@functools.wraps(Array.get_future_slice)
def _futures_in_slice(self: Any, s: slice) -> list[Any]:
    """The SDK would take a lone start for a stop."""
    indexes = range(len(self))[resolved(s, fixed_for("`get_future_slice`"))]
    return [*map(self.get_future_index, indexes)]


def _with_values(method: Method, read: Reading) -> Method:
    @functools.wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        return method(self, *resolved(arguments, read), **resolved(options, read))

    return call


def _sending_values(method: Method) -> Method:
    @functools.wraps(method)
    def send(self: Any, msg: Any) -> None:
        vars(sent := copy(msg)).update(resolved(vars(msg), int))
        method(self, sent)

    return send


def _adding_registers(method: Method) -> Method:
    """The SDK would add 0 for a register's future, and store an entry's back over the sum."""

    @functools.wraps(method)
    def add(self: Any, other: Any, mod: int | None = None) -> None:
        emit, is_register = self.builder.subrt_add_pending_command, isinstance(self, RegFuture)
        if is_register:
            emit(check_of(self))
        method(self, resolved(other, self.builder.register_with), mod)
        if is_register:
            emit(renewal_of(self))

    return add
