"""Replays a scenario in parts, as many at a time as there are cores."""

import gc
import multiprocessing
import os
import signal
import tempfile
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from multiprocessing.connection import Connection as Pipe
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from pathlib import Path

from entlink.lab.audit.records import HISTORY, TRUTH
from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.recording import join
from entlink.lab.scenario import Scenario
from entlink.lab.virtual.replay import Progress, replay
from entlink.lab.virtual.split import split
from entlink.lab.virtual.timing import Timing
from entlink.runtime import linux
from entlink.wire.client_messages import Report

Job = Callable[[Progress], list[Report]]


def replay_in_parts(
    scenario: Scenario,
    out: Path,
    seed: int,
    drain_s: float,
    policy: str,
    progress: Progress | None,
    parts: int | None = None,
    timing: Timing = Timing(),  # noqa: B008 (it is frozen)
) -> list[Report]:
    """As `replay`. The same seed and `parts` give the same history, with any number of cores."""
    shares = split(scenario, parts)
    if len(shares) == 1:
        return replay(scenario, out, seed, drain_s, policy, progress, timing=timing)
    out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="running-", dir=out) as scratch:
        folders = [Path(scratch, str(part)) for part in range(len(shares))]
        jobs = [
            partial(replay, scenario, folder, seed, drain_s, policy, only=share, timing=timing)
            for folder, share in zip(folders, shares, strict=True)
        ]
        reports = _run_all(jobs, progress)
        for name in (HISTORY, TRUTH):
            join([folder / name for folder in folders], out / name)
    return _one_for_each_node(reports)


def _run_all(jobs: Sequence[Job], progress: Progress | None) -> list[Report]:
    """Each in a process of its own. `progress` is told the mean of their times."""
    coming, cores = deque(enumerate(jobs)), len(os.sched_getaffinity(0))
    running: dict[Pipe, tuple[int, BaseProcess]] = {}
    times_s = [0.0] * len(jobs)
    reports: list[list[Report]] = [[] for _ in jobs]
    try:
        while coming or running:
            while coming and len(running) < cores:
                number, job = coming.popleft()
                pipe, process = _start(job)
                running[pipe] = number, process
            ready = wait(list(running))
            for pipe in [pipe for pipe in running if pipe in ready]:
                number, process = running[pipe]
                try:
                    news = pipe.recv()
                except (EOFError, OSError):
                    process.join()
                    status = process.exitcode
                    raise BenchError(f"a part of the replay failed with status {status}") from None
                if isinstance(news, float):
                    times_s[number] = news
                else:
                    reports[number] = news
                    _end(pipe, running.pop(pipe)[1])
            if progress:
                progress(sum(times_s) / len(jobs))
    finally:
        for pipe, (_, process) in running.items():
            _end(pipe, process)
    return [report for of_part in reports for report in of_part]


def _start(job: Job) -> tuple[Pipe, BaseProcess]:
    context = multiprocessing.get_context("fork")
    ours, theirs = context.Pipe(duplex=False)
    with theirs:
        process = context.Process(target=_work, args=(job, theirs, os.getpid()))
        process.start()
    return ours, process


def _work(job: Job, pipe: Pipe, parent: int) -> None:
    linux.die_with_parent(parent)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    pipe.send(job(lambda now_s: pipe.send(float(now_s))))


def _end(pipe: Pipe, process: BaseProcess) -> None:
    process.kill()
    process.join()
    pipe.close()


def _one_for_each_node(reports: list[Report]) -> list[Report]:
    merged: dict[str, Report] = {}
    for report in reports:
        if report.node in merged:
            merged[report.node].links += report.links
        else:
            merged[report.node] = report
    return list(merged.values())
