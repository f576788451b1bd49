"""Draws a link whose ends go back to an earlier time, so that its orders end twice."""

import math
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, CaseOrder, Meddling, Strike
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.lab.virtual.timing import Span
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S

_DEADLINE_MS = 30_000
_NEWS_S = 0.5
"""By then the record store has heard of a failure, or a restarted link serves."""
_ARCHIVED_S = 5
"""By then an order has usually ended and gone into the archive."""


def with_histories(rng: Random, case: Case) -> Case:
    draw = rng.choice((_many_failures, _meeting_histories))
    return _remembered(draw(rng, case, rng.choice(case.links)))


def with_returning_disk(rng: Random, case: Case) -> Case:
    """Both histories archive orders of their own. Then one end gets its good disk back."""
    link, app, requests = rng.choice(case.links), case.requests[0].app, list[CaseOrder]()

    def serve(at_s: float) -> float:
        for _ in range(rng.randint(1, 3)):
            requests.append(_order(rng, link, app, at_s + _NEWS_S, len(requests)))
            at_s += rng.uniform(_ARCHIVED_S, 2 * _ARCHIVED_S)
        return at_s

    parted_s = serve(case.requests[0].at_s)
    back_s = serve(parted_s)
    meet_s = serve(back_s)
    node, peer = rng.sample((link.a, link.b), 2)
    faults = [Fault(back_s, "rollback", end, 0.01, back_s - parted_s) for end in (node, peer)]
    faults.append(Fault(meet_s, "rollback", node, _length_s(rng), meet_s - back_s + 0.001))
    if rng.random() < 0.7:
        faults.append(Fault(meet_s, rng.choice(("kill", "power_cut")), peer, _length_s(rng)))
    return _remembered(_with_only(case, requests, faults))


def with_revival(rng: Random, case: Case) -> Case:
    draw = rng.choice((_lone_old_disk, _clock_set_back, _archived_twice))
    return draw(rng, _remembered(case), rng.choice(case.links))


def _lone_old_disk(rng: Random, case: Case, link: Link) -> Case:
    """One end gets an old disk while its peer is removed, and its orders expire meanwhile."""
    app, at_s = case.requests[0].app, case.requests[0].at_s
    requests = [_order(rng, link, app, at_s + n, n) for n in range(rng.randint(2, 4))]
    # No holder is asked about an order that the old disk lacks, and it forgets its verdict in time.
    copied_s = requests[-1].at_s + _NEWS_S
    removed_s = copied_s + log_uniform(rng, 0.01, _ARCHIVED_S)
    (node, peer), away_s = rng.sample((link.a, link.b), 2), rng.uniform(100, 150)
    faults = [
        Fault(removed_s, "kill", peer, away_s),
        Fault(removed_s, "unlink", f"{node}>{peer}", away_s, 1),
        Fault(removed_s + 1, "rollback", node, _length_s(rng), removed_s + 1 - copied_s),
    ]
    return replace(_with_only(case, requests, faults), retention_s=_ARCHIVED_S)


def _clock_set_back(rng: Random, case: Case, link: Link) -> Case:
    """A finished standing order returns as its station moves, and its receiver is back first."""
    order = _order(rng, link, case.requests[0].app, 10, 0)
    period_ms = max(100, round(10_000 / (link.emitters * link.calibration.emitter_rate)))
    order = replace(order, terms=Terms.standing(1, 0.8, period_ms, periods := rng.randint(4, 10)))
    runs_s = periods * period_ms / 1000
    back_s, age_s = order.at_s + runs_s + 1, runs_s * rng.uniform(0.3, 0.7) + 1
    faults = [
        Fault(0, "power_cut_station", link.name, 0.05, 60_000),
        Fault(back_s, rng.choice(("pause_app", "kill_app")), f"{order.node}/{order.app}", 1),
        Fault(back_s, "pause_app", f"{order.peer}/{order.app}", _NEWS_S),
        Fault(back_s, "move_station", link.name, 0.05),
        *(Fault(back_s, "rollback", node, 0.01, age_s) for node in (link.a, link.b)),
    ]
    return _with_only(case, [order], faults)


