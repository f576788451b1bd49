"""One epoch's attempts: the heralds that have come, and the plan that both ends have armed.

Plans count from the start of the epoch, so a herald or a commit seldom changes one: the hardware
stops storing by itself when it has made what was asked for.
"""

from collections import Counter
from collections.abc import Iterable

from entlink.model.time import MS, NEVER, SECOND
from entlink.node.end import End
from entlink.planner.interface import Decision, Share, Unheralded
from entlink.wire.peer_messages import Attempt
from entlink.wire.records import Epoch
from entlink.wire.station_messages import Arm, Herald, Plan, Stored, Stream

_LEASE_NS = 30 * SECOND
_RENEW_WITHIN_NS = 10 * SECOND
_HEEDED_WITHIN_NS = 100 * MS


class Attempts:
    def __init__(self, end: End, epoch: Epoch) -> None:
        self.epoch = epoch
        self.spare: dict[int, Herald] = {}
        """By attempt time, oldest first: stored pairs that no order has yet."""
        self.measured: Counter[int] = Counter()
        """Successes heard of, by stream."""
        self.renew_at = NEVER
        self._end = end
        self._stored = 0  # pairs heralded so far
        self._heard_until = 0
        self._timed_since = 0  # when the hardware last had no half under a cut-off, perhaps
        self._unheeded = False
        self._arm = Arm(Plan(epoch.number, epoch.nonce, 0, 0, 0, ()))
        end.begin(epoch.nonce)
        end.peer.send(Attempt(self._arm.plan))  # the follower, too, clears its memory now

    def heralded(self, stored: Stored) -> None:
        self._stored += len(stored.heralds)
        self._heard_until = stored.as_of
        self.may_be_empty(stored.as_of)
        for herald in stored.heralds:
            self.spare[herald.at] = herald
        # Storing that goes on long after a plan has stopped it shows that an arm was lost.
        plan = self._arm.plan
        heeded_by = plan.expires - _LEASE_NS + _HEEDED_WITHIN_NS
        self._unheeded = self._stored > plan.keep_until and stored.heralds[-1].at > heeded_by

    def heard_until(self, now: int) -> int:
        """The time up to which every stored success has been heralded, or is about to be."""
        arm = self._arm
        storing = arm.plan.keep_until > self._stored
        held_back = storing and arm.report_within_ns and arm.report_at > self._stored + 1
        return min(self._heard_until, now) if held_back else now

    def may_be_empty(self, at: int) -> None:
        """Count on no unheralded half from before this time."""
        self._timed_since = max(self._timed_since, at)

    def unheralded(self, now: int) -> Unheralded | None:
        plan = self._arm.plan
        timing = self._leaves_unheralded(plan.keep_until, plan.streams, plan.gather)
        if not (plan.cutoff_ns and timing and now < plan.expires):
            return None
        return Unheralded(self._timed_since, plan.cutoff_ns, plan.gather)

    def take(self, halves: Iterable[int]) -> list[Herald]:
        return [self.spare.pop(half) for half in halves]

    def arm(self, decision: Decision, now: int, local_now: int) -> None:
        """Arm both ends, if the decision asks for anything that the present plan does not do."""
        self._heard_until = self.heard_until(now)
        old, plan = self._arm, self._arm.plan
        keep_until, cutoff_ns = self._keep_until(decision), decision.cutoff_ns
        earlier = {stream.stream: stream for stream in plan.streams}
        streams = tuple([self._stream(share, earlier) for share in decision.shares])
        storing = keep_until > self._stored
        gather = decision.gather if storing else plan.gather
        working = storing or bool(streams)
        timing = cutoff_ns > 0 and self._leaves_unheralded(keep_until, streams, gather)
        unheralded = self.unheralded(now) if timing else None
        if retimed := timing and not (unheralded and unheralded.serves(cutoff_ns)):
            self.may_be_empty(now + self._end.peer.rtt_ns)
        # Warmth alone wakes nobody, so it lapses on a link that is left alone.
        lapsing = (working or timing) and now >= plan.expires - _RENEW_WITHIN_NS
        changed = (keep_until, streams, gather) != (plan.keep_until, plan.streams, plan.gather)
        if changed or retimed or lapsing or self._unheeded:
            self._unheeded = False
            version, expires = plan.version + 1, now + _LEASE_NS
            plan = Plan(
                plan.epoch, plan.nonce, version, expires, keep_until, streams, cutoff_ns, gather
            )
            self._end.peer.send(Attempt(plan), self._end.hardware.pace(plan))
        self.renew_at = plan.expires - _RENEW_WITHIN_NS if working else NEVER

        report_at, within_ns = old.report_at, old.report_within_ns
        if storing:
            awaited = decision.report_at - len(self.spare)
            if awaited > 1 and decision.report_within_ns:
                report_at, within_ns = min(self._stored + awaited, NEVER), decision.report_within_ns
            elif within_ns and report_at > self._stored + 1:
                report_at = within_ns = 0
        arm = Arm(plan, report_at, within_ns)
        if arm != old:
            self._arm = arm
            self._end.hardware.arm(arm, local_now)

    def _leaves_unheralded(self, until: int, streams: tuple[Stream, ...], gather: bool) -> bool:
        """Whether a plan with a cut-off has the hardware store halves under it now."""
        return gather if until > self._stored else not streams

    def _keep_until(self, decision: Decision) -> int:
        """The count of stored pairs at which the hardware should stop, to have the stock spare."""
        if decision.stock >= self._end.config.calibration.qubits and not decision.gather:
            return NEVER
        wanted = self._stored + decision.stock - len(self.spare)
        return wanted if wanted > self._stored else min(self._arm.plan.keep_until, self._stored)

    def _stream(self, share: Share, earlier: dict[int, Stream]) -> Stream:
        job = share.job
        stream = self._end.book.open[job.name].record.opened
        count = self.measured[stream]
        until, first_until = count + job.credit, count + share.first if share.first else 0
        if old := earlier.get(stream):
            if job.credit < job.remaining and count + job.credit // 2 < old.until <= until:
                until = old.until  # top up a reader's window in few, large steps
            if not share.first and old.first_until <= count:
                first_until = old.first_until
        return Stream(stream, until, first_until, share.weight, share.batch_ns)
