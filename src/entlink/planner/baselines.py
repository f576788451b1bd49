"""Rival policies to measure against. None refuses an order that the hardware could ever serve,
so none promises anything: each states a chance of 0.

`fcfs` and `wfq` are the schedulers of Dahlberg et al., "A Link Layer Protocol for Quantum
Networks" (SIGCOMM 2019), given an age cutoff so that they hand over no decayed pair.
"""

from bisect import insort
from collections.abc import Iterator

from entlink.model.orders import Quote, Reason
from entlink.model.physics import Calibration
from entlink.planner.backlog import Entry
from entlink.planner.chances.physics import Source
from entlink.planner.interface import Decision, Job, Share, View
from entlink.planner.scheduling.dispatch import Dispatcher
from entlink.planner.scheduling.pacing import batch_ns

MAX_QUEUE = 1024


class _AdmitEverything:
    def __init__(self, calibration: Calibration) -> None:
        self._calibration = calibration
        self._source = Source(calibration)
        self._queue: list[Entry] = []

    def quote(self, job: Job, view: View) -> Quote:
        terms = job.terms
        if self._calibration.life_ns(terms.min_fidelity) < 0:
            return Quote(0.0, Reason.FIDELITY_UNREACHABLE)
        if terms.mode == "keep" and terms.together and terms.pairs > self._source.qubits:
            return Quote(0.0, Reason.TOO_FEW_QUBITS)
        return Quote(0.0, Reason.TOO_MANY_ORDERS if len(self._queue) >= MAX_QUEUE else None)

    def admit(self, job: Job, view: View) -> Quote:
        quote = self.quote(job, view)
        if quote.reason is None:
            self.restore(job, view)
        return quote

    def restore(self, job: Job, view: View) -> None:
        life_ns = self._calibration.life_ns(job.terms.min_fidelity)
        self._enqueue(Entry(job, life_ns, job.terms.mode == "keep"))

    def remove(self, job: Job) -> None:
        self._queue = [entry for entry in self._queue if entry.job is not job]

    def missed(self, flow: str, now: int) -> None:
        pass

    def _enqueue(self, entry: Entry) -> None:
        self._queue.append(entry)

    def _active(self, *, stored: bool) -> Iterator[Entry]:
        return (entry for entry in self._queue if entry.stored == stored and not entry.stalled)

    def _gap_fillers(self, view: View) -> list[Share]:
        return [Share(e.job, 1, 0, batch_ns(e.job, view.now)) for e in self._active(stored=False)]


class AdmitAll(_AdmitEverything):
    """Earliest deadline first. The halves of an order that fails pass to the next."""

    def _enqueue(self, entry: Entry) -> None:
        insort(self._queue, entry, key=lambda entry: entry.job.deadline)

    def decide(self, view: View) -> Decision:
        dispatcher = Dispatcher(self._source, view)
        dispatcher.serve(self._active(stored=True))
        decision = dispatcher.finish(patience_ns=0)
        decision.shares = self._gap_fillers(view)
        return decision


class FirstComeFirstServed(_AdmitEverything):
    """One order at a time, which owns the halves made for it: if it fails, they are discarded."""

    def __init__(self, calibration: Calibration) -> None:
        super().__init__(calibration)
        self._serving: Entry | None = None

    def decide(self, view: View) -> Decision:
        waiting = [entry for entry in self._queue if not entry.stalled]
        halves, discarded = view.halves, []
        if self._serving not in waiting:
            halves, discarded, self._serving = [], halves, self._next(waiting)
        head = self._serving
        dispatcher = Dispatcher(
            self._source, View(view.now, halves, view.now, view.held, 0, view.slow_handover_ns)
        )
        dispatcher.serve([head] if head and head.stored else [])
        decision = dispatcher.finish(patience_ns=0)
        decision.drop += discarded
        decision.foregone = None  # the next order's attempts would start late
        if head and any(len(halves) == job.remaining for job, halves in decision.assign):
            head = self._serving = self._next([entry for entry in waiting if entry is not head])
            decision.stock = head.job.remaining if head and head.stored else 0
        if head and not head.stored:
            decision.shares = [Share(head.job, 1, 0, batch_ns(head.job, view.now))]
        return decision

    def _next(self, waiting: list[Entry]) -> Entry | None:
        return waiting[0] if waiting else None


class WeightedFairQueueing(FirstComeFirstServed):
    """As above, but next is the order with the least virtual finishing time, by flow and weight."""

    def __init__(self, calibration: Calibration) -> None:
        super().__init__(calibration)
        self._finishes: dict[Entry, float] = {}
        self._virtual_time = 0.0

    def remove(self, job: Job) -> None:
        super().remove(job)
        self._finishes = {entry: self._finishes[entry] for entry in self._queue}

    def _enqueue(self, entry: Entry) -> None:
        job = entry.job
        earlier = (at for other, at in self._finishes.items() if other.job.flow == job.flow)
        start = max((self._virtual_time, *earlier))
        self._finishes[entry] = start + job.remaining / job.weight
        super()._enqueue(entry)

    def _next(self, waiting: list[Entry]) -> Entry | None:
        entry = min(waiting, key=self._finishes.__getitem__, default=None)
        if entry:
            self._virtual_time = self._finishes[entry]
        return entry


class ShareHeralds(_AdmitEverything):
    """Deals heralds to all waiting orders in turn. Under overload none gathers a set in time."""

    def __init__(self, calibration: Calibration) -> None:
        super().__init__(calibration)
        self._owners: dict[int, Entry] = {}

    def decide(self, view: View) -> Decision:
        decision = Decision(shares=self._gap_fillers(view))
        owned: dict[Entry, list[int]] = {entry: [] for entry in self._active(stored=True)}
        for half in view.halves:
            owner = self._owners.get(half) or self._deal(owned)
            stale_at = half + owner.life_ns - view.slow_handover_ns if owner else 0
            if owner in owned and stale_at > view.now:
                owned[owner].append(half)
                decision.wake_at = min(decision.wake_at, stale_at)
            else:
                decision.drop.append(half)
        self._owners = {}
        for entry, halves in owned.items():
            job = entry.job
            least = job.remaining if job.terms.together else 1
            if job.ready and least <= len(halves) <= job.credit:
                decision.assign.append((job, halves))
            else:
                self._owners.update(dict.fromkeys(halves, entry))
            decision.stock += job.remaining - len(halves)
        decision.stock += len(self._owners)
        return decision

    def _deal(self, owned: dict[Entry, list[int]]) -> Entry | None:
        for entry in self._queue:
            if entry in owned and len(owned[entry]) < entry.job.remaining:
                self._queue.remove(entry)
                self._queue.append(entry)
                return entry
        return None
