"""Memory that a process no longer uses goes back, and what it shares stays shared."""

import os
import platform
import subprocess
import sys
from pathlib import Path

import pytest

from entlink.runtime.parts import heap

PRELUDE = """
import os, sys
from entlink.runtime.parts import heap

def private_kb():
    with open("/proc/self/smaps_rollup") as lines:
        return next(int(line.split()[1]) for line in lines if line.startswith("Private_Dirty"))
"""


with_glibc = pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="it is glibc's malloc")


def measured(script):
    command = [sys.executable, "-c", PRELUDE + script]
    return int(subprocess.check_output(command, env=os.environ | heap.environment()))


def test_another_thread_may_import_while_the_caches_are_found(monkeypatch):
    class Importing(str):
        def startswith(self, _):
            monkeypatch.setitem(sys.modules, "imported meanwhile", os)
            return False

    monkeypatch.setitem(sys.modules, Importing("a module"), os)
    monkeypatch.setitem(sys.modules, "a later module", os)
    heap._policy_caches.cache_clear()  # An earlier test of this process may have found them.
    heap.forget_plans()
    assert "imported meanwhile" in sys.modules


@with_glibc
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


@with_glibc
def test_freed_chunks_do_not_pin_their_pages():
    kept_kb = measured("""
before = private_kb()
burst = [b"x" * n for _ in range(7) for size in range(500, 1000, 16) for n in (size, 20_000)]
del burst
heap.give_back()
print(private_kb() - before)
""")
    assert kept_kb < 300


def test_names_that_were_made_for_one_look_up_are_freed():
    kept_blocks = measured("""
names = ["".join(["re", "al"]) for _ in range(5000)]
heap.give_back()
before = sys.getallocatedblocks() - len(names)
for name in names:
    getattr(1, name)
del names
heap.give_back()
print(sys.getallocatedblocks() - before)
""")
    assert kept_blocks < 100


def test_the_operators_tunables_win(monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=3")
    assert heap.environment()["GLIBC_TUNABLES"] == f"{heap.TUNABLES}:glibc.malloc.tcache_count=3"


def test_a_node_under_systemd_has_the_same_tunables():
    unit = Path(__file__).parents[2] / "deploy" / "entlink-node@.service"
    assert f"Environment=GLIBC_TUNABLES={heap.TUNABLES}\n" in unit.read_text()


@pytest.mark.parametrize("size", [200, pytest.param(600, marks=with_glibc)])
def test_a_child_does_not_copy_pages_for_the_free_blocks_in_them(size):
    copied_kb = measured(f"""
loaded = [b"x" * n for n in [{size}] * 20_000]
del loaded[::150]
private_kb()  # Or the child's first malloc would sort the holes, and copy them before we count.
heap.prepare_to_share()
if not os.fork():
    private_kb()
    before = private_kb()
    own = [b"x" * n for n in [{size}] * 130]
    print(private_kb() - before, flush=True)
    os._exit(0)
os.wait()
""")
    assert copied_kb < 300
