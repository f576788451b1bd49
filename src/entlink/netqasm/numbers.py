"""Makes a future count as its value wherever Python needs a number.

The SDK's futures derive from `int`, with an own value of 0. Code in C takes that without asking,
as in `math.pi * m` or `[10, 20][m]`.
"""

import math
import operator
from collections.abc import Callable
from typing import Any

import numpy
from netqasm.sdk.futures import BaseFuture, Future, RegFuture

_UNARY = abs, bool, hash, round, math.ceil, math.floor, math.trunc
_SIGNS = operator.neg, operator.pos, operator.invert
_COMPARISONS = operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge
_ARITHMETIC = operator.add, operator.sub, operator.mul, operator.truediv, operator.floordiv, pow
_REMAINDERS = operator.mod, divmod
_BITWISE = operator.and_, operator.or_, operator.xor, operator.lshift, operator.rshift


def count_futures_as_numbers() -> None:
    operation: Any
    for operation in *_UNARY, *_SIGNS, *_COMPARISONS:
        _define(operation, is_reflected_too=False)
    for operation in *_ARITHMETIC, *_REMAINDERS, *_BITWISE:
        _define(operation, is_reflected_too=True)
    Future.__new__ = RegFuture.__new__ = _Future


class _Future:
    """It has the methods of its `kind`, and passes for that in `isinstance`, but is no `int`."""

    def __init__(self, kind: Any, *arguments: Any, **options: Any) -> None:
        self._kind = kind
        kind.__init__(self, *arguments, **options)

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        return self._kind

    def __getattr__(self, name: str) -> Any:
        if hasattr(int, name):
            return getattr(int(self), name)
        member = getattr(self._kind, name)
        return member.__get__(self) if hasattr(member, "__get__") else member

    def __index__(self) -> int:
        return int(BaseFuture.__int__(self))

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        if dtype == numpy.dtype(object) and self.value is None:
            return numpy.fromiter([self], object).reshape(())
        return numpy.array(int(self), dtype)

    def __copy__(self) -> "_Future":
        vars(twin := object.__new__(_Future)).update(vars(self))
        if unwritten := vars(self).get("unwritten"):
            unwritten.append(twin)
        return twin

    def __reduce__(self) -> tuple[Any, ...]:
        return int, (int(self),)

    def __format__(self, spec: str) -> str:
        return format(int(self), spec) if spec else str(self)

    def __str__(self) -> str:
        return str(self._kind.__str__(self))

    def __repr__(self) -> str:
        return str(self._kind.__repr__(self))


def _define(operation: Callable[..., Any], *, is_reflected_too: bool) -> None:
    name = operation.__name__.rstrip("_")
    setattr(_Future, f"__{name}__", lambda future, *others: operation(int(future), *others))
    if is_reflected_too:
        setattr(_Future, f"__r{name}__", lambda future, other: operation(other, int(future)))
