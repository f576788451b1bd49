"""Holds the record stores to what the applications recorded, under jumping clocks and store faults.

The second store fails in a way that the seed draws. The first is sound, but two old disks need only
one witness, so both may be silent if the station is spared.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from math import ceil
from random import Random

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.audit.evidence.faults import STOPS_NODE, removes_link
from entlink.lab.usage_check import disagreements, in_doubt_by
from entlink.lab.virtual.bills import Bill, bill
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.recorder import RecorderProcess
from entlink.lab.virtual.search.case import Case
from entlink.lab.virtual.search.checks import Failure
from entlink.lab.virtual.search.silences import silence, silence_of_stores
from entlink.lab.virtual.search.strikes import LOSES_DISK, both_disks_lost, log_uniform
from entlink.lab.virtual.search.tickets import wrong_bills
from entlink.model.names import ends_of, link_name, origin_of
from entlink.model.tickets import parse_ticket
from entlink.model.time import NEVER, SECOND
from entlink.records.coverage import certainty
from entlink.records.recorder import Batch
from entlink.wire.queries import Certainty, Coverage
from entlink.wire.usage import HOUR_NS

STORE_FAULTS = "down", "slow", "restored", "lost"
_GAP_LINGERS_S = 5
"""The gap of a doubt ends with the next mark after the link has recovered."""


def store_fault(case: Case) -> str | None:
    return Random(f"store/{case.seed}").choice((*STORE_FAULTS, None, None))


def first_skew_ns(case: Case) -> int:
    """Far from the link's clock, no follower overrules its lead, and so every jump counts."""
    return 365 * 24 * HOUR_NS if case.seed % 8 == 1 else 0


def clocks_jump(case: Case) -> bool:
    """Wrong clocks can put the wrong hours in doubt, and sound ones too, but hide no loss."""
    return case.seed % 4 == 1 or any(strike.fault.action == "skew" for strike in case.strikes)


