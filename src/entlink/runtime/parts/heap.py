"""Keeps a process's memory close to what it uses. journal/soak.md has the measurements."""

import ctypes
import gc
import os
import sys
from bisect import bisect
from contextlib import suppress
from functools import cache
from itertools import chain
from types import BuiltinFunctionType, CodeType, FunctionType
from typing import Any

from entlink._native import share_pools, share_pools_again, use_huge_pages
from entlink.system.libc import libc

TUNABLES = "glibc.malloc.tcache_count=0"
"""glibc's cache of freed chunks fills for hours, and pins pages that could go back."""

_SMALL_BLOCK_SIZES = range(16, 513, 16)
_HOLE_BYTES = 32 << 10
"""Importing leaves up to about this much free, in scattered blocks of each size."""
_MALLOC_HOLE_BYTES = 512 << 10
"""And about this much between `malloc`'s chunks."""
_SMALLEST_CHUNK_BYTES = 32
_POOL_BYTES = 16 << 10
_PLAIN_TYPES = {str, tuple, dict, FunctionType, BuiltinFunctionType, CodeType}

_pinned: dict[int, object] = {}
"""These objects keep the shared pools in use."""
_clear_method_cache = getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache


def environment() -> dict[str, str]:
    """What glibc reads only as a program starts. The operator's own settings come last, and win."""
    own = os.environ.get("GLIBC_TUNABLES")
    return {"GLIBC_TUNABLES": f"{TUNABLES}:{own}" if own else TUNABLES}


def prepare_to_share() -> None:
    """Before forking: remove the children's needless reasons to write to, and so copy, a page."""
    forget_plans()  # To look for their caches is to write to every module.
    _clear_method_cache()  # To evict a name from it is to write to that name.
    gc.collect()
    _pinned.update(_an_object_of_each_pool())
    gc.freeze()  # A collection writes to all that it visits.
    for size in _SMALL_BLOCK_SIZES:
        for _ in range(_HOLE_BYTES // size):
            ctypes.pythonapi.PyObject_Malloc(size)
    for _ in range(_MALLOC_HOLE_BYTES // _SMALLEST_CHUNK_BYTES):
        libc.malloc(1)
    with suppress(OSError, AttributeError), open(os.memfd_create("entlink"), "r+b") as file:
        share_pools(sorted(_pinned), file.fileno())


def settle() -> None:
    """Call once a part has started. That has copied many pages only to count references in them."""
    _clear_method_cache()
    share_pools_again()
    _trim()
    use_huge_pages()


def _an_object_of_each_pool() -> dict[int, object]:
    """Small objects outside the program's data and `malloc`'s heap are in the allocator's pools."""
    spans = []
    with suppress(OSError), open("/proc/self/maps") as maps:
        nameless = [words[0] for words in map(str.split, maps) if len(words) == 5]
        spans = [int(edge, 16) for span in nameless for edge in span.split("-")]
    objects = gc.get_objects()
    codes = [each.__code__ for each in objects if type(each) is FunctionType]
    found: dict[int, object] = {}
    for each in chain(objects, codes, *[code.co_names for code in codes]):
        pool = id(each) & -_POOL_BYTES
        is_new = pool not in found and type(each) in _PLAIN_TYPES and bisect(spans, id(each)) % 2
        if is_new and sys.getsizeof(each) < _SMALL_BLOCK_SIZES[-1] // 2:
            found[pool] = each
    return found


@cache
def _policy_caches() -> list[Any]:
    """None in a process that has not loaded the policy, such as a lone station."""
    modules = [m for name, m in sys.modules.items() if name.startswith("entlink.policy.")]
    return [*{f for module in modules for f in vars(module).values() if hasattr(f, "cache_clear")}]


def forget_plans() -> None:
    """Their keys follow the measured delays, so some of those caches would fill for hours."""
    for function in _policy_caches():
        function.cache_clear()


def give_back() -> None:
    """Otherwise a process keeps the most that it ever used, which creeps up for hours."""
    forget_plans()
    _clear_method_cache()  # It keeps thousands of the names that C code makes for one look-up.
    gc.collect()  # Only a full collection empties CPython's free lists.
    _trim()
    use_huge_pages()  # The heap may have grown, or the kernel may have had none at the start.


def _trim() -> None:
    if trim := getattr(libc, "malloc_trim", None):  # glibc's
        trim(0)
