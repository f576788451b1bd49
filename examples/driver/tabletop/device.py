"""One end's driver. entlink/hardware/device.py describes each command."""

import math
from typing import Literal

from entlink.hardware.device import (
    REMEMBERED_OPERATIONS,
    Action,
    Begin,
    Discard,
    Done,
    FromDevice,
    Keep,
    Kept,
    Move,
    Occupied,
    Operate,
    Release,
    Rotate,
    Rule,
    Sample,
    Sampled,
    Streams,
    ToDevice,
)
from entlink.hardware.driver import Site
from entlink.model.physics import Basis
from entlink.model.time import MS, NEVER
from tabletop.instrument import Instrument
from tabletop.table import TEST_BASES, Table

_PAULIS: dict[int, Literal["x", "y", "z"]] = {1: "z", 2: "x", 3: "y"}


class Device(Instrument):
    def __init__(self, site: Site) -> None:
        super().__init__(site)
        assert site.end is not None
        self._end = site.end
        self._replies: list[FromDevice] = []

    def obey(self, command: ToDevice, now: int) -> None:
        with self._table(now) as table:
            end = table.ends[self._end]
            match command:
                case Begin():
                    self._begin(table, command, now)
                case Rule():
                    end.rule = command
                case Streams():
                    table.close_batches(NEVER)
                    end.table = command
                    running = {each.stream for e in table.ends for each in e.table.streams}
                    table.counts = {s: n for s, n in table.counts.items() if s in running}
                case Keep():
                    self._run_timers(table, now)
                    has_all = end.timers.keys() >= set(command.halves)
                    end.replies += [Kept(first, has_all) for first in command.halves[:1]]
                    end.timers |= dict.fromkeys(end.timers.keys() & command.halves, command.until)
                    end.unkept.difference_update(command.halves)
                case Release():
                    self._reset(table, command.halves)
                case Discard():
                    self._reset(table, [half for half in end.unkept if half <= command.before])
                case Operate():
                    self._run_timers(table, now)
                    end.replies.append(self._operate(table, command, now))
                case Sample() if command != end.sample:
                    end.sample, end.test_bits = command, {}

    def poll(self, now: int) -> int:
        with self._table(now) as table:
            end = table.ends[self._end]
            self._run_timers(table, now)
            if end.sample and now >= end.sample.until:
                bits = end.test_bits
                end.replies.append(Sampled(end.sample.number, [*bits], bytes(bits.values())))
                end.sample = None
            self._replies += end.replies
            end.replies = []
        return min([now + self._poll_ns, *end.timers.values()])

    def replies(self) -> list[FromDevice]:
        replies, self._replies = self._replies, []
        return replies

    def _begin(self, table: Table, begin: Begin, now: int) -> None:
        end = table.ends[self._end]
        table.close_batches(NEVER)
        table.counts = {}
        end.nonce, end.rule, end.table, end.unkept = begin.nonce, Rule(), Streams((), []), set()
        left = end.timers.keys() - begin.keep
        if resets := {half: min(end.timers[half], now + begin.within_ns) for half in left}:
            end.timers |= resets
            end.replies.append(Occupied(resets))

    def _run_timers(self, table: Table, now: int) -> None:
        end, sample = table.ends[self._end], table.sample
        for half, reset in [timer for timer in end.timers.items() if timer[1] <= now]:
            if sample and half in end.unkept and len(end.test_bits) < sample.expiring:
                end.test_bits[half] = self._measure(table, half, TEST_BASES[half % 3], reset)
            self._reset(table, [half])

    def _operate(self, table: Table, command: Operate, now: int) -> Done:
        done = table.ends[self._end].done
        key = f"{command.operation}/{command.actions[0].half if command.actions else 0}"
        if key not in done:
            for half, pauli in command.corrections.items():
                if pauli:
                    self._act(table, Rotate(half, _PAULIS[pauli], math.pi), now)
            results = [self._act(table, action, now) for action in command.actions]
            done[key] = Done(command.operation, results)
            if len(done) > REMEMBERED_OPERATIONS:
                del done[next(iter(done))]
        return done[key]

    def _act(self, table: Table, action: Action, now: int) -> int | None:
        assert not isinstance(action, Move), "a driver without a processor is sent no moves"
        if action.half not in table.ends[self._end].timers:
            return None
        if isinstance(action, Rotate):
            table.pairs[action.half].rotate(self._end, action.axis, action.angle)
            return 0
        bit = self._measure(table, action.half, action.basis, now)
        self._reset(table, [action.half])
        return bit

    def _measure(self, table: Table, half: int, basis: Basis, at: int) -> int:
        return table.pairs[half].measure(self._end, basis, (at - half) / MS / self._link.decay_ms)

    def _reset(self, table: Table, halves: list[int]) -> None:
        end, other = table.ends[self._end], table.ends[1 - self._end]
        for half in end.timers.keys() & halves:
            del end.timers[half]
            end.unkept.discard(half)
            if half not in other.timers:
                del table.pairs[half]
