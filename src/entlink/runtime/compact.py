"""Loads the code of a node's turns into the compact heap, and all other code outside it."""

import marshal
import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType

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
"""These stay outside, so that the rest and a node's own objects fit in three huge pages."""


class _Loader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        """The compiler runs outside the heap, as its garbage would leave holes."""
        was_compact = use_compact_heap(False)
        try:
            if self.name.startswith(_OF_TURNS) and not self.name.startswith(_SELDOM_RUN):
                code = marshal.dumps(self.get_code(self.name))
                use_compact_heap(True)
                exec(marshal.loads(code), vars(module))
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
    if PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _Finder)
