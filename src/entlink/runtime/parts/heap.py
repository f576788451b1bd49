"""Keeps a process's memory close to what it uses. journal/soak.md has the measurements."""

import ctypes
import gc
import os
import sys
import time
from contextlib import suppress
from functools import cache
from typing import Any

import msgspec

from entlink.system.libc import libc

TUNABLES = "glibc.malloc.tcache_count=0"
"""glibc's cache of freed chunks fills for hours, and pins pages that could go back."""

_CACHING = "entlink.policy.", "entlink.model."
_SMALL_BLOCK_SIZES = range(16, 513, 16)
_ENOUGH_KEYS = 2000
_CHUNK_BYTES = 32
"""The size of `malloc`'s smallest chunk."""
_MOST_HOLE_BYTES = 2 << 20
_WHOLE_BYTES = 15 << 10
"""So much free memory in one piece is no hole. It is nearly a whole pool of Python's allocator."""

_clear_method_cache = getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache


def environment() -> dict[str, str]:
    """What is read only as a program starts. The operator's own tunables come last, and win.

    Without the columns of tracebacks, a node's code lies on fewer pages for it to copy.
    """
    own = os.environ.get("GLIBC_TUNABLES")
    return {"GLIBC_TUNABLES": f"{TUNABLES}:{own}" if own else TUNABLES, "PYTHONNODEBUGRANGES": "1"}


def prepare_to_share() -> None:
    """Before forking: remove the children's needless reasons to write to, and so copy, a page."""
    forget_plans()  # To look for their caches is to write to every module.
    _describe_types(msgspec.Struct)
    _clear_method_cache()  # What only it holds must be freed before the holes are filled.
    gc.collect()
    gc.freeze()  # A collection writes to all that it visits.
    fill_holes()
    _replace_cached_keys()
    fill_holes()


def fill_holes() -> None:
    """New objects then lie side by side."""
    for size in _SMALL_BLOCK_SIZES:
        _fill_holes(ctypes.pythonapi["PyObject_Malloc"], size, size)
    _fill_holes(libc["malloc"], 1, _CHUNK_BYTES)


def _fill_holes(allocate: Any, size: int, stride: int) -> None:
    """Otherwise each of a child's new blocks would lie on another shared page."""
    allocate.restype, run_start, last = ctypes.c_size_t, 0, 0
    for _ in range(_MOST_HOLE_BYTES // stride):
        if (address := allocate(size)) != last + stride:
            run_start = address
        if (last := address) - run_start >= _WHOLE_BYTES:
            return


def _describe_types(base: type[object]) -> None:
    """msgspec reads a type's annotations when it first decodes that type, and keeps the result."""
    for kind in base.__subclasses__():
        with suppress(TypeError, NameError):  # It is never decoded.
            msgspec.json.Decoder(kind)
        _describe_types(kind)


def _replace_cached_keys() -> None:
    """msgspec keeps some keys of the JSON that it has read. To evict one is to write to it."""
    for number in range(_ENOUGH_KEYS):
        msgspec.json.decode(b'{"%d":0}' % number)


@cache
def _policy_caches() -> list[Any]:
    modules = [m for name, m in sys.modules.copy().items() if name.startswith(_CACHING)]
    return [*{f for module in modules for f in vars(module).values() if hasattr(f, "cache_clear")}]


def forget_plans() -> None:
    """Their keys follow the delays and the epochs, so some of those caches would fill for hours."""
    for function in _policy_caches():
        function.cache_clear()


def give_back() -> int:
    """Otherwise a process keeps the most that it ever used. Returns the CPU time that it took."""
    began_ns = time.thread_time_ns()
    forget_plans()
    _clear_method_cache()  # It keeps thousands of names that C code makes for one look-up.
    gc.collect()  # Only a full collection empties CPython's free lists.
    if trim := getattr(libc, "malloc_trim", None):  # glibc's
        trim(0)
    return time.thread_time_ns() - began_ns
