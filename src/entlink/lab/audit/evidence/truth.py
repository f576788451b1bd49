"""The simulator's record, packed into columns by the pairs' numbers."""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeAlias

from entlink.lab.audit.evidence.clocks import FOREVER, Clocks
from entlink.lab.audit.evidence.links import LinkPhysics
from entlink.lab.audit.evidence.luck import Luck
from entlink.lab.audit.evidence.spells import Interval
from entlink.lab.audit.records import (
    Attempted,
    Born,
    Down,
    HalfMeasured,
    HalvesEnded,
    Header,
    MeasuredBatch,
    TruthRecord,
)
from entlink.lab.audit.report import Kind, RecordError, ViolationLog

STORED, MEASURED = 1, 2
"""A pair that the truth lacks has 0."""
BOTH_HALVES = 0b11
SEQ_BITS = 48
MAX_DENSE_GAP = 128
"""Columns are arrays while numbers count up from 1. Tickets' numbers jump, and take dicts."""
Column: TypeAlias = "array[int] | defaultdict[int, int]"


def pair_id(prefix: str, seq: int) -> str:
    return f"{prefix}{seq:012x}"


class EpochPairs:
    """The pairs whose IDs share a prefix. Every column is indexed by the pair's number."""

    def __init__(self, prefix: str, link: "LinkTruth", origin: int | None) -> None:
        self.prefix = prefix
        self.link = link
        self.origin = origin
        """Of the clock that `born` and `discarded` are on; None if no truth names this epoch."""
        self.key_base = len(link.epochs) << SEQ_BITS
        """Added to a pair's number, it gives a key that is unique on the link."""
        self.size = 0
        """Every lower number has a place in the columns."""
        self.is_tunable = bool(link.physics.best_fidelity)
        self._columns: list[Any] = []
        self._lay_out(lambda code, _blank, _old: array(code))

    def make_room(self, seq: int) -> None:
        if seq < 0 or seq >> SEQ_BITS:
            raise RecordError(f"the truth of {self.prefix} jumps to pair number {seq}")
        if seq < self.size:
            return
        extra = seq + 16 - self.size + self.size // 8

        def lengthened(code: str, blank: int, old: Any) -> Any:
            return old + array(code, [blank]) * extra

        def scattered(_code: str, blank: int, old: Any) -> Any:
            return defaultdict(lambda: blank, enumerate(old))

        is_dense = seq < 2 * self.size + MAX_DENSE_GAP
        self._lay_out(lengthened if is_dense else scattered)
        self.size = self.size + extra if is_dense else 1 << SEQ_BITS

    def _lay_out(self, make: Callable[[str, int, Any], Any]) -> None:
        """Replace each column by what `make` makes of its type, its blank value and itself."""
        old, self._columns = iter(self._columns), []

        def column(code: str = "B", blank: int = 0) -> Any:
            self._columns.append(make(code, blank, next(old, None)))
            return self._columns[-1]

        self.modes: Column = column()
        self.bells: Column = column()
        self.halves_ended: Column = column()
        self.bases: tuple[Column, Column] = column(), column()
        self.bits: tuple[Column, Column] = column(), column()
        self.born: Column = column("q")
        """For a measured pair, when its batch began."""
        self.discarded: Column = column("q", FOREVER)
        """When the service first ended a half."""
        self.owners: Column = column("i")
        """The number of the order that reported the pair, or 0."""
        self.settings: array[float] | defaultdict[int, float] = column("d", 1)

    def physics(self, seq: int) -> LinkPhysics:
        """As it was for this pair."""
        return self.link.physics.at(self.settings[seq]) if self.is_tunable else self.link.physics

    def pair_id(self, seq: int) -> str:
        return pair_id(self.prefix, seq)


class LinkTruth:
    def __init__(self, name: str, physics: LinkPhysics) -> None:
        self.name = name
        self.physics = physics
        self.nodes = name.split(":")
        self.epochs: list[EpochPairs] = []
        self.downtime: list[Interval] = []
        self.lost: list[Interval] = []
        self.recorded_until: dict[int, int] = {}
        """For each clock's origin, the time of the last record."""
        self.births: dict[int, array[int]] = {}
        """For each clock's origin, when the stored pairs were heralded."""
        self.batches: list[tuple[int, int, int]] = []
        """The first stamp, last stamp and size of each measured batch."""
        self.in_memory: dict[int, tuple[EpochPairs, int]] = {}
        self.resets: dict[tuple[int, str], int] = {}
        """By pair's key and node, the stamp at which the service ended that half."""
        self.bits: dict[tuple[int, str], set[int]] = {}
        """By stamp of birth and node, a stored half's outcome. A killed simulator may redo one."""
        self.luck = Luck()

    def pair_id(self, key: int) -> str:
        epoch = self.epochs[key >> SEQ_BITS]
        return epoch.pair_id(key - epoch.key_base)

    def complete_until(self, stamp: int, clocks: Clocks) -> bool:
        """Whether nothing that happened before `stamp` can be missing."""
        if self.lost or len(self.recorded_until) != 1:
            return False
        ((origin, until),) = self.recorded_until.items()
        return clocks.elapsed(stamp, origin + until)[0] >= 0


