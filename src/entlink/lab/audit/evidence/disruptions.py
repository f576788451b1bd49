"""What went wrong around the service, and what that excuses. Spells are on the reference clock."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import product

from entlink.lab.audit.evidence import faults
from entlink.lab.audit.evidence.clocks import FOREVER, Clocks
from entlink.lab.audit.evidence.faults import LOSES_DISK, STOPS_NODE
from entlink.lab.audit.evidence.history import Application, History
from entlink.lab.audit.evidence.links import MS, SECOND, link_between
from entlink.lab.audit.evidence.machines import Machines
from entlink.lab.audit.evidence.noticing import after_seeing
from entlink.lab.audit.evidence.spells import Interval, Spells
from entlink.lab.audit.evidence.stores import Stores
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.evidence.truth import Truth
from entlink.lab.audit.records import Fault
from entlink.lab.audit.report import RecordError

RECOVERY_NS = 2 * SECOND
"""How long after its end a fault may still keep a link from serving."""
STORE_WAIT_NS, STORE_WAIT_SHARE = 5 * SECOND, 0.1
"""The longest that an order waits for the record store, and the share of its remaining time."""
SETTLE_NS = 3 * SECOND
"""The undisturbed time before the run's end in which news must have reached the other end."""
UNNOTICED_KILL_NS = SECOND // 10
"""A node may give an order to a client that has been dead for so long."""
BRIEF_SHARE = 0.02
"""Applications that stand still for less of some time hardly change what happens in it."""

_Kind = Callable[[Fault], bool]


