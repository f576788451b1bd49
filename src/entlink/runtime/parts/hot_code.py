"""Puts the code that orders run side by side in memory, before a parent forks its parts.

A part wakes with cold caches, and then mostly waits for its functions, their code and their
constants. Importing scatters those over thousands of pages. journal/node-cost.md has the gain.
"""

import gc
import sys
from collections.abc import Callable
from types import CodeType, FrameType, FunctionType

from entlink.runtime.parts import heap, hot_names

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
_SELDOM = (
    *(f"entlink.{package}." for package in hot_names.NODE_PACKAGES),
    *("collections", "contextlib", "enum", "functools", "logging", "pathlib", "threading"),
    *("genericpath", "os", "posixpath", "random", "signal", "socket", "_weakrefset"),
)
"""A start, an overload or a fault runs some of this code, and a node copies each page that runs."""
_NOT_IN_PARTS = "entlink.lab.", "entlink.client.", "entlink.records."
_HARDWARE = "entlink.station.", "entlink.simulator."


def gather(rehearse: Callable[[], object]) -> list[object]:
    """Replace the functions that `rehearse` runs with copies, in the order of their first calls.

    Keep the result, or its memory becomes holes that would scatter a part's own objects.
    """
    functions = _run_by(rehearse)
    seldom = _defined_in(_SELDOM, but={*functions})
    codes = [function.__code__ for function in (*functions, *seldom)]
    by_products = [code.co_code for code in codes]  # Making a copy would make these among them.
    heap.fill_holes()
    copies = {function: _copy_of(function) for function in functions}
    for function in seldom:
        function.__code__ = _fresh(function.__code__)
    for name, module in list(sys.modules.items()):
        if name.startswith("entlink."):
            classes = [each for each in vars(module).values() if isinstance(each, type)]
            for owner in module, *(each for each in classes if each.__module__ == name):
                _use(copies, owner)
    return [functions, codes, by_products]


def _run_by(rehearse: Callable[[], object]) -> list[FunctionType]:
    called: dict[int, CodeType] = {}

    def note(frame: FrameType, *_: object) -> None:
        called[id(frame.f_code)] = frame.f_code

    sys.setprofile(note)
    try:
        rehearse()
    finally:
        sys.setprofile(None)
    gc.collect()
    ours = {id(each.__code__): each for each in _defined_in(("entlink.",), but=set())}
    run = [ours.pop(code) for code in called if code in ours]
    run += [each for each in ours.values() if each.__module__.startswith(_HOSTS)]
    wanted = [each for each in run if not each.__module__.startswith(_NOT_IN_PARTS)]
    return sorted(wanted, key=lambda each: each.__module__.startswith(_HARDWARE))


def _defined_in(modules: tuple[str, ...], but: set[FunctionType]) -> list[FunctionType]:
    every = (each for each in gc.get_objects() if type(each) is FunctionType)
    return [each for each in every if str(each.__module__).startswith(modules) and each not in but]


def _copy_of(function: FunctionType) -> FunctionType:
    """Whoever still has the original runs the new code too."""
    function.__code__ = code = _fresh(function.__code__)
    defaults, cells = function.__defaults__, function.__closure__
    copy = FunctionType(code, function.__globals__, function.__name__, defaults, cells)
    copy.__kwdefaults__ = function.__kwdefaults__
    return copy


def _fresh(code: CodeType) -> CodeType:
    constants = [_fresh(each) if type(each) is CodeType else each for each in code.co_consts]
    return code.replace(co_consts=tuple(constants), co_names=(*code.co_names,))


def _use(copies: dict[FunctionType, FunctionType], owner: object) -> None:
    for name, value in list(vars(owner).items()):
        if type(value) is FunctionType and value in copies:
            setattr(owner, name, copies[value])
        elif type(value) is property and type(getter := value.fget) is FunctionType:
            setattr(owner, name, value.getter(copies.get(getter, getter)))
