"""Keeps a process's memory close to what it uses. journal/soak.md has the measurements."""

import ctypes
import gc
import sys

from entlink.libc import libc

_SMALL_BLOCK_SIZES = range(16, 513, 16)
_HOLE_BYTES = 32 << 10
"""Importing leaves up to about this much free, in scattered blocks of each size."""


def prepare_to_share() -> None:
    """Before forking: remove the children's needless reasons to write to, and so copy, a page."""
    # To evict a name from the cache of methods is to write to it. Python 3.13 renamed this.
    getattr(sys, "_clear_internal_caches", sys._clear_type_cache)()
    gc.collect()
    gc.freeze()  # A collection writes to all that it visits.
    for size in _SMALL_BLOCK_SIZES:
        for _ in range(_HOLE_BYTES // size):
            ctypes.pythonapi.PyObject_Malloc(size)


def give_back() -> None:
    """Otherwise a process keeps the most that it ever used, which creeps up for hours."""
    gc.collect()  # Only a full collection empties CPython's free lists.
    if trim := getattr(libc, "malloc_trim", None):  # glibc's
        trim(0)
