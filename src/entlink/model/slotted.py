"""Slots for a class with many attributes, without a second list of their names."""

from dis import get_instructions
from itertools import pairwise
from types import FunctionType
from typing import Any


class Slotted(type):
    """A class of this type has a slot for each attribute that its methods assign to `self`.

    Python otherwise keeps them apart from the object, and over 30 of them in a dictionary. A node's
    caches are cold, so each such step is a read from memory.
    """

    def __new__(cls, name: str, bases: tuple[type, ...], body: dict[str, Any]) -> "Slotted":
        methods = [each for each in body.values() if isinstance(each, FunctionType)]
        assigned = dict.fromkeys(each for method in methods for each in _assigned_by(method))
        own = [a for a in assigned if a not in body and not any(hasattr(b, a) for b in bases)]
        return super().__new__(cls, name, bases, {**body, "__slots__": tuple(own)})


def _assigned_by(method: FunctionType) -> list[str]:
    """From Python 3.13, one instruction can load both the value and `self`."""
    steps = [step for step in get_instructions(method) if step.opname != "EXTENDED_ARG"]
    return [
        store.argval
        for load, store in pairwise(steps)
        if store.opname == "STORE_ATTR"
        and (load.argval[-1] if isinstance(load.argval, tuple) else load.argval) == "self"
    ]