class RecordChecks:
    def __init__(self, case: Case, cluster: Cluster) -> None:
        self._case = case
        self._cluster = cluster
        self._admitted: dict[str, tuple[str, int]] = {}
        """The link and time of each acknowledged order, as its node had them at that moment."""
        self._unsafe: list[str] = []
        self._in_doubt: dict[str, str] = {}  # the link of each such ticket
        cluster.observers.append(self._observe)
        cluster.recorders[0].watch = self._check_copies

    def strike(self) -> None:
        case, cluster, rng = self._case, self._cluster, Random(f"records/{self._case.seed}")
        for request in case.requests if case.seed % 4 == 1 else ():
            if rng.random() < 0.3:  # Only this spreads a case's orders over hours and days.
                skews = cluster.nodes[rng.choice((request.node, request.peer))].skews_ns
                cluster.at(request.at_s, skews.append, rng.choice((-30, -1, 1, 30)) * HOUR_NS)
        if spell := silence_of_stores(case):
            for recorder in cluster.recorders:
                silence(cluster, recorder, *spell)
        if fault := store_fault(case):
            times = [each.at_s for each in case.requests] + [s.fault.at_s for s in case.strikes]
            at_s = max(rng.choice(times or [0]) + rng.uniform(-5, 5), 0)
            _strike(cluster, cluster.recorders[1], fault, at_s, log_uniform(rng, 0.1, 150))

    def failures(self, used_again: Collection[str]) -> Iterator[Failure]:
        """Call once every order is over."""
        case, cluster = self._case, self._cluster
        cluster.run_until(lambda: all(each.is_sound for each in cluster.recorders), within_s=400)
        cluster.run(1)
        yield from (Failure("unsafe_copy", detail) for detail in self._unsafe[:1])
        yield from self._check(0, None, used_again)
        if fault := store_fault(case):
            yield from self._check(1, fault, used_again)
            cluster.recorders[1].take_from(cluster.recorders[0])
            yield from self._check(1, None, used_again)

    def _check(
        self, store: int, fault: str | None, used_again: Collection[str]
    ) -> Iterator[Failure]:
        found = bill(self._cluster, store)
        lossy = [link for link in self._cluster.links if self._may_lack_orders(link, fault)]
        old = [link for link in self._cluster.links if both_disks_lost(self._case.strikes, link)]
        failures = (
            *wrong_bills(
                self._cluster.history, found, old, has_true_times=not clocks_jump(self._case)
            ),
            *self._check_states(found, lossy, store, fault),
            *self._check_rows(found, lossy, used_again),
            *self._check_figures(found, lossy),
        )
        yield from (Failure(kind, f"store {store}, {fault}: {detail}") for kind, detail in failures)

    def _observe(self, record: records.HistoryRecord) -> None:
        for name in in_doubt_by(record):
            if ticket := parse_ticket(name):
                self._in_doubt[name] = link_name(origin_of(name), ticket.peer)
        if isinstance(record, records.Acknowledged):
            ends = (
                link.end for core in self._cluster.nodes[record.node].cores for link in core.links
            )
            for end in ends:
                if order := end.book.open.get(record.order):
                    self._admitted[record.order] = end.link, order.record.admitted_ms

    def _check_copies(self, node: NodeProcess, batch: Batch) -> None:
        """A store that knew more than both disks would take the next power cut for old disks."""
        ends = {link.end.link: link.end for core in node.cores for link in core.links}
        for link, copy in batch.open:
            end, name = ends.get(link), copy.ticket.name
            order = end.book.open.get(name) if end and end.replica.has_merged else None
            if end and order and order.record.opened == copy.opened:
                stamp = copy.revision if copy.ticket.terms.is_resumable else copy.opened
                if stamp > end.replica.safe_stamp:
                    self._unsafe.append(f"{node.name} sent more of {name} than both disks had")

    def _may_lack_orders(self, link: str, fault: str | None) -> bool:
        """Until it hears from its twin, a store lacks what has expired or left with a disk."""
        faults = [each for each in self._cluster.history if isinstance(each, records.Fault)]

        def struck(*actions: str) -> int:
            return len(
                {each.target for each in faults if each.action in actions} & {*ends_of(link)}
            )

        if fault and struck("move") == 2:
            return True
        if struck("disk_full") and struck("disk_full", *LOSES_DISK) == 2:
            return True  # A full disk keeps no expired order for any store.
        return self._is_set_back(fault) or both_disks_lost(self._case.strikes, link)

    def _is_set_back(self, fault: str | None) -> bool:
        return fault in ("restored", "lost") and self._case.retention_s < self._cluster.now_s

    def _check_states(
        self, found: Bill, lossy: list[str], store: int, fault: str | None
    ) -> Iterator[tuple[str, str]]:
        is_set_back = store > 0 and self._is_set_back(store_fault(self._case))
        for link in () if clocks_jump(self._case) else self._cluster.links:
            known = found.links.get(link) or Coverage(link, "unavailable")
            if fault:  # Only its twin can rule out an earlier beginning.
                later = [each for each in known.unverified if each[0] >= (known.since_s or 0)]
                known = replace(known, unverified=later)
            state = certainty(known, -NEVER, NEVER)
            sound = _sound_states(self._cluster, link, is_set_back=is_set_back)
            if link in self._in_doubt.values() and self._gaps_end_in_time(found.links.get(link)):
                sound.add("incomplete")
            if link not in lossy and state not in sound:
                yield "needless_gap", f"{link} is {found.links.get(link)}"

    def _gaps_end_in_time(self, known: Coverage | None) -> bool:
        began_s = self._cluster.recorders[0].wall_s - self._cluster.now_s
        calm_s = began_s + max((each.fault.until_s for each in self._case.strikes), default=0)
        return known is not None and all(end <= calm_s + _GAP_LINGERS_S for _, end in known.gaps)

    def _check_rows(
        self, found: Bill, lossy: list[str], used_again: Collection[str]
    ) -> Iterator[tuple[str, str]]:
        has_jumps = clocks_jump(self._case)
        billed = Counter(row.order for row in found.orders if row.billed)
        for name in (name for name, count in billed.items() if count > 1 + (name in used_again)):
            yield "billed_twice", f"{name} has {billed[name]} rows"
        for name, (link, at_ms) in self._admitted.items():
            known = found.links.get(link)
            is_named = not self._is_exact(known) if has_jumps else _is_in_doubt(known, at_ms)
            if not (billed[name] or ((link in lossy or name in self._in_doubt) and is_named)):
                yield "unnamed_gap", f"{name} of {at_ms} ms has no row, in {found.links.get(link)}"
        told = defaultdict[str, set[str]](set)
        for record in self._cluster.history:
            if isinstance(record, records.Outcome | records.LookedUp):
                told[record.order].add(record.state)
        for row in (row for row in found.orders if row.billed and row.order not in used_again):
            is_sure = not (row.doubted or row.outcome in ("unconfirmed", "running"))
            opposite = "failed" if row.outcome == "fulfilled" else "fulfilled"
            is_stale = row.outcome == "running" and not (row.link in lossy and has_jumps)
            if is_stale or (is_sure and opposite in told[row.order]):
                yield "wrong_row", f"{row}, though its applications heard {told[row.order]}"

    def _check_figures(self, found: Bill, lossy: list[str]) -> Iterator[tuple[str, str]]:
        """Figures that are called complete from the link's start must be so after any fault."""
        inexact = [link for link in lossy if not self._is_exact(found.links.get(link))]
        for detail in disagreements(self._cluster.history, found.accounts, inexact):
            yield "wrong_usage", detail

    def _is_exact(self, known: Coverage | None) -> bool:
        """Its beginning is given in seconds, so that hides a loss in the first second."""
        began_s = ceil(self._cluster.recorders[0].wall_s - self._cluster.now_s)
        early = [strike for strike in self._case.strikes if strike.fault.at_s < 1]
        if known is None or both_disks_lost(early, known.link):
            return False
        return known.state == "complete" and known.since_s == began_s


