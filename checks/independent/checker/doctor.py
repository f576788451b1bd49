"""Forges a real record in one way at a time, to show that the checks can fail."""

import gc
import pickle
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from . import (  # noqa: F401 (they register)
    forgeries,
    forgeries_of_heirs,
    forgeries_of_the_store,
    forgeries_of_tickets,
)
from .files import Records
from .findings import Findings
from .forger import FORGERIES, Forger
from .verdict import judge, judge_the_store

TRIES = 3


def trial(records: Records, names: Iterable[str] = FORGERIES, jobs: int = 1) -> dict[str, str]:
    """`caught`, `MISSED`, or `no material` if the run had nothing of the kind to forge."""
    names, attempt = list(names), partial(_attempt, pickle.dumps(records), judge(records))
    with ProcessPoolExecutor(jobs) as pool:
        return dict(zip(names, (pool.map if jobs > 1 else map)(attempt, names), strict=True))


def _attempt(original: bytes, honest: Findings, name: str) -> str:
    """A fault may happen to excuse what is forged about one order, but not about all of these."""
    for turn in range(TRIES):
        if (result := _try(original, honest, name, turn / TRIES)) != "MISSED":
            break
    return result


def _try(original: bytes, honest: Findings, name: str, passed_over: float) -> str:
    check, forge = FORGERIES[name]
    gc.disable()  # It would take most of the time.
    try:
        forge(Forger(forged := pickle.loads(original), passed_over))
        found = judge_the_store(forged) if check.startswith("11.") else judge(forged)
    except StopIteration:
        return "no material"
    finally:
        gc.enable()
    before, after = (
        sum(len(cases) for key, cases in findings.broken.items() if key.startswith(f"{check} "))
        for findings in (honest, found)
    )
    return "caught" if after > before else "MISSED"
