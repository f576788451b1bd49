"""Turns what a role returns into JSON's types, or names what it cannot."""

import dataclasses
import math
from collections import UserString
from collections.abc import Collection, Mapping
from enum import Flag
from typing import Any

import numpy
from netqasm.sdk.futures import Array

from entlink.netqasm.application import ApplicationError


def plain(value: Any) -> Any:
    """A complex number becomes its two parts, and a future its value."""
    if value is None or isinstance(value, bool | str):
        return value
    if isinstance(value, int):
        return int(value)
    if isinstance(value, float | numpy.floating):
        return float(value) if math.isfinite(value) else str(value)  # JSON has no such numbers.
    if isinstance(value, complex | numpy.complexfloating):
        return plain([value.real, value.imag])
    if isinstance(value, numpy.ndarray | numpy.generic):
        return plain(value.tolist())
    if isinstance(value, Array):
        return [plain(value[index]) for index in range(len(value))]
    if dataclasses.is_dataclass(value):
        return {each.name: plain(getattr(value, each.name)) for each in dataclasses.fields(value)}
    if isinstance(value, Mapping):
        if len(members := {str(key): plain(each) for key, each in value.items()}) < len(value):
            raise ApplicationError("its result has two keys that are the same text in JSON")
        return members
    if isinstance(value, Collection) and not isinstance(value, Flag | UserString):
        return [plain(each) for each in value]
    if (text := str(value)).endswith(f"{id(value):#x}>"):  # That is only its address.
        raise ApplicationError(f"JSON cannot hold the `{type(value).__name__}` in its result")
    return text