def _strike(
    cluster: Cluster, recorder: RecorderProcess, fault: str, at_s: float, for_s: float
) -> None:
    """A restored store goes back to the fault's beginning."""
    backups: list[bytes] = []

    def begin() -> None:
        if fault == "slow":
            recorder.slow_commits_ns.append(round(for_s * SECOND / 2))
        elif fault == "restored":
            backups.append(recorder.backup())
        else:
            recorder.kill()

    def end() -> None:
        recorder.slow_commits_ns.clear()
        if fault == "restored":
            recorder.kill()
        if fault in ("restored", "lost"):
            recorder.replace_store(*backups)
        if fault != "slow":
            recorder.revive()
        recorder.faults -= 1

    recorder.faults += 1
    cluster.at(at_s, begin)
    cluster.at(at_s + for_s, end)


def _is_in_doubt(known: Coverage | None, at_ms: int) -> bool:
    if known is None or known.since_s is None:
        return True
    doubts = (0, known.since_s + 1), *known.gaps, *known.presumed, *known.unverified
    return any(start * 1000 <= at_ms < end * 1000 for start, end in doubts)


def _sound_states(cluster: Cluster, link: str, *, is_set_back: bool) -> set[Certainty]:
    """Figures are only `presumed` if both ends have restarted, or one while it was alone.

    A store that was set back cannot tell such a time from one whose orders it has lost. Nor can
    any store, if an end's full disk made it drop some.
    """
    faults = [record for record in cluster.history if isinstance(record, records.Fault)]
    restarted = {fault.target for fault in faults if fault.action in STOPS_NODE}
    was_removed = any(
        removes_link(f) and {*f.target.split(">")} == {*ends_of(link)} for f in faults
    )
    if "*" in restarted or (any if was_removed else all)(end in restarted for end in ends_of(link)):
        is_full = any(f.action == "disk_full" and f.target in ends_of(link) for f in faults)
        return {"complete", "presumed", "incomplete" if is_set_back or is_full else "presumed"}
    return {"complete"}
