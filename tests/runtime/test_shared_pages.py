"""Pages that a child shares with its parent again. That remaps a process, so each test has one."""

import os
import subprocess
import sys
from textwrap import dedent

HEADER = """
import mmap, os, sys, threading, time
from entlink.runtime.parts import pages

def in_child(main):
    if not (child := os.fork()):
        main()
        os._exit(0)
    assert not os.waitpid(child, 0)[1]

SIZE = 4 << 20
block = bytearray(b"entlink!" * (SIZE // 8))

def copy_every_page():
    block[::1024] = b"e" * (SIZE // 1024)
"""


def run(program):
    usual = {k: v for k, v in os.environ.items() if k not in ("LD_PRELOAD", "PYTHONMALLOC")}
    command = [sys.executable, "-c", HEADER + dedent(program)]
    subprocess.run(command, check=True, timeout=120, env=usual)


def test_a_child_drops_only_its_unchanged_copies_and_no_other_process_sees_its_changes():
    run("""
        def change_half():
            assert block.count(b"entlink!") == SIZE // 8
            copy_every_page()
            block[7 : SIZE // 2 : 1024] = b"?" * (SIZE // 2048)
            expected = bytes(block)
            assert 0.45 * SIZE < pages.share_again() and block == expected
            assert pages.share_again() < 0.45 * SIZE

        pages.share()
        in_child(change_half)
        in_child(change_half)
    """)


def test_memory_keeps_its_contents_while_allocators_free_grow_and_replace_it():
    run("""
        from random import Random
        from zlib import crc32
        from entlink.runtime.parts import heap

        random = Random(1)
        sizes = lambda: random.randrange(random.choice([100, 9000, 300_000]))
        blocks = [bytearray(random.randbytes(sizes())) for _ in range(300)]
        sums = [*map(crc32, blocks)]

        def churn():
            for step in range(3000):
                each, size = blocks[index := random.randrange(300)], sizes()
                assert crc32(each) == sums[index] and bytes(size).count(0) == size
                each[size:] = random.randbytes(max(size - len(each), 0))
                blocks[index], sums[index] = each if step % 2 else each[:], crc32(each)
                if step % 100 == 0:
                    heap.give_back()
                    assert pages.share_again()

        heap.prepare_to_share()
        in_child(churn)
    """)


def test_other_memory_at_the_same_address_keeps_contents_that_equal_the_file_s():
    run("""
        import ctypes
        from entlink.system.libc import libc

        own = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)
        own[:] = block
        pages.share()
        start, fixed = ctypes.byref(ctypes.c_char.from_buffer(own)), 0x10
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | fixed
        libc.mmap(start, ctypes.c_size_t(SIZE), 3, flags, -1, ctypes.c_long(0))
        assert own[0] == 0
        own[:] = block
        pages.share_again()
        assert own[:] == block
    """)


def test_memory_that_a_fork_must_wipe_is_still_wiped():
    run("""
        secret, wipe_on_fork = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE), 18
        secret.madvise(wipe_on_fork)
        secret[0] = 1
        pages.share()
        in_child(lambda: os._exit(secret[0]))
    """)


def test_nothing_is_dropped_while_another_thread_may_write():
    run("""
        from entlink.runtime.io.loop import Loop
        from entlink.runtime.io.side_thread import SideThread

        pages.share()
        copy_every_page()
        side, may_end = SideThread(Loop(), "jobs", lambda *_: None), threading.Event()
        side.get_thread()
        side.submit(may_end.wait)
        assert not pages.share_again()
        may_end.set()
        side.finish()
        while not pages.share_again():
            time.sleep(0.01)
        copy_every_page()
        threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
        assert not pages.share_again()
    """)


def test_a_limit_on_file_sizes_leaves_the_memory_as_it_was():
    run("""
        import resource

        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        pages.share()
        copy_every_page()
        assert not pages.share_again() and block.count(b"entlink!") == SIZE // 8
    """)
