"""What the audit cannot see: that a healed cluster serves, drains and remembers."""

from collections.abc import Container, Iterator
from itertools import compress

from msgspec import Struct

from entlink.client.order import ClientOrder
from entlink.lab.audit import records
from entlink.lab.audit.evidence.fault_times import RECOVERY_NS
from entlink.lab.audit.evidence.faults import retesting_ns
from entlink.lab.audit.promises.outcomes import PEER_RETURN_NS
from entlink.lab.audit.promises.tickets import TICKET_ID
from entlink.lab.audit.report import AuditReport
from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.computing import basis_for, parity_of
from entlink.lab.virtual.injector import CLOSES, NODE_KILLS
from entlink.lab.virtual.search.case import Case, CaseOrder
from entlink.lab.virtual.search.draw import PATIENCE_S
from entlink.lab.virtual.search.noise import usual_notice_s
from entlink.lab.virtual.search.silences import silence_of_stores
from entlink.lab.virtual.search.strikes import LOSES_DISK, both_disks_lost
from entlink.model.limits import LINGER_NS, SILENT_HOLDER_NS, VERDICT_GRACE_NS
from entlink.model.names import flow_of, link_name, link_of, order_name, origin_of, pair_id
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.runs import covers
from entlink.model.tickets import parse_ticket
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.lobby import LONGEST_WAIT_NS
from entlink.runtime.setup import DEFAULT_RETENTION_S
from entlink.wire import client_messages as wire

PROBE = "probe"
"""The application that places the fresh orders. No fault is aimed at it."""
PROBE_TERMS = Terms("keep", 1, 0.25, 10_000, hold_ms=1)
SERVES_WITHIN_NS = SECOND
PROBE_ANSWER_NS = 100 * MS
BUSY = (Reason.OVERLOADED, Reason.OVER_SHARE)
SETTLE_S = 3.1
"""After this much calm, the audit excuses no report that is still missing."""
DRAIN_SLACK_NS = 5 * SECOND
DAY_S = 86_400
BOOKED_UP = 0.9
"""The part of a patient order's spare time that a link spent on making measured pairs."""


class Failure(Struct, frozen=True):
    kind: str
    detail: str


def recovers_from_noise(cluster: Cluster, case: Case) -> Iterator[Failure]:
    """Test pairs show that within three times their usual time for showing the noise."""
    for fault in (strike.fault for strike in case.strikes if strike.fault.action == "noisy"):
        link = cluster.links[fault.target]
        cluster.run(3 * usual_notice_s(link, fault.value) + SETTLE_S)
        for end in cluster.inspect(link.a).links:
            if end.state == "noisy":
                yield Failure("still_noisy", f"{link.name} has {end.measured}")


def serves_again(cluster: Cluster, lossy: Container[str] = ()) -> Iterator[Failure]:
    """Both ends of each link admit an order within a second of the last fault, and fulfil it.

    A link that still has earlier orders may say that it is busy, and is then asked again later.
    So is a slow link that awaits new test pairs after a reboot. While a store is away, a `lossy`
    link need admit only an ID that the library makes up.
    """
    loop = cluster.loop
    loop.run_until(cluster.faults.healed_at + SERVES_WITHIN_NS - PROBE_ANSWER_NS)
    ways = [(k.a, k.b) for k in cluster.links.values()]
    ways += [(b, a) for a, b in ways]
    probes = [cluster.app(node, PROBE).order(peer, PROBE_TERMS) for node, peer in ways]
    loop.run_until(loop.now + PROBE_ANSWER_NS)
    for i, (node, peer) in enumerate(ways):
        if link_name(node, peer) in lossy and _awaits_a_store(cluster, probes[i]):
            probes[i] = cluster.app(node, PROBE).order(peer, PROBE_TERMS, is_made_up=True)
            loop.run_until(loop.now + PROBE_ANSWER_NS)
    is_admitted = [probe.chance is not None for probe in probes]
    if any(probe.chance is None and not probe.declined for probe in probes):
        serving = _links_that_delivered(cluster, loop.now - PROBE_ANSWER_NS)
        loop.run_until(loop.now + LONGEST_WAIT_NS)  # A busy link holds its answer back so long.
        for i, (way, probe) in enumerate(zip(ways, probes, strict=True)):
            is_admitted[i] |= probe.chance is not None and link_name(*way) in serving
    retests_s = [_retesting_s(cluster, *asked) for asked in zip(ways, probes, strict=True)]
    may_wait = [_was_busy(probe) or s > 0 for probe, s in zip(probes, retests_s, strict=True)]
    for probe, in_time, waits in zip(probes, is_admitted, may_wait, strict=True):
        if not (in_time or waits):
            yield Failure("slow_recovery", f"{probe.name}: {probe.declined or 'no answer'}")
    cluster.run_until(lambda: all(probe.is_over for probe in probes))
    yield from _unfulfilled([probe for probe in probes if probe.chance is not None])
    if busy := list(compress(ways, may_wait)):
        _wait_for_outcomes(cluster)
        cluster.run(max(SETTLE_S, *retests_s))
        probes = [cluster.app(node, PROBE).order(peer, PROBE_TERMS) for node, peer in busy]
        cluster.run_until(lambda: all(probe.is_over for probe in probes))
        yield from _unfulfilled(probes)


