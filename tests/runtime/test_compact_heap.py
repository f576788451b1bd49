"""The allocator of a node's objects. It takes over a process, so each test runs in its own."""

import subprocess
import sys
from textwrap import dedent

import pytest


def run(program):
    header = "from entlink._native import use_compact_heap, use_huge_pages\n"
    subprocess.run([sys.executable, "-c", header + dedent(program)], check=True, timeout=120)


def test_blocks_keep_their_contents_as_they_grow_shrink_and_overflow_the_heap():
    run("""
        from random import Random
        from zlib import crc32

        random, blocks = Random(1), [(bytearray(), 0) for _ in range(12_000)]
        for step in range(100_000):
            use_compact_heap(step % 50 > 0)
            block, checksum = blocks[index := random.randrange(len(blocks))]
            assert crc32(block) == checksum
            size = random.randrange(random.choice([20, 600, 9000]))
            assert bytes(size).count(0) == size
            kept = bytes(block[:size])
            block[len(kept) :] = random.randbytes(size - len(kept))
            assert block.startswith(kept) and id(kept + b"..") % 16 == 0
            blocks[index] = block, crc32(block)
        assert 15 << 20 < use_huge_pages() <= 16 << 20
    """)


def test_freed_blocks_are_used_again():
    run("""
        use_compact_heap(True)
        for _ in range(1000):
            texts = [str(number) * 9 for number in range(1000)]
        assert use_huge_pages() < 1 << 20
    """)


@pytest.mark.xfail(sys.version_info >= (3, 14), reason="loading takes 7.3 MB there")
def test_only_the_code_of_turns_is_loaded_there_and_it_leaves_room_in_three_huge_pages():
    run("""
        from entlink.runtime.compact import load_compactly

        load_compactly()
        import decimal
        assert use_huge_pages() == 0
        import entlink.runtime.parts.node_host
        assert 1 << 20 < use_huge_pages() < 6 << 20
        assert not use_compact_heap(False)
    """)
