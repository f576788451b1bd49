"""What the queued orders pay when an order goes first, or a booking takes more of the link."""

from entlink.model.time import NEVER, SECOND
from entlink.policy import starts
from entlink.policy.duration import Cumulants, plus, risk
from entlink.policy.entries import Change, Entry, Risk, added_risk, beside
from entlink.policy.interruptions import shares_halves
from entlink.policy.job import Job
from entlink.policy.plans import NEWCOMER_WAITS_NS
from entlink.policy.queue import BEFORE_THE_TURNS, Queue
from entlink.policy.standing import Booking

_BURST_NS = 4 * SECOND
"""Newcomers can use so much of a long job's reserve ahead of its time."""


def passing(queue: Queue, new: Entry, keep: float, is_light: bool, now: int) -> list[Change] | None:
    """What going first costs each job behind the new one. None if one cannot afford it.

    The part `keep` of the time before each long one must stay free. But the order of a flow
    that `is_light` can use a job's reserve, however that job is faring. Only a window's order
    can use what a job has spared for windows.
    """
    entries, position = queue.entries, queue.position_of(new.rank)
    if position == len(entries):
        return []
    if queue.timed:
        queue.ahead(len(entries), now)
    before = queue.ahead(position, now)
    after, changes, ago, standing = plus(before, new.time), [], 0.0, queue.standing
    if now < queue.held.late_until:
        after = plus(after, queue.lateness(new, now))
    if new.plan.recipe and not entries[position].plan.recipe:
        after = plus(after, (queue.pause_ns(new.plan, before[0], now), 0, 0))
    risks: tuple[Risk, Risk] = risk, risk
    if standing.bookings:
        rule = queue.risk_rule(now)  # No turn can spoil the set of a job that goes before them.
        risks = rule, queue.risk_rule(now, new.plan) if new.rank > BEFORE_THE_TURNS else rule
    claims = queue.claims(now, new.plan)
    for behind, entry in enumerate(entries[position:], position):
        old = entry.time if behind else queue.needs_of_first(now)
        work, time = entry.work, old
        if is_begun := not behind and entry.plan.is_set:
            time = max(old, work.time)  # The set may lose the halves that it has gathered.
        leaves = [(at - ago, n) for at, n in new.work.leaves if at > ago] if ago < NEVER else []
        if leaves:  # The entry must also do without the new one's qubits.
            work, more = beside(entry, queue.holds(now + after[0], behind), leaves)
            time = plus(time, more)
        ago = ago + time[0] if leaves else NEVER
        if entry.ungranted and not new.plan.recipe and entry.plan.outlasts_a_pause_of(new.plan):
            # The entry's grant waits for the new one's stream, and each of them for a sync.
            after = max(after[0], 2 * entry.plan.arming_ns), after[1], after[2]
        before, after = plus(before, old), plus(after, time)
        limit, claim = entry.expires - now, claims[behind]
        is_long, added = limit > NEWCOMER_WAITS_NS, None
        due_ns = limit - entry.job.early_ns if limit > entry.job.early_ns else limit
        most_ns = (due_ns - keep * max(due_ns - NEWCOMER_WAITS_NS, 0)) * standing.free
        if entry.job.starts is not None:
            added = starts.cost_of_passing(queue, new, behind, now)
            if added is None and not new.job.window:
                return None
        elif entry.in_a_gap:
            added = starts.cost_in_a_gap(queue, new, behind, claim, risks, now)
        elif not (is_long and after[0] + claim[0] > most_ns):
            ends = (plus(before, claim), plus(after, claim)) if claim[0] else (before, after)
            added = added_risk(entry, ends, risks, now)
        kept_ns = entry.kept_ns
        if added is None:
            lost_ns = (after[0] - before[0]) / standing.free
            if new.job.window and not is_long:  # It has spared that time, be it early or late.
                if shares_halves(new.plan, entry.plan):  # Those that it loses shorten the new one.
                    lost_ns = min(lost_ns, new.time[0] / standing.free)
                kept_ns -= min(lost_ns, max(limit, 0))
            else:
                kept_ns = entry.reserve_ns(now) - lost_ns
            least_ns = entry.keep * (limit - NEWCOMER_WAITS_NS - _BURST_NS)
            least_ns = 0 if new.job.window else max(least_ns, entry.job.spared * limit, 0)
            if not (is_light and kept_ns >= least_ns):
                return None
        if added != 0 or leaves or is_begun:
            changes.append(Change(entry, work, time, added or 0.0, kept_ns, entry.keep))
    return changes


