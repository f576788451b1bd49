"""Mends the SDK's futures, so that each stands for what its register or entry now holds.

A future is an `int` whose own value is 0, which the SDK takes wherever it forgets to look further.
"""

import functools
from collections.abc import Callable
from typing import Any

from netqasm.sdk.futures import Array, BaseFuture, Future, NonConstantIndexError, RegFuture

Method = Callable[..., Any]


def mend_futures() -> None:
    Future.value = property(_value_of_entry)  # The SDK would keep the first value that is read.
    RegFuture.value = property(RegFuture._try_get_value)
    Future.add, RegFuture.add = _adding_registers(Future.add), _adding_registers(RegFuture.add)
    Array.__getitem__ = _with_values(Array.__getitem__, BaseFuture)
    for name, method in [*vars(BaseFuture).items()]:
        if getattr(method, "__qualname__", "").startswith("as_int_when_value"):  # The operators.
            setattr(BaseFuture, name, _with_values(method, RegFuture))


def _value_of_entry(future: Any) -> Any:
    index = future._index.value if isinstance(future._index, BaseFuture) else future._index
    if index is None:
        return None
    if not isinstance(index, int):
        raise NonConstantIndexError(
            "an entry at a loop's index has no value outside its subroutine, and nor has the "
            "address of a qubit that a `post_routine` or an EPR context has not measured or freed"
        )
    return Future(future._connection, future._address, index)._try_get_value()


def _with_values(method: Method, kind: type[int]) -> Method:
    """The method gets the value of each future of this kind."""

    @functools.wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        return method(self, *(int(a) if isinstance(a, kind) else a for a in arguments), **options)

    return call


def _adding_registers(method: Method) -> Method:
    @functools.wraps(method)
    def add(self: Any, other: Any, mod: int | None = None) -> None:
        method(self, other.reg if isinstance(other, RegFuture) else other, mod)

    return add
