"""Mends the SDK's futures, so that each stands for the latest outcome that it was given.

A future is an `int` whose own value is 0, which the SDK takes wherever it forgets to look further.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import copy
from typing import Any

from netqasm.sdk.build_epr import EntRequestParams
from netqasm.sdk.classical_communication import ThreadSocket
from netqasm.sdk.futures import Array, BaseFuture, Future, NonConstantIndexError, RegFuture

Method = Callable[..., Any]


def mend_futures() -> None:
    Future.value = property(_value_of_entry)  # The SDK would keep the first value that is read.
    RegFuture.value = property(RegFuture._try_get_value)
    Future.add, RegFuture.add = _adding_registers(Future.add), _adding_registers(RegFuture.add)
    Array.__getitem__ = _with_values(Array.__getitem__, BaseFuture)
    Array.get_future_slice = _with_values(Array.get_future_slice, BaseFuture)
    EntRequestParams.__init__ = _with_values(EntRequestParams.__init__, BaseFuture)
    ThreadSocket.send_structured = _sending_values(ThreadSocket.send_structured)
    BaseFuture.__format__ = lambda future, spec: format(int(future), spec) if spec else str(future)
    for name, method in [*vars(BaseFuture).items()]:
        if getattr(method, "__qualname__", "").startswith("as_int_when_value"):  # The operators.
            setattr(BaseFuture, name, _with_values(method, RegFuture))


@contextmanager
def renewing_futures(subroutine: Any) -> Iterator[None]:
    """The futures that it writes follow their entries as it runs, and until they are next read."""
    memos = getattr(subroutine, "memos", ())
    for memo in memos:
        memo.clear()
    yield
    for memo in memos:
        memo["read"] = [None]  # A read that began before now fills another list.


def _value_of_entry(future: Any) -> Any:
    read = getattr(future, "memo", {}).get("read", [None])
    if read[0] is None:
        read[0] = _read_entry(future)
    return read[0]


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


def _with_values(method: Method, kind: type[int]) -> Method:
    """The method gets the value of each future of this kind."""

    @functools.wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        return method(self, *_resolved(arguments, kind), **_resolved(options, kind))

    return call


def _resolved(value: Any, kind: type[int]) -> Any:
    """A copy in which each future of this kind is replaced by its value."""
    if isinstance(value, list):
        return [_resolved(each, kind) for each in value]
    if isinstance(value, tuple):
        return tuple(_resolved([*value], kind))
    if isinstance(value, dict):
        return dict(_resolved([*value.items()], kind))
    if isinstance(value, slice):
        return slice(*_resolved([value.start, value.stop, value.step], kind))
    return int(value) if isinstance(value, kind) else value


def _sending_values(method: Method) -> Method:
    @functools.wraps(method)
    def send(self: Any, msg: Any) -> None:
        vars(sent := copy(msg)).update(_resolved(vars(msg), BaseFuture))
        method(self, sent)

    return send


def _adding_registers(method: Method) -> Method:
    @functools.wraps(method)
    def add(self: Any, other: Any, mod: int | None = None) -> None:
        method(self, other.reg if isinstance(other, RegFuture) else other, mod)
        self.builder.note_write(self)

    return add
