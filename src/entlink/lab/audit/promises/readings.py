"""Promise 1: what applications measure on stored pairs is true, and fits the pairs' labels."""

import math
from collections.abc import Iterator, Sequence

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.links import MIXED, MS
from entlink.lab.audit.evidence.stories import EndStory, Reading, Story
from entlink.lab.audit.evidence.truth import SEQ_BITS, STORED, EpochPairs, LinkTruth
from entlink.lab.audit.promises.chances import SIGNIFICANCE, tail
from entlink.lab.audit.report import Kind, ViolationLog


def check_readings(
    link: LinkTruth, placed: Sequence[Story], disruptions: Disruptions, findings: ViolationLog
) -> None:
    risks, errors = [], 0
    for story in placed:
        firsts: dict[str, Reading] = {}
        for end, epoch, seq, reading in _readings(story, link):
            pair = epoch.pair_id(seq)
            if untruth := _untruth(end, epoch, seq, reading, disruptions):
                findings.violation(Kind.WRONG_MEASUREMENT, f"{pair} {untruth}", story.name)
            other = firsts.setdefault(pair, reading)
            if other is reading or other.basis != reading.basis:
                continue
            parity = epoch.bells[seq] >> 1 if reading.basis == "z" else epoch.bells[seq] & 1
            risks.append(_risk_of_error(epoch, seq, (other, reading), disruptions))
            if other.bit ^ reading.bit != parity:
                errors += 1
                if risks[-1] < SIGNIFICANCE:
                    detail = f"{pair} was too good to give outcomes that belie its label"
                    findings.violation(Kind.WRONG_PARITY, detail, story.name)
    if errors > sum(risks) and tail(risks, errors) < SIGNIFICANCE:
        detail = f"{errors} of {len(risks)} pairs belied their labels, not {sum(risks):.3g} at most"
        findings.violation(Kind.WRONG_PARITY, detail, link=link.name)


def _readings(story: Story, link: LinkTruth) -> Iterator[tuple[EndStory, EpochPairs, int, Reading]]:
    """Of the pairs that the truth has. Any other is already a violation, or unverified."""
    for end in story.ends:
        if end.readings and end.link is link:
            for key in sorted(end.handed()):
                epoch = link.epochs[key >> SEQ_BITS]
                seq, reading = key - epoch.key_base, end.readings.get(link.pair_id(key))
                if reading and seq < epoch.size and epoch.modes[seq] == STORED:
                    yield end, epoch, seq, reading


def _untruth(
    end: EndStory, epoch: EpochPairs, seq: int, reading: Reading, disruptions: Disruptions
) -> str:
    """Empty if the truth allows the reading. It has no bit once either half is in a processor."""
    assert epoch.origin is not None
    link = epoch.link
    if not link.complete_until(reading.at, disruptions.clocks):
        return ""
    if bits := link.bits.get((epoch.origin + epoch.born[seq], end.node)):
        return "" if reading.bit in bits else f"has another outcome than {end.node} got"
    if (epoch.key_base + seq, end.node) in link.resets:
        return f"gave {end.node} an outcome, though its half had been reset"
    if not epoch.halves_ended[seq] & 1 << link.nodes.index(end.node):
        return f"gave {end.node} an outcome, though its half was never measured"
    return ""


def _risk_of_error(
    epoch: EpochPairs, seq: int, readings: Sequence[Reading], disruptions: Disruptions
) -> float:
    """At most. Until the later answer, both halves decay as in the memory and a processor too."""
    assert epoch.origin is not None
    clocks, settings, born = (
        disruptions.clocks,
        disruptions.settings,
        epoch.origin + epoch.born[seq],
    )
    age_ns = max(max(clocks.elapsed(born, each.at)[1] for each in readings), 0)
    noise, _ = disruptions.fidelity_loss(epoch.link.name, *clocks.span(born))
    visibility = max(epoch.physics(seq).fidelity_at(age_ns) - noise - MIXED, 0) / (1 - MIXED)
    if gates := sum(each.gates for each in readings):
        visibility *= (1 - settings.gate_error) ** gates
        visibility *= math.exp(-age_ns / MS / (settings.processor_decay_ms or math.inf))
    return (1 - visibility) / 2