def drains(cluster: Cluster, case: Case) -> list[Failure]:
    """In the end no qubit is in use, and both ends can say how each order ended."""
    _wait_for_outcomes(cluster)
    limit = _all_decided_by(cluster, case) + LINGER_NS + DRAIN_SLACK_NS
    wait_s = 2.0
    while True:
        cluster.run(wait_s)
        leaks = list(_leaks(cluster)) or list(_look_everything_up(cluster, case))
        if not leaks or cluster.loop.now > limit:
            return leaks
        wait_s = min(2 * wait_s, 16)


def patient_orders_fulfilled(case: Case, report: AuditReport) -> Iterator[Failure]:
    """A resumable order with time to spare outlasts every fault that leaves it a reader."""
    facts = {order.name: order for order in report.orders}
    gone = {
        strike.fault.target
        for strike in case.strikes
        if strike.fault.action == "kill_app" and not case.habits[strike.fault.target].resumes
    }
    for request in case.requests:
        order = facts.get(order_name(request.node, request.app, request.id))
        if (
            request.patient
            and order is not None
            and order.outcome == "failed"
            and not any(meddling.verb == "cancel" for meddling in request.meddling)
            and not gone & {f"{node}/{request.app}" for node in (request.node, request.peer)}
            and not both_disks_lost(case.strikes, order.link)
            and not (order.reason == "no_such_link" and _was_removed(case, order.link))
            and not (order.reason == "cancelled" and _was_closed(case, request))
            and not (order.reason == "not_accepting" and _was_turned_away(case, request))
            and not (order.reason == "deadline" and _is_booked_up(case, report, order.link))
        ):
            yield Failure("measured_order_stopped", f"{order.name} failed: {order.reason}")


def _was_removed(case: Case, link: str) -> bool:
    faults = (strike.fault for strike in case.strikes if strike.fault.action == "unlink")
    return any(link_name(*fault.target.split(">")) == link for fault in faults)


def _was_closed(case: Case, request: CaseOrder) -> bool:
    ends = {f"{node}/{request.app}" for node in (request.node, request.peer)}
    faults = (strike.fault for strike in case.strikes if strike.fault.action == "kill_app")
    return any(fault.value == CLOSES and fault.target in ends for fault in faults)


def _was_turned_away(case: Case, request: CaseOrder) -> bool:
    """The audit checks that the receiver had not yet been told of the order."""
    faults = (strike.fault for strike in case.strikes if strike.fault.action == "stop_accepting")
    receiver = f"{request.peer}/{request.app}"
    return any(f.target == receiver and f.for_s * SECOND >= RECOVERY_NS for f in faults)


