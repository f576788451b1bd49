"""When faults struck each link, node and application. Spells are on the reference clock."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import product

from entlink.lab.audit.evidence import faults
from entlink.lab.audit.evidence.clocks import FOREVER, Clocks
from entlink.lab.audit.evidence.faults import LOSES_DISK, STOPS_NODE
from entlink.lab.audit.evidence.history import Application, History
from entlink.lab.audit.evidence.links import SECOND, link_between
from entlink.lab.audit.evidence.machines import Machines
from entlink.lab.audit.evidence.noticing import after_seeing
from entlink.lab.audit.evidence.spells import Interval, Spells
from entlink.lab.audit.evidence.stores import Stores
from entlink.lab.audit.evidence.truth import Truth
from entlink.lab.audit.records import Fault
from entlink.lab.audit.report import RecordError

RECOVERY_NS = 2 * SECOND
"""How long after its end a fault may still keep a link from serving."""

FaultKind = Callable[[Fault], bool]


class FaultTimes:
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
        self._link_spells: dict[tuple[str, FaultKind], Spells] = {}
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

    def outages(self, link: str) -> Spells:
        """When an end, the station or an application did not run, or the loss was over 1%."""
        return self._on_link(link, faults.is_outage)

    def drains(self, link: str) -> Iterator[Interval]:
        """When an operator had drained the link, and nothing kept the news from its parts."""
        blocked = self._on_link(link, faults.holds_up_news)
        for fault, spell in self._faults_on(link):
            if faults.drains_link(fault):
                yield from blocked.gaps(*spell)

    def holdups(self, link: str) -> Spells:
        """When a drain of the link or of an end kept long measured orders waiting."""
        blocked = self._on_link(link, faults.holds_up_news)
        found = (spell for f, spell in self._faults_on(link) if faults.holds_up_measured_orders(f))
        return Spells(part for spell in found for part in blocked.gaps(*spell))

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

    def _last_pair_before(self, link: str, at: int) -> int:
        """When the link last made a pair, for which both ends had to know the station's run."""
        truth, clocks = self._truth.links[link], self.clocks
        stamps = [origin + t for origin, times in truth.births.items() for t in times]
        stamps += (first for first, _, _ in truth.batches)
        return max((clocks.earliest(s) for s in stamps if clocks.latest(s) < at), default=-FOREVER)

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

    def _on_link(self, link: str, kind: FaultKind) -> Spells:
        """The faults of this kind, and the simulator's downtime."""
        if (key := (link, kind)) not in self._link_spells:
            spells = [spell for fault, spell in self._faults_on(link) if kind(fault)]
            if link in self._truth.links:
                spells += map(self._widened, self._truth.links[link].downtime)
            self._link_spells[key] = Spells(spells)
        return self._link_spells[key]

    def _widened(self, spell: Interval) -> Interval:
        return self.clocks.earliest(spell[0]), self.clocks.latest(spell[1])


def _scope(target: str) -> str:
    """The node, link or `*` that a fault touches. `a>b` is one direction of a link."""
    nodes = [node for node in target.replace(">", ":").split(":") if node != "*"]
    if len(nodes) == 2:
        return link_between(*nodes)
    return nodes[0] if nodes else "*"
