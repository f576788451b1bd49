"""What went wrong around the service, and what that excuses. Spells are on the reference clock."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import product

from entlink.audit.evidence.clocks import FOREVER, Clocks
from entlink.audit.evidence.history import Application, History
from entlink.audit.evidence.links import SECOND, link_between
from entlink.audit.evidence.spells import Interval, Spells
from entlink.audit.evidence.stories import End, Story
from entlink.audit.evidence.truth import Truth
from entlink.audit.records import Fault
from entlink.audit.report import RecordError

TOLERATED_LOSS = 0.01
RECOVERY_NS = 2 * SECOND
"""How long after its end a fault still counts as touching a link."""
SETTLE_NS = 3 * SECOND
"""The undisturbed time before the run's end in which news must have reached the other end."""
PASSES_MESSAGES = ("skew", "dark", "duplicate", "reorder", "hoard")
LOSES_DISK = ("wipe", "rollback", "corrupt")
STOPS_NODE = ("kill", "power_cut", *LOSES_DISK)


class Disruptions:
    def __init__(
        self, history: History, truth: Truth, schedule: Sequence[Fault], clocks: Clocks
    ) -> None:
        if history.started is None or history.ended is None:
            raise RecordError("the history lacks its run_started or run_ended record")
        self.clocks = clocks
        self.started = clocks.estimate(history.started)
        self.ended = clocks.earliest(history.ended)
        self._history = history
        self._truth = truth
        self._faults: defaultdict[str, list[tuple[Fault, Interval]]] = defaultdict(list)
        for origin, fault in (*history.faults, *((history.started, f) for f in schedule)):
            if fault.action != "loss" or fault.value > TOLERATED_LOSS:
                spell = self._widened((origin + fault.t, origin + fault.until))
                self._faults[_scope(fault.target)].append((fault, spell))
        self._link_spells: dict[tuple[str, bool], Spells] = {}
        self._idle_spells: dict[Application | int, Spells] = {}
        self._freeze_spells: dict[Application | int, Spells] = {}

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

    def freezes(self, end: End, start: int, until: int) -> Spells:
        """When the application's process stood still between two stamps, on its own clock."""
        spells = []
        for who in ((end.node, end.app), end.part):
            if who not in self._freeze_spells:
                self._freeze_spells[who] = Spells(self._history.freezes.get(who, ()))
            spells += self._freeze_spells[who].within(start, until)
        return Spells(spells)

    def trouble(self, story: Story) -> Iterator[Spells]:
        """When the link, and then each of the applications, was not running normally."""
        yield self._on_link(story.link, only_blocking=False)
        yield from self._idleness(story)

    def unsettled(self, story: Story, since: int) -> bool:
        """Whether news from the stamp `since` may still have been on its way when the run ended."""
        start = self.ended - SETTLE_NS
        if self.clocks.latest(since) > start:
            return True
        if self.blocked_in_last(SETTLE_NS, story):
            return True
        # Brief stalls are common, and hold nothing up for long.
        idle_ns = sum(spells.length_within(start, self.ended) for spells in self._idleness(story))
        return idle_ns > SETTLE_NS // 3

    def blocked_in_last(self, span_ns: int, story: Story) -> bool:
        """Whether a fault stopped the link's messages this close to the run's end."""
        return self._on_link(story.link, only_blocking=True).touch(self.ended - span_ns, self.ended)

    def history_lost(self, story: Story) -> bool:
        """Whether, since the order, one end lost its disk before the other had caught up."""
        since = self.clocks.earliest(story.submitted)
        blocked = self._on_link(story.link, only_blocking=True)
        a, b = (self._disk_losses(node) for node in story.link.split(":"))
        for first, second in map(sorted, product(a, b)):
            calm = blocked.gaps(first[1], second[0])
            if second[1] >= since and all(end - start < RECOVERY_NS for start, end in calm):
                return True
        return False

    def both_restarted(self, story: Story) -> bool:
        """Whether, since the order, each end has lost what it had not yet synced."""
        since = self.clocks.earliest(story.submitted)
        return all(self._struck((node, "*"), STOPS_NODE, since) for node in story.link.split(":"))

    def requester_cut_off(self, story: Story) -> bool:
        """Whether, since the order, its node may have seen the requester's connection break."""
        node, app = applications(story)[0]
        since = self.clocks.earliest(story.submitted)
        return self._struck((f"{node}/{app}", node, "*"), ("disconnect",), since)

    def requesters_node_restarted(self, story: Story) -> bool:
        """Whether, since the order, it may have missed or forgotten the loss of its client."""
        since = self.clocks.earliest(story.submitted)
        return self._struck((story.requester.node, "*"), STOPS_NODE, since)

    def _struck(self, scopes: Iterable[str], actions: Sequence[str], since: int) -> bool:
        return any(
            fault.action in actions and until + RECOVERY_NS >= since
            for scope in scopes
            for fault, (_, until) in self._faults.get(scope, ())
        )

    def _disk_losses(self, node: str) -> list[Interval]:
        faults = (*self._faults.get(node, ()), *self._faults.get("*", ()))
        return [spell for fault, spell in faults if fault.action in LOSES_DISK]

    def _on_link(self, link: str, *, only_blocking: bool) -> Spells:
        key = link, only_blocking
        if key not in self._link_spells:
            spells = [
                spell
                for scope in ("*", link, *link.split(":"))
                for fault, spell in self._faults.get(scope, ())
                if not (only_blocking and fault.action in PASSES_MESSAGES)
            ]
            if link in self._truth.links:
                spells += map(self._widened, self._truth.links[link].downtime)
            tail = 0 if only_blocking else RECOVERY_NS
            self._link_spells[key] = Spells((start, end + tail) for start, end in spells)
        return self._link_spells[key]

    def _idleness(self, story: Story) -> Iterator[Spells]:
        history = self._history
        for who in (*applications(story), *(end.part for end in story.ends)):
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


def _scope(target: str) -> str:
    """The node, link or `*` that a fault touches. `a>b` is one direction of a link."""
    nodes = [node for node in target.replace(">", ":").split(":") if node != "*"]
    if len(nodes) == 2:
        return link_between(*nodes)
    return nodes[0] if nodes else "*"