def _is_booked_up(case: Case, report: AuditReport, name: str) -> bool:
    """Whether other orders took up the time to spare. Only a burst of long ones can."""
    link = next(link for link in case.links if link.name == name)
    pairs = sum(o.pairs for o in report.orders if o.link == name and o.terms.mode == "measure")
    return pairs / (link.emitters * link.calibration.emitter_rate) > BOOKED_UP * PATIENCE_S


def living_holders_heard(case: Case, cluster: Cluster) -> Iterator[Failure]:
    """The audit lets the loss of both disks excuse `unconfirmed`, but the holder still knows.

    It excuses it of one that was cut off too, but a node that can test its lifeline must wait.
    """
    faults = [strike.fault for strike in case.strikes]
    struck = {f.target for f in faults if f.action == "kill_app" or not case.timing.lifelines}
    refused = {r.order for r in cluster.history if isinstance(r, records.Refused)}
    spells = [r for r in cluster.history if isinstance(r, records.Fault) and r.action == "unlink"]
    answers = [r for r in cluster.history if isinstance(r, records.LookedUp)]
    answers = [answer for answer in answers if not any(_has_left(s, answer) for s in spells)]
    answers = [answer for answer in answers if not _may_be_unretired(case, answer)]
    for name in sorted({a.order for a in answers if a.state == "unconfirmed"} - refused):
        if flow_of(name) not in struck:
            yield Failure("holder_not_heard", f"{name} is unconfirmed")


def _may_be_unretired(case: Case, answer: records.LookedUp) -> bool:
    """Two old disks of a ticket's own link may undo the retiring of its lane."""
    losers = {each.fault.target for each in case.strikes if each.fault.action in LOSES_DISK}
    ticket = parse_ticket(answer.order) if answer.reason == Reason.IN_DOUBT else None
    return ticket is not None and {origin_of(answer.order), ticket.peer} <= losers


def handed_in_pairs_stay_good(case: Case, cluster: Cluster) -> Iterator[Failure]:
    """The audit lets any exit excuse a void in doubt, but one that is handed in must cause none."""
    faults = [strike.fault for strike in case.strikes]
    exits = [fault for fault in faults if fault.action == "kill_app" and fault.value]
    stops = [fault for fault in faults if fault.action in ("kill", "power_cut", "pause")]
    if len(exits) != 1 or len(exits) + len(stops) != len(faults):
        return
    closer = cluster.applications[exits[0].target]
    for report in closer.notebook.unrecorded if closer.habits.hands_in else ():
        other, ack = cluster.app(report.peer, closer.credential.app), report.ack
        voided = (at for name, run in other.notebook.voids if name == report.order for at in run)
        if ack and any(
            ack.settled <= at < ack.through and not covers(ack.lost, at) for at in voided
        ):
            yield Failure("handed_in_pair_voided", f"{report.order} was saved to {ack.through}")


def swaps_are_right(cluster: Cluster) -> Iterator[Failure]:
    """The far ends of two swapped pairs have the parity of all three labels together."""
    labels = {
        pair_id(r.prefix, r.seq): r.bell for r in cluster.truth if isinstance(r, records.Born)
    }
    notebooks = [application.notebook for application in cluster.applications.values()]
    bits = {pair: bit for notebook in notebooks for pair, bit in notebook.flipped_bits.items()}
    for (first, second), bell in (swap for notebook in notebooks for swap in notebook.swaps):
        if first in bits and second in bits and basis_for(first) == basis_for(second):
            label = labels[first] ^ labels[second] ^ bell
            if bits[first] ^ bits[second] != parity_of(first, label):
                yield Failure("wrong_parity", f"{first} and {second} were swapped to {label}")


def _all_decided_by(cluster: Cluster, case: Case) -> int:
    """A node waits longer for a holder if it may have missed its death, or lost its verdict.

    If the station's clock was lost too, the order may get its whole time anew.
    """
    now, actions = cluster.loop.now, {strike.fault.action for strike in case.strikes}
    deadlines = [r.deadline_at or 0 for r in cluster.history if isinstance(r, records.Submitted)]
    death_unseen = "kill_app" in actions and actions & (NODE_KILLS | HOST_ACTIONS)
    if not (death_unseen or any(both_disks_lost(case.strikes, link) for link in cluster.links)):
        return max([now, *deadlines]) + VERDICT_GRACE_NS
    if actions & {"power_cut_station", "move_station", *HOST_ACTIONS}:
        deadlines += [now + request.terms.deadline_ns for request in case.requests]
        deadlines += [now + wait.terms.deadline_ns for wait in case.waits]
    return max([now, *deadlines]) + SILENT_HOLDER_NS


