"""Lets a forked node share pages with its parent again. native/pages.c says how that works."""

import ctypes
import mmap
import os
import sys
from collections.abc import Iterator
from contextlib import suppress

from entlink._native import drop_equal_copies, move_to_file
from entlink.runtime.io.side_thread import is_only_thread_awake
from entlink.system.libc import checked, libc

_PLAIN_FLAGS = {b"rd", b"wr", b"mr", b"mw", b"me", b"ac", b"sd", b"dw"}
"""Memory with any other flag is special. It may be a stack, or have to be wiped at each fork."""

clear_method_cache = getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache
"""While that cache holds a name, the name's page differs from the file's."""
_originals: dict[int, memoryview] = {}
"""The file's contents for each range that has been moved there, by the range's address."""


def share() -> None:
    """Move this process's memory to a file in memory. Where that is refused, it stays as it is."""
    with suppress(OSError, AttributeError):  # An old C library has no `memfd_create`.
        if _originals or not (_has_usual_allocators() and is_only_thread_awake()):
            return
        with open(checked(libc.memfd_create(b"entlink", 0)), "r+b", buffering=0) as file:
            ranges, offset = [*_plain_memory()], 0
            total = sum(size for _, size in ranges)
            file.truncate(total + (1 << 40))  # `realloc` may lengthen a mapping into this hole.
            flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
            contents = memoryview(mmap.mmap(file.fileno(), total, flags, mmap.PROT_READ))
            clear_method_cache()
            for start, size in ranges:
                if move_to_file(start, size, file.fileno(), offset):
                    _originals[start] = contents[offset : offset + size]
                offset += size


def share_again() -> int:
    """Drop this process's needless copies, unless another thread may run. Returns their bytes."""
    with suppress(OSError):
        if _originals and is_only_thread_awake():
            with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
                clear_method_cache()
                return sum(
                    drop_equal_copies(*each, pagemap.fileno()) for each in _originals.items()
                )
    return 0


def _has_usual_allocators() -> bool:
    """Other allocators can rely on reading zeros from a page that they have given back."""
    in_use, glibcs = libc.malloc_usable_size, ctypes.CDLL("libc.so.6").malloc_usable_size
    addresses = {ctypes.cast(each, ctypes.c_void_p).value for each in (in_use, glibcs)}
    return len(addresses) == 1 and "PYTHONMALLOC" not in os.environ


def _plain_memory() -> Iterator[tuple[int, int]]:
    """The address and size of each range that is private, writable and in no way special."""
    with open("/proc/self/smaps", "rb") as ranges:
        for first, *rest in map(bytes.split, ranges):
            if b"-" in first:
                start, end = (int(address, 16) for address in first.split(b"-"))
            elif first == b"VmFlags:" and {b"rd", b"wr"} <= {*rest} <= _PLAIN_FLAGS:
                yield start, end - start
