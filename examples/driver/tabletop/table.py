"""Stands in for the lasers, fibres and sequencers: it makes pairs as both ends' rules say."""

import math
import random

from msgspec import Struct, field

from entlink.hardware.device import (
    MAX_BATCH,
    MAX_TEST_PAIRS,
    MIN_CUTOFF_NS,
    Done,
    FromDevice,
    Outcomes,
    Rule,
    Sample,
    Stream,
    Streams,
)
from entlink.model.physics import Calibration, X, Y, Z
from entlink.model.time import SECOND
from tabletop.pairs import Pair

TEST_BASES = X, Y, Z
MAX_UNREAD = 4096
"""Of what waits for a part that is not running, the oldest is dropped."""
_MAX_ACCOUNTS = 256


class End(Struct):
    nonce: int | None = None
    rule: Rule = Rule()
    table: Streams = field(default_factory=lambda: Streams((), []))
    timers: dict[int, int] = {}
    """For each half in the memory, when it is reset."""
    unkept: set[int] = set()
    sample: Sample | None = None
    test_bits: dict[int, int] = {}
    replies: list[FromDevice] = []
    done: dict[str, Done] = {}
    """The latest operations. They are saved with the qubits, and so outlive the driver too."""


class Click(Struct, array_like=True):
    """A success that is no stream's, as the station's detectors show it."""

    attempt: int
    nonce: int
    bell: int
    cutoff_ns: int
    """0 for a test pair that was measured at once."""


class Readings(Struct, array_like=True):
    """One batch of a stream."""

    nonce: int
    stream: int
    first_at: int
    closes_at: int
    rows: list[list[int]] = []
    """For each pair: its Bell label, and each end's basis and bit."""


class Table(Struct):
    link: Calibration
    clock_name: int
    at: int
    ends: tuple[End, End] = field(default_factory=lambda: (End(), End()))
    pairs: dict[int, Pair] = {}
    clicks: list[Click] = []
    counts: dict[int, int] = {}
    """The epoch's successes by stream,"""
    accounts: dict[int, int] = {}
    """and the shared ones by account."""
    filling: dict[int, Readings] = {}
    batches: list[Readings] = []
    expected: float = 0.0
    made: int = 0

    @property
    def nonce(self) -> int | None:
        lead, follower = self.ends
        return lead.nonce if lead.nonce == follower.nonce else None

    @property
    def sample(self) -> Sample | None:
        lead, follower = self.ends
        return lead.sample if lead.sample == follower.sample else None

    def cutoff_ns(self) -> int | None:
        """For the next success. It is 0 if that is not stored, and None if the ends disagree."""
        lead, follower = self.ends
        rule = lead.rule
        if self.nonce is None or rule != follower.rule:
            return None
        if (rule.first or rule.shared) and lead.table.streams != follower.table.streams:
            return None
        return max(rule.cutoff_ns, MIN_CUTOFF_NS) if rule.cutoff_ns and not self._due()[0] else 0

    def run(self, now: int) -> None:
        """Let the successes up to now happen."""
        link = self.link
        self.at = max(self.at, now - SECOND)
        while self.at < now:
            cutoff_ns = self.cutoff_ns()
            free = link.qubits - max(len(end.timers) for end in self.ends)
            attempts = free > 0 and cutoff_ns is not None and (cutoff_ns or self._due()[0])
            rate = min(link.emitters, free) * link.emitter_rate / SECOND if attempts else 0
            wait_ns = math.ceil(random.expovariate(rate)) or 1 if rate else now - self.at + 1
            step_ns = min(wait_ns, now - self.at)
            self.at, self.expected = self.at + step_ns, self.expected + rate * step_ns
            self.close_batches(self.at)
            if step_ns == wait_ns:
                self._succeed(cutoff_ns or 0)
        del self.clicks[:-MAX_UNREAD], self.batches[:-MAX_UNREAD]

    def close_batches(self, due_by: int) -> None:
        for batch in [batch for batch in self.filling.values() if batch.closes_at <= due_by]:
            self.batches.append(self.filling.pop(batch.stream))
            _, *columns = map(bytes, zip(*batch.rows, strict=True))
            for end, bases, bits in zip(self.ends, columns[::2], columns[1::2], strict=True):
                end.replies = [*end.replies[-MAX_UNREAD:], Outcomes(batch.first_at, bases, bits)]

    def _due(self) -> tuple[list[Stream], bool]:
        """The streams that may have the next success, and whether it counts as a shared one."""
        lead, follower = self.ends
        rule, streams = lead.rule, lead.table.streams
        able = [
            stream
            for stream, *bases in zip(streams, lead.table.bases, follower.table.bases, strict=False)
            if all(bases) and self.counts.get(stream.stream, 0) < stream.until
        ]
        if first := [stream for stream in streams[: rule.first] if stream in able]:
            return first[:1], False
        is_owed = self.accounts.get(rule.account, 0) < rule.shared
        return [stream for stream in able if stream.weight and is_owed], True

    def _succeed(self, cutoff_ns: int) -> None:
        at, nonce, sample, bell = self.at, self.nonce or 0, self.sample, random.randrange(4)
        pair = Pair.new(bell, self.link.fidelity)
        self.made += 1
        has_room = len(self.ends[0].test_bits) < MAX_TEST_PAIRS
        if sample and at < sample.until and has_room and random.random() < sample.share:
            for index, end in enumerate(self.ends):
                end.test_bits[at] = pair.measure(index, TEST_BASES[at % 3])
            self.clicks.append(Click(at, nonce, bell, 0))
        elif cutoff_ns:
            self.pairs[at] = pair
            for end in self.ends:
                end.timers[at] = at + cutoff_ns
                end.unkept.add(at)
            self.clicks.append(Click(at, nonce, bell, cutoff_ns))
        else:
            self._measure(nonce, bell, pair)

    def _measure(self, nonce: int, bell: int, pair: Pair) -> None:
        streams, is_shared = self._due()
        (stream,) = random.choices(streams, [each.weight or 1 for each in streams])
        number, row = stream.stream, [bell]
        for index, end in enumerate(self.ends):
            bases = end.table.bases[end.table.streams.index(stream)]
            (choice,) = random.choices(range(len(bases)), [basis.weight for basis in bases])
            row += choice, pair.measure(index, bases[choice])
        opened = Readings(nonce, number, self.at, self.at + stream.batch_ns)
        batch = self.filling.setdefault(number, opened)
        batch.rows.append(row)
        self.counts[number] = self.counts.get(number, 0) + 1
        if self.counts[number] == stream.until or len(batch.rows) == MAX_BATCH:
            batch.closes_at = self.at
            self.close_batches(self.at)
        if is_shared:
            account = self.ends[0].rule.account
            self.accounts[account] = self.accounts.pop(account, 0) + 1
            if len(self.accounts) > _MAX_ACCOUNTS:
                del self.accounts[next(iter(self.accounts))]
