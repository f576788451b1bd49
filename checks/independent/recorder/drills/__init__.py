"""Scripted faults and loads, for what a random run is too short or too coarse to show."""

import os
import signal
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Semaphore

from ..record import Record
from . import (
    attrition,
    bad_disks,
    changes,
    client_rules,
    groups,
    lies,
    lost_stores,
    patience,
    refusals,
    repeats,
    rollbacks,
    sharing,
    standing,
    tickets,
    waits,
    windows,
)
from .stage import Stage

TIMEOUT_S = 900
Job = tuple[str, Callable[[Stage], None]]


def run(out: Path, prefixes: list[str], seed: int) -> None:
    """The rollbacks restart nodes all the time, so they have a round of their own.

    Those that put a link under load come last, and get two CPUs each.
    """
    light = waits.DRILLS | bad_disks.DRILLS | changes.DRILLS | client_rules.DRILLS | lies.DRILLS
    light |= lost_stores.DRILLS
    restarting = rollbacks.DRILLS | repeats.DRILLS | tickets.DRILLS
    rounds = [list(drills.items()) for drills in (light, restarting)]
    loaded = attrition.DRILLS | sharing.DRILLS | refusals.DRILLS | standing.DRILLS | groups.DRILLS
    loaded |= patience.DRILLS | windows.DRILLS
    loaded_jobs = list(loaded.items())
    cpus = len(os.sched_getaffinity(0))
    for jobs, at_once in *((jobs, len(jobs)) for jobs in rounds), (loaded_jobs, max(1, cpus // 2)):
        chosen = [job for job in jobs if job[0].startswith(tuple(prefixes) or "")]
        _side_by_side(out.resolve(), seed, chosen, at_once)


def _side_by_side(out: Path, seed: int, jobs: list[Job], at_once: int) -> None:
    free, results = Semaphore(at_once), []
    with ProcessPoolExecutor(at_once) as pool:
        for name, drill in jobs:
            free.acquire()
            Stage.create(out / name)
            results.append(pool.submit(_perform, out, seed, name, drill))
            results[-1].add_done_callback(lambda _: free.release())
            time.sleep(0.5)  # until it has taken its ports
        for result in results:
            result.result()


def _perform(out: Path, seed: int, name: str, drill: Callable[[Stage], None]) -> None:
    record = Record(out / "records", name, role="drill")
    stage = Stage(out / name, record, seed)
    signal.signal(signal.SIGALRM, _time_out)
    signal.alarm(TIMEOUT_S)
    try:
        stage.start(*stage.parts)
        drill(stage)
    except Exception:
        record.observe("0.3 only documented errors", False, (name, traceback.format_exc()[-350:]))
    finally:
        signal.alarm(0)
        stage.close()


def _time_out(*_) -> None:
    raise TimeoutError(f"the drill took over {TIMEOUT_S} s")
