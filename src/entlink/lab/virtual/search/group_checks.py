"""What the audit cannot see of a group, because it checks each link by itself."""

from collections.abc import Iterator

from entlink.client.groups.gathering import Group
from entlink.lab.audit import records
from entlink.lab.audit.groups import StoredTruth
from entlink.lab.audit.promises.pairs import ROUNDING
from entlink.lab.audit.script import links_of
from entlink.lab.scenario import Scenario
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.groups import VirtualGroup
from entlink.lab.virtual.injector import NODE_KILLS
from entlink.lab.virtual.search.checks import Failure
from entlink.model.time import MAX_DRIFT

_SPOILS_SETS = {*NODE_KILLS, "kill_app", "power_cut_station", "noisy"}
"""These faults can spoil a set that both ends have had, or its truth, before the hub can hear."""


def groups_are_true(cluster: Cluster) -> Iterator[Failure]:
    """Call this once the cluster has closed."""
    groups = [group for each in cluster.applications.values() for group in each.groups]
    if not groups:
        return
    truth = StoredTruth(cluster.truth, links_of(Scenario([*cluster.links.values()])))
    faults = [record for record in cluster.history if isinstance(record, records.Fault)]
    for group in groups:
        due = group.began_at + group.terms.deadline_ns * (1 + MAX_DRIFT)
        until = due + group.terms.deadline_ns + group.terms.hold_ns
        met = {f.action for f in faults if f.t <= until and f.until >= group.began_at}
        if group.ended_at > due and not met & {"kill_app", "pause_app", "slew"}:
            yield Failure("late_group", f"{group.gathering.name}: {group.result}")
        yield from _only_its_round_counts(group)
        if isinstance(group.result, Group) and not met & _SPOILS_SETS:
            pairs = [(block.prefix, seq) for block in group.result.blocks for seq in block.seqs]
            least = truth.least_fidelity(pairs, group.ended_at, group.good_until)
            if least < group.terms.min_fidelity - ROUNDING or group.good_until < group.ended_at:
                yield Failure("stale_group", f"{group.result.name} had a fidelity of {least}")


def _only_its_round_counts(group: VirtualGroup) -> Iterator[Failure]:
    """The audit has checked that the receivers heard no other outcomes than the hub's."""
    counted = group.result.round if isinstance(group.result, Group) else None
    for leg in group.gathering.legs:
        if bool(leg.outcome and leg.outcome.fulfilled) != (leg.terms.round == counted):
            yield Failure(
                "wrong_round", f"{leg.name} is {leg.outcome}, and round {counted} counted"
            )
