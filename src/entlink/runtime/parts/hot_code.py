"""Puts the code that orders run side by side in memory, before a parent forks its parts.

A part wakes with cold caches, and then mostly waits for its functions, their constants and their
globals. Importing scatters those over thousands of pages. journal/node-cost.md has the gain.

The copies share a few tables of globals, and so do not see a module's name being bound anew. A
module with a `global` statement therefore keeps its own table.
"""

import builtins
import gc
import sys
from collections.abc import Callable, Iterator
from dis import opmap
from types import CodeType, FrameType, FunctionType
from typing import Any

from entlink.runtime.parts import heap

_HOSTS = (
    "entlink.runtime.io.",
    "entlink.runtime.parts.node_host",
    "entlink.runtime.parts.station_host",
    "entlink.runtime.drivers.rigs",
    "entlink.runtime.faults",
    "entlink.model.allowance",
    "entlink.storage.directory",
)
"""Real parts run these too, where a rehearsal has its virtual cluster."""
_NOT_IN_PARTS = "entlink.lab.", "entlink.client."
_HARDWARE = "entlink.station.", "entlink.simulator."

_Globals = dict[str, Any]


def gather(rehearse: Callable[[], object]) -> object:
    """Replace the functions that `rehearse` runs with copies, in the order of their first calls.

    Keep the result, or its memory becomes holes that would scatter a part's own objects.
    """
    called = _code_run_by(rehearse)
    ours = {id(each.__code__): each for each in gc.get_objects() if _is_ours(each)}
    codes = [function.__code__ for function in ours.values()]
    rebinding = {each.__module__ for each in ours.values() if _rebinds(each.__code__)}
    functions = [ours.pop(code) for code in called if code in ours]
    functions += [each for each in ours.values() if each.__module__.startswith(_HOSTS)]
    functions.sort(key=lambda each: each.__module__.startswith(_HARDWARE))
    tables: list[_Globals] = []
    table_of = {
        each: each.__globals__ if each.__module__ in rebinding else _table_for(each, tables)
        for each in functions
    }
    heap.fill_holes()
    copier = _Copier()
    copier.functions = {each: copier.function(each, table) for each, table in table_of.items()}
    for table in tables:
        table |= {name: copier.value(value) for name, value in table.items()}
    for name, module in list(sys.modules.items()):
        if name.startswith("entlink."):
            classes = [each for each in vars(module).values() if isinstance(each, type)]
            for owner in module, *(each for each in classes if each.__module__ == name):
                copier.install(owner)
    return codes, copier


def _code_run_by(rehearse: Callable[[], object]) -> dict[int, CodeType]:
    called: dict[int, CodeType] = {}

    def note(frame: FrameType, *_: object) -> None:
        called[id(frame.f_code)] = frame.f_code

    sys.setprofile(note)
    try:
        rehearse()
    finally:
        sys.setprofile(None)
    gc.collect()
    return called


def _is_ours(thing: object) -> bool:
    module = str(thing.__module__) if type(thing) is FunctionType else ""
    return module.startswith("entlink.") and not module.startswith(_NOT_IN_PARTS)


def _with_inner(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _with_inner(constant)


def _rebinds(code: CodeType) -> bool:
    return any(opmap["STORE_GLOBAL"] in each.co_code[::2] for each in _with_inner(code))


def _table_for(function: FunctionType, tables: list[_Globals]) -> _Globals:
    """Adds its globals to the first table in which none of their names means something else."""
    own, known = function.__globals__, vars(builtins)
    names = [name for code in _with_inner(function.__code__) for name in code.co_names]
    needed = {
        name: own.get(name, known.get(name)) for name in names if name in own or name in known
    }
    for table in tables:
        if all(table.get(name, value) is value for name, value in needed.items()):
            break
    else:
        tables.append(table := {"__builtins__": known})
    table |= needed
    return table


class _Copier:
    def __init__(self) -> None:
        self.functions: dict[FunctionType, FunctionType] = {}
        self._numbers: dict[str, float] = {}

    def function(self, function: FunctionType, table: _Globals) -> FunctionType:
        """Whoever still has the original runs the new code too."""
        function.__code__ = code = self.value(function.__code__)
        defaults, cells = function.__defaults__, function.__closure__
        copy = FunctionType(code, table, function.__name__, defaults, cells)
        copy.__kwdefaults__ = function.__kwdefaults__
        return copy

    def value(self, value: Any) -> Any:
        """What cannot be copied stays where it is."""
        kind = type(value)
        if kind is int or kind is float:
            return self._numbers.setdefault(repr(value), kind(repr(value)))
        if kind is CodeType:
            constants = tuple(map(self.value, value.co_consts))
            return value.replace(co_consts=constants, co_names=(*value.co_names,))
        if kind is property and value.fget in self.functions:
            return value.getter(self.functions[value.fget])
        return self.functions.get(value, value) if kind is FunctionType else value

    def install(self, owner: object) -> None:
        for name, value in list(vars(owner).items()):
            if type(value) in (FunctionType, property) and (copy := self.value(value)) is not value:
                setattr(owner, name, copy)
