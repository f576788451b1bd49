"""Reads the applications' records once, keeping only what the checks need."""

import sys
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

from entlink.lab.audit import records
from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.links import MS, link_between
from entlink.lab.audit.evidence.spells import Interval
from entlink.lab.audit.evidence.stories import EndStory, Lookup, PeriodReport, Reading, Story, Told
from entlink.lab.audit.evidence.truth import SEQ_BITS
from entlink.lab.audit.report import Kind, RecordError, ViolationLog

Application = tuple[str, str]
"""Its node and its name."""
WHOLE_PROCESS = "*"

OnBatch = Callable[[Story, EndStory, records.Batch, int], None]
"""Is shown each batch of pairs as it is read, with the origin of its clock."""


class History:
    """All times are stamps."""

    def __init__(self, on_batch: OnBatch, clocks: Clocks, findings: ViolationLog) -> None:
        self.stories: dict[str, Story] = {}
        self.faults: list[tuple[int, records.Fault]] = []
        """Each with the origin of its clock."""
        self.kills: dict[Application, list[int]] = {}
        self.clients: Counter[Application] = Counter()
        """How many each application is known to have started."""
        self.notices: list[tuple[int, records.TicketsInDoubt]] = []
        self.waits: list[tuple[int, records.Waited]] = []
        """Each with the origin of its clock."""
        self.freezes: dict[Application | int, list[Interval]] = {}
        """By application, or by part for a whole process."""
        self.doubtful_freezes: dict[Application | int, list[Interval]] = {}
        self.actions: set[str] = set()
        """Of the faults on record so far."""
        self.not_reading: dict[Application, list[Interval]] = {}
        self.given_up: dict[tuple[str, str, int], int] = {}
        """By order, node and pair: when a client reported a loss that its successor lacks."""
        self.sharing: list[tuple[int, records.Sharing]] = []
        self.windows: list[tuple[int, records.WindowAsked]] = []
        """Each with the origin of its clock."""
        self.store_steps: list[tuple[int, records.StoreStep]] = []
        """Each with its stamp."""
        self.arrivals: dict[str, list[Interval]] = {}
        """By node."""
        self.timings: list[records.Timed] = []
        self.loads: list[tuple[int, records.CpuLoad]] = []
        """Each with the origin of its clock."""
        self.settings = records.Configured(0)
        self.started: int | None = None
        self.ended: int | None = None
        self.reference = 0
        self._on_batch = on_batch
        self._clocks = clocks
        self._findings = findings
        self._origin = 0
        self._part = 0
        self._terms: dict[records.Asked, records.Asked] = {}
        self._refused_terms: dict[str, records.Asked] = {}  # of the names that were placed again

    def read(self, history: Iterable[records.HistoryRecord]) -> None:
        handlers: dict[type, Callable[[Any], None]] = {
            records.Header: self._header,
            records.RunStarted: self._run_started,
            records.RunEnded: self._run_ended,
            records.Fault: self._fault,
            records.Sharing: lambda each: self.sharing.append((self._origin + each.t, each)),
            records.WindowAsked: lambda each: self.windows.append((self._origin, each)),
            records.StoreStep: lambda each: self.store_steps.append((self._origin + each.t, each)),
            records.Arrived: self._arrived,
            records.Timed: self.timings.append,
            records.CpuLoad: lambda each: self.loads.append((self._origin, each)),
            records.Configured: self._configured,
            records.ClockSample: self._clock_sample,
            records.Started: lambda each: self.clients.update([(each.node, each.app)]),
            records.TicketsInDoubt: lambda each: self.notices.append((self._origin + each.t, each)),
            records.Waited: lambda each: self.waits.append((self._origin, each)),
            records.Killed: self._killed,
            records.Frozen: self._frozen,
            records.NotReading: self._not_reading,
            records.Submitted: self._submitted,
            records.Refused: self._refused,
            records.Acknowledged: self._acknowledged,
            records.Incoming: self._incoming,
            records.Stored: self._batch,
            records.Measured: self._batch,
            records.Lost: self._batch,
            records.Missed: self._missed,
            records.Void: self._void,
            records.Read: self._read,
            records.Resumed: self._resumed,
            records.Cancelled: self._cancelled,
            records.Chosen: self._chosen,
            records.Outcome: self._outcome,
            records.LookedUp: self._looked_up,
        }
        for record in history:
            if handler := handlers.get(type(record)):
                handler(record)
        for at, notice in self.notices:
            for name in notice.orders.keys() & self.stories.keys():
                self.stories[name].notices += ((at, *notice.orders[name]),)

    def _header(self, record: records.Header) -> None:
        self._origin = self._clocks.origin(record)
        self._part += 1

    def _run_started(self, record: records.RunStarted) -> None:
        self.started, self.reference = self._origin + record.t, self._origin

    def _run_ended(self, record: records.RunEnded) -> None:
        self.ended = self._origin + record.t

    def _fault(self, record: records.Fault) -> None:
        self.faults.append((self._origin, record))
        self.actions.add(record.action)

    def _arrived(self, record: records.Arrived) -> None:
        spell = self._origin + record.t, self._origin + record.until
        self.arrivals.setdefault(record.node, []).append(spell)

    def _configured(self, record: records.Configured) -> None:
        self.settings = record

    def _clock_sample(self, record: records.ClockSample) -> None:
        self._clocks.add_sample(self._origin, record)

    def _killed(self, record: records.Killed) -> None:
        self.kills.setdefault((record.node, record.app), []).append(self._origin + record.t)

    def _frozen(self, record: records.Frozen) -> None:
        who = self._part if record.app == WHOLE_PROCESS else (record.node, record.app)
        spell = self._origin + record.t, self._origin + record.until
        freezes = self.doubtful_freezes if record.doubtful else self.freezes
        freezes.setdefault(who, []).append(spell)

    def _not_reading(self, record: records.NotReading) -> None:
        spell = self._origin + record.t, self._origin + record.until
        self.not_reading.setdefault((record.node, record.app), []).append(spell)

    def _story(self, name: str) -> Story:
        story = self.stories.get(name)
        if story is None:
            if name.count("/") != 2:
                raise RecordError(f"the order name {name!r} is not node/application/id")
            node, app, _ = name.split("/")
            requester = EndStory(sys.intern(node), sys.intern(app), self._part)
            story = self.stories[name] = Story(name, len(self.stories) + 1, requester)
        return story

    def _end(self, record: records.OrderRecord) -> tuple[Story, EndStory]:
        story = self.stories.get(record.order) or self._story(record.order)
        end = story.requester
        if record.node != end.node:
            if story.receiver is None:
                story.receiver = EndStory(
                    sys.intern(record.node), sys.intern(record.app), self._part
                )
            end = story.receiver
        if record.app != end.app or record.node != end.node:
            detail = f"it reached {record.node}/{record.app}"
            self._findings.violation(Kind.WRONG_APPLICATION, detail, story.name)
            return story, EndStory(record.node, record.app, self._part)
        end.part = self._part
        return story, end

    def _submitted(self, record: records.Submitted) -> None:
        story, _ = self._end(record)
        if story.terms is not None and story.refusal is None:
            return  # a retry, which the first submission's deadline still governs
        if story.terms is not None:
            self._refused_terms[story.name] = story.terms
        story.refusal = None
        story.terms = self._terms.setdefault(record.terms, record.terms)
        story.link = sys.intern(link_between(record.node, record.peer))
        story.peer, story.receiver_app = sys.intern(record.peer), sys.intern(record.receiver)
        story.row, story.window = record.row, record.window
        story.submitted = self._origin + record.t
        if record.deadline_at is None:
            story.deadline = story.submitted + round(record.terms.deadline_ms * MS)
        else:
            story.deadline = self._origin + record.deadline_at

    def _refused(self, record: records.Refused) -> None:
        story, _ = self._end(record)
        story.refusal = Told(
            self._origin + record.t, "refused", sys.intern(record.reason), record.cause
        )
        story.chance, story.counter_offers = record.chance, record.counter_offers
        if record.reason == "id_in_use":  # The nodes have the request that was refused before it.
            story.terms = self._refused_terms.get(story.name, story.terms)

    def _acknowledged(self, record: records.Acknowledged) -> None:
        story, _ = self._end(record)
        if story.acknowledged_at is None:
            story.acknowledged_at, story.chance = self._origin + record.t, record.chance
        else:
            story.acknowledged_again_at = self._origin + record.t

    def _incoming(self, record: records.Incoming) -> None:
        self._end(record)[1].incoming = self._terms.setdefault(record.terms, record.terms)

    def _batch(self, record: records.Batch) -> None:
        story, end = self._end(record)
        self._on_batch(story, end, record, self._origin)
        if type(record) is records.Stored and record.period is not None and end.reported:
            its_set = len(record.seqs), end.reported[-1]
            end.add_period(PeriodReport(self._origin + record.t, record.period, 1, *its_set))

    def _missed(self, record: records.Missed) -> None:
        report = PeriodReport(self._origin + record.t, record.period, max(record.count, 1))
        self._end(record)[1].add_period(report)

    def _void(self, record: records.Void) -> None:
        _, end = self._end(record)
        if (run := (record.first_pair, record.last_pair, record.in_doubt)) not in end.voids:
            end.voids += (run,)

    def _read(self, record: records.Read) -> None:
        story, end = self._end(record)
        end.readings = end.readings or {}
        if record.pair in end.readings:
            detail = f"{record.pair} gave {end.node} two outcomes"
            self._findings.violation(Kind.WRONG_MEASUREMENT, detail, story.name)
        at = self._origin + record.t
        end.readings[record.pair] = Reading(at, record.basis, record.bit, record.gates)

    def _resumed(self, record: records.Resumed) -> None:
        _, end = self._end(record)
        end.resumed_at = self._origin + record.t
        if record.period is not None:
            end.add_period(PeriodReport(end.resumed_at, record.period, 0))
        saved = max(record.through - end.unrecorded, 0)
        end.unrecorded += max(saved - len(end.reported), 0)
        if end.link is None or saved >= len(end.reported):
            return
        unsaved, lost = set(end.reported[saved:]), end.lost or set()
        end.unsaved = (unsaved - lost).union(end.unsaved or ())
        end.lost = lost - unsaved
        for key in lost & unsaved:
            assert end.last_lost_at is not None
            self.given_up.setdefault((record.order, end.node, key), end.last_lost_at)
        del end.reported[saved:]
        end.last_reported = "", -1
        if end.reported:
            epoch = end.link.epochs[end.reported[-1] >> SEQ_BITS]
            end.last_reported = epoch.prefix, end.reported[-1] - epoch.key_base

    def _cancelled(self, record: records.Cancelled) -> None:
        story = self._story(record.order)
        if story.cancelled_at is None:
            story.cancelled_at = self._origin + record.t

    def _chosen(self, record: records.Chosen) -> None:
        story = self._story(record.order)
        story.was_chosen = True
        story.was_confirmed |= record.confirmed
        story.had_its_turn |= not record.early
        story.group_hold_ms = max(story.group_hold_ms, record.hold_ms)

    def _outcome(self, record: records.Outcome) -> None:
        _, end = self._end(record)
        at = self._origin + record.t
        end.outcomes += (Told(at, record.state, record.reason, behind=record.behind),)

    def _looked_up(self, record: records.LookedUp) -> None:
        answer = Told(self._origin + record.t, record.state, record.reason)
        lookup = Lookup(record.node, record.app, self._origin + record.asked, answer)
        self._story(record.order).lookups += (lookup,)
