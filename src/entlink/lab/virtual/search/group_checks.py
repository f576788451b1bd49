"""What the audit cannot see of a group, because it checks each link by itself."""

from collections.abc import Iterator

from entlink.client.groups.handing import Group
from entlink.lab.audit import records
from entlink.lab.audit.groups import StoredTruth
from entlink.lab.audit.promises.pairs import ROUNDING
from entlink.lab.audit.script import links_of
from entlink.lab.scenario import Scenario
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.groups import VirtualGroup
from entlink.lab.virtual.injector import NODE_KILLS
from entlink.lab.virtual.player import ReceivedGroup
from entlink.lab.virtual.search.checks import Failure
from entlink.model.orders import Terms, group_of
from entlink.model.time import MAX_DRIFT

_SPOILS_SETS = {*NODE_KILLS, "kill_app", "power_cut_station", "noisy"}
"""These faults can spoil a set, or its truth, after its delivery. The audit checks the delivery."""


def groups_are_true(cluster: Cluster) -> Iterator[Failure]:
    """Call this once the cluster has closed."""
    groups = [group for each in cluster.applications.values() for group in each.groups]
    if not groups:
        return
    truth = StoredTruth(cluster.truth, links_of(Scenario([*cluster.links.values()])))
    faults = [record for record in cluster.history if isinstance(record, records.Fault)]
    received = [got for each in cluster.applications.values() for got in each.notebook.received]
    for group in groups:
        due = group.began_at + group.terms.deadline_ns * (1 + MAX_DRIFT)
        until = due + group.terms.deadline_ns + group.terms.hold_ns
        met = {f.action for f in faults if f.t <= until and f.until >= group.began_at}
        if group.ended_at > due and not met & {"kill_app", "pause_app", "slew"}:
            yield Failure("late_group", f"{group.gathering.name}: {group.result}")
        yield from _only_its_round_counts(group)
        for leg in group.cancelled_while_open:
            if leg.outcome and leg.outcome.fulfilled:
                yield Failure("cancelled_leg_fulfilled", leg.name)
        if isinstance(group.result, Group) and not met & _SPOILS_SETS:
            this = group.result.name, group.result.round
            views = [view for view in received if (view.group.name, view.group.round) == this]
            for view in ReceivedGroup(group.result, group.ended_at, group.good_until), *views:
                yield from _stays_good(view, group.terms, truth)


def _stays_good(view: ReceivedGroup, terms: Terms, truth: StoredTruth) -> Iterator[Failure]:
    pairs = [(block.prefix, seq) for block in view.group.blocks for seq in block.seqs]
    least = truth.least_fidelity(pairs, view.at, view.good_until)
    if least < terms.min_fidelity - ROUNDING or view.good_until < view.at:
        yield Failure("stale_group", f"{view.group.name} had a fidelity of {least}")


def _only_its_round_counts(group: VirtualGroup) -> Iterator[Failure]:
    """The audit has checked that the receivers heard no other outcomes than the hub's."""
    counted = group.result.round if isinstance(group.result, Group) else None
    for leg in group.legs:
        counts = leg.terms.round == counted and group_of(leg.name) == group.gathering.name
        if bool(leg.outcome and leg.outcome.fulfilled) != counts:
            yield Failure(
                "wrong_round", f"{leg.name} is {leg.outcome}, and round {counted} counted"
            )