def _links_that_delivered(cluster: Cluster, since: int) -> set[str]:
    """Those at both of whose ends an application has got pairs since then."""
    batches = (r for r in cluster.history if isinstance(r, records.Stored | records.Measured))
    ends = {(link_of(batch.prefix), batch.node) for batch in batches if batch.t >= since}
    return {name for name, k in cluster.links.items() if {(name, k.a), (name, k.b)} <= ends}


def _awaits_a_store(cluster: Cluster, probe: ClientOrder) -> bool:
    is_refused = isinstance(probe.declined, Quote) and probe.declined.reason is Reason.CATCHING_UP
    return is_refused and not all(each.is_sound for each in cluster.recorders)


def _was_busy(probe: ClientOrder) -> bool:
    return isinstance(probe.declined, Quote) and probe.declined.reason in BUSY


def _retesting_s(cluster: Cluster, way: tuple[str, str], probe: ClientOrder) -> float:
    """How long the link may take to be tested, if that is why it refused the probe."""
    if not (isinstance(probe.declined, Quote) and probe.declined.reason is Reason.LINK_NOISY):
        return 0
    link = cluster.links[link_name(*way)]
    pairs_per_s = link.emitters * link.calibration.emitter_rate
    faults = [r for r in cluster.history if isinstance(r, records.Fault)]
    if not {*way} <= {fault.target for fault in faults if fault.action in NODE_KILLS}:
        return 0
    on_link = (fault for fault in faults if fault.target in (link.name, "*"))
    return max((retesting_ns(fault, pairs_per_s) for fault in on_link), default=0) / SECOND


def _unfulfilled(probes: list[ClientOrder]) -> Iterator[Failure]:
    for probe in probes:
        if not (probe.outcome and probe.outcome.fulfilled):
            yield Failure("fresh_order_failed", f"{probe.name}: {probe.outcome or probe.declined}")


def _wait_for_outcomes(cluster: Cluster) -> None:
    applications = cluster.applications.values()
    cluster.run_until(
        lambda: not any(a.player.open_orders or a.calls for a in applications), within_s=200
    )


def _leaks(cluster: Cluster) -> Iterator[Failure]:
    for name, station in cluster.stations.items():
        if any(occupied := station.occupied()):
            yield Failure("qubit_leaked", f"{name} has {occupied} qubits in use")
    for name, application in cluster.applications.items():
        if not application.session.settled:
            yield Failure("verdict_unrecorded", f"{name} is still waiting")
    for node in cluster.nodes:
        yield from _leaks_at(cluster.inspect(node))


def _leaks_at(report: wire.Report) -> Iterator[Failure]:
    for link in report.links:
        where = f"{report.node}'s link to {link.peer}"
        if link.open_orders:
            yield Failure("order_leaked", f"{where} has {link.open_orders} open orders")
        if link.held_qubits:
            yield Failure("qubit_leaked", f"{where} counts {link.held_qubits} held qubits")
        if link.state != "idle":
            yield Failure("not_idle", f"{where} is {link.state}")