def _archived_twice(rng: Random, case: Case, link: Link) -> Case:
    """Both histories finish the same orders before they meet. Restarts decide which prevails."""
    app, at_s, ends = case.requests[0].app, case.requests[0].at_s, (link.a, link.b)
    requests = [_order(rng, link, app, at_s, number) for number in range(rng.randint(1, 2))]
    requests.append(_order(rng, link, app, at_s + 2 * _ARCHIVED_S, len(requests)))
    back_s, meet_s = at_s + 4 * _ARCHIVED_S, at_s + 150
    age_s = back_s - at_s - log_uniform(rng, 0.03, 0.2)
    faults = [Fault(back_s, "rollback", node, 0.01, age_s) for node in ends]
    faults += [Fault(back_s, "kill_app", f"{node}/{app}", 0.01) for node in ends]
    for since_s in at_s + _ARCHIVED_S, back_s + 1:
        restarts = range(rng.choice((0, 1, 6)))
        faults += [Fault(since_s + n * _NEWS_S, "kill", link.b, 0.1) for n in restarts]
    faults.append(Fault(meet_s, "rollback", rng.choice(ends), 0.01, meet_s - back_s + 0.001))
    return _with_only(case, requests, faults)


def _remembered(case: Case) -> Case:
    habits = {who: replace(each, retries=False) for who, each in case.habits.items()}
    return replace(case, habits=habits, retention_s=DEFAULT_RETENTION_S)


def _many_failures(rng: Random, case: Case, link: Link) -> Case:
    """Only the record store still knows how the revived orders ended."""
    app, at_s = case.requests[0].app, case.requests[0].at_s
    requests, copy_times = [], []
    for number in range(rng.randint(3, 7)):
        runs_s = log_uniform(rng, 0.05, 0.5)
        cancel = (Meddling(runs_s, "cancel", "requester"),) * (rng.random() < 0.8)
        requests.append(replace(_order(rng, link, app, at_s, number), meddling=cancel))
        copy_times.append(at_s + runs_s * rng.uniform(0.5, 1))
        at_s += rng.choice((0, runs_s)) + log_uniform(rng, 0.01, 1)
    at_s += 2 * _NEWS_S
    age_s, ends = at_s - rng.choice(copy_times), (link.a, link.b)
    faults = [Fault(at_s, "rollback", node, _length_s(rng), age_s) for node in ends]
    faults += [Fault(at_s, "kill_app", f"{node}/{app}", _length_s(rng)) for node in ends]
    habits = {
        who: replace(each, resumes=True, saves_outcomes=False) for who, each in case.habits.items()
    }
    return _with_only(replace(case, habits=habits), requests, faults)


def _meeting_histories(rng: Random, case: Case, link: Link) -> Case:
    """A disk of the first history returns to the second, and its catch-up may break off."""
    app, at_s, ends = case.requests[0].app, case.requests[0].at_s, (link.a, link.b)
    requests = [_order(rng, link, app, at_s, number) for number in range(rng.randint(2, 6))]
    faults = []

    def serve(at_s: float) -> float:
        """Each restart opens an epoch, and the history with the most has the last word."""
        for _ in range(rng.randrange(4)):
            at_s += log_uniform(rng, 0.1, 2)
            faults.append(Fault(at_s, "kill", rng.choice(ends), 0.01))
        return at_s + rng.uniform(_NEWS_S, 3)

    parted_s = at_s + rng.uniform(0.3, 1)
    back_s = serve(parted_s)
    faults += [Fault(back_s, "rollback", node, 0.01, back_s - parted_s) for node in ends]
    meet_s = serve(back_s)
    faults += [Fault(meet_s, "rollback", rng.choice(ends), 0.01, meet_s - back_s + 0.001)]
    blow_s = meet_s + 0.01
    for _ in range(rng.choice((0, 2, 4))):  # These come about as fast as a catch-up's steps.
        blow_s += rng.uniform(0.001, 0.006)
        faults.append(Fault(blow_s, rng.choice(("kill", "power_cut")), rng.choice(ends), 0.0005))
    case = replace(case, timing=replace(case.timing, process_start=Span(0, MS)))
    return _with_only(case, requests, faults)


def _order(rng: Random, link: Link, app: str, at_s: float, number: int) -> CaseOrder:
    pairs = link.emitters * link.calibration.emitter_rate * log_uniform(rng, 0.2, 1.5)
    node, peer = rng.sample((link.a, link.b), 2)
    terms = Terms("measure", math.ceil(pairs), 0.9, _DEADLINE_MS)
    return CaseOrder(at_s, str(number), app, node, peer, terms)


def _with_only(case: Case, requests: list[CaseOrder], faults: list[Fault]) -> Case:
    strikes = tuple(Strike(fault, ON_TIME) for fault in faults)
    return replace(case, requests=tuple(requests), strikes=strikes)


def _length_s(rng: Random) -> float:
    return log_uniform(rng, 0.001, 0.6)
