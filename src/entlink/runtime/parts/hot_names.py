"""Puts the names in a node's code side by side in memory. It must run before that code is imported.

A node writes to the reference count of each name that it looks up, and so copies its page.
Importing scatters the names among text that no node reads. journal/routine-work.md has the gain.
"""

import re
import sys
from pathlib import Path

import entlink

NODE_PACKAGES = (
    *("link", "model", "node", "policy", "storage", "system", "wire"),
    *("runtime.config", "runtime.io", "runtime.parts", "runtime.workers"),
)
_ATTRIBUTE_OR_KEY = re.compile(r'[."](\w+)', re.ASCII)


def gather() -> list[str]:
    """Keep the result until the imports are done. Python then reuses each of these strings."""
    root, found = Path(entlink.__file__).parent, set[str]()
    for package in NODE_PACKAGES:
        for path in root.joinpath(*package.split(".")).rglob("*.py"):
            found.update(_ATTRIBUTE_OR_KEY.findall(path.read_text("utf-8")))
    return [*map(sys.intern, found)]