def _look_everything_up(cluster: Cluster, case: Case) -> Iterator[Failure]:
    """The audit checks that the answers agree with the outcomes."""
    start, links, damaged = len(cluster.history), {}, list[str]()
    orders = [(order_name(r.node, r.app, r.id), r.app, r.peer) for r in case.requests]
    for hub in cluster.applications.values():
        legs = (leg for group in hub.groups for leg in group.gathering.legs)
        orders += [(leg.name, hub.credential.app, leg.peer) for leg in legs]
    placed = (r for r in cluster.history if isinstance(r, records.Submitted))
    orders += {(r.order, r.app, r.peer): None for r in placed if TICKET_ID.fullmatch(r.order)}
    waits = (r for r in cluster.history if isinstance(r, records.Waited))
    orders += [(r.tries[-1], r.app, r.peer) for r in waits if r.tries]
    for name, app, peer in dict.fromkeys(orders):
        links[name] = link_name(origin_of(name), peer)
        for node in (origin_of(name), peer):
            cluster.app(node, app).player.look_up(name, on_error=damaged.append)
    for application in cluster.applications.values():
        application.nudge()
    cluster.loop.run_until(cluster.loop.now + PROBE_ANSWER_NS)
    answers = [r for r in cluster.history[start:] if isinstance(r, records.LookedUp)]
    answers = [each for each in answers if each.order in links]  # Others' may have been held.
    count = len(answers) + sum(both_disks_lost(case.strikes, links[name]) for name in damaged)
    if count < 2 * len(links):
        yield Failure("look_up_unanswered", f"{count} of {2 * len(links)} were answered")
    may_expire = case.retention_s < DEFAULT_RETENTION_S
    kept = {each.order for each in answers if each.state == "fulfilled" and not may_expire}
    for answer in answers:
        detail = f"{answer.node} says that {answer.order} is {answer.state}"
        is_unrecorded = _may_be_unrecorded(cluster, case, links[answer.order], answer)
        if answer.state == "running" or (answer.state == "catching_up" and not is_unrecorded):
            yield Failure("order_leaked", detail)
        elif answer.state == "unknown" and answer.order in kept:
            yield Failure("archives_differ", f"{detail}, and its peer that it is fulfilled")


def _may_be_unrecorded(cluster: Cluster, case: Case, link: str, answer: records.LookedUp) -> bool:
    """Whether the node lacks the order, and silent stores may have missed it for good."""
    ends = (each.end for core in cluster.nodes[answer.node].cores for each in core.links)
    is_lossy = silence_of_stores(case) and both_disks_lost(case.strikes, link)
    return bool(is_lossy) and not any(end.book.has(answer.order) for end in ends)


def orders_stay_known(case: Case, cluster: Cluster) -> Iterator[Failure]:
    """No look-up calls an acknowledged order unknown, unless its link may have lost it."""
    kept = {
        order_name(each.node, each.app, each.id)
        for each in case.requests
        if not both_disks_lost(case.strikes, link_name(each.node, each.peer))
    }
    acknowledged: dict[str, int] = {}
    for record in cluster.history if case.retention_s >= DEFAULT_RETENTION_S else ():
        if isinstance(record, records.Acknowledged) and record.order in kept:
            acknowledged.setdefault(record.order, record.t)
        elif (
            isinstance(record, records.LookedUp)
            and record.state == "unknown"
            and acknowledged.get(record.order, NEVER) < record.asked
        ):
            yield Failure("order_forgotten", f"{record.node} says that {record.order} is unknown")


def outcomes_last(case: Case, cluster: Cluster) -> Iterator[Failure]:
    """The audit lets nodes forget an outcome that they have told, and cannot know how soon."""
    lossy = {link for link in cluster.links if both_disks_lost(case.strikes, link)}
    kept_until: dict[str, int] = {}
    for record in cluster.history:
        if isinstance(record, records.Submitted):
            if link_name(record.node, record.peer) not in lossy:
                kept_until.setdefault(record.order, record.t + int(case.retention_s * SECOND))
        elif (
            isinstance(record, records.Outcome)
            and record.reason == Reason.FORGOTTEN
            and record.t < kept_until.get(record.order, -NEVER)
        ):
            yield Failure("order_forgotten", f"{record.node} forgot {record.order} too soon")


def _has_left(removal: records.Fault, answer: records.LookedUp) -> bool:
    """Whether the holder's node had long been out of the answering node's network."""
    is_holders = removal.value and removal.target == f"{answer.node}>{origin_of(answer.order)}"
    return bool(is_holders) and removal.t + PEER_RETURN_NS <= answer.t <= removal.until + SECOND
