"""The midpoint's driver. entlink/hardware/optics.py describes each member."""

from collections import deque
from collections.abc import Callable

from entlink.hardware.device import MAX_TEST_PAIRS, Sample
from entlink.hardware.driver import Site
from entlink.hardware.optics import Batch, SampledPairs, Trigger
from tabletop.instrument import Instrument
from tabletop.table import Click, Readings


class Station(Instrument):
    def __init__(self, site: Site) -> None:
        super().__init__(site)
        self.lit = self.counting = True
        self.nonce: int | None = None
        self.cutoff_ns = self.longest_cutoff_ns = 0
        self.abandoned: list[int] = []
        self.trigger: Trigger | None = None
        self._unclaimed: dict[int, Click] = {}
        self._batches: deque[Readings] = deque()
        self._sample: Sample | None = None
        self._tested: list[Click] = []
        with self._table(self.now()) as table:  # An earlier run may have told of these.
            table.clicks, table.batches, table.expected, table.made = [], [], 0.0, 0
        self._attempts = 0.0, 0

    def poll(self, now: int) -> int:
        with self._table(now) as table:
            clicks, table.clicks = table.clicks, []
            self._batches += table.batches
            table.batches = []
        self.nonce, self._attempts = table.nonce, (table.expected, table.made)
        if (cutoff_ns := table.cutoff_ns()) is not None:
            self.cutoff_ns = cutoff_ns
        if table.sample and table.sample != self._sample:
            self._sample, self._tested = table.sample, []
        waiting, self._unclaimed = [*self._unclaimed.values(), *clicks], {}
        for click in waiting:
            if click.attempt + click.cutoff_ns <= now or not click.cutoff_ns:
                self._note_test(click)
            elif click.nonce == self.nonce:
                self._unclaimed[click.attempt] = click
            else:
                self.abandoned.append(click.attempt)
        self.longest_cutoff_ns = max(
            [self.cutoff_ns, *(c.cutoff_ns for c in self._unclaimed.values())]
        )
        return now + self._poll_ns

    def usable(self, trigger: Trigger, now: int) -> list[tuple[int, int]]:
        self.trigger = trigger
        return [
            (at, at + click.cutoff_ns)
            for at, click in self._unclaimed.items()
            if self._link.herald_delay_ns <= now - at <= trigger.usable_ns
            and at + click.cutoff_ns >= now + trigger.spare_ns
        ]

    def settings(self, halves: list[int]) -> list[float]:
        return [1.0] * len(halves)

    def claim(self, halves: list[int], prefix: str, seq: int, bells: bytes, now: int) -> bytes:
        return bytes(self._unclaimed.pop(half).bell for half in halves)

    def forget(self, now: int) -> bool:
        before = len(self._unclaimed)
        self._unclaimed = {at: click for at, click in self._unclaimed.items() if at > now}
        return len(self._unclaimed) < before

    def next_batch(self, number: Callable[[int, int], int], now: int) -> Batch | None:
        if not self._batches:
            return None
        batch = self._batches.popleft()
        bells = bytes(row[0] for row in batch.rows)
        return Batch(
            batch.nonce, batch.stream, batch.first_at, bells, number(batch.nonce, len(bells))
        )

    def sampled(self, number: int, now: int) -> SampledPairs | None:
        if self._sample is None or self._sample.number != number or now < self._sample.until:
            return None
        attempts, ages_ns = [c.attempt for c in self._tested], [c.cutoff_ns for c in self._tested]
        bells = bytes(click.bell for click in self._tested)
        return SampledPairs(attempts, bells, self.settings(attempts), ages_ns)

    def attempts(self, now: int) -> tuple[float, int]:
        return self._attempts

    def _note_test(self, click: Click) -> None:
        """The devices have measured it, if their sample had room for it."""
        if (sample := self._sample) and click.attempt + click.cutoff_ns < sample.until:
            room = sample.expiring if click.cutoff_ns else MAX_TEST_PAIRS
            if len(self._tested) < room:
                self._tested.append(click)
