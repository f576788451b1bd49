"""Loads the code of a node's turns into the compact heap, and all other code outside it."""

import gc
import marshal
import os
import sys
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from inspect import CO_OPTIMIZED
from types import CodeType, FunctionType, ModuleType
from typing import Any

from entlink._native import use_annex, use_compact_heap

_PACKAGES = "hardware", "link", "model", "node", "policy", "runtime.io", "storage", "wire"
_OF_TURNS = (*[f"entlink.{name}." for name in _PACKAGES], "entlink.runtime.parts.node_host")
_SELDOM_RUN_BY_PACKAGE = {
    "hardware": "processor optics driver",
    "link": "archive_copy recovery peer_word lead.standing usage.exchange usage.sheets",
    "link.hardware": "repeats",
    "link.history": "catch_up deferral left succession",
    "node": "programs. workers. service.claims service.phases",
    "node.api": "absences cancels console inquiries look_up reports roll_call usage",
    "policy": "periods standing_admission starts tuning",
    "runtime.io": "tls",
    "storage": "memory shelf segments disk",
    "wire": "client_messages.reports handshake header keys program_messages",
}
_SELDOM_RUN = tuple(
    f"entlink.{package}.{module}"
    for package, modules in _SELDOM_RUN_BY_PACKAGE.items()
    for module in modules.split()
)
"""These modules' classes and functions stay outside."""
_NOT_REHEARSED = tuple(
    f"entlink.{name}" for name in ("runtime.", "storage.", "link.load", "link.capacity")
)
"""Virtual time has no sockets, files or stopwatch, so it cannot show what these run often."""
_OF_OTHERS = "entlink.lab", "entlink.client", "entlink.simulator", "entlink.station"

_names: list[str] = []
"""Python has one copy of each name, and writes to it. These are made in the heap beforehand."""


def load_compactly() -> None:
    """This applies to every later import. Call it before a node's code is loaded, then `gather`."""
    names = _names_of_turns()
    with _allocating(in_heap=True):
        _names.extend(map(sys.intern, names.split()))
    if PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder)


def gather(of_orders: Container[int] | None = None, of_a_start: Container[int] = ()) -> None:
    """Move the code that orders run to the heap, and the rest of a node's code to the heap's annex.

    Both sets have the `id`s of code objects. Without the first, orders may run any code of turns.
    """
    functions = [each for each in gc.get_objects() if isinstance(each, FunctionType)]
    functions.sort(key=lambda function: id(function.__code__) in of_a_start)
    for function, code in [(each, each.__code__) for each in functions]:  # This keeps the `id`s.
        if (module := function.__module__ or "").startswith(_OF_OTHERS):
            continue
        is_hot = is_of_turns = _is_of_turns(module)
        if of_orders is not None:
            is_hot = id(code) in of_orders or (is_of_turns and module.startswith(_NOT_REHEARSED))
        if is_hot or is_of_turns or id(code) in of_a_start:
            _copy(code)  # The old code caches what copying needs, which must not be in the heap.
            with _allocating(in_heap=True):
                if not is_hot:
                    use_annex()
                function.__code__ = _copy(code)


@contextmanager
def noting(ran: set[int]) -> Iterator[None]:
    """Add the `id` of each code object that runs meanwhile."""
    other_tracer = sys.gettrace()
    sys.settrace(lambda frame, _event, _value: ran.add(id(frame.f_code)))
    try:
        yield
    finally:
        sys.settrace(other_tracer)


@contextmanager
def _allocating(*, in_heap: bool) -> Iterator[None]:
    was_in_heap = use_compact_heap(in_heap)
    try:
        yield
    finally:
        use_compact_heap(was_in_heap)


def _copy(value: Any) -> Any:
    """Only what running the code touches is copied. Its prose and its table of lines stay."""
    if isinstance(value, CodeType):
        name = value.co_qualname  # Each making of an inner function writes to that.
        return value.replace(
            co_consts=(*map(_copy, value.co_consts),),
            co_names=(*value.co_names,),
            co_qualname=_copy(name) if "<" in name else name,
        )
    is_prose = isinstance(value, str) and value.count(" ") > 2
    return value if is_prose else marshal.loads(marshal.dumps(value))


def _with_constants_in_heap(value: Any) -> Any:
    """The constants of a module's or a class's own code become its variables and defaults."""
    if not isinstance(value, CodeType):
        with _allocating(in_heap=True):
            return _copy(value)
    if value.co_flags & CO_OPTIMIZED:  # It is a function's.
        return value
    return value.replace(co_consts=(*map(_with_constants_in_heap, value.co_consts),))


def _is_of_turns(module: str) -> bool:
    return module.startswith(_OF_TURNS) and not module.startswith(_SELDOM_RUN)


def _names_in(values: Iterable[object]) -> Iterator[str]:
    for value in values:
        if isinstance(value, CodeType):
            yield from _names_in(value.co_names + value.co_consts)
        elif isinstance(value, str) and value.isidentifier():
            yield value


def _names_of_turns() -> str:
    """They are joined, so that no name outlasts this call."""
    names: dict[str, None] = {}
    root = os.path.dirname(os.path.dirname(__file__))
    for folder, _, files in os.walk(root):
        for path in (os.path.join(folder, file) for file in files if file.endswith(".py")):
            module = f"entlink{path[len(root) : -len('.py')]}".replace(os.sep, ".")
            if _is_of_turns(module):
                names |= dict.fromkeys(_names_in([SourceFileLoader(module, path).get_code(module)]))
    return " ".join(names)


def _drop_annotations(module: ModuleType) -> None:
    """Only type checkers read a function's annotations."""
    for each in vars(module).values():
        for function in vars(each).values() if isinstance(each, type) else [each]:
            if isinstance(function, FunctionType) and function.__globals__ is vars(module):
                del function.__annotations__


def _move_class_tables_out(module: ModuleType) -> None:
    """Python caches what it finds in a class's table, and so seldom reads that."""
    with _allocating(in_heap=False):
        for each in vars(module).values():
            if isinstance(each, type) and each.__module__ == module.__name__:
                (table,) = gc.get_referents(vars(each))
                entries = [*table.items()]
                table.clear()
                table.update(entries)


class _Loader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        with _allocating(in_heap=False):
            code = self.get_code(self.name)
            assert code
            if _is_of_turns(self.name):
                code = _with_constants_in_heap(code)
        with _allocating(in_heap=_is_of_turns(self.name)):
            exec(code, vars(module))
        if _is_of_turns(self.name):
            _drop_annotations(module)
            _move_class_tables_out(module)


class _Finder(PathFinder):
    @classmethod
    def find_spec(
        cls, fullname: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = super().find_spec(fullname, path, target)
        if spec and type(spec.loader) is SourceFileLoader:
            spec.loader = _Loader(fullname, spec.loader.path)
        return spec
