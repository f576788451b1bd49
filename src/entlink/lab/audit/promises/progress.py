"""Promise 5: a measured order moves and keeps its pace while it can, and is not given up early."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import accumulate, pairwise

from entlink.lab.audit.evidence.clocks import FOREVER, Clocks
from entlink.lab.audit.evidence.disruptions import Disruptions, applications
from entlink.lab.audit.evidence.links import MS, SECOND, LinkPhysics
from entlink.lab.audit.evidence.spells import Interval, Spells
from entlink.lab.audit.evidence.stories import Story, Told
from entlink.lab.audit.report import Kind, ViolationLog

BATCH_GAP_NS = 6 * SECOND
"""Measured pairs come in batches, which may be 5 s apart, and then take time to commit."""
BRIEF_STALL_NS = 100 * MS
"""A shorter outage, or stall of an application, does not interrupt a standstill."""
MISSED_PAIRS = 30
"""Where this many pairs are expected, the chance of none is 1e-13."""
MEASURING_ERROR = 0.25
"""A noisy link's stated fidelity errs on the low side, at first by up to this much."""
TESTED_SHARE, ERROR_OF_ONE_TEST, LEAST_ERROR = 0.02, 6.0, 0.04
"""It falls with the root of the number of test pairs, to the steps in which a loss is stated."""
BOOKING_NS = 5 * SECOND
"""A measured order with a later deadline keeps an even pace,"""
MOST_BEHIND_NS, MOST_BEHIND, LUCK_SIGMAS = 9 * SECOND, 0.4, 6
"""but for so long or this part of its time, which includes the open batch, and for its luck."""
USUAL_WAIT_NS = SECOND
"""`MOST_BEHIND_NS` includes a wait of this length for the order in front."""
SHORT_NS = 2 * SECOND
"""A measured order with no later deadline may go ahead of a booking."""
AMPLE = 4
"""An order was given up needlessly if the link had this many times the time that it needed."""


def stored_order_spells(admitted: Sequence[Story], clocks: Clocks, *, held: bool) -> Spells:
    """When a link had a stored order open, or with `held`, also its qubits still held."""
    return Spells(
        (
            clocks.earliest(story.submitted),
            clocks.latest(story.open_until) + round(held * story.terms.hold_ms * MS),
        )
        for story in admitted
        if story.terms is not None and story.terms.mode == "keep"
    )


def _keeps_its_turn(story: Story) -> bool:
    """Whether it is a set, or a short measured order that got its pairs."""
    assert story.terms is not None
    if story.terms.mode == "measure":
        return story.terms.deadline_ms * MS <= SHORT_NS and story.fulfilled
    return story.terms.together and not story.is_standing


