"""report.json: the figures of one replay."""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain, islice, zip_longest

from msgspec import Struct

from entlink.lab.audit.report import AuditReport, Chances, Violation
from entlink.lab.bench.host_faults import HostOutage
from entlink.lab.bench.leftovers import Leftovers, add_leftovers
from entlink.lab.bench.load.generator import LATENESS_STEP_NS
from entlink.lab.bench.report.recovery import LEAVES_LINKS_SERVING, Recovery, recoveries
from entlink.lab.bench.report.results import OrderResult
from entlink.lab.bench.report.shares import (
    Capacity,
    FulfilledShares,
    capacity,
    count_shares,
    serving_s,
    shares_by,
)
from entlink.lab.bench.report.spread import Spread, spread
from entlink.lab.bench.report.timeline import Minute, timeline
from entlink.lab.bench.settings import Settings
from entlink.lab.bench.time_use import TimeUse
from entlink.lab.bench.usage import SHORTEST_WINDOW_S, Usage
from entlink.lab.scenario import Fault, Scenario
from entlink.model.time import MS, SECOND

VERSION = 1
MAX_LISTED_VIOLATIONS = 100
HOPELESS_KIND = "hopeless"
KEY_KIND = "key"


class Cores(Struct, frozen=True):
    nodes: float
    stations: float
    """With their simulators."""
    generator: float
    """The applications, which `service_cores` leaves out."""
    recorders: float = 0


class Periods(Struct, frozen=True):
    """Of all standing orders together."""

    reported: int
    served: int
    stated: float
    """The served periods that their shares predict, at least."""
    longest_gap_ms: float


class Figures(Struct, kw_only=True):
    """docs/scenarios.md explains each. What a virtual run cannot measure is None."""

    version: int = VERSION
    violations: int
    pairs_delivered: int
    pairs_one_sided: int
    heralds_per_s: float | None
    handover_p50_ms: float | None
    handover_p99_ms: float | None
    answer_p50_ms: float | None
    answer_p99_ms: float | None
    wait_p50_ms: float | None
    wait_p99_ms: float | None
    service_cores: float | None = None
    service_memory_mb: float | None = None
    startup_s: float | None = None

    settings: Settings
    virtual: bool
    hosts: int
    nodes: int
    links: int
    seconds: float
    processes: int | None = None
    cores: Cores | None = None
    time_use: list[TimeUse] = []
    """For each machine."""

    orders: FulfilledShares
    possible_stored_orders: FulfilledShares
    key_orders: FulfilledShares
    kinds: dict[str, FulfilledShares]
    by_link: dict[str, FulfilledShares]
    stored_fulfilled_per_s: float
    capacity: Capacity | None
    periods: Periods | None
    refusal_reasons: dict[str, int]
    refusal_causes: dict[str, int] = {}
    """By `REASON/CAUSE`, or by the reason alone if it has no cause."""
    failure_reasons: dict[str, int]
    unanswered_reasons: dict[str, int]

    handover_ms: Spread
    answer_ms: Spread
    wait_ms: Spread
    measured_wait_ms: Spread
    generator_late_ms: Spread
    release_late_ms: Spread = Spread()
    simulator_late_ms: Spread
    generator_stalls: int = 0
    longest_generator_stall_ms: float = 0.0
    late_while_frozen: int
    clock_error_ms: float

    minutes: list[Minute]
    faults: list[Recovery]
    impairments: list[Fault] = []
    """The other faults, under which links go on serving."""
    host_outages: list[HostOutage] = []
    mistaken_moves: int = 0
    """How often a part was taken from a host that no fault had struck."""
    leftovers: Leftovers
    crashes: list[str]
    chances: Chances
    owed_orders: int
    owed_unserved: int
    pairs_off_calibration: int
    unverified: dict[str, int]
    violation_kinds: dict[str, int] = {}
    violation_details: list[str]
    """They begin with one of each kind, in the order of `violation_kinds`."""


