"""Gives a case sets that are fresh or name their start, and standing orders that name theirs."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.search.case import Case
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.model.orders import MAX_START_MS, Terms


def with_starts(rng: Random, case: Case) -> Case:
    requests = (
        replace(request, terms=_timed(rng, request.terms))
        if request.terms.mode == "keep" and rng.random() < 0.7
        else request
        for request in case.requests
    )
    return replace(case, requests=tuple(requests))


def _timed(rng: Random, terms: Terms) -> Terms:
    if not terms.periods:
        terms = replace(terms, together=True, fresh=rng.random() < 0.5)
        if terms.fresh and rng.random() < 0.4:
            return terms
    start_ms = rng.choice((0, rng.randint(1, MAX_START_MS), round(log_uniform(rng, 1, 300), 1)))
    return replace(terms, start_ms=start_ms, deadline_ms=terms.deadline_ms + start_ms)
