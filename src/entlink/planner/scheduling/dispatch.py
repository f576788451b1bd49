"""Gives stored halves to orders, drops the useless ones, and says what to store next."""

import math
from bisect import bisect_right
from collections.abc import Iterable

from entlink.model.time import MS, NEVER
from entlink.planner.backlog import Entry, usable_life_ns
from entlink.planner.chances.physics import Source
from entlink.planner.interface import Decision, Foregone, View
from entlink.planner.scheduling.warmth import Warm

LEFTOVER_COST = 0.1
"""The successes that a qubit may forgo by carrying a leftover half to an order further back."""
MIN_PATIENCE_NS = 5 * MS
MIN_TICK_NS = MS // 2


class Dispatcher:
    """Fills in the stored-pair part of one decision.

    No half belongs to an order before its commit, so whatever one order leaves, by failing or by
    needing better, passes to the next.
    """

    def __init__(self, source: Source, view: View, unheard_ns: int = 0) -> None:
        self.decision = Decision()
        self.head: Entry | None = None
        """The first entry that still lacks halves."""
        self._source = source
        self._view = view
        self._unheard_ns = unheard_ns
        self._free = view.halves.copy()  # those that nobody has taken or claimed
        self._claimed = 0
        self._lacking = 0

    def serve(self, entries: Iterable[Entry]) -> None:
        """Hand out the halves in queue order."""
        decision, too_late = self.decision, earliest_completion(self._view)
        measuring = False
        for entry in entries:
            job = entry.job
            if not entry.stored:
                measuring = True
                continue
            wanted = min(job.remaining, job.credit) if job.ready else job.remaining
            if (job.terms.together and wanted < job.remaining) or job.deadline < too_late:
                continue
            start = bisect_right(self._free, max(self._oldest_usable(entry), job.newest))
            if (self.head or measuring) and not self._harmless(entry):
                start = len(self._free)
            halves = self._free[start : start + wanted]
            lacking = wanted - len(halves)
            if lacking and job.terms.together and self.head is None and halves:
                doomed = self._doomed(entry, halves)
                start, halves, lacking = start + doomed, halves[doomed:], lacking + doomed
            del self._free[start : start + len(halves)]
            if halves and job.ready and not (lacking and job.terms.together):
                decision.assign.append((job, halves))
            elif halves:
                self._claimed += len(halves)
                if job.terms.together and self._crowded(len(halves) + lacking):
                    self._wake_in(halves[0] - self._oldest_usable(entry))
            if lacking and self.head is None:
                self.head = entry
                decision.report_at = lacking
                is_first = not measuring and self._claimed <= len(halves)
                if is_first and job.ready and wanted == job.remaining:
                    usable_ns = entry.usable_ns(self._view.slow_handover_ns)
                    until = job.deadline - (too_late - self._view.now)
                    decision.foregone = Foregone(job, usable_ns, until)
            self._lacking += lacking
            if not self._free and self._lacking >= self._source.qubits:
                break

    def finish(self, patience_ns: int, warm: Warm | None = None) -> Decision:
        """Settle what is left. `patience_ns` is how long a success may go unreported."""
        decision, head, source = self.decision, self.head, self._source
        if head is None and warm:
            self._keep_warm(warm, max(patience_ns, MIN_PATIENCE_NS))
            return decision
        if head is None or self._crowded(len(self._free) + self._claimed):
            decision.drop, self._free = self._free, []
        kept = self._claimed + len(self._free)
        if head is None:
            return decision
        # Where halves expire in about the time of a new plan, topping up would never catch up.
        fleeting = head.job.terms.together and head.life_ns < 4 * self._view.slow_handover_ns
        always = head.churns or fleeting or warm
        decision.stock = source.qubits if always else kept + self._lacking
        decision.report_at += kept
        if not head.job.terms.together:
            decision.report_within_ns = head.linger_ns
        else:
            patience_ns = max(patience_ns, min(head.job.terms.deadline_ns // 40, MIN_PATIENCE_NS))
            within_ns = min(patience_ns, head.life_ns - 2 * self._view.slow_handover_ns)
            decision.report_within_ns = within_ns if within_ns * source.full_rate > 0.7 else 0
        return decision

    def gather(self) -> None:
        """Leave the head's set to the hardware, unless it has halves that no timer would reset.

        Nor if a measured order goes first, which would take the qubits of those under a timer.
        """
        decision, head = self.decision, self.head
        if not (head and head.is_set and decision.cutoff_ns) or self._claimed or self._free:
            return
        if not any(share.first for share in decision.shares):
            decision.gather, decision.stock = True, head.job.remaining
            decision.report_at = decision.report_within_ns = 0

    def _keep_warm(self, warm: Warm, patience_ns: int) -> None:
        """Drops ride on herald reports. A timer is needed only if those stop."""
        decision, free, source = self.decision, self._free, self._source
        oldest = self._view.now - usable_life_ns(warm.life_ns, self._view.slow_handover_ns)
        # Unreported halves cannot be dropped, and would be in the way of a measured order.
        within_ns = min(patience_ns, int(0.4 * source.qubits / source.full_rate), warm.life_ns // 2)
        if free and free[0] <= oldest + within_ns // 4:
            stale = bisect_right(free, oldest + max(within_ns, warm.tick_ns) // 2)
            decision.drop, free = free[:stale], free[stale:]
        if free:
            self._wake_in(free[0] - oldest + within_ns + int(2 / source.full_rate))
        decision.stock, decision.report_at = source.qubits, NEVER
        decision.report_within_ns = within_ns

    def _harmless(self, entry: Entry) -> bool:
        """Whether it may take leftovers out of turn: the qubits must be back before they matter."""
        source, job = self._source, entry.job
        needed = job.remaining + (self.head.job.remaining if self.head else 0)
        away_ns = job.hold_ns + self._view.handover_ns
        return 2 * needed <= source.qubits and away_ns * source.emitter_rate < LEFTOVER_COST

    def _oldest_usable(self, entry: Entry) -> int:
        """A half made after this time can still be handed over."""
        return self._view.now - entry.usable_ns(self._view.slow_handover_ns)

    def _wake_in(self, wait_ns: int) -> None:
        at = self._view.now + max(wait_ns, MIN_TICK_NS)
        self.decision.wake_at = min(self.decision.wake_at, at)

    def _crowded(self, halves: int) -> bool:
        """Whether that many halves, and the head's next ones, keep emitters from attempting."""
        taken = halves + sum(count for _, count in self._view.held)
        coming = self.head.job.remaining if self.head else 0
        return self._source.qubits - taken - coming < self._source.emitters

    def _doomed(self, entry: Entry, halves: list[int]) -> int:
        """How many of the oldest halves are worth less than their qubits would be, attempting.

        Dropping them early gains no time, but lets one message do for several.
        """
        source, pairs = self._source, entry.job.remaining
        oldest = self._oldest_usable(entry)
        doomed = 0
        for half in halves:
            free = source.qubits - len(halves) + doomed
            left_ns, lacking = half - oldest, pairs - len(halves) + doomed
            if free >= source.emitters or lacking == 1:
                break
            expected = source.rate(free) * (left_ns + self._unheard_ns)
            if expected >= lacking or _at_least(lacking, expected) >= source.emitter_rate * left_ns:
                break
            doomed += 1
        # Wait until the first has nearly expired: more will have joined it by then.
        return doomed if doomed and halves[0] - oldest < (self._view.now - oldest) // 5 else 0


def earliest_completion(view: View) -> int:
    """Before this time no requester can hear that an order committed now is complete."""
    return view.now + view.handover_ns * 3 // 2


def _at_least(count: int, mean: float) -> float:
    """An upper bound on the chance of `count` Poisson events or more, for a smaller `mean`."""
    exactly = math.exp(count * math.log(mean) - mean - math.lgamma(count + 1)) if mean > 0 else 0.0
    return exactly / (1 - mean / (count + 1))
