"""Order entangled pairs from a quantum link layer.

The names below load on first use, because every node process imports this package too.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from entlink.client.public import *  # noqa: F403
else:

    def __getattr__(name: str) -> object:
        # `from entlink import node` asks here first, and must not load the client.
        if name == "__all__" or name[0].isupper() or name == "now_ns":
            public = import_module("entlink.client.public")
            if hasattr(public, name):
                return getattr(public, name)
        raise AttributeError(f"module 'entlink' has no attribute {name!r}")

    def __dir__() -> list[str]:
        return sorted([*globals(), *__getattr__("__all__")])
