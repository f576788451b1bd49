"""The audit itself: records in, report out."""

import gc
import os
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.files import read_history, read_truth
from entlink.lab.audit.evidence.history import History
from entlink.lab.audit.evidence.links import LinkPhysics
from entlink.lab.audit.evidence.sharing import Entitlements
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.evidence.truth import Truth
from entlink.lab.audit.facts import delivery_times, heralds_for_orders, injected_faults, order_facts
from entlink.lab.audit.promises.agreement import check_agreement
from entlink.lab.audit.promises.chances import check_chances, check_pooled_chances
from entlink.lab.audit.promises.drains import check_drains
from entlink.lab.audit.promises.fairness import check_fairness
from entlink.lab.audit.promises.noise import check_noise
from entlink.lab.audit.promises.outcomes import check_outcome, check_unsubmitted
from entlink.lab.audit.promises.pairs import (
    PairChecker,
    check_doubts,
    check_holds,
    check_minimum_fidelity,
    check_use,
)
from entlink.lab.audit.promises.periods import PeriodChecker
from entlink.lab.audit.promises.progress import ProgressChecker
from entlink.lab.audit.promises.readings import check_readings
from entlink.lab.audit.promises.starts import check_start
from entlink.lab.audit.promises.tickets import check_notices, check_ticket
from entlink.lab.audit.promises.waiting import check_waits
from entlink.lab.audit.promises.windows import check_windows
from entlink.lab.audit.records import HISTORY, TRUTH, Batch, Fault, HistoryRecord, TruthRecord
from entlink.lab.audit.report import AuditReport, ViolationLog
from entlink.lab.audit.script import compare_with_order_book, last_order_ns, links_of, schedule_of
from entlink.lab.audit.shards import Shard, merge, split
from entlink.lab.scenario import Scenario, read_scenario

HISTORY_BYTES_PER_JOB = 50_000_000
MAX_JOBS = 4
"""Each job decodes both files whole, so more would gain little."""


def audit(
    history: Iterable[HistoryRecord],
    truth: Iterable[TruthRecord],
    links: Mapping[str, LinkPhysics],
    faults: Sequence[Fault] = (),
    last_order_ns: int | None = None,
) -> AuditReport:
    """Check all five promises. Each iterable is read once, and no record is changed.

    `faults` and `last_order_ns` are the scenario's, with times from the run's start. Only the
    count of heralds depends on the latter. Raises `RecordError` if the records are unusable.
    """
    return _concluded(_audit_links(history, truth, links, faults, last_order_ns))


def _concluded(report: AuditReport) -> AuditReport:
    """Add the one check that spans links."""
    report.violations += check_pooled_chances(report.chances)
    return report


