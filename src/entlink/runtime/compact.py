"""Loads the code of a node's turns into the compact heap, and all other code outside it."""

import gc
import marshal
import os
import sys
from collections.abc import Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import CodeType, FunctionType, ModuleType
from typing import NamedTuple

from entlink._native import use_compact_heap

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
"""These stay outside, so that the rest and a node's own objects fit in about two huge pages."""
_OF_OTHERS = "entlink.lab", "entlink.client", "entlink.simulator", "entlink.station"
_LEAST_SPACES_OF_PROSE = 3

_names: list[str] = []
"""Python has one copy of each name, and writes to it. These are made in the heap beforehand."""


class _Texts(NamedTuple):
    """What a piece of code has only for tracebacks and readers. That can stay outside the heap."""

    lines: bytes
    qualified_name: str
    prose: dict[int, str]
    inner: dict[int, "_Texts"]
    """Both tables go by the index of the constant."""


def _split(code: CodeType) -> tuple[CodeType, _Texts]:
    """Each use of an inner function or a comprehension writes to its name, so that stays."""
    name = code.co_qualname if "." in code.co_qualname and "<" not in code.co_qualname else ""
    texts, constants = _Texts(code.co_linetable, name, {}, {}), [*code.co_consts]
    for index, constant in enumerate(constants):
        if isinstance(constant, CodeType):
            constants[index], texts.inner[index] = _split(constant)
        elif isinstance(constant, str) and constant.count(" ") >= _LEAST_SPACES_OF_PROSE:
            constants[index], texts.prose[index] = None, constant
    short = code.co_name if name else code.co_qualname
    return code.replace(co_consts=(*constants,), co_linetable=b"", co_qualname=short), texts


def _join(code: CodeType, texts: _Texts) -> CodeType:
    constants = [
        _join(each, texts.inner[index]) if index in texts.inner else texts.prose.get(index, each)
        for index, each in enumerate(code.co_consts)
    ]
    name = texts.qualified_name or code.co_qualname
    return code.replace(co_consts=(*constants,), co_linetable=texts.lines, co_qualname=name)


def _is_of_turns(module: str) -> bool:
    return module.startswith(_OF_TURNS) and not module.startswith(_SELDOM_RUN)


def _drop_annotations(module: ModuleType) -> None:
    """Only type checkers read a function's annotations."""
    for each in vars(module).values():
        for function in vars(each).values() if isinstance(each, type) else [each]:
            if isinstance(function, FunctionType) and function.__globals__ is vars(module):
                del function.__annotations__


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names_in(constant)


def _names_of_turns() -> str:
    names: dict[str, None] = {}
    root = os.path.dirname(os.path.dirname(__file__))
    for folder, _, files in os.walk(root):
        for path in (os.path.join(folder, file) for file in files if file.endswith(".py")):
            module = f"entlink{path[len(root) : -len('.py')]}".replace(os.sep, ".")
            if _is_of_turns(module) and (code := SourceFileLoader(module, path).get_code(module)):
                names |= dict.fromkeys(_names_in(code))
    return " ".join(names)


class _Loader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        """The compiler runs outside the heap, as its garbage would leave holes."""
        was_compact = use_compact_heap(False)
        try:
            if _is_of_turns(self.name) and (code := self.get_code(self.name)):
                code, texts = _split(code)
                frozen = marshal.dumps(code)
                del code  # Otherwise its names would stay where they are.
                use_compact_heap(True)
                exec(_join(marshal.loads(frozen), texts), vars(module))
                _drop_annotations(module)
            else:
                super().exec_module(module)
        finally:
            use_compact_heap(was_compact)


class _Finder(PathFinder):
    @classmethod
    def find_spec(
        cls, fullname: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = super().find_spec(fullname, path, target)
        if spec and type(spec.loader) is SourceFileLoader:
            spec.loader = _Loader(fullname, spec.loader.path)
        return spec


def load_compactly() -> None:
    """This applies to every later import, so call it before a node's code is loaded."""
    names = _names_of_turns()
    was_compact = use_compact_heap(True)
    _names.extend(map(sys.intern, names.split()))
    use_compact_heap(was_compact)
    if PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder)


def gather(ran: set[int]) -> None:
    """Move these code objects to the heap, unless they are there, or are not a node's."""
    functions = [
        each
        for each in gc.get_objects()
        if isinstance(each, FunctionType) and id(each.__code__) in ran
        if not (_is_of_turns(module := each.__module__ or "") or module.startswith(_OF_OTHERS))
    ]

    def copy(code: CodeType) -> CodeType:
        constants = (
            copy(c) if isinstance(c, CodeType) and id(c) in ran else c for c in code.co_consts
        )
        return code.replace(co_consts=(*constants,))

    was_compact = use_compact_heap(True)
    for function in functions:
        function.__code__ = copy(function.__code__)
    use_compact_heap(was_compact)
