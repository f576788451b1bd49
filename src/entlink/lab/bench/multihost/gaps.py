"""What the hosts' probes of each other show about faults that came from outside the scenario.

The probes do not pass through the service, so it cannot earn itself an excuse.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from entlink.lab.audit import records
from entlink.lab.audit.evidence.spells import Spells
from entlink.lab.audit.records import VERSION, ClockSample, Header, HistoryRecord, TruthRecord
from entlink.lab.bench.multihost.beacon import round_ns
from entlink.lab.bench.multihost.kit import ReplayPlan
from entlink.lab.bench.multihost.moves import Move
from entlink.lab.scenario import Scenario
from entlink.model.time import SECOND

SILENT_ROUNDS = 3.5
"""Three lost round trips in a row are not the 1% of loss that the promises allow for."""
KILL_EVERY_NS = SECOND
"""A `Killed` record excuses only the moments before it, so a longer loss takes several."""


class Silence(NamedTuple):
    """From the last probe that was answered to the next, on the clock of the host that asked."""

    clock: str
    since: int
    until: int
    hosts: frozenset[str]


class Probes:
    """Every host's clock samples. A clock's name is `host/life/boot`."""

    def __init__(
        self,
        plan: ReplayPlan,
        scenario: Scenario,
        samples: Iterable[HistoryRecord],
        moves: Sequence[Move] = (),
    ) -> None:
        self._plan, self._scenario, self._moves = plan, scenario, moves
        self.own: defaultdict[str, list[ClockSample]] = defaultdict(list)
        """By the clock of the host that took them."""
        self._readings: defaultdict[str, list[int]] = defaultdict(list)
        clock = ""
        for record in samples:
            if isinstance(record, Header):
                clock = record.clock
            elif isinstance(record, ClockSample):
                self.own[clock].append(record)
                self._readings[clock].append(record.until)
                self._readings[record.clock].append(record.reading)

    def silences(self, ends_ns: dict[str, int]) -> Iterator[Silence]:
        """`ends_ns` says, for clocks that ran to the end, when that was."""
        longest_ns = SILENT_ROUNDS * round_ns(len(self._plan.hosts))
        for clock, samples in self.own.items():
            end_ns = ends_ns.get(clock, samples[-1].until)
            heard: defaultdict[str, list[int]] = defaultdict(list)
            for sample in samples:
                heard[_host_of(sample.clock)].append(sample.t)
            for other, times in heard.items():
                for since, until in pairwise([*times, end_ns]):
                    if until - since > longest_ns:
                        yield Silence(clock, since, until, frozenset((_host_of(clock), other)))

    def cuts(self, silences: Iterable[Silence]) -> Iterator[HistoryRecord]:
        """A `cut` on the links between two hosts, for as long as one did not hear the other."""
        for silence in silences:
            yield Header(VERSION, silence.clock)
            for since, until, hosts in self._placements(silence):
                for link in self._scenario.links:
                    if {hosts.get(link.a), hosts.get(link.b)} == silence.hosts:
                        yield records.Fault(since, until, "cut", link.name)

    def arrivals(self) -> Iterator[tuple[Move, int]]:
        """Each move as its destination saw it, with when that host had last heard the origin."""
        for move in self._moves:
            if _host_of(move.clock) == move.destination:
                samples = (s for s in self.own[move.clock] if _host_of(s.clock) == move.origin)
                heard = (sample.t for sample in samples if sample.until <= move.learnt_ns)
                yield move, max(heard, default=move.learnt_ns)

    def takeovers(self) -> Iterator[HistoryRecord]:
        for move, since in self.arrivals():
            action = "move" if move.target in self._plan.node_hosts else "move_station"
            yield Header(VERSION, move.clock)
            yield records.Fault(since, move.learnt_ns, action, move.target)
            if action == "move":
                yield records.Arrived(move.unknown_ns or since, move.learnt_ns, move.target)

    def lost_history(self, finished_lives: Collection[str]) -> Iterator[HistoryRecord]:
        """A host that never finished lost its applications, their last records and its disks.

        A node that has moved away from it is excused only by the record of that move.
        """
        for clock, first, last in self._lost_clocks(finished_lives):
            yield Header(VERSION, clock)
            recorded_until = self.own[clock][-1].until if clock in self.own else first
            kills = [*range(recorded_until, last, KILL_EVERY_NS), last]
            for node, first_host in self._plan.node_hosts.items():
                if self._hosts_of(node, first_host)[-1] == _host_of(clock):
                    yield records.Fault(last, last + KILL_EVERY_NS, "wipe", node)
            yield from self._kills(clock, kills)

    def lost_writes(self, finished_lives: Collection[str]) -> Iterator[HistoryRecord]:
        """A host that was heard, at times of which it has no samples, lost its records of then."""
        near_ns = round(SILENT_ROUNDS * round_ns(len(self._plan.hosts)))
        for clock, readings in self._readings.items():
            if _life_of(clock) not in finished_lives:
                continue
            recorded = Spells((s.t - near_ns, s.until + near_ns) for s in self.own.get(clock, ()))
            unrecorded = (at for at in sorted(readings) if not recorded.touch(at, at))
            if kills := {at // KILL_EVERY_NS: at for at in unrecorded}.values():
                yield Header(VERSION, clock)
                yield from self._kills(clock, kills)

    def lost_truth(self, finished_lives: Collection[str]) -> Iterator[TruthRecord]:
        """The truth of its simulators went down with it, so their pairs stay unverified."""
        for clock, first, last in self._lost_clocks(finished_lives):
            yield Header(VERSION, clock)
            for link, first_host in self._plan.station_hosts.items():
                if _host_of(clock) in (hosts := self._hosts_of(link, first_host)):
                    until = last if hosts[-1] == _host_of(clock) else first
                    yield records.Down(first, until, link, truth_lost=True)

    def _hosts_of(self, target: str, first: str) -> list[str]:
        """Where it has been, in order, by the word of the host that saw the most of its moves."""
        seen: defaultdict[str, list[str]] = defaultdict(list)
        for move in self._moves:
            if move.target == target:
                seen[_life_of(move.clock) + _host_of(move.clock)].append(move.destination)
        return [first, *max(seen.values(), key=len, default=[])]

    def _placements(self, silence: Silence) -> Iterator[tuple[int, int, dict[str, str]]]:
        """Where the nodes were during each stretch of a silence, as far as its host could tell.

        A host hears late that it has lost a node, so only the neighbours speak for those links.
        """
        clock, since, until, _ = silence
        lost = {move.target for move in self._moves if move.origin == _host_of(clock)}
        learnt = [move for move in self._moves if _host_of(move.clock) == _host_of(clock)]
        changes = {m.learnt_ns for m in learnt if m.clock == clock and since < m.learnt_ns < until}
        for begin, end in pairwise([since, *sorted(changes), until]):
            known = (move for move in learnt if move.clock != clock or move.learnt_ns <= begin)
            hosts = self._plan.node_hosts | {move.target: move.destination for move in known}
            yield begin, end, {node: host for node, host in hosts.items() if node not in lost}

    def _kills(self, clock: str, times: Collection[int]) -> Iterator[records.Killed]:
        """Of every application on that clock's host."""
        applications = self._scenario.applications
        for node in self._plan.nodes_used_from(_host_of(clock)):
            yield from (records.Killed(at, node, app) for app in applications[node] for at in times)

    def _lost_clocks(self, finished_lives: Collection[str]) -> Iterator[tuple[str, int, int]]:
        """With their first reading, and the latest at which they can have stopped."""
        for clock, readings in self._readings.items():
            if _life_of(clock) not in finished_lives:
                yield clock, min(readings), max(readings) + round_ns(len(self._plan.hosts))


def _life_of(clock: str) -> str:
    return clock.split("/")[1]


def _host_of(clock: str) -> str:
    return clock.partition("/")[0]
