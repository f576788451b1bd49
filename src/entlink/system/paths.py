"""Looking for files, without taking one that cannot be seen for one that is not there.

`Path.glob` hides errors, and so does `Path.exists` from Python 3.14 on. With them, a node would
start although it is kept stopped, or take its disk for empty. These functions raise `OSError`.
"""

import os
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path

_ABSENT = FileNotFoundError, NotADirectoryError


def exists(path: Path) -> bool:
    try:
        os.stat(path)
    except _ABSENT:
        return False
    return True


def matching(folder: Path, pattern: str) -> list[Path]:
    """The sorted paths below `folder` that match. A `*` stays within one name."""
    first, _, rest = pattern.partition("/")
    start = first.replace("[", "*").replace("?", "*").partition("*")[0]  # which spares compiling
    found = []
    with suppress(*_ABSENT):
        names = [name for name in os.listdir(folder) if name.startswith(start)]
        found = sorted(folder / name for name in names if fnmatchcase(name, first))
    return [path for each in found for path in matching(each, rest)] if rest else found
