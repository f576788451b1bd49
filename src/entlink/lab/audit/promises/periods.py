"""What the five promises mean for a standing order's periods. Times are on the reference clock."""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from entlink.lab.audit.evidence.clocks import FOREVER
from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.links import MS
from entlink.lab.audit.evidence.stories import EndStory, PeriodReport, Story
from entlink.lab.audit.evidence.truth import SEQ_BITS
from entlink.lab.audit.promises.chances import SIGNIFICANCE, binomial_tail
from entlink.lab.audit.promises.starts import named_start
from entlink.lab.audit.report import Doubt, Kind, PeriodFacts, ViolationLog

DRIFT = 1e-3
HAND_OVER_NS = 200 * MS
"""The longest that a set can take from the station to its application."""
SLACK_NS = 50 * MS


class _Set(NamedTuple):
    period: int
    born: int
    """When its last pair was made, at the earliest."""
    delivered: int
    """At the latest."""


class PeriodChecker:
    def __init__(self, story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
        assert story.terms is not None and story.terms.periods and story.terms.period_ms
        self._story = story
        self._pairs, self._periods = story.terms.pairs, story.terms.periods
        self._period_ns = story.terms.period_ms * MS
        self._disruptions = disruptions
        self._clocks = disruptions.clocks
        self._findings = findings
        self._upset_at = disruptions.clock_upset_at(story)
        self._trouble = disruptions.unsteady(story)

    def check(self) -> PeriodFacts:
        story = self._story
        for end in story.ends:
            self._check_sequence(end)
            self._check_punctual(end)
        shared = self._compare_ends()
        soonest, latest = self._check_grid()
        self._check_share(shared, soonest, latest)
        self._check_survival(soonest)
        reports = story.requester.periods or []
        stamps = [*shared.values(), *(each.at for each in reports[-1:])]
        times = sorted([round(latest if shared else soonest), *map(self._clocks.estimate, stamps)])
        gap_ns = max((later - earlier for earlier, later in pairwise(times)), default=0)
        return PeriodFacts(max((each.end for each in reports), default=0), len(shared), gap_ns)

    def _violation(self, kind: Kind, detail: str) -> None:
        self._findings.violation(kind, detail, self._story.name)

    def _check_sequence(self, end: EndStory) -> None:
        """Promises 3 and 4: each period is reported once, in order, and all before `fulfilled`."""
        expected, handed = 0, 0
        for report in end.periods or ():
            if report.is_resumption:
                if report.first > expected:  # The earlier client's last records may be lost.
                    self._findings.doubt(Doubt.ORDER_RECORDS)
            elif report.first < expected and self._disruptions.history_lost(self._story):
                pass  # Two old disks can offer an order anew.
            elif report.first != expected or report.end > self._periods:
                detail = f"{end.node} reported period {report.first}, and not {expected}"
                self._violation(Kind.PERIOD_OUT_OF_ORDER, detail)
            if report.pairs not in (0, self._pairs):
                self._violation(Kind.NOT_TOGETHER, f"{end.node} got a set of {report.pairs}")
            expected, handed = report.end, handed + report.pairs
        if handed < len(end.handed()):
            self._violation(Kind.WRONG_PERIOD, f"{end.node} got pairs of no period")
        if expected < self._periods and any(told.state == "fulfilled" for told in end.outcomes):
            detail = f"fulfilled, but {end.node} reported {expected} of {self._periods} periods"
            self._violation(Kind.UNREPORTED_PERIOD, detail)

    def _check_punctual(self, end: EndStory) -> None:
        """Promise 3: from its first set on, a running client reports each period soon after it."""
        clocks, disruptions, reports = self._clocks, self._disruptions, end.periods or []
        grace_ns = min(self._period_ns / 2, HAND_OVER_NS) + HAND_OVER_NS + SLACK_NS
        last_set: PeriodReport | None = None
        for report, following in zip(reports, [*reports[1:], None], strict=False):
            last_set = report if report.pairs else None if report.is_resumption else last_set
            if last_set is None or report.end >= self._periods:
                continue
            since = clocks.latest(last_set.at)
            due = (
                since + (report.end + 1 - last_set.first) * self._period_ns * (1 + DRIFT) + grace_ns
            )
            until = min(
                disruptions.ended,
                disruptions.first_kill((end.node, end.app), last_set.at) or FOREVER,
                self._upset_at,
                *(clocks.earliest(each.at) for each in (following, *end.outcomes) if each),
            )
            idleness = disruptions.idleness(self._story) if until > due else ()
            if until - sum(spells.length_within(since, until) for spells in idleness) > due:
                late_ms = (until - due) / MS
                detail = f"{end.node}'s report of period {report.end} was {late_ms:.0f} ms overdue"
                self._violation(Kind.UNREPORTED_PERIOD, detail)

    def _compare_ends(self) -> dict[int, int]:
        """Promise 1. Returns when the requester got each period's set that both ends had."""
        story = self._story
        theirs = {each.key: each.first for each in _sets(story.receiver)}
        shared = {}
        for report in _sets(story.requester):
            if theirs.get(report.key) == report.first:
                shared[report.first] = report.at
            elif report.key in theirs:
                detail = f"one set was of period {report.first} and of {theirs[report.key]}"
                self._violation(Kind.WRONG_PERIOD, detail)
        return shared

    def _check_grid(self) -> tuple[float, float]:
        """Promise 1: some start puts every set in its own period. Returns its bounds."""
        story, clocks = self._story, self._clocks
        shortest, longest = self._period_ns * (1 - DRIFT), self._period_ns * (1 + DRIFT)
        soonest = float(clocks.earliest(story.submitted))
        latest = clocks.latest(story.deadline) - self._periods * shortest
        if (named := named_start(story, self._disruptions)) is not None:
            soonest, latest = named[0], min(latest, named[1])
        fast, slow = soonest, latest  # the same, were the link's clock as fast or slow as can be
        for period, born, delivered in sorted(self._timed_sets()):
            if delivered - period * shortest < fast or born - (period + 1) * longest > slow:
                self._violation(Kind.WRONG_PERIOD, f"period {period} had its set at another time")
                break
            fast = max(fast, born - (period + 1) * shortest)
            slow = min(slow, delivered - period * longest)
            soonest = max(soonest, born - (period + 1) * longest)
            latest = min(latest, delivered - period * shortest)
        return soonest, latest

    def _timed_sets(self) -> Iterator[_Set]:
        for end in self._story.ends:
            for report in _sets(end):
                assert end.link is not None
                epoch = end.link.epochs[report.key >> SEQ_BITS]
                seq, delivered = report.key - epoch.key_base, self._clocks.latest(report.at)
                has_truth = seq < epoch.size and epoch.modes[seq]
                if epoch.origin is not None and has_truth and delivered < self._upset_at:
                    born = self._clocks.earliest(epoch.origin + epoch.born[seq])
                    yield _Set(report.first, born, delivered)

    def _check_share(self, shared: dict[int, int], soonest: float, latest: float) -> None:
        """Promise 5: of the periods that nothing disturbed, the stated share was served."""
        story, period_ns, clocks = self._story, self._period_ns, self._clocks
        if story.acknowledged_at is None or story.chance is None:
            return
        endings = [story.open_until, story.cancelled_at]
        if story.verdict is None and self._disruptions.history_lost(story):  # No holder came back.
            answers = (each.answer for each in story.lookups)
            endings += (each.at for each in answers if each.state in ("failed", "unconfirmed"))
        over = map(clocks.earliest, filter(None, endings))
        until = min(
            self._disruptions.ended, self._disruptions.removed_at(story), self._upset_at, *over
        )
        count = min(self._periods, math.floor((until - latest) / period_ns / (1 + DRIFT)))
        calm = [
            period
            for period in range(count)
            if not self._trouble.touch(
                int(soonest + (period - 1) * period_ns * (1 - DRIFT)),
                int(latest + (period + 1) * period_ns * (1 + DRIFT) + HAND_OVER_NS),
            )
        ]
        overstays = self._disruptions.overstays(story)
        calm = [
            period
            for period in calm
            if not overstays.touch(
                int(soonest + (period - 0.5) * period_ns), int(latest + (period + 1) * period_ns)
            )
        ]
        missed, risk = sum(period not in shared for period in calm), 1 - story.chance
        if (p := binomial_tail(len(calm), risk, missed)) < SIGNIFICANCE:
            detail = (
                f"{missed} of {len(calm)} undisturbed periods were missed; "
                f"its share predicts {risk * len(calm):.3g} (p = {p:.1e})"
            )
            self._violation(Kind.SHARE_OVERSTATED, detail)

    def _check_survival(self, starts: float) -> None:
        """Promise 5: it fails only if it is cancelled, or its end cannot be confirmed in time."""
        story, disruptions, verdict = self._story, self._disruptions, self._story.verdict
        if verdict is None or verdict.state != "failed" or story.acknowledged_at is None:
            return
        if disruptions.withdrawn(story) or disruptions.history_lost(story):
            return
        ends, failed_at = starts + self._periods * self._period_ns, self._clocks.latest(verdict.at)
        is_hindered = self._trouble.touch(int(ends), failed_at)
        could_not_end = self._upset_at < failed_at or (is_hindered and failed_at > ends)
        if not (could_not_end and verdict.reason in ("deadline", "node_unreachable")):
            self._violation(Kind.ABANDONED, f"failed ({verdict.reason}), though it could go on")


def _sets(end: EndStory | None) -> Iterator[PeriodReport]:
    return (report for report in (end and end.periods) or () if report.pairs)
