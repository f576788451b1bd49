"""What an order needs of a link, by a model that errs on the slow side."""

import math
from functools import lru_cache
from statistics import NormalDist
from typing import NamedTuple

from msgspec import structs

from entlink.lab.audit.evidence.links import LinkPhysics
from entlink.lab.audit.records import Asked

SOFTWARE_S = 0.010
FIBRE_S_PER_KM = 4 * 5e-6
"""An answer and a hand-over are each allowed `SOFTWARE_S` and two round trips."""
SAVES_OF_A_MEASURED_ORDER = 4
MAX_RISK = 0.05

_PARTS_OF_THE_TOP_SETTING = 0.9, 0.7, 0.5, 0.25
_NORMAL = NormalDist()


class Need(NamedTuple):
    work_s: float
    """The mean time for which it takes the link's emitters, or its memory."""
    sure_s: float
    """When it is done on an idle link, with half of the risk that its confidence allows."""


@lru_cache(maxsize=4096)
def need(link: LinkPhysics, terms: Asked, qubits: int) -> Need:
    """With only `qubits` of the link's. What cannot be done takes all of its time."""
    if terms.periods and terms.period_ms:
        once = structs.replace(terms, deadline_ms=terms.period_ms, period_ms=None, periods=None)
        once = structs.replace(once, start_ms=None)
        turn_s = min(need(link, once, qubits).work_s, terms.period_ms / 1000)
        return Need(turn_s * terms.periods, math.inf)
    if terms.start_ms is not None:  # No application is owed one particular time.
        window_ms = terms.deadline_ms - terms.start_ms
        at_once = structs.replace(terms, deadline_ms=window_ms, start_ms=None)
        return Need(need(link, at_once, qubits).work_s, math.inf)
    if link.best_fidelity is not None:
        top = link.setting_for(terms.min_fidelity) or 1
        needs = (need(link.at(top * part), terms, qubits) for part in _PARTS_OF_THE_TOP_SETTING)
        return min(needs, key=lambda each: (each.sure_s, each.work_s))
    delay_s, hold_s = SOFTWARE_S + link.km * FIBRE_S_PER_KM, terms.hold_ms / 1000
    stored, rate = terms.mode == "keep", link.emitter_pairs_per_s
    risk = min(1 - terms.confidence, MAX_RISK) / 2
    usable_s = link.life_s(terms.min_fidelity) - (delay_s if stored else 0)
    usable_s -= (terms.use_within_ms or 0) / 1000
    never = Need(terms.deadline_ms / 1000 + hold_s, math.inf)
    if usable_s <= 0 or risk <= 0 or qubits < (terms.pairs if stored and terms.together else 1):
        return never
    if not (stored and terms.together):
        turnover_s = 1 / rate + (hold_s + delay_s if stored else 0)
        work_s = terms.pairs * max(1 / (link.emitters * rate), turnover_s / qubits)
        return Need(work_s, _Gamma(work_s, terms.pairs).time_for(risk) + 2 * delay_s)

    # As if the memory were emptied whenever a set's first pair could have expired.
    steps_s = [1 / (min(link.emitters, qubits - held) * rate) for held in range(terms.pairs)]
    fill = _Gamma(sum(steps_s), sum(steps_s) ** 2 / sum(step**2 for step in steps_s))
    miss = fill.risk_at(usable_s)
    if miss > 0.99:
        return never
    work_s = min(fill.mean, usable_s) / (1 - miss) + (hold_s + delay_s) / (qubits // terms.pairs)
    sure_s = 2 * delay_s
    while miss > risk:
        risk, sure_s = risk / miss, sure_s + usable_s
    return Need(min(work_s, never.work_s), sure_s + fill.time_for(risk))


def slow_disks_s(terms: Asked, sync_s: float) -> float:
    """What disks that are always slow add to `sure_s`. Every acknowledgement waits for a sync.

    A save may have to wait for the sync before its own, so it is allowed two syncs.
    """
    saves = 1 if terms.mode == "keep" else SAVES_OF_A_MEASURED_ORDER
    return saves * max(2 * sync_s - SOFTWARE_S, 0)


class _Gamma(NamedTuple):
    """A sum of waits, by Wilson and Hilferty's approximation: its cube root is normal."""

    mean: float
    shape: float

    def risk_at(self, time: float) -> float:
        variance = 1 / (9 * self.shape)
        return _NORMAL.cdf((1 - variance - math.cbrt(time / self.mean)) / math.sqrt(variance))

    def time_for(self, risk: float) -> float:
        variance = 1 / (9 * self.shape)
        return self.mean * max(1 - variance - _NORMAL.inv_cdf(risk) * math.sqrt(variance), 0) ** 3
