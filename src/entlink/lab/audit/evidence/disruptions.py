"""What the faults around an order excuse. Spells are on the reference clock."""

from collections.abc import Collection, Iterable, Iterator

from entlink.lab.audit.evidence import faults
from entlink.lab.audit.evidence.clocks import FOREVER
from entlink.lab.audit.evidence.fault_times import RECOVERY_NS, FaultKind, FaultTimes
from entlink.lab.audit.evidence.faults import LOSES_DISK, STOPS_NODE
from entlink.lab.audit.evidence.history import Application
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.noticing import after_seeing
from entlink.lab.audit.evidence.spells import Interval, Spells
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.records import Fault

STORE_WAIT_NS, STORE_WAIT_SHARE = 5 * SECOND, 0.1
"""The longest that an order waits for the record store, and the share of its remaining time."""
SETTLE_NS = 3 * SECOND
"""The undisturbed time before the run's end in which news must have reached the other end."""
UNNOTICED_KILL_NS = SECOND // 10
"""A node may give an order to a client that has been dead for so long."""
BRIEF_SHARE = 0.02
"""Applications that stand still for less of some time hardly change what happens in it."""


class Disruptions(FaultTimes):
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

    def is_calm(self, story: Story, hinders: FaultKind = faults.hinders_orders) -> bool:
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


def applications(story: Story) -> tuple[Application, Application]:
    return (story.requester.node, story.requester.app), (story.peer, story.receiver_app)


def _stops_service(fault: Fault) -> bool:
    is_drain = faults.holds_up_measured_orders(fault)
    return is_drain or faults.holds_up_news(fault) or fault.action == "dark"
