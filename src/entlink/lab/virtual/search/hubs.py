"""Splits every node of a case into workers, and aims some of its faults at one worker alone."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.search.case import Case, Strike


def with_workers(case: Case) -> Case:
    rng = Random(f"workers/{case.seed}")
    workers = rng.choice((2, 3, 3, 4))

    def aimed(strike: Strike) -> Strike:
        if strike.fault.action not in ("kill", "pause") or rng.random() < 0.3:
            return strike
        return replace(strike, fault=replace(strike.fault, value=rng.randint(1, workers)))

    strikes = tuple(map(aimed, case.strikes))
    return replace(case, timing=replace(case.timing, workers=workers), strikes=strikes)
