"""Runs one case: faults and the audit first, then progress and leaks once the faults are over."""

import logging
import signal
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Self

from msgspec import Struct

from entlink.lab.audit import records
from entlink.lab.audit.report import AuditReport
from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.hosts import strike_hosts
from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.search import checks
from entlink.lab.virtual.search.attrition import bounds_of
from entlink.lab.virtual.search.case import Case, CaseGroup, CaseOrder, CaseWait, Meddler, Meddling
from entlink.lab.virtual.search.checks import PROBE, Failure
from entlink.lab.virtual.search.group_checks import groups_are_true
from entlink.lab.virtual.search.plots.play import Play
from entlink.lab.virtual.search.records import RecordChecks, first_skew_ns, store_fault
from entlink.lab.virtual.search.repeats import SecondClients
from entlink.lab.virtual.search.strikes import both_disks_lost
from entlink.lab.virtual.search.tickets import TicketChecks
from entlink.lab.virtual.search.window_checks import WindowChecks
from entlink.model.names import order_name

MAX_CPU_S = 10
"""No single call of the loop may take so long."""
MAX_CALLS = 2_000_000
"""A usual case needs about 2,000, and the longest known one 340,000."""
_PEER_COMPLAINTS = ("entlink.client", "entlink.wire")

Trace = Callable[[int, str, str], None]


class Stuck(Exception):
    """Some computation does not end."""


class TrialResult(Struct, frozen=True):
    seed: int
    failures: list[Failure]
    tally: dict[str, int]
    """What the case exercised: its orders by outcome, its pairs and its faults."""


def run_case(case: Case, trace: Trace | None = None) -> TrialResult:
    failures: list[Failure] = []
    tally: Counter[str] = Counter()
    with _alarms(failures), _Watchdog() as watchdog, bounds_of(case):
        try:
            cluster = _build(case, trace)
            watchdog.loop = cluster.loop
            if case.plot:
                return _run_plot(cluster, case, failures)
            repeats, stores = SecondClients(cluster), RecordChecks(case, cluster)
            stores.strike()
            tickets, windows = TicketChecks(case, cluster), WindowChecks(case, cluster)
            _play(cluster, case, repeats)
            failures += checks.recovers_from_noise(cluster, case)
            if case.drains_first:
                failures += checks.drains(cluster, case)
            lossy = [link for link in cluster.links if both_disks_lost(case.strikes, link)]
            failures += checks.serves_again(cluster, lossy)
            failures += checks.drains(cluster, case)
            tickets.look_up_at_last()
            failures += windows.failures()
            cluster.finish(checks.SETTLE_S)
            ended = len(cluster.history)
            failures += stores.failures(repeats.placed)
            failures += tickets.repeat()
            del cluster.history[ended:]
            report = cluster.audit()
            failures += (Failure(v.kind.value, str(v)) for v in report.violations)
            failures += checks.patient_orders_fulfilled(case, report)
            failures += checks.living_holders_heard(case, cluster)
            failures += checks.orders_stay_known(case, cluster)
            failures += checks.outcomes_last(case, cluster)
            failures += checks.handed_in_pairs_stay_good(case, cluster)
            failures += checks.swaps_are_right(cluster)
            failures += groups_are_true(cluster)
            failures += repeats.failures()
            failures += (Failure("served_in_two_places", k) for k in cluster.moves.served_twice)
            tally = _tally(cluster, report) + Counter({"IDs used again": len(repeats.placed)})
        except Exception as error:  # whatever the product raises is a finding
            failures.append(_crash(error))
    return TrialResult(case.seed, failures, dict(tally))


def _run_plot(cluster: Cluster, case: Case, failures: list[Failure]) -> TrialResult:
    play = Play(cluster)
    failures += play.failures(case.plot)
    cluster.finish(checks.SETTLE_S)
    failures += (Failure(v.kind.value, str(v)) for v in cluster.audit().violations)
    return TrialResult(case.seed, failures, dict(play.tally))


def _build(case: Case, trace: Trace | None) -> Cluster:
    cluster = Cluster(
        case.links,
        [*dict.fromkeys(who.partition("/")[2] for who in case.habits), PROBE],
        seed=case.seed,
        timing=case.timing,
        retention_s=case.retention_s,
        checkpoint_bytes=case.checkpoint_bytes,
        wall_skew_ns=first_skew_ns(case),
        processor=case.processor,
        stores=2 if store_fault(case) else 1,
        trace=trace,
    )
    for who, habits in case.habits.items():
        cluster.applications[who].habits = habits
    return cluster


def _play(cluster: Cluster, case: Case, repeats: SecondClients) -> None:
    """Run until the last order is placed and the last fault is over."""
    for strike in case.strikes:
        if strike.fault.action not in HOST_ACTIONS:
            cluster.faults.schedule(strike.fault, strike.moment)
    faults = [strike.fault for strike in case.strikes]
    strike_hosts(cluster, case.links, faults, case.timing.hosting, case.seed)
    for request in case.requests:
        requester = cluster.app(request.node, request.app)
        cluster.at(request.at_s, requester.post, _place, requester, request)
        name = order_name(request.node, request.app, request.id)
        for meddling in request.meddling:
            if meddling.verb == "repeat":
                cluster.at(request.at_s + meddling.after_s, repeats.place, request)
                continue
            who = _meddler(cluster, request, meddling.by)
            cluster.at(request.at_s + meddling.after_s, who.post, _meddle, who, meddling, name)
    for group in case.groups:
        hub = cluster.app(group.node, group.app)
        cluster.at(group.at_s, hub.post, _place_group, cluster, hub, group)
    for wait in case.waits:
        requester = cluster.app(wait.node, wait.app)
        cluster.at(wait.at_s, requester.post, _place_wait, cluster, requester, wait)
    requests = *case.requests, *case.short_orders
    times = [g.at_s for g in case.groups] + [wait.at_s for wait in case.waits]
    cluster.run(max([each.at_s for each in requests] + times, default=0))
    cluster.run_until(lambda: not cluster.faults.pending, within_s=checks.DAY_S)
    cluster.loop.run_until(cluster.faults.healed_at)


