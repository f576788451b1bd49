"""What a refusal says besides no: when to retry, and the nearest orders that would be admitted."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from entlink.model.orders import MAX_DEADLINE_MS, CounterOffer, Quote, Reason, Terms
from entlink.model.time import MS, SECOND, Reach
from entlink.planner.admitting.admission import MAX_BOOKED, MAX_CHANCE, Admission, Verdict
from entlink.planner.fading import Fading
from entlink.planner.interface import Job

MAX_CACHED_TERMS = 64
FULL_ANSWERS_PER_S = 2.5
FULL_ANSWER_QUEUE = 8
"""Beyond either, a refusal carries one counter-offer, or none for a flood, and stays cheap."""
LOWEST_FIDELITY = 0.51
"""At one half a Werner pair is no longer entangled."""
MAX_STRETCH = 100
"""A deadline that many times later is offered only for want of anything else."""
_ROOM = 0.8
"""An offer uses this much of the risk that is allowed, so that it outlasts small changes."""
_STRETCHES = 3
_NEVER_ADMITTED = (Reason.HOPELESS, Reason.TOO_FEW_QUBITS, Reason.FIDELITY_UNREACHABLE)


class Refusals:
    def __init__(self, fresh_fidelity: float, qubits: int) -> None:
        self._fresh_fidelity = fresh_fidelity
        self._qubits = qubits
        self._rate = Fading(SECOND)
        self._feasible: dict[Terms, list[Terms]] = {}

    def explain(self, admission: Admission, job: Job, verdict: Verdict, now: int) -> Quote:
        self._rate.add(1, now)
        thorough = (
            self._rate.value(now) <= FULL_ANSWERS_PER_S and admission.queued <= FULL_ANSWER_QUEUE
        )
        offerer = _Offerer(admission, job, job.reach)
        if verdict.reason in _NEVER_ADMITTED:
            variants = self._variants(admission, job.terms)
            hardier = _hardier(variants[0])
            offers = (
                offerer.verified(variants, thorough)
                or offerer.verified(hardier if thorough else [], thorough=False)
                or _Offerer(admission.idle(), job, Reach()).verified(
                    variants + hardier, thorough=False
                )
            )
            return Quote(verdict.chance, verdict.reason, None, offers)
        flooding = verdict.standing is not None and verdict.standing.must_yield
        tries = _STRETCHES if thorough else int(not flooding)
        overloaded = verdict.reason is Reason.OVERLOADED
        late_ns = _lateness_ns(verdict) if tries or overloaded else 0.0
        later = offerer.later(job.terms, verdict, tries, late_ns)
        others = offerer.smaller() if thorough else []
        offers = tuple(offer for offer in (later, *others) if offer)
        wait_ns = late_ns if overloaded else verdict.cost_ns
        wait_ns = min(max(wait_ns, MS), max(admission.drained_ns, SECOND))
        return Quote(verdict.chance, verdict.reason, round(wait_ns / MS, 1), offers)

    def _variants(self, admission: Admission, terms: Terms) -> list[Terms]:
        """Changes to a hopeless order, each of which an idle link can serve if given time."""
        if (variants := self._feasible.get(terms)) is None:
            if len(self._feasible) >= MAX_CACHED_TERMS:
                del self._feasible[next(iter(self._feasible))]
            variants = self._feasible[terms] = self._search(admission, terms)
        return variants

    def _search(self, admission: Admission, asked: Terms) -> list[Terms]:
        def works(terms: Terms) -> bool:
            return admission.idle_chance(terms) >= _target(terms)

        terms = replace(asked, confidence=min(asked.confidence, MAX_CHANCE - 0.004))
        best_percent = math.floor(min(terms.min_fidelity, self._fresh_fidelity) * 100 + 1e-9)
        percent = _largest(
            round(LOWEST_FIDELITY * 100),
            best_percent,
            lambda percent: works(replace(terms, min_fidelity=percent / 100)),
        )
        variants = [] if percent is None else [replace(terms, min_fidelity=percent / 100)]
        single = replace(terms, pairs=1, deadline_ms=MAX_DEADLINE_MS)
        if not works(single):  # no pair lives long enough to be handed over
            percent = _largest(
                26, best_percent, lambda percent: works(replace(single, min_fidelity=percent / 100))
            )
            terms = replace(terms, min_fidelity=(percent or 25) / 100)
        most = min(terms.pairs, self._qubits) if terms.together else terms.pairs
        pairs = _largest(1, most, lambda pairs: works(replace(terms, pairs=pairs)))
        variants.append(replace(terms, pairs=pairs or 1))
        if terms.together and terms.pairs > 1:
            variants.append(replace(terms, together=False))
        return list(dict.fromkeys([*variants, terms]))[::-1]


class _Offerer:
    """Finds offers for one refused job, and checks each against the link as it is."""

    def __init__(self, admission: Admission, job: Job, reach: Reach) -> None:
        self._admission = admission
        self._job = job
        self._reach = reach

    def verified(self, variants: list[Terms], thorough: bool) -> tuple[CounterOffer, ...]:
        near, far = [], []
        for terms in variants:
            verdict = self._judge(terms)
            offer = self._offer(terms, verdict) or self.later(terms, verdict, _STRETCHES)
            if offer and offer.terms.deadline_ms > MAX_STRETCH * terms.deadline_ms:
                far.append(offer)
            elif offer:
                near.append(offer)
                if not thorough:
                    break
        return tuple(near or far)

    def later(
        self, terms: Terms, verdict: Verdict, tries: int, late_ns: float | None = None
    ) -> CounterOffer | None:
        for attempt in range(tries):
            if verdict.placement is None:
                return None
            if attempt or late_ns is None:
                late_ns = _lateness_ns(verdict)
            needed_ms = (terms.deadline_ms + max(late_ns, 0) / MS) * 1.04 + 1
            if attempt or verdict.reason is Reason.OVER_SHARE:
                needed_ms = max(needed_ms, terms.deadline_ms / MAX_BOOKED * (1 + attempt))
            if needed_ms > MAX_DEADLINE_MS:
                return None
            terms = replace(terms, deadline_ms=_tidy(needed_ms))
            verdict = self._judge(terms)
            if offer := self._offer(terms, verdict):
                return offer
        return None

    def smaller(self) -> list[CounterOffer | None]:
        terms, offers = self._job.terms, {}

        def works(pairs: int) -> bool:
            fewer = replace(terms, pairs=pairs)
            offers[pairs] = self._offer(fewer, self._judge(fewer))
            return offers[pairs] is not None

        pairs = _largest(1, terms.pairs - 1, works)
        found = [offers[pairs]] if pairs else []
        if terms.together and terms.pairs > 1:
            singly = replace(terms, together=False)
            found.append(self._offer(singly, self._judge(singly)))
        return found

    def _judge(self, terms: Terms) -> Verdict:
        job = self._admission.job(terms, self._job.flow, self._job.weight)
        job.reach = self._reach
        job.lag_ns, job.lag_spread_ns = self._job.lag_ns, self._job.lag_spread_ns
        return self._admission.attempt(job)

    def _offer(self, terms: Terms, verdict: Verdict) -> CounterOffer | None:
        return None if verdict.reason else CounterOffer(terms, verdict.chance)


def _hardier(terms: Terms) -> list[Terms]:
    """The same at lower fidelities, whose pairs would outlive slower hand-overs."""
    spare = terms.min_fidelity - LOWEST_FIDELITY
    lower = (round(LOWEST_FIDELITY + spare * part, 2) for part in (0.85, 0.5, 0))
    return [replace(terms, min_fidelity=fidelity) for fidelity in lower if spare > 0]


def _target(terms: Terms) -> float:
    return min(1 - _ROOM * (1 - terms.confidence), max(terms.confidence, MAX_CHANCE - 0.002))


def _lateness_ns(verdict: Verdict) -> float:
    """How much more time the order would need to reach its confidence."""
    if verdict.placement is None:
        return 0.0
    outlook = verdict.placement.outlook
    risk = max(1 - _target(verdict.entry.job.terms) - verdict.miss_risk, 1e-5)
    return outlook.finish.quantile(risk) - outlook.due_ns


def _largest(low: int, high: int, works: Callable[[int], bool]) -> int | None:
    """The largest number that works, to within 3% if it is large, given that smaller ones do."""
    good, bad = low - 1, high + 1
    while bad - good > 1 + (good >> 7) * 4:
        middle = math.isqrt((good + 1) * bad) if bad > 8 * (good + 1) else (good + bad) // 2
        good, bad = (middle, bad) if works(middle) else (good, middle)
    return good if good >= low else None


def _tidy(ms: float) -> float:
    """Up to three significant digits."""
    step = max(10 ** (math.floor(math.log10(ms)) - 2), 1)
    return float(min(math.ceil(ms / step) * step, MAX_DEADLINE_MS))
