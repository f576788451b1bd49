"""Checks each batch of reported pairs against those before it and against the truth."""

from operator import itemgetter, lt

from entlink.lab.audit.evidence.clocks import FOREVER, Clocks
from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.links import MIXED, MS
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.evidence.truth import (
    BOTH_HALVES,
    MEASURED,
    SEQ_BITS,
    STORED,
    EpochPairs,
    Truth,
)
from entlink.lab.audit.promises.tickets import may_be_in_doubt
from entlink.lab.audit.records import Batch, Lost, Measured, Stored
from entlink.lab.audit.report import Doubt, Kind, RecordError, ViolationLog

ROUNDING = 1e-9
"""Two correct ways to compute one fidelity can differ by this much."""


class PairChecker:
    def __init__(self, truth: Truth, clocks: Clocks, findings: ViolationLog) -> None:
        self._truth = truth
        self._clocks = clocks
        self._findings = findings
        self._owners_without_truth: dict[str, int] = {}
        self._waiting_for_clocks: list[tuple[Story, EndStory, Batch, int, EpochPairs]] = []

    def add(self, story: Story, end: EndStory, batch: Batch, origin: int) -> None:
        seqs = batch.seqs
        if not seqs:
            return
        _validate(batch)
        epoch = self._truth.epoch(batch.prefix)
        if epoch is None or end.node not in epoch.link.nodes or end.link not in (None, epoch.link):
            detail = f"{end.node} reported pairs {batch.prefix}..."
            self._findings.violation(Kind.WRONG_LINK, detail, story.name)
            return
        if end.last_reported >= (epoch.prefix, seqs[0]) or not all(map(lt, seqs, seqs[1:])):
            detail = f"{end.node} repeated or went back, in a batch from {epoch.pair_id(seqs[0])}"
            self._findings.violation(Kind.OUT_OF_ORDER, detail, story.name)
        at = origin + batch.t
        _note(end, batch, at, epoch)
        if epoch.origin == origin:
            self._compare(story, end, batch, at, epoch)
        else:
            self._waiting_for_clocks.append((story, end, batch, at, epoch))

    def finish(self) -> None:
        """Check what was recorded on another clock than its truth, once the clocks are related."""
        for waiting in self._waiting_for_clocks:
            self._compare(*waiting)
        self._waiting_for_clocks.clear()

    def _compare(
        self, story: Story, end: EndStory, batch: Batch, at: int, epoch: EpochPairs
    ) -> None:
        if isinstance(batch, Measured):
            _note_poorest(end, batch, epoch)
            if _matches_in_bulk(story, end, batch, epoch):
                return
        modes, owners = epoch.modes, epoch.owners
        for i, seq in enumerate(batch.seqs):
            if seq >= epoch.size or not modes[seq]:
                in_doubt = isinstance(batch, Lost) and batch.in_doubt
                self._without_truth(story, end, epoch, seq, batch.bells[i], at, in_doubt)
                continue
            if not owners[seq]:
                owners[seq] = story.number
            elif owners[seq] != story.number:
                self._report(Kind.PAIR_IN_TWO_ORDERS, story, epoch, seq, "is in another order too")
            if batch.bells[i] != epoch.bells[seq]:
                detail = f"has label {epoch.bells[seq]}, but {end.node} got {batch.bells[i]}"
                self._report(Kind.WRONG_LABEL, story, epoch, seq, detail)
            if isinstance(batch, Lost):
                if epoch.origin is not None and (end.first_miss is None or end.first_miss[1] == at):
                    end.first_miss = epoch.origin + epoch.born[seq], at
                continue
            if modes[seq] != (STORED if isinstance(batch, Stored) else MEASURED):
                self._report(Kind.WRONG_MODE, story, epoch, seq, "was made in the other mode")
            elif isinstance(batch, Stored):
                self._check_fidelity(story, end, epoch, seq, batch.bounds[i], at)
            else:
                side = epoch.link.nodes.index(end.node)
                true = epoch.bases[side][seq], epoch.bits[side][seq]
                if (batch.bases[i], batch.bits[i]) != true:
                    detail = f"has another basis or outcome than {end.node} got"
                    self._report(Kind.WRONG_MEASUREMENT, story, epoch, seq, detail)

    def _check_fidelity(
        self, story: Story, end: EndStory, epoch: EpochPairs, seq: int, claimed: float, at: int
    ) -> None:
        assert epoch.origin is not None
        born, physics = epoch.born[seq], epoch.physics(seq)
        end.last_born = epoch.origin + born
        end.first_born = end.first_born or end.last_born
        youngest, oldest = self._clocks.elapsed(end.last_born, at)
        if oldest < 0:
            self._report(Kind.PAIR_NEVER_MADE, story, epoch, seq, "was delivered before its birth")
        if (reset_at := epoch.link.resets.get((epoch.key_base + seq, end.node))) is not None:
            end.resets = end.resets or []
            end.resets.append((epoch.key_base + seq, at, reset_at))
        if epoch.discarded[seq] < FOREVER:
            end.discards = end.discards or []
            end.discards.append((epoch.key_base + seq, at, epoch.origin + epoch.discarded[seq]))
        intact_for = epoch.discarded[seq] - born
        at_least = at_most = physics.fidelity_at(youngest) if youngest < intact_for else MIXED
        if oldest != youngest:
            at_least = physics.fidelity_at(oldest) if oldest < intact_for else MIXED
        if epoch.halves_ended[seq] != BOTH_HALVES and not epoch.link.complete_until(
            at, self._clocks
        ):
            at_least = MIXED  # the record of a discard may be missing
        if at_most < end.fidelity_at_most:
            end.fidelity_at_most, end.worst_pair = at_most, epoch.key_base + seq
        if at_least < end.fidelity_at_least:
            end.fidelity_at_least = at_least
        if claimed <= at_least + ROUNDING:
            return
        if claimed <= at_most + ROUNDING:
            self._findings.doubt(Doubt.CLAIMED_BOUND)
        else:
            detail = f"had fidelity {at_most:.6f} at {end.node}, which claimed {claimed:.6f}"
            self._report(Kind.BELOW_CLAIMED_BOUND, story, epoch, seq, detail)

    def _without_truth(
        self,
        story: Story,
        end: EndStory,
        epoch: EpochPairs,
        seq: int,
        bell: int,
        at: int,
        in_doubt: bool,
    ) -> None:
        is_never_made = epoch.link.complete_until(at, self._clocks)
        if is_never_made and not in_doubt:
            self._report(Kind.PAIR_NEVER_MADE, story, epoch, seq, "was never heralded")
            return
        pair = epoch.pair_id(seq)
        if is_never_made:
            end.first_never_made = end.first_never_made or (epoch.key_base + seq, at)
        elif pair not in self._owners_without_truth:
            self._findings.doubt(Doubt.PAIR_TRUTH)
        if self._owners_without_truth.setdefault(pair, story.number) != story.number:
            self._report(Kind.PAIR_IN_TWO_ORDERS, story, epoch, seq, "is in another order too")
        if end.labels_without_truth is None:
            end.labels_without_truth = {}
        end.labels_without_truth[epoch.key_base + seq] = bell

    def _report(self, kind: Kind, story: Story, epoch: EpochPairs, seq: int, detail: str) -> None:
        self._findings.violation(kind, f"{epoch.pair_id(seq)} {detail}", story.name)