def _place(requester: ApplicationProcess, request: CaseOrder) -> None:
    if not requester.session.closed:
        requester.player.place(request.peer, request.terms, id=request.id)


def _place_group(cluster: Cluster, hub: ApplicationProcess, group: CaseGroup) -> None:
    if not hub.session.closed:
        placed = hub.group(group.peers, group.terms, wait=group.wait)
        if group.cancel_after_s is not None:
            operator, at_s = cluster.operator(group.node), cluster.now_s + group.cancel_after_s
            cluster.at(at_s, operator.post, lambda: placed.cancel_a_leg(operator.player))


def _place_wait(cluster: Cluster, requester: ApplicationProcess, wait: CaseWait) -> None:
    def give_up() -> None:
        if call in requester.calls:
            call.give_up()

    if not requester.session.closed:
        call = requester.wait(wait.peer, wait.terms, wait.id)
        if wait.given_up_after_s is not None:
            cluster.at(cluster.now_s + wait.given_up_after_s, requester.post, give_up)


def _meddler(cluster: Cluster, request: CaseOrder, by: Meddler) -> ApplicationProcess:
    node = request.node if by in ("requester", "operator") else request.peer
    return cluster.operator(node) if by.endswith("operator") else cluster.app(node, request.app)


def _meddle(who: ApplicationProcess, meddling: Meddling, name: str) -> None:
    if who.session.closed:
        return
    if meddling.verb == "cancel":
        who.player.cancel_by_name(name)
    else:
        who.player.look_up(name)


def _tally(cluster: Cluster, report: AuditReport) -> Counter[str]:
    tally = Counter(
        f"orders {order.outcome}{f': {order.reason}' if order.reason else ''}"
        for order in report.orders
        if order.app != PROBE
    )
    for periods in filter(None, (order.periods for order in report.orders)):
        tally.update({"periods reported": periods.reported, "periods served": periods.served})
    tally["swaps"] = sum(len(each.notebook.swaps) for each in cluster.applications.values())
    groups = (group for each in cluster.applications.values() for group in each.groups)
    tally.update(f"groups: {type(group.result).__name__}" for group in groups if group.result)
    waits = (each for each in cluster.history if isinstance(each, records.Waited))
    tally.update(f"waits {w.ending}{' after refusals' * (len(w.tries) > 1)}" for w in waits)
    asked = (each for each in cluster.history if isinstance(each, records.WindowAsked))
    tally.update(f"windows: {each.verb} {each.state} {each.reason or ''}".strip() for each in asked)
    tally["pairs delivered"] = report.pairs_delivered
    tally["pairs one-sided"] = report.pairs_one_sided
    tally.update(f"faults: {r.action}" for r in cluster.history if isinstance(r, records.Fault))
    tally.update({f"undecided: {doubt}": count for doubt, count in report.unverified.items()})
    return tally


def _crash(error: BaseException) -> Failure:
    place = traceback.extract_tb(error.__traceback__)[-1]
    kind = f"crash: {type(error).__name__} in {Path(place.filename).name}, {place.name}"
    if isinstance(error, Stuck):
        kind = "stuck"
    return Failure(kind, "".join(traceback.format_exception(error, limit=-8)))


class _Alarms(logging.Handler):
    """No fault in the model should make a process swallow an exception, or misread another.

    A node may hang up on a client only as `busy`: over its disk, or a `hello` that is late.
    """

    def __init__(self, failures: list[Failure]) -> None:
        super().__init__(logging.WARNING)
        self._failures = failures

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info and record.exc_info[1]:
            self._failures.append(_crash(record.exc_info[1]))
        elif record.name in _PEER_COMPLAINTS and getattr(record, "code", "") != "busy":
            self._failures.append(Failure("protocol_error", record.getMessage()))


class _Watchdog:
    """Stops a case that would never end. A slow machine only makes a long case take longer."""

    def __init__(self) -> None:
        self.loop = VirtualLoop()
        self._calls = 0

    def __enter__(self) -> Self:
        self._on_timer = signal.signal(signal.SIGVTALRM, self._check)
        signal.setitimer(signal.ITIMER_VIRTUAL, MAX_CPU_S, MAX_CPU_S)
        return self

    def __exit__(self, *_: object) -> None:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, self._on_timer)

    def _check(self, *_: object) -> None:
        earlier, self._calls = self._calls, self.loop.calls_asked
        if self._calls == earlier:
            raise Stuck(f"one call has taken {MAX_CPU_S} s of CPU time")
        if self._calls > MAX_CALLS:
            raise Stuck(f"the case has made over {MAX_CALLS:,} calls")


@contextmanager
def _alarms(failures: list[Failure]) -> Iterator[None]:
    logger, handler = logging.getLogger("entlink"), _Alarms(failures)
    propagate, logger.propagate = logger.propagate, False
    logger.addHandler(handler)
    try:
        yield
    finally:
        logger.removeHandler(handler)
        logger.propagate = propagate
