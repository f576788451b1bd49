"""Forges a real record in one way at a time, to show that the checks can fail."""

import pickle
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from . import forgeries, forgeries_of_heirs, forgeries_of_usage  # noqa: F401 (they register)
from .files import Records
from .findings import Findings
from .forger import FORGERIES, Forger
from .verdict import judge


def trial(records: Records, names: Iterable[str] = FORGERIES, jobs: int = 1) -> dict[str, str]:
    """`caught`, `MISSED`, or `no material` if the run had nothing of the kind to forge."""
    names, attempt = list(names), partial(_attempt, pickle.dumps(records), judge(records))
    with ProcessPoolExecutor(jobs) as pool:
        return dict(zip(names, (pool.map if jobs > 1 else map)(attempt, names), strict=True))


def _attempt(original: bytes, honest: Findings, name: str) -> str:
    check, forge = FORGERIES[name]
    forged = pickle.loads(original)
    try:
        forge(Forger(forged))
    except StopIteration:
        return "no material"
    before, after = (
        sum(len(cases) for key, cases in findings.broken.items() if key.startswith(f"{check} "))
        for findings in (honest, judge(forged))
    )
    return "caught" if after > before else "MISSED"