class Disruptions:
    def __init__(
        self, history: History, truth: Truth, schedule: Sequence[Fault], clocks: Clocks
    ) -> None:
        if history.started is None or history.ended is None:
            raise RecordError("the history lacks its run_started or run_ended record")
        self.clocks = clocks
        self.started = clocks.estimate(history.started)
        self.ended = clocks.earliest(history.ended)
        self.machines = Machines(history, clocks)
        self.stores = Stores(history, clocks)
        self.settings = history.settings
        self._history = history
        self._truth = truth
        self._faults: defaultdict[str, list[tuple[Fault, Interval]]] = defaultdict(list)
        scheduled = {fault.action for fault in schedule} & faults.OFF_CALIBRATION
        # These are exact in the schedule, and would add up with their own records.
        injected = [each for each in history.faults if each[1].action not in scheduled]
        for origin, fault in (*injected, *((history.started, f) for f in schedule)):
            spell = self._widened((origin + fault.t, origin + fault.until))
            self._faults[_scope(fault.target)].append((fault, spell))
        self._link_spells: dict[tuple[str, _Kind], Spells] = {}
        self._unnoticed: dict[tuple[str, bool], Spells] = {}
        self._noticed: dict[tuple[str, int, str, float], int] = {}
        self._idle_spells: dict[Application | int, Spells] = {}
        self._foreign_freezes: dict[tuple[int, str], Spells] = {}
        self._freeze_spells: dict[tuple[Application | int, bool], Spells] = {}

    def killed(self, who: Application, since: int, until: int | None = None) -> bool:
        """Whether the application may have been killed between two stamps."""
        elapsed = self.clocks.elapsed
        return any(
            elapsed(since, kill)[1] >= 0 and (until is None or elapsed(kill, until)[1] >= 0)
            for kill in self._history.kills.get(who, ())
        )

    def first_kill(self, who: Application, since: int) -> int | None:
        """The earliest that the reference clock can have read at a kill after the stamp `since`."""
        kills = self._history.kills.get(who, ())
        later = (kill for kill in kills if self.clocks.elapsed(since, kill)[1] >= 0)
        return min(map(self.clocks.earliest, later), default=None)

    def ever_killed(self, who: Application) -> bool:
        return who in self._history.kills

    def either_killed(self, story: Story) -> bool:
        """Whether either application was killed after the order's submission."""
        return any(self.killed(who, story.submitted) for who in applications(story))

    def withdrawn(self, story: Story) -> bool:
        """Whether someone may have cancelled the order before it ended, or removed its link."""
        if story.verdict and story.verdict.reason == "no_such_link":
            return self.removed_at(story) < FOREVER
        if story.verdict and story.verdict.reason == "not_accepting" and self._turned_away(story):
            return True
        cancelled_at = story.cancelled_at
        return (
            cancelled_at is not None and self.clocks.elapsed(cancelled_at, story.open_until)[1] >= 0
        )

    def _turned_away(self, story: Story) -> bool:
        """Whether its receiver stopped accepting for long, while a fault kept the order from it."""
        life = self.clocks.earliest(story.submitted), self.clocks.latest(story.open_until)
        stops = Spells(self._spells_of(story.peer, ("stop_accepting",)))
        blocked = self._on_link(story.link, faults.holds_up_news)
        return story.receiver is None and any(
            end - start >= RECOVERY_NS and blocked.touch(start, end)
            for start, end in stops.within(*life)
        )

    def removed_at(self, story: Story) -> int:
        """When its link was removed, if that failed the order. Its holder may never hear of it."""
        outcomes = story.verdict, *(told for end in story.ends for told in end.outcomes)
        told_at = [told.at for told in outcomes if told and told.reason == "no_such_link"]
        return self.first_removal(story, told_at[0]) if told_at else FOREVER

    def first_removal(self, story: Story, by: int) -> int:
        """When its link was first removed, between its submission and that stamp."""
        span = self.clocks.earliest(story.submitted), self.clocks.latest(by)
        removals = self._on_link(story.link, faults.removes_link).within(*span)
        return min((start for start, _ in removals), default=FOREVER)

    def absences(self, story: Story) -> Spells:
        """When an end of the order had no client: from a kill until the order was resumed."""
        spells = []
        for who, end in zip(applications(story), (story.requester, story.receiver), strict=True):
            if (killed_at := self.first_kill(who, story.submitted)) is None:
                continue
            resumed_at = end.resumed_at if end else None
            if resumed_at is None or self.killed(who, resumed_at):
                spells.append((killed_at, FOREVER))
            else:
                spells.append((killed_at, self.clocks.latest(resumed_at)))
        return Spells(spells)

    def freezes(
        self, end: EndStory, start: int, until: int, *, or_doubtful: bool = False
    ) -> Spells:
        """When the application's process could not run between two stamps, on its own clock."""
        history, spells = self._history, []
        for who in ((end.node, end.app), end.part):
            if (key := (who, or_doubtful)) not in self._freeze_spells:
                doubtful = history.doubtful_freezes.get(who, ()) if or_doubtful else ()
                self._freeze_spells[key] = Spells((*history.freezes.get(who, ()), *doubtful))
            spells += self._freeze_spells[key].within(start, until)
        return Spells(spells)

    def outages(self, link: str) -> Spells:
        """When an end, the station or an application did not run, or the loss was over 1%."""
        return self._on_link(link, faults.is_outage)

    def drains(self, link: str) -> Iterator[Interval]:
        """When an operator had drained the link, and nothing kept the news from its parts."""
        blocked = self._on_link(link, faults.holds_up_news)
        for fault, spell in self._faults_on(link):
            if faults.drains_link(fault):
                yield from blocked.gaps(*spell)

    def unnoticed(self, link: str, *, hardware: bool) -> Spells:
        """When the hardware, or else the delays, had changed too recently to be known."""
        if (key := (link, hardware)) not in self._unnoticed:
            self._unnoticed[key] = Spells(
                (start, until)
                for fault, (start, end) in self._faults_on(link)
                if (fault.action in faults.OFF_CALIBRATION) == hardware
                and (until := min(self._noticed_by(link, fault, start), end)) > start
            )
        return self._unnoticed[key]

    def _noticed_by(self, link: str, fault: Fault, start: int) -> int:
        """There is one allowance for each fault. A restart at most pauses it."""
        if (key := (link, start, fault.action, fault.value)) not in self._noticed:
            physics = self._truth.links[link].physics
            notice_ns = faults.notice_ns(fault, physics)
            if notice_ns and fault.action in ("dim", "noisy"):
                blind = self._on_link(link, faults.hides_hardware)
                noticed_by = after_seeing(start, notice_ns, blind)
                if vouching_ns := faults.vouching_ns(fault, physics):
                    renewals = self._on_link(link, faults.makes_new)
                    since = max([start, *(at for _, at in renewals.within(start, noticed_by))])
                    noticed_by = min(noticed_by, since + vouching_ns)
                self._noticed[key] = noticed_by
            else:
                self._noticed[key] = start + notice_ns
        return self._noticed[key]

    def lingering(self, link: str) -> Spells:
        """When the link was sound, but may still have been served as noisy."""
        physics = self._truth.links[link].physics
        blind = self._on_link(link, faults.hides_hardware)
        stops = [Spells(self._spells_of(node, STOPS_NODE)) for node in link.split(":")]
        spells = []
        for fault, (start, end) in self._faults_on(link):
            ns = faults.lingers_ns(fault, physics)
            if not ns and all(each.touch(start, end + RECOVERY_NS) for each in stops):
                ns = faults.retesting_ns(fault, physics.pairs_per_s)
            if ns:
                spells.append((end, after_seeing(end, ns, blind)))
        return Spells(spells)

    def rate_factor(self, link: str, start: int, end: int) -> float:
        """At most the least share of its calibrated rate that the link had in this time."""
        return math.prod(
            min(faults.rate_factor(fault), 1)
            for fault, (since, until) in self._faults_on(link)
            if fault.action == "dim" and since <= end and start <= until
        )

    def fidelity_loss(self, link: str, start: int, end: int) -> tuple[float, float]:
        """The most that a pair made in this time lacked, and the least that should be known."""
        most = known = 0.0
        for fault, (since, until) in self._faults_on(link):
            if fault.action == "noisy" and since <= end and start < until:
                most += fault.value
                if end < until and start >= self._noticed_by(link, fault, since):
                    known += fault.value
        return most, known

    def studied_ns(self, link: str, start: int, end: int) -> int:
        """For how long, by `start`, the service has surely been measuring this time's noise."""
        noticed_by = (
            self._noticed_by(link, fault, since)
            for fault, (since, until) in self._faults_on(link)
            if fault.action == "noisy" and since <= end and start < until
        )
        upsets = self._on_link(link, faults.is_outage).within(0, start)
        return max(start - max([0, *noticed_by, *(until for _, until in upsets)]), 0)

    def trouble(self, story: Story, start: int, end: int, longer_than_ns: int = 0) -> Spells:
        """When, in this time, the link could not serve the order or an application stood still."""
        on_link = self._on_link(story.link, _stops_service).within(start - RECOVERY_NS, end)
        idle = (spell for spells in self.idleness(story) for spell in spells.within(start, end))
        return Spells(
            (
                *((a, b + RECOVERY_NS) for a, b in on_link if b - a >= longer_than_ns),
                *((a, b) for a, b in idle if b - a >= longer_than_ns),
                *((a, b + RECOVERY_NS) for a, b in self._waits_for_store(story)),
            )
        )

    def _waits_for_store(self, story: Story) -> Iterator[Interval]:
        """A measured or standing order does, after an outage in which both ends have restarted."""
        terms, ends = story.terms, story.link.split(":")
        if not (
            terms and (terms.mode == "measure" or terms.periods) and self.both_restarted(story)
        ):
            return
        since = self.clocks.earliest(story.submitted)
        deadline = since + round(terms.deadline_ms * MS)
        for began, back in self.outages(story.link).within(since, deadline):
            if self._struck((*ends, "*"), STOPS_NODE, began, back) and all(
                self._struck((node, "*"), STOPS_NODE, since, back) for node in ends
            ):
                wait_ns = min(round(STORE_WAIT_SHARE * (deadline - back)), STORE_WAIT_NS)
                stops = (start for node in ends for start, _ in self._spells_of(node, STOPS_NODE))
                stopped = max((start for start in stops if start <= back), default=began)
                answered = self.stores.answered_by(story.link, stopped, back)
                yield back, max(min(back + wait_ns, answered), back)

    def unsteady(self, story: Story, since: int = -FOREVER, until: int = FOREVER) -> Spells:
        """When anything may have cost an order its pace. It is exact from `since` to `until`."""
        spells = [*self._on_link(story.link, faults.hinders_orders), *self.lingering(story.link)]
        spells += self._waits_for_store(story)
        for who, end in zip(applications(story), (story.requester, story.receiver), strict=True):
            spells += (spell for _, spell in self._faults.get("/".join(who), ()))
            reports = (end and end.periods) or ()
            returns = [self.clocks.latest(each.at) for each in reports if each.is_resumption]
            for kill in self._history.kills.get(who, ()):
                at = self.clocks.earliest(kill)
                if (after_ns := self.clocks.elapsed(story.submitted, kill)[1]) >= 0:
                    spells.append((at, min((t for t in returns if t >= at), default=FOREVER)))
                elif after_ns > -UNNOTICED_KILL_NS and reports and reports[0].is_resumption:
                    spells.append((at, returns[0]))  # The order went to the dead client.
        idle = (spell for e in self.imposed_idleness(story) for spell in e.within(since, until))
        return Spells([*((a, b + RECOVERY_NS) for a, b in spells), *idle])

    def overstays(self, story: Story) -> Spells:
        """When an application had halves past its hold, which its node could not yet take back.

        The other application may have got their partners later, and has `use_within_ms` for them.
        """
        assert story.terms is not None
        hold_ns, use_ns = int(story.terms.hold_ms * MS), int((story.terms.use_within_ms or 0) * MS)
        return Spells(
            self._widened((at + hold_ns, min(reset_at, at + hold_ns + use_ns)))
            for end in story.ends
            for _, at, reset_at in end.resets or ()
            if use_ns and reset_at > at + hold_ns
        )

    def clock_upset_at(self, story: Story) -> int:
        """When, in an order's life, the link got a new clock or an application's was slewed."""
        since = self.clocks.earliest(story.submitted)
        upsets = (
            start
            for fault, (start, until) in self._faults_on(story.link)
            if fault.action in faults.UPSETS_CLOCKS and until >= since
        )
        lost = (self.clocks.earliest(start) for start, _ in self._truth.links[story.link].lost)
        return min([FOREVER, *upsets, *lost])

    def added_sync_ms(self, story: Story) -> float:
        """The most that faults can have added to a sync, from shortly before the order."""
        start, end = self._calm_span(story)
        return max(
            sum(
                fault.value
                for scope in ("*", node)
                for fault, (began, until) in self._faults.get(scope, ())
                if fault.action == "disk_slow" and began <= end and until >= start
            )
            for node in story.link.split(":")
        )

    def _calm_span(self, story: Story) -> Interval:
        start = self.clocks.earliest(story.submitted) - RECOVERY_NS
        return start, min(self.clocks.latest(story.open_until), self.ended)

    def is_calm(self, story: Story, hinders: _Kind = faults.hinders_orders) -> bool:
        """Whether nothing hindered the link or the applications, from shortly before the order."""
        start, end = self._calm_span(story)
        if self._on_link(story.link, hinders).touch(start, end):
            return False
        if self.lingering(story.link).touch(start, end):
            return False
        if story.verdict is None or any(
            self.killed(who, story.submitted - RECOVERY_NS, story.open_until)
            for who in applications(story)
        ):
            return False
        idleness = self.imposed_idleness(story)
        idle_ns = max((each.length_within(start, end) for each in idleness), default=0)
        return idle_ns <= BRIEF_SHARE * (end - start)

    def unsettled(self, story: Story, since: int) -> bool:
        """Whether news from the stamp `since` may still have been on its way when the run ended."""
        start = self.ended - SETTLE_NS
        if self.clocks.latest(since) > start:
            return True
        if self.blocked_in_last(SETTLE_NS, story):
            return True
        # Brief stalls are common, and hold nothing up for long.
        idle_ns = sum(spells.length_within(start, self.ended) for spells in self.idleness(story))
        return idle_ns > SETTLE_NS // 3

    def blocked_in_last(self, span_ns: int, story: Story) -> bool:
        """Whether a fault stopped the link's messages this close to the run's end."""
        return self._on_link(story.link, faults.holds_up_news).touch(
            self.ended - span_ns, self.ended
        )

    def loss_forgotten(self, story: Story, end: EndStory, key: int) -> bool:
        """Whether an earlier client reported the pair lost, and both disks were lost after that."""
        lost_at = self._history.given_up.get((story.name, end.node, key))
        return lost_at is not None and self._disks_lost(story, lost_at)

    def history_lost(self, story: Story, by: int | None = None) -> bool:
        """Whether both disks were lost after its submission, and by that stamp."""
        by = FOREVER if by is None else self.clocks.latest(by)
        return self._disks_lost(story, story.submitted, by)

    def news_lost(self, story: Story, since: int) -> bool:
        """Whether both disks were lost before news from that stamp had had the calm to arrive."""
        start = self.clocks.latest(since)
        idle = (spell for spells in self.idleness(story) for spell in spells.within(start, FOREVER))
        blocked = Spells((*self._on_link(story.link, faults.holds_up_news), *idle))
        return self._disks_lost(story, story.submitted, after_seeing(start, SETTLE_NS, blocked))

    def _disks_lost(self, story: Story, stamp: int, by: int = FOREVER) -> bool:
        """Whether, since that stamp, one end lost its disk before the other had caught up."""
        return self._are_disks_lost(story.link, self.clocks.earliest(stamp), by)

    def _are_disks_lost(self, link: str, since: int, by: int) -> bool:
        return any(end >= since and start <= by for start, end in self._disk_losses(link))

    def _disk_losses(self, link: str) -> Iterator[Interval]:
        a, b = (self._spells_of(node, LOSES_DISK) for node in link.split(":"))
        losses = list(product(a, b))
        for fault, gone in self._faults_on(link):
            if faults.removes_peer(fault):  # The end that it leaves has the only disk.
                losses += product(self._spells_of(fault.target.split(">")[0], LOSES_DISK), [gone])
        return self._seconds(link, losses)

    def has_had(self, link: str, actions: Collection[str]) -> bool:
        return any(fault.action in actions for fault, _ in self._faults_on(link))

    def times_of(self, link: str, actions: Collection[str]) -> Spells:
        return Spells(spell for fault, spell in self._faults_on(link) if fault.action in actions)

    def may_have_forgotten(self, link: str, since: int = -FOREVER, by: int = FOREVER) -> bool:
        """Whether both disks were lost then, or the only one that a removed peer had left."""
        return self._are_disks_lost(link, since, by)

    def first_forgetting(self, link: str, since: int) -> int:
        return min((a for a, b in self._disk_losses(link) if b >= since), default=FOREVER)

    def has_lost_both_disks(self, link: str) -> bool:
        a, b = (self._spells_of(node, LOSES_DISK) for node in link.split(":"))
        return any(self._seconds(link, product(a, b)))

    def last_double_crash(self, link: str, by: int) -> int:
        """When both ends were last back from one that began by that stamp, or else -FOREVER.

        A node that leaves the network takes its disk with it.
        """

        def crashes(node: str) -> set[Interval]:
            left = ((f, spell) for f, spell in self._faults_on(link) if faults.removes_peer(f))
            stops = {*self._spells_of(node, STOPS_NODE)} - {*self._spells_of(node, ("planned",))}
            return stops | {spell for fault, spell in left if fault.target.endswith(f">{node}")}

        a, b = map(crashes, link.split(":"))
        began = (pair for pair in product(a, b) if max(pair)[0] <= self.clocks.latest(by))
        backs = (max(end for _, end in pair) for pair in began if any(self._seconds(link, [pair])))
        return max(backs, default=-FOREVER)

    def _seconds(self, link: str, pairs: Iterable[tuple[Interval, Interval]]) -> Iterator[Interval]:
        """The later of two faults, if the link cannot have caught up in between."""
        blocked = self._on_link(link, faults.holds_up_news)
        for first, second in map(sorted, pairs):
            if all(end - start < RECOVERY_NS for start, end in blocked.gaps(first[1], second[0])):
                yield second

    def settled_by(self, story: Story, link: str, since: int) -> int:
        """The end of the first time since then in which any news of the order must have arrived."""
        idle = (spell for spells in self.idleness(story) for spell in spells.within(since, FOREVER))
        calm = Spells((*self._on_link(link, faults.holds_up_news), *idle)).gaps(since, FOREVER)
        return min((a + SETTLE_NS for a, b in calm if b - a >= SETTLE_NS), default=FOREVER)

    def came_from_old_disk(self, story: Story) -> bool:
        """Whether, before its acknowledgement, the order may have been lost and brought back.

        Both ends restart without it, and one then returns with another old disk, which has it.
        The nodes cannot tell that from the loss of both disks.
        """
        assert story.acknowledged_at is not None
        since, by = self.clocks.earliest(story.submitted), self.clocks.latest(story.acknowledged_at)

        def starts(node: str, actions: Collection[str]) -> list[int]:
            return [start for start, _ in self._spells_of(node, actions) if since <= start <= by]

        def brings_back(node: str) -> bool:
            lost_at = min(starts(node, LOSES_DISK), default=FOREVER)
            return any(start > lost_at for start in starts(node, ("rollback", "move_back")))

        ends = story.link.split(":")
        return all(starts(node, STOPS_NODE) for node in ends) and any(map(brings_back, ends))

    def both_restarted(self, story: Story) -> bool:
        """Whether, since the order, each end has lost what it had not yet synced."""
        since = self.clocks.earliest(story.submitted)
        return all(self._struck((node, "*"), STOPS_NODE, since) for node in story.link.split(":"))

    def disks_may_be_old(self, story: Story) -> bool:
        """Whether the requester's node may have restarted with no running peer to vouch for it."""
        since = self.clocks.earliest(story.submitted)
        is_removed = self._on_link(story.link, faults.removes_link).touch(since, FOREVER)
        return self.both_restarted(story) or (is_removed and self.requesters_node_restarted(story))

    def deadline_hidden(self, story: Story) -> bool:
        """Whether a node may have restarted, and then lacked the clock of the order's deadline."""
        since = self.clocks.earliest(story.submitted)
        kinds = faults.silences_station, faults.forgets_count
        is_cut_off = any(self._on_link(story.link, kind).touch(since, FOREVER) for kind in kinds)
        is_upset = is_cut_off or self.clock_upset_at(story) < FOREVER
        return is_upset and self._struck((*story.link.split(":"), "*"), STOPS_NODE, since)

    def requesters_node_left(self, story: Story, until: int, for_ns: int) -> bool:
        """Whether, by that stamp, the receiver had been without that neighbour for so long."""
        since, by = self.clocks.earliest(story.submitted), self.clocks.latest(until)
        return any(
            faults.removes_peer(fault) and back >= since and min(back, by) - left >= for_ns
            for fault, (left, back) in self._faults_on(story.link)
            if fault.target == f"{story.peer}>{story.requester.node}"
        )

    def count_lost(self, story: Story, until: int) -> bool:
        """Whether, by that stamp, faults may have hidden how many stored pairs the order got.

        Each end knows what it handed over, unless it restarts. The station knows too,
        but cannot be waited for once the order is over. Until the ends have heard of its restart,
        they give their grants to its last run, for which the new one cannot speak.
        """
        start, end = self.clocks.earliest(story.submitted), self.clocks.latest(until)
        restarts = sum(
            self._struck((node, "*"), STOPS_NODE, start, end) for node in story.link.split(":")
        )
        silences = self._on_link(story.link, faults.silences_station)
        new_runs = self._on_link(story.link, faults.forgets_count)
        unheard_since = max(start - RECOVERY_NS, self._last_pair_before(story.link, start))
        is_hidden = new_runs.touch(unheard_since, end) or (
            silences.touch(max(start, self._over_at(story) - RECOVERY_NS), max(start, end))
        )
        return restarts + is_hidden >= 2

    def _last_pair_before(self, link: str, at: int) -> int:
        """When the link last made a pair, for which both ends had to know the station's run."""
        truth, clocks = self._truth.links[link], self.clocks
        stamps = [origin + t for origin, times in truth.births.items() for t in times]
        stamps += (first for first, _, _ in truth.batches)
        return max((clocks.earliest(s) for s in stamps if clocks.latest(s) < at), default=-FOREVER)

    def _over_at(self, story: Story) -> int:
        """The earliest that a node may have given the order up, other than for pairs in doubt."""
        verdict, times = story.verdict, [story.deadline, story.cancelled_at]
        if verdict is None:
            times.append(story.submitted)
        elif verdict.reason != "handover_missed" or any(end.first_miss for end in story.ends):
            times.append(verdict.at)
        return min(self.clocks.earliest(at) for at in times if at is not None)

    def memory_upset(self, story: Story, since: int, until: int) -> bool:
        """Whether, between two stamps, a fault may have cost the ends the halves that they held.

        A node's restart resets those of the orders that it had, and its peer then drops their
        partners. Until it is back or its successor has started, neither does.
        """
        start, end = self.clocks.earliest(since), self.clocks.latest(until)
        link, submitted = story.link, self.clocks.earliest(story.submitted)
        returns: list[Interval] = []
        for node in link.split(":"):
            returns += ((back, back) for _, back in self._spells_of(node, faults.RESTARTS_NODE))
            returns += map(self._widened, self._history.arrivals.get(node, ()))
        hidden = self._on_link(link, faults.hides_restart)
        is_reset = any(
            back <= end and submitted <= known and start <= after_seeing(known, RECOVERY_NS, hidden)
            for back, known in returns
        )
        return is_reset or self._on_link(link, faults.upsets_devices).touch(start, end)

    def requester_cut_off(self, story: Story) -> bool:
        return self._cut_off(applications(story)[0], story)

    def unheard(self, who: Application, story: Story) -> bool:
        """Whether the nodes may lack an acknowledgement of this application for good.

        One that keeps running comes back and repeats it, so a lost connection is not enough.
        """
        since = self.clocks.earliest(story.submitted)
        removals = self._on_link(story.link, faults.removes_peer).within(since, FOREVER)
        if self.killed(who, story.submitted) or any(removals) or self.history_lost(story):
            return True
        idle = (spell for spells in self.idleness(story) for spell in spells.within(since, FOREVER))
        was_away = any(end - start >= RECOVERY_NS for start, end in idle)
        return was_away and (self._cut_off(who, story) or self.both_restarted(story))

    def _cut_off(self, who: Application, story: Story) -> bool:
        """Whether, since the order, its node may have seen the application's connection break."""
        since = self.clocks.earliest(story.submitted)
        return self._struck(("/".join(who), who[0], "*"), ("disconnect",), since)

    def requesters_node_restarted(self, story: Story) -> bool:
        """Whether, since the order, it may have missed or forgotten the loss of its client."""
        since = self.clocks.earliest(story.submitted)
        return self._struck((story.requester.node, "*"), STOPS_NODE, since)

    def _struck(
        self, scopes: Iterable[str], actions: Collection[str], since: int, by: int = FOREVER
    ) -> bool:
        return any(
            fault.action in actions and until + RECOVERY_NS >= since and start <= by
            for scope in scopes
            for fault, (start, until) in self._faults.get(scope, ())
        )

    def _spells_of(self, node: str, actions: Collection[str]) -> list[Interval]:
        found = (*self._faults.get(node, ()), *self._faults.get("*", ()))
        return [spell for fault, spell in found if fault.action in actions]

    def _faults_on(self, link: str) -> Iterator[tuple[Fault, Interval]]:
        for scope in ("*", link, *link.split(":")):
            yield from self._faults.get(scope, ())

    def _on_link(self, link: str, kind: _Kind) -> Spells:
        """The faults of this kind, and the simulator's downtime."""
        if (key := (link, kind)) not in self._link_spells:
            spells = [spell for fault, spell in self._faults_on(link) if kind(fault)]
            if link in self._truth.links:
                spells += map(self._widened, self._truth.links[link].downtime)
            self._link_spells[key] = Spells(spells)
        return self._link_spells[key]

    def idleness(self, story: Story) -> Iterator[Spells]:
        """When each of the order's applications, or its process, stood still."""
        return self._idleness_of((*applications(story), *(end.part for end in story.ends)))

    def imposed_idleness(self, story: Story) -> Iterator[Spells]:
        """The same, but only by an injected fault or foreign load.

        A service whose own load holds its applications up must allow for that when it admits.
        """
        yield from self._idleness_of(applications(story))
        for end in story.ends:
            for frozen in self._idleness_of((end.part,)):
                if (key := (end.part, end.node)) not in self._foreign_freezes:
                    foreign = self.machines.foreign_load(end.node)
                    parts = (part for spell in foreign for part in frozen.within(*spell))
                    self._foreign_freezes[key] = Spells(parts)
                yield self._foreign_freezes[key]

    def _idleness_of(self, those: Iterable[Application | int]) -> Iterator[Spells]:
        """A number stands for a whole process, whose freezes were measured and not injected."""
        history = self._history
        for who in those:
            if who not in history.freezes and who not in history.not_reading:
                continue
            if who not in self._idle_spells:
                spells: Iterable[Interval] = history.freezes.get(who, ())
                if isinstance(who, tuple):
                    spells = (*spells, *history.not_reading.get(who, ()))
                self._idle_spells[who] = Spells(map(self._widened, spells))
            yield self._idle_spells[who]

    def _widened(self, spell: Interval) -> Interval:
        return self.clocks.earliest(spell[0]), self.clocks.latest(spell[1])


def applications(story: Story) -> tuple[Application, Application]:
    return (story.requester.node, story.requester.app), (story.peer, story.receiver_app)


def _stops_service(fault: Fault) -> bool:
    return faults.holds_up_news(fault) or fault.action == "dark" or faults.drains_link(fault)


def _scope(target: str) -> str:
    """The node, link or `*` that a fault touches. `a>b` is one direction of a link."""
    nodes = [node for node in target.replace(">", ":").split(":") if node != "*"]
    if len(nodes) == 2:
        return link_between(*nodes)
    return nodes[0] if nodes else "*"
