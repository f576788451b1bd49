"""Promise 2 on a link whose new pairs are worse than its calibration says."""

from msgspec import structs

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.links import MIXED
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.evidence.truth import Truth
from entlink.lab.audit.promises.pairs import ROUNDING
from entlink.lab.audit.records import Batch, Lost, Stored
from entlink.lab.audit.report import Kind, ViolationLog


def check_noise(
    story: Story,
    end: EndStory,
    batch: Batch,
    origin: int,
    truth: Truth,
    disruptions: Disruptions,
    findings: ViolationLog,
) -> None:
    """A pair that is too poor only by noise which the service need not have noticed is counted."""
    epoch = truth.epoch(batch.prefix)
    if isinstance(batch, Lost) or story.terms is None or epoch is None or epoch.origin is None:
        return
    clocks, at = disruptions.clocks, origin + batch.t
    for i, seq in enumerate(batch.seqs):
        if seq >= epoch.size or not epoch.modes[seq]:
            continue
        born = epoch.origin + epoch.born[seq]
        if isinstance(batch, Stored):
            made_by, age_ns, claimed = born, clocks.elapsed(born, at)[0], batch.bounds[i]
        else:
            made_by, age_ns, claimed = at, 0, 0.0
        losses = disruptions.fidelity_loss(
            story.link, clocks.earliest(born), clocks.latest(made_by)
        )
        if not any(losses):
            continue
        physics = epoch.physics(seq)
        worst, unexcused = (
            structs.replace(physics, fidelity=max(physics.fidelity - loss, MIXED)).fidelity_at(
                age_ns
            )
            for loss in losses
        )
        promised = max(story.terms.min_fidelity, claimed)
        if unexcused < promised - ROUNDING:
            below_minimum = unexcused < story.terms.min_fidelity - ROUNDING
            detail = (
                f"{epoch.pair_id(seq)} had fidelity {unexcused:.6f} at {end.node}, not "
                f"{promised:.6f}, when the link's noise should have been noticed"
            )
            kind = Kind.BELOW_MINIMUM if below_minimum else Kind.BELOW_CLAIMED_BOUND
            findings.violation(kind, detail, story.name)
        elif worst < promised - ROUNDING and end is story.requester:
            findings.pairs_off_calibration += 1