def check_minimum_fidelity(story: Story, findings: ViolationLog) -> None:
    """Promise 2. It waits for the end, since a receiver's records may precede the order's terms."""
    assert story.terms is not None
    minimum = story.terms.min_fidelity - ROUNDING
    for end in story.ends:
        if end.link is None or not end.modes:
            continue
        if end.fidelity_at_most < minimum:
            detail = (
                f"{end.link.pair_id(end.worst_pair)} had fidelity {end.fidelity_at_most:.6f} "
                f"at {end.node}, below {story.terms.min_fidelity}"
            )
            findings.violation(Kind.BELOW_MINIMUM, detail, story.name)
        elif end.fidelity_at_least < minimum:
            findings.doubt(Doubt.FIDELITY)


def check_use(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Promise 2, until `use_within_ms` after delivery. The service may reset a void pair sooner."""
    assert story.terms is not None
    if not (use_ms := story.terms.use_within_ms):
        return
    minimum = story.terms.min_fidelity - ROUNDING
    shared = set.intersection(*(end.kept() for end in story.ends)) if story.receiver else set()
    for end in story.ends:
        if end.link is None or not end.modes & STORED or minimum <= MIXED:
            continue
        if (fidelity := end.link.physics.decayed(end.fidelity_at_most, use_ms)) < minimum:
            detail = (
                f"{end.link.pair_id(end.worst_pair)} had fidelity {fidelity:.6f} "
                f"{use_ms:g} ms after {end.node} got it, below {story.terms.min_fidelity}"
            )
            findings.violation(Kind.BELOW_MINIMUM_AT_USE, detail, story.name)
        elif end.link.physics.decayed(end.fidelity_at_least, use_ms) < minimum:
            findings.doubt(Doubt.FIDELITY)
        for key, at, reset_at in end.discards or ():
            after_ms = disruptions.clocks.elapsed(at, reset_at)[1] / MS
            is_early = after_ms < use_ms and key in shared
            if is_early and not disruptions.memory_upset(story, at, reset_at):
                detail = f"{end.link.pair_id(key)} was reset {after_ms} ms after {end.node} got it"
                findings.violation(Kind.BELOW_MINIMUM_AT_USE, detail, story.name)


def check_doubts(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Promise 1. A pair that was never made may be reported only if nobody could know that."""
    for end in story.ends:
        if end.link and end.first_never_made:
            key, at = end.first_never_made
            if not (disruptions.count_lost(story, at) or may_be_in_doubt(story, at, disruptions)):
                detail = f"{end.link.pair_id(key)} was never heralded, and no fault put it in doubt"
                findings.violation(Kind.PAIR_NEVER_MADE, detail, story.name)


def check_holds(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Promise 2. The service leaves a delivered half alone for the order's `hold_ms`.

    A leg's hold includes its wait for the other legs, and so counts from its last pair. Its
    group's hold counts from the delivery.
    """
    assert story.terms is not None
    for end in story.ends:
        for key, at, reset_at in end.resets or ():
            least_ns, most_ns = disruptions.clocks.elapsed(at, reset_at)
            since = at if story.terms.round is None else end.last_born or at
            held_ns = disruptions.clocks.elapsed(since, reset_at)[1]
            is_early = held_ns < story.terms.hold_ms * MS or most_ns < story.group_hold_ms * MS
            if least_ns >= 0 and is_early and not disruptions.memory_upset(story, at, reset_at):
                assert end.link is not None
                detail = f"{end.link.pair_id(key)} was reset at {end.node} after {most_ns / MS} ms"
                findings.violation(Kind.RESET_WITHIN_HOLD, detail, story.name)
                break


def _validate(batch: Batch) -> None:
    count = len(batch.seqs)
    if (
        len(batch.bells) != count
        or (isinstance(batch, Stored) and len(batch.bounds) != count)
        or (isinstance(batch, Measured) and not len(batch.bases) == len(batch.bits) == count)
    ):
        raise RecordError(f"a batch of {batch.order} has columns of different lengths")
    if min(batch.seqs) < 0 or max(batch.seqs) >> SEQ_BITS:
        raise RecordError(f"a batch of {batch.order} has a pair number out of range")


def _note(end: EndStory, batch: Batch, at: int, epoch: EpochPairs) -> None:
    keys = [epoch.key_base + seq for seq in batch.seqs] if epoch.key_base else batch.seqs
    end.link = epoch.link
    end.reported.fromlist(keys)
    end.last_reported = epoch.prefix, batch.seqs[-1]
    if isinstance(batch, Lost):
        if end.lost is None:
            end.lost = set()
        end.lost.update(keys)
        end.last_lost_at = at
        return
    if end.first_handed_at is None:
        end.first_handed_at = at
    end.last_handed_at = at
    if isinstance(batch, Stored):
        end.modes |= STORED
        return
    end.modes |= MEASURED
    if end.progress is None:
        end.progress = []
    end.progress.append((at, len(keys)))


def _note_poorest(end: EndStory, batch: Measured, epoch: EpochPairs) -> None:
    """Of the pairs whose setting is known, as all are on a fixed link."""
    seqs = batch.seqs[:1]
    if epoch.is_tunable:
        seqs = [seq for seq in batch.seqs if seq < epoch.size and epoch.modes[seq]]
        seqs = seqs and [max(seqs, key=epoch.settings.__getitem__)]
    for seq in seqs:
        if (fidelity := epoch.physics(seq).fidelity) < end.fidelity_at_most:
            end.fidelity_at_most, end.worst_pair = fidelity, epoch.key_base + seq


def _matches_in_bulk(story: Story, end: EndStory, batch: Measured, epoch: EpochPairs) -> bool:
    """The usual case, at C speed: a faultless batch. Any other is then checked pair by pair."""
    seqs = batch.seqs
    if len(seqs) < 2 or max(seqs) >= epoch.size:
        return False
    take, side = itemgetter(*seqs), epoch.link.nodes.index(end.node)
    if not (
        take(epoch.modes).count(MEASURED) == len(seqs)
        and bytes(take(epoch.bells)) == batch.bells
        and bytes(take(epoch.bases[side])) == batch.bases
        and bytes(take(epoch.bits[side])) == batch.bits
    ):
        return False
    owners, number = epoch.owners, story.number
    claimed_by = set(take(owners))
    if claimed_by == {number}:
        return True
    if not claimed_by <= {0, number}:
        return False
    for seq in seqs:
        owners[seq] = number
    return True