def compute_figures(
    scenario: Scenario,
    results: Sequence[OrderResult],
    report: AuditReport,
    settings: Settings,
    usages: Sequence[Usage],
    *,
    virtual: bool,
) -> Figures:
    """`usages` has one entry for each machine."""
    seconds = scenario.last_order_s
    stored = [
        result for result in results if result.order.mode == "keep" and not result.order.periods
    ]
    fulfilled = [result for result in stored if result.outcome == "fulfilled"]
    stored_s = max(serving_s(scenario, stored), SHORTEST_WINDOW_S)
    first_s = min((order.at_s for order in scenario.orders), default=0)
    has_rate = seconds - first_s >= SHORTEST_WINDOW_S
    kinds = shares_by(lambda order: order.kind, results)
    handover = spread(result.handover_ms for result in fulfilled)
    answer = spread(result.answer_ms for result in results)
    wait = spread(result.outcome_ms for result in fulfilled)
    deliveries_s = {
        link: [(at - report.started) / SECOND for at in times]
        for link, times in report.deliveries.items()
    }
    violations = _by_kind(report.violations)
    figures = Figures(
        violations=len(report.violations),
        pairs_delivered=report.pairs_delivered,
        pairs_one_sided=report.pairs_one_sided,
        heralds_per_s=round(report.heralds_for_orders / seconds, 1) if has_rate else None,
        handover_p50_ms=handover.p50,
        handover_p99_ms=handover.p99,
        answer_p50_ms=answer.p50,
        answer_p99_ms=answer.p99,
        wait_p50_ms=wait.p50,
        wait_p99_ms=wait.p99,
        settings=settings,
        virtual=virtual,
        hosts=len(usages),
        nodes=len(scenario.nodes),
        links=len(scenario.links),
        seconds=seconds,
        orders=count_shares(results),
        possible_stored_orders=count_shares([r for r in stored if r.order.kind != HOPELESS_KIND]),
        key_orders=kinds.get(KEY_KIND) or count_shares([]),
        kinds=kinds,
        by_link=shares_by(lambda order: order.link, results),
        stored_fulfilled_per_s=round(len(fulfilled) / stored_s, 1),
        capacity=capacity(scenario, stored),
        periods=_periods([result for result in results if result.periods]),
        refusal_reasons=_reasons(r for r in results if r.outcome == "refused"),
        refusal_causes=_causes(r for r in results if r.outcome == "refused"),
        failure_reasons=_reasons(r for r in results if r.outcome in ("failed", "unanswered")),
        unanswered_reasons=_reasons(r for r in results if r.outcome == "unanswered"),
        handover_ms=handover,
        answer_ms=answer,
        wait_ms=wait,
        measured_wait_ms=spread(
            r.outcome_ms for r in results if r.outcome == "fulfilled" and r.order.mode == "measure"
        ),
        generator_late_ms=spread(result.submit_ms for result in results),
        simulator_late_ms=spread(ns / MS for ns in report.simulator_late_ns),
        late_while_frozen=report.late_while_frozen,
        clock_error_ms=round(report.clock_error_ns / MS, 3),
        minutes=timeline(results, usages, seconds),
        faults=recoveries(scenario, results, deliveries_s),
        impairments=[f for f in scenario.faults if f.action in LEAVES_LINKS_SERVING],
        host_outages=[outage for usage in usages for outage in usage.host_outages],
        mistaken_moves=sum(usage.mistaken_moves for usage in usages),
        leftovers=add_leftovers([usage.leftovers for usage in usages]),
        crashes=[crash for usage in usages for crash in usage.crashes],
        chances=report.chances,
        owed_orders=report.owed_orders,
        owed_unserved=report.owed_unserved,
        pairs_off_calibration=report.pairs_off_calibration,
        unverified=report.unverified,
        violation_kinds={kind: len(same) for kind, same in violations.items()},
        violation_details=_examples(violations.values()),
    )
    if not virtual:
        _add_costs(figures, usages)
    return figures


def _add_costs(figures: Figures, usages: Sequence[Usage]) -> None:
    cores = figures.cores = Cores(
        round(sum(usage.node_cores for usage in usages), 3),
        round(sum(usage.station_cores for usage in usages), 3),
        round(sum(usage.generator_cores for usage in usages), 3),
        round(sum(usage.recorder_cores for usage in usages), 3),
    )
    figures.service_cores = round(cores.nodes + cores.stations + cores.recorders, 3)
    figures.time_use = [usage.time_use for usage in usages if usage.time_use]
    figures.service_memory_mb = round(sum(usage.memory_mb for usage in usages), 1)
    figures.processes = sum(usage.processes for usage in usages)
    startups = [round(usage.startup_s, 2) for usage in usages if usage.startup_s is not None]
    figures.startup_s = max(startups, default=None)

    generators = [generator for usage in usages for generator in usage.generators]
    late = sum((Counter(generator.release_late) for generator in generators), Counter[int]())
    figures.release_late_ms = spread((step + 1) * LATENESS_STEP_NS / MS for step in late.elements())
    figures.generator_stalls = sum(generator.stalls for generator in generators)
    longest_ns = max((generator.longest_stall_ns for generator in generators), default=0)
    figures.longest_generator_stall_ms = round(longest_ns / MS, 1)


def _periods(standing: Sequence[OrderResult]) -> Periods | None:
    if not standing:
        return None
    return Periods(
        sum(result.periods or 0 for result in standing),
        sum(result.periods_served or 0 for result in standing),
        round(sum((result.periods or 0) * (result.chance or 0) for result in standing), 1),
        max(result.longest_gap_ms or 0 for result in standing),
    )


def _by_kind(violations: Iterable[Violation]) -> dict[str, list[Violation]]:
    kinds: dict[str, list[Violation]] = {}
    for violation in violations:
        kinds.setdefault(violation.kind.value, []).append(violation)
    return kinds


def _examples(kinds: Iterable[list[Violation]]) -> list[str]:
    """The kinds take turns, so that a common one hides no rare one."""
    in_turn = filter(None, chain.from_iterable(zip_longest(*kinds)))
    return [str(each) for each in islice(in_turn, MAX_LISTED_VIOLATIONS)]


def _causes(refused: Iterable[OrderResult]) -> dict[str, int]:
    labels = ("/".join(filter(None, (r.reason or "none", r.cause))) for r in refused)
    return dict(Counter(labels).most_common())


def _reasons(results: Iterable[OrderResult]) -> dict[str, int]:
    return dict(Counter(result.reason or "none" for result in results).most_common())
