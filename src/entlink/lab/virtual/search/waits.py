"""Gives a case bursts of like orders that ask to wait, and has its groups wait too."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.search.case import Case, CaseWait
from entlink.lab.virtual.search.strikes import log_uniform


def with_waits(rng: Random, case: Case) -> Case:
    """Most bursts begin as a fault does, and are more than their link has room for."""
    waits: list[CaseWait] = []
    times = [strike.fault.at_s for strike in case.strikes]
    for like in rng.choices(case.requests, k=rng.randint(1, 3)) if case.requests else ():
        at_s, terms = rng.choice((like.at_s, *times)), like.terms
        if terms.deadline_ms < 10_000:
            more_ms = rng.choice((0, round(log_uniform(rng, 100, 5000))))
            terms = replace(terms, deadline_ms=terms.deadline_ms + more_ms)
        has_ids = rng.random() < 0.3
        for _ in range(rng.randint(1, 3) if terms.is_resumable else rng.randint(2, 25)):
            at_s = round(at_s + rng.choice((0, 0, log_uniform(rng, 1e-4, 0.1))), 5)
            id = f"w{len(waits)}" if has_ids else None
            after_s = round(log_uniform(rng, 1e-4, 1), 5) if rng.random() < 0.15 else None
            waits.append(CaseWait(at_s, like.app, like.node, like.peer, terms, id, after_s))
    groups = [
        replace(group, terms=replace(group.terms, deadline_ms=4000), wait=rng.random() < 0.7)
        for group in case.groups
    ]
    return replace(case, waits=tuple(waits), groups=tuple(groups))
