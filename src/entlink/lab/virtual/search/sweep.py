"""Runs many seeds on many cores, and cuts a failing case down."""

from collections.abc import Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case
from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.hubs import with_workers
from entlink.lab.virtual.search.plots.draw import draw_limits_case
from entlink.lab.virtual.search.trial import TrialResult, run_case
from entlink.lab.virtual.timing import Timing
from entlink.lab.virtual.workers import worker_pool

SEEDS_PER_TASK = 5
ALL_DRAWS = DRAWS | {"limits": draw_limits_case}


def case_of(seed: int, draw: str, split: bool) -> Case:
    """With `split`, every node has several workers."""
    case = ALL_DRAWS[draw](seed)
    return with_workers(case) if split else case


def run_seed(seed: int, draw: str = "mixed", split: bool = False) -> TrialResult:
    return run_case(case_of(seed, draw, split))


def sweep(
    seeds: Sequence[int], jobs: int, draw: str = "mixed", split: bool = False
) -> Iterator[TrialResult]:
    """Each seed's result, in the order of the seeds. `BrokenExecutor` if a worker dies."""
    run = partial(run_seed, draw=draw, split=split)
    if jobs == 1:
        yield from map(run, seeds)
        return
    pool = worker_pool(jobs)
    try:
        yield from pool.map(run, seeds, chunksize=SEEDS_PER_TASK)
    finally:
        pool.shutdown(cancel_futures=True)


def shrink(case: Case, kind: str) -> Case:
    """A case that still fails with `kind`, from which no single thing can be removed."""
    skipped = 0
    shrank = False
    while True:
        simpler = list(_simplifications(case))[skipped:]
        if not simpler:
            if not shrank:
                return case
            skipped, shrank = 0, False
        elif any(failure.kind == kind for failure in run_case(simpler[0]).failures):
            case, shrank = simpler[0], True
        else:
            skipped += 1


def _simplifications(case: Case) -> Iterator[Case]:
    """Large steps come first. Small ones alone can end where each part only sets the timing."""
    strikes, requests = case.strikes, case.requests
    if len(strikes) > 1:
        yield replace(case, strikes=())
    if len(requests) > 2:
        yield from (replace(case, requests=(request,)) for request in requests)
    for size in (size for size in (16, 8, 4, 2, 1) if size <= len(requests)):
        for i in range(0, len(requests), size):
            yield replace(case, requests=requests[:i] + requests[i + size :])
    short = case.short_orders
    for size in (size for size in (16, 4, 1) if size <= len(short)):
        for i in range(0, len(short), size):
            yield replace(case, short_orders=short[:i] + short[i + size :])
    for size in (size for size in (16, 4, 1) if size <= len(case.waits)):
        for i in range(0, len(case.waits), size):
            yield replace(case, waits=case.waits[:i] + case.waits[i + size :])
    for size in (size for size in (8, 2, 1) if size < len(case.plot)):
        for i in range(0, len(case.plot), size):
            yield replace(case, plot=case.plot[:i] + case.plot[i + size :])
    for i in range(len(case.groups)):
        yield replace(case, groups=case.groups[:i] + case.groups[i + 1 :])
    for i in range(len(case.windows)):
        yield replace(case, windows=case.windows[:i] + case.windows[i + 1 :])
    for i in range(len(strikes)):
        yield replace(case, strikes=strikes[:i] + strikes[i + 1 :])
    for i, request in enumerate(requests):
        if request.meddling:
            plain = replace(request, meddling=())
            yield replace(case, requests=(*requests[:i], plain, *requests[i + 1 :]))
    for who, habits in case.habits.items():
        if habits != Habits():
            yield replace(case, habits=case.habits | {who: Habits()})
    if case.timing != Timing():
        yield replace(case, timing=Timing())
