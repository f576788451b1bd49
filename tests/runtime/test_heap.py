"""Memory that a process no longer uses goes back, and what it shares stays shared."""

import platform
import subprocess
import sys

import pytest

PRELUDE = """
import os
from entlink.runtime.parts import heap

def private_kb():
    with open("/proc/self/smaps_rollup") as lines:
        return next(int(line.split()[1]) for line in lines if line.startswith("Private_Dirty"))
"""


def measured(script):
    return int(subprocess.check_output([sys.executable, "-c", PRELUDE + script]))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_trim")
def test_a_burst_is_given_back_from_below_what_outlives_it():
    kept_kb = measured("""
before = private_kb()
burst = [b"x" * 10_000 for _ in range(1000)]
survivor = burst[-1]
del burst
heap.give_back()
print(private_kb() - before)
""")
    assert kept_kb < 2000


def test_a_child_does_not_copy_pages_for_the_free_blocks_in_them():
    copied_kb = measured("""
loaded = [b"x" * n for n in [200] * 20_000]
del loaded[::150]
heap.prepare_to_share()
if not os.fork():
    private_kb()
    before = private_kb()
    own = [b"x" * n for n in [200] * 130]
    print(private_kb() - before, flush=True)
    os._exit(0)
os.wait()
""")
    assert copied_kb < 300