class Truth:
    def __init__(self, links: Mapping[str, LinkPhysics], clocks: Clocks, findings: ViolationLog):
        self.links = {name: LinkTruth(name, physics) for name, physics in links.items()}
        self.late_ns = array("q")
        self._epochs: dict[str, EpochPairs] = {}
        self._clocks = clocks
        self._findings = findings
        self._origin = 0

    def read(self, records: Iterable[TruthRecord]) -> None:
        for record in records:
            if isinstance(record, HalvesEnded):
                link, until = self._end_halves(record), record.t
            elif isinstance(record, Born):
                link, until = self._add_stored(record), record.t
            elif isinstance(record, MeasuredBatch):
                link, until = self._add_measured(record), record.until
            elif isinstance(record, Attempted):
                self._link(record.link).luck.add(self._origin, record.t, record.so_far)
                continue
            elif isinstance(record, HalfMeasured):
                half = self._origin + record.born, record.node
                self._link(record.link).bits.setdefault(half, set()).add(record.bit)
                continue
            elif isinstance(record, Header):
                self._origin = self._clocks.origin(record)
                continue
            elif isinstance(record, Down):
                link, until = self._add_downtime(record), record.until
            else:
                link, until = self._link(record.link), record.t
            if until >= link.recorded_until.get(self._origin, until):
                link.recorded_until[self._origin] = until

    def epoch(self, prefix: str, origin: int | None = None) -> EpochPairs | None:
        """None if the prefix names no link of the scenario."""
        epoch = self._epochs.get(prefix)
        if epoch is None and (link := self.links.get(prefix.partition("/")[0])):
            epoch = self._epochs[prefix] = EpochPairs(prefix, link, origin)
            link.epochs.append(epoch)
        return epoch

    def _link(self, name: str) -> LinkTruth:
        if name not in self.links:
            raise RecordError(f"the truth names the link {name}, which the scenario lacks")
        return self.links[name]

    def _heralding_epoch(self, prefix: str) -> EpochPairs:
        epoch = self.epoch(prefix, self._origin)
        if epoch is None:
            raise RecordError(f"the truth has pairs {prefix}..., of no link in the scenario")
        return epoch

    def _reused(self, epoch: EpochPairs, seq: int) -> None:
        detail = f"{epoch.pair_id(seq)} was heralded twice"
        self._findings.violation(Kind.PAIR_ID_REUSED, detail, link=epoch.link.name)

    def _add_stored(self, record: Born) -> LinkTruth:
        epoch = self._epochs.get(record.prefix) or self._heralding_epoch(record.prefix)
        link, seq = epoch.link, record.seq
        if not 0 <= seq < epoch.size:
            epoch.make_room(seq)
        if epoch.modes[seq]:
            self._reused(epoch, seq)
        elif epoch.origin == self._origin:
            epoch.modes[seq], epoch.bells[seq], epoch.born[seq] = STORED, record.bell, record.t
            link.in_memory[self._origin + record.t] = epoch, seq
            if epoch.is_tunable:
                epoch.settings[seq] = record.setting or 1
        if self._origin not in link.births:
            link.births[self._origin] = array("q")
        link.births[self._origin].append(record.t + record.timed_ns)
        if record.so_far:
            link.luck.add(self._origin, record.t, record.so_far)
        self.late_ns.append(record.late_ns)
        return link

    def _end_halves(self, record: HalvesEnded) -> LinkTruth:
        link = self._link(record.link)
        half = 1 if record.node == link.nodes[0] else 2
        for born in record.born:
            pair = link.in_memory.get(self._origin + born)
            if pair is None:
                continue
            epoch, seq = pair
            ended = epoch.halves_ended[seq]
            if not (record.by_application or ended & half):
                epoch.discarded[seq] = min(epoch.discarded[seq], record.t)
                link.resets[epoch.key_base + seq, record.node] = self._origin + record.t
            epoch.halves_ended[seq] = ended | half
            if ended | half == BOTH_HALVES:
                del link.in_memory[self._origin + born]
        return link

    def _add_measured(self, batch: MeasuredBatch) -> LinkTruth:
        epoch = self._heralding_epoch(batch.prefix)
        columns = batch.bells, batch.bases_a, batch.bits_a, batch.bases_b, batch.bits_b
        if not batch.seqs or any(len(column) != len(batch.seqs) for column in columns):
            raise RecordError(f"a measured batch of {batch.prefix} is empty or ragged")
        for seq in batch.seqs if min(batch.seqs) < 0 or max(batch.seqs) >= epoch.size else ():
            if not 0 <= seq < epoch.size:
                epoch.make_room(seq)
        modes, bells, born = epoch.modes, epoch.bells, epoch.born
        (bases_a, bases_b), (bits_a, bits_b) = epoch.bases, epoch.bits
        for seq, bell, basis_a, bit_a, basis_b, bit_b in zip(batch.seqs, *columns, strict=True):
            if modes[seq]:
                self._reused(epoch, seq)
                continue
            modes[seq], bells[seq], born[seq] = MEASURED, bell, batch.t
            bases_a[seq], bits_a[seq] = basis_a, bit_a
            bases_b[seq], bits_b[seq] = basis_b, bit_b
        for seq in batch.seqs if epoch.is_tunable else ():
            epoch.settings[seq] = batch.setting or 1
        origin = self._origin
        epoch.link.batches.append((origin + batch.t, origin + batch.until, len(batch.seqs)))
        self.late_ns.append(batch.late_ns)
        return epoch.link

    def _add_downtime(self, record: Down) -> LinkTruth:
        link = self._link(record.link)
        spell = self._origin + record.t, self._origin + record.until
        link.downtime.append(spell)
        if record.truth_lost:
            link.lost.append(spell)
        return link
