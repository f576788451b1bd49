"""Processes that share out virtual runs."""

import gc
import os
import signal
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from entlink.runtime import linux


def worker_pool(workers: int) -> ProcessPoolExecutor:
    """They die with this process. If one dies first, the results raise `BrokenExecutor`."""
    return ProcessPoolExecutor(workers, get_context("fork"), _start_worker, (os.getpid(),))


def _start_worker(parent: int) -> None:
    linux.die_with_parent(parent)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    gc.freeze()