def _audit_links(
    history: Iterable[HistoryRecord],
    truth: Iterable[TruthRecord],
    links: Mapping[str, LinkPhysics],
    faults: Sequence[Fault],
    last_order_ns: int | None,
) -> AuditReport:
    clocks, findings = Clocks(), ViolationLog()
    nature = Truth(links, clocks, findings)
    nature.read(truth)
    pairs = PairChecker(nature, clocks, findings)
    noise_is_scheduled = any(fault.action == "noisy" for fault in faults)
    noisy_batches: list[tuple[Story, EndStory, Batch, int]] = []

    def on_batch(story: Story, end: EndStory, batch: Batch, origin: int) -> None:
        pairs.add(story, end, batch, origin)
        if noise_is_scheduled or "noisy" in seen.actions:
            noisy_batches.append((story, end, batch, origin))  # until the faults' times are known

    seen = History(on_batch, clocks, findings)
    seen.read(history)
    clocks.relate_to(seen.reference)
    pairs.finish()
    disruptions = Disruptions(seen, nature, faults, clocks)
    for noisy in noisy_batches:
        check_noise(*noisy, nature, disruptions, findings)
    check_notices(seen, disruptions, findings)
    check_waits(seen, disruptions, findings)

    orders = []
    placed: defaultdict[str, list[Story]] = defaultdict(list)
    admitted: defaultdict[str, list[Story]] = defaultdict(list)
    for story in seen.stories.values():
        check_ticket(story, links, disruptions, findings)
        if story.terms is None:
            check_unsubmitted(story, disruptions, findings)
            continue
        check_agreement(story, disruptions, findings)
        check_doubts(story, disruptions, findings)
        check_minimum_fidelity(story, findings)
        check_use(story, disruptions, findings)
        check_holds(story, disruptions, findings)
        check_start(story, disruptions, findings)
        check_outcome(story, disruptions, findings)
        orders.append(order_facts(story, clocks))
        if story.is_standing and story.link in links:
            periods = PeriodChecker(story, disruptions, findings).check()
            orders[-1].periods = None if story.acknowledged_at is None else periods
        placed[story.link].append(story)
        if story.acknowledged_at is not None:
            admitted[story.link].append(story)

    if last_order_ns is None:
        last_order_at = max((order.submitted for order in orders), default=disruptions.started)
    else:
        last_order_at = disruptions.started + last_order_ns
    heralds, sharing = 0, [(clocks.estimate(at), setting) for at, setting in seen.sharing]
    for name, link in nature.links.items():
        check_chances(link, admitted[name], disruptions, findings)
        check_readings(link, placed[name], disruptions, findings)
        check_drains(name, link, placed[name], disruptions, findings)
        first_at = min((clocks.earliest(story.submitted) for story in placed[name]), default=0)
        rights = Entitlements(name, sharing, first_at)
        windows = (record for _, record in seen.windows)
        physics, stories = link.physics, placed[name]
        reserved = check_windows(name, physics, rights, stories, seen, disruptions, findings)
        check_fairness(name, physics, rights, stories, windows, reserved, disruptions, findings)
        ProgressChecker(link.physics, rights.reserve, admitted[name], disruptions).check(findings)
        heralds += heralds_for_orders(
            link, admitted[name], disruptions.started, last_order_at, clocks
        )
    for order in orders:
        order.tested = order.name in findings.tested_orders
    return AuditReport(
        violations=findings.violations(),
        unverified=dict(findings.unverified),
        late_while_frozen=findings.late_while_frozen,
        chances=findings.chances,
        owed_orders=findings.owed_orders,
        owed_unserved=findings.owed_unserved,
        pairs_off_calibration=findings.pairs_off_calibration,
        orders=orders,
        started=disruptions.started,
        ended=disruptions.ended,
        last_order_at=last_order_at,
        pairs_delivered=sum(order.pairs for order in orders),
        pairs_one_sided=sum(order.one_sided for order in orders),
        heralds_for_orders=heralds,
        simulator_late_ns=nature.late_ns,
        deliveries={name: delivery_times(admitted[name], clocks) for name in links},
        faults=injected_faults(seen, clocks),
        frozen_ns=sum(end - start for spells in seen.freezes.values() for start, end in spells),
        clock_error_ns=clocks.worst_error_ns,
    )


def audit_folder(
    folder: Path, scenario: Path | Scenario | None = None, *, jobs: int | None = None
) -> AuditReport:
    """Audit a replay's folder, and check that its orders are the scenario's.

    By default the scenario is the copy in its `scenario` subfolder, and a long record is shared
    among several processes.
    """
    if not isinstance(scenario, Scenario):
        scenario = read_scenario(scenario or folder / "scenario", virtual=True)
    links = links_of(scenario)
    if jobs is None:
        wanted = 1 + (folder / HISTORY).stat().st_size // HISTORY_BYTES_PER_JOB
        jobs = min(wanted, MAX_JOBS, len(os.sched_getaffinity(0)))
    task = partial(_audit_files, folder, links, schedule_of(scenario), last_order_ns(scenario))
    if jobs == 1:
        report = task(None)
    else:
        with ProcessPoolExecutor(jobs, get_context("spawn"), initializer=gc.disable) as pool:
            report = merge(list(pool.map(task, split(folder / HISTORY, links, jobs))))
    compare_with_order_book(_concluded(report), scenario)
    return report


def _audit_files(
    folder: Path,
    links: Mapping[str, LinkPhysics],
    faults: Sequence[Fault],
    last_order_ns: int,
    shard: Shard | None,
) -> AuditReport:
    history, truth = read_history(folder / HISTORY), read_truth(folder / TRUTH)
    if shard is not None:
        history, truth = shard.history(history), shard.truth(truth)
    return _audit_links(history, truth, links, faults, last_order_ns)