class ProgressChecker:
    """Judges the measured orders of one link. Its own times are on the reference clock."""

    def __init__(
        self,
        physics: LinkPhysics,
        reserve: float,
        admitted: Sequence[Story],
        disruptions: Disruptions,
    ) -> None:
        self._reserve = reserve
        self._physics = physics
        self._admitted = admitted
        self._disruptions = disruptions
        self._clocks = disruptions.clocks
        self._measured = [s for s in admitted if s.terms and s.terms.mode == "measure"]

    def check(self, findings: ViolationLog) -> None:
        for story in self._measured:
            for start, end in self._standstills(story):
                if self._link_was_idle(story, start, end) or self._was_starved(story, start, end):
                    detail = (
                        f"no pair for {(end - start) / SECOND:.1f} s, from "
                        f"{(start - self._disruptions.started) / SECOND:.1f} s into the run"
                    )
                    findings.violation(Kind.STANDSTILL, detail, story.name)
            if detail := self._shortfall(story):
                findings.violation(Kind.STARVED, detail, story.name)
            if self._was_abandoned(story):
                assert story.verdict is not None
                detail = f"failed ({story.verdict.reason}) with ample time left"
                findings.violation(Kind.ABANDONED, detail, story.name)

    @cached_property
    def _busy_storing(self) -> Spells:
        single = [story for story in self._admitted if not story.is_standing]
        return stored_order_spells(single, self._clocks, held=True)

    @cached_property
    def _standing(self) -> list[Spells]:
        """For each application that has standing orders."""
        by_flow = defaultdict(list)
        for story in self._admitted:
            if story.is_standing:
                by_flow[applications(story)[0]].append(story)
        return [stored_order_spells(each, self._clocks, held=True) for each in by_flow.values()]

    @cached_property
    def _gathering(self) -> tuple[list[int], list[int]]:
        """Of the orders that keep their turn: each one's start, and the latest end up to it."""
        clocks = self._clocks
        spells = sorted(
            (clocks.earliest(story.submitted), clocks.latest(story.open_until))
            for story in self._admitted
            if _keeps_its_turn(story)
        )
        return [start for start, _ in spells], list(accumulate((end for _, end in spells), max))

    def _standstills(self, story: Story) -> Iterator[Interval]:
        """The long spells in which an end got nothing, and nothing was wrong."""
        assert story.acknowledged_at is not None
        clocks, disruptions = self._clocks, self._disruptions
        over = [story.open_until, *filter(None, [story.cancelled_at])]
        if story.verdict is None:  # a new client that comes too late to take it over
            answers = (each.answer for each in story.lookups)
            over += (each.at for each in answers if self._has_stopped(story, each))
        last = min(disruptions.ended, self._orphaned_at(story), *map(clocks.earliest, over))
        if last - clocks.latest(story.acknowledged_at) <= BATCH_GAP_NS:
            return
        absences = disruptions.absences(story)
        for end in (story.requester, story.receiver):
            batches = end.progress if end and end.progress else ()
            moments = [clocks.span(at) for at in (story.acknowledged_at, *(t for t, _ in batches))]
            for (_, start), (until, _) in pairwise([*moments, (last, last)]):
                until = min(until, last)
                if until - start > BATCH_GAP_NS:
                    trouble = disruptions.trouble(story, start, until, BRIEF_STALL_NS)
                    stops = Spells((*absences, *trouble))
                    yield from ((a, b) for a, b in stops.gaps(start, until) if b - a > BATCH_GAP_NS)

    def _has_stopped(self, story: Story, answer: Told) -> bool:
        """Two lost disks or a removal stop an order, even if nobody can tell its outcome."""
        if answer.state == "unconfirmed" and answer.reason == "history_lost":
            return self._disruptions.history_lost(story, answer.at)
        if answer.state == "unconfirmed":
            return self._disruptions.first_removal(story, answer.at) < FOREVER
        return answer.state in ("failed", "fulfilled")

    def _orphaned_at(self, story: Story) -> int:
        """When an order got its last pair, if its holder was lost and it is `unconfirmed`."""
        assert story.terms is not None
        is_unconfirmed = any(each.answer.state == "unconfirmed" for each in story.lookups)
        if story.verdict or not is_unconfirmed or story.shared < story.terms.pairs:
            return FOREVER
        handed = filter(None, (end.last_handed_at for end in story.ends))
        return max(map(self._clocks.earliest, handed), default=FOREVER)

    def _shortfall(self, story: Story) -> str:
        """Empty if it kept its pace for as long as its link and its readers were well."""
        terms, clocks, disruptions = story.terms, self._clocks, self._disruptions
        assert terms is not None and story.acknowledged_at is not None
        deadline_ns, start = terms.deadline_ms * MS, clocks.latest(story.acknowledged_at)
        if deadline_ns <= BOOKING_NS or not story.chance or any(end.lost for end in story.ends):
            return ""
        over = [story.open_until, *filter(None, [story.cancelled_at])]
        last = min(disruptions.ended, *map(clocks.earliest, over))
        unsteady = disruptions.unsteady(story, start - BRIEF_STALL_NS, last + BRIEF_STALL_NS)
        spells = (*unsteady, *disruptions.absences(story))
        last = min([last, *(a for a, b in spells if b >= start and b - a >= BRIEF_STALL_NS)])
        waited_ns = self._wait_behind_one(start) if story.fulfilled else 0
        allowed_ns, got = min(MOST_BEHIND_NS, MOST_BEHIND * deadline_ns + waited_ns), 0
        batches = [(clocks.earliest(at), size) for at, size in story.requester.progress or ()]
        for at, size in (*batches, (last, 0)):
            due = terms.pairs * (min(at, last) - start - allowed_ns) / deadline_ns
            if due > got and (due - got) ** 2 > LUCK_SIGMAS**2 * due:
                after_s = (min(at, last) - start) / SECOND
                return f"{got} pairs after {after_s:.1f} s, where its pace gives over {due:.0f}"
            got += size
        return ""

    def _wait_behind_one(self, start: int) -> int:
        """For how long one such order in front went on, beyond the usual wait for a turn."""
        starts, latest_ends = self._gathering
        earlier = bisect_right(starts, start)
        return max(latest_ends[earlier - 1] - start - USUAL_WAIT_NS, 0) if earlier else 0

    def _link_was_idle(self, story: Story, start: int, end: int) -> bool:
        """Whether the other orders left most of the link's time unused."""
        window_ns = end - start - BATCH_GAP_NS
        served = sum(
            size
            for other in self._measured
            if other is not story
            for at, size in other.requester.progress or ()
            if self._clocks.latest(at) >= start and self._clocks.earliest(at) <= end
        )
        idle_ns = window_ns - self._busy_storing.length_within(start, start + window_ns)
        speed = self._speed(story, start, end)
        if not speed:
            return False
        idle_s = idle_ns / SECOND - served / (speed * self._physics.pairs_per_s)
        enough = idle_s * speed * self._physics.emitter_pairs_per_s >= MISSED_PAIRS
        return enough and idle_s >= window_ns / SECOND / 2

    def _was_starved(self, story: Story, start: int, end: int) -> bool:
        """Whether it fell behind its pace while others were served, and then failed."""
        assert story.terms is not None
        verdict = story.verdict
        if verdict is None or verdict.state != "failed" or story.cancelled_at is not None:
            return False
        window_ns = end - start - BATCH_GAP_NS
        due = story.terms.pairs * window_ns / (story.terms.deadline_ms * MS)
        return due * self._speed(story, start, end) >= MISSED_PAIRS

    def _speed(self, story: Story, start: int, end: int) -> float:
        """The share of its calibrated rate at which the link could serve the order, at worst."""
        assert story.terms is not None
        loss, _ = self._disruptions.fidelity_loss(story.link, start, end)
        if self._disruptions.lingering(story.link).touch(start, end):
            return 0
        if (
            loss
            and self._physics.fidelity - loss - self._error(story, start, end)
            < story.terms.min_fidelity
        ):
            return 0
        # The first leaves the reserve, and a newcomer that part of it.
        left = self._reserve ** min(sum(spells.touch(start, end) for spells in self._standing), 2)
        return left * self._disruptions.rate_factor(story.link, start, end) * self._setting

    def _error(self, story: Story, start: int, end: int) -> float:
        studied_s = self._disruptions.studied_ns(story.link, start, end) / SECOND
        tests = max(TESTED_SHARE * self._physics.pairs_per_s * studied_s, 1)
        return min(LEAST_ERROR + ERROR_OF_ONE_TEST / tests**0.5, MEASURING_ERROR)

    @cached_property
    def _setting(self) -> float:
        """The lowest that any measured order needs."""
        terms = filter(None, (story.terms for story in self._measured))
        return min(self._physics.setting_for(each.min_fidelity) for each in terms)

    def _was_abandoned(self, story: Story) -> bool:
        verdict, clocks = story.verdict, self._clocks
        if verdict is None or verdict.state != "failed" or story.cancelled_at is not None:
            return False
        start, deadline = clocks.latest(verdict.at), clocks.earliest(story.deadline)
        if deadline - start <= BATCH_GAP_NS:
            return False
        if self._disruptions.either_killed(story) or self._disruptions.withdrawn(story):
            return False
        if self._disruptions.history_lost(story, verdict.at):
            return False
        trouble = self._disruptions.trouble(story, start, deadline)
        taken = Spells((*self._busy_storing.within(start, deadline), *trouble))
        free_ns = deadline - start - BATCH_GAP_NS - taken.length_within(start, deadline)
        owed = sum(
            other.terms.pairs - (story.shared if other is story else 0)
            for other in self._measured
            if other.terms is not None
            and clocks.earliest(other.submitted) <= start
            and (other is story or clocks.latest(other.open_until) >= start)
        )
        speed = self._speed(story, clocks.earliest(story.submitted), deadline)
        return free_ns / SECOND * speed * self._physics.pairs_per_s >= AMPLE * owed + MISSED_PAIRS