def squeezing(
    queue: Queue, before: list[Cumulants], most: float, now: int, by: Job | None, *new: Booking
) -> list[Change] | None:
    """What each job pays for larger claims than `before`, and for `new` standing orders.

    None if one cannot afford it. They may use the part `most` of a job's reserve. If they are for a
    window's job, they first use what was spared for that.
    """
    if not queue.entries:
        return []
    after, rule = queue.claims(now), queue.risk_rule(now)
    plans = [entry.plan for entry in queue.entries]
    turns = queue.standing.interruptions(plans, now, *new) if new else None
    risks, is_windows = (rule, turns.risk if turns else rule), bool(by and by.window)
    old_turns = turns and is_windows and queue.standing.interruptions(plans, now)
    queue.ahead(len(queue.entries), now)  # This brings the entries' times up to date.
    changes, ahead = [], queue.ahead(1, now)
    for position, entry in enumerate(queue.entries):
        ahead = plus(ahead, entry.time) if position else ahead
        if entry.expires <= now:  # It has nothing left to lose, or to pay with.
            continue
        claims = before[position], after[position]
        ends = plus(ahead, claims[0]), plus(ahead, claims[1])
        limit, kept_ns, keep = entry.expires - now, entry.kept_ns, entry.keep
        more_ns, spared_ns = ends[1][0] - ends[0][0], entry.job.spared * limit
        if turns and old_turns:
            more_ns += turns.within(limit)[0] - old_turns.within(limit)[0]
        if is_windows and 0 < more_ns <= min(spared_ns, entry.reserve_ns(now)):
            added = None
        elif entry.in_a_gap or entry in queue.timed:
            added = _added_beside_starts(queue, position, claims, risks, now, *new)
        else:
            added = added_risk(entry, ends, risks, now)
        if added is None:
            kept_ns = entry.reserve_ns(now)
            spared_ns = min(spared_ns, kept_ns)
            if not 0 < more_ns <= most * (kept_ns - spared_ns) + spared_ns * is_windows:
                return None
            kept_ns, keep = kept_ns - more_ns, keep * (1 - more_ns / kept_ns)
        changes.append(Change(entry, entry.work, entry.time, added or 0.0, kept_ns, keep))
    return changes


def _added_beside_starts(
    queue: Queue,
    position: int,
    claims: tuple[Cumulants, Cumulants],
    risks: tuple[Risk, Risk],
    now: int,
    *new: Booking,
) -> float | None:
    """As `added_risk`, for a timed set or a job in a gap, whose end is no sum of times.

    These forecasts ignore what a job has gathered, so no job is taken to be lost anyway.
    """
    entry, in_front = queue.entries[position], queue.entries[:position]

    def late(claim: Cumulants, rule: Risk, *new: Booking) -> float:
        if entry in queue.timed:
            return starts.risk_after(queue, entry, in_front, position + 1, claim, now, *new)
        return starts.risk_in_its_gap(queue, position, claim, now, rule)

    meets_a_turn = any(each.cadence.turn(0, now).wakes < entry.expires for each in new)
    if claims[1] <= claims[0] and not meets_a_turn:
        return 0.0
    added = late(claims[1], risks[1], *new) - min(late(claims[0], risks[0]), entry.risk)
    return max(added, 0) if added <= entry.allowance else None
