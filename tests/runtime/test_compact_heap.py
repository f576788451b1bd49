"""The allocator of a node's objects. It takes over a process, so each test runs in its own."""

import subprocess
import sys
from textwrap import dedent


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


def test_only_the_code_of_turns_is_loaded_there_and_it_leaves_room_in_three_huge_pages():
    run("""
        from entlink.runtime.compact import gather, load_compactly

        load_compactly()
        names_bytes = use_huge_pages()
        import decimal
        assert use_huge_pages() == names_bytes < 1 << 19
        import entlink.runtime.parts.node_host
        gather()
        assert 1 << 20 < use_huge_pages() < 5 << 20
        assert not use_compact_heap(False)
    """)


def test_code_in_the_heap_keeps_its_lines_names_and_texts():
    run("""
        from entlink.runtime.compact import gather, load_compactly

        def described(code):
            inner = [described(c) if hasattr(c, "co_code") else c for c in code.co_consts]
            return code.co_qualname, code.co_code, [*code.co_positions()], inner

        def inside(code, name):
            return next(c for c in code.co_consts if getattr(c, "co_name", "") == name)

        load_compactly()
        from entlink.node import node
        loaded = node.Node.advance.__code__
        gather()
        assert node.Node.advance.__code__ is not loaded
        compiled = inside(node.__spec__.loader.get_code(node.__name__), "Node")
        for name in "advance", "_is_quiet", "stop":
            assert described(vars(node.Node)[name].__code__) == described(inside(compiled, name))
        assert node.Node.stop.__doc__.startswith("Call before")
    """)


def test_the_scout_finds_the_code_of_a_start_and_leaves_nothing_behind(tmp_path):
    run(f"""
        import os, tempfile
        from entlink.runtime import compact
        from entlink.runtime.config.network_file import save_network
        from entlink.runtime.supervision import scout
        from entlink.runtime.workers.start import start_node

        tempfile.tempdir = {str(tmp_path)!r}
        used, unused = start_node.__code__, save_network.__code__
        compact.gather(set(), scout.code_of_a_start(patience_s=100))
        assert start_node.__code__ == used and start_node.__code__ is not used
        assert save_network.__code__ is unused and not os.listdir(tempfile.tempdir)
        tempfile.tempdir += "/absent"
        assert not scout.code_of_a_start()
    """)
