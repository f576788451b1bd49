"""Standing orders under faults. Each end's blocks are compared with the other's and the truth."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import pairwise

import entlink

from ...checker import files, odds
from ...checker.fidelity import ROUNDING
from ...checker.truth import Truth
from ..record import now
from .stage import MS, SECOND, Stage

PAIRS, MINIMUM, PERIOD_MS, PERIODS, USE_MS = 4, 0.9, 100, 700, 10
TERMS = {"period_ms": PERIOD_MS, "periods": PERIODS, "use_within_ms": USE_MS, "hold_ms": 40}
PERIOD = PERIOD_MS * MS
MISSED_AFTER = PERIOD // 2
SLACK = 100 * MS  # for a busy machine
RECOVERY = 3 * SECOND
Spans = list[tuple[int, int]]


class End:
    """One application. It notes each block, and may leave and resume from its cursor."""

    def __init__(self, stage: Stage, node: str):
        self.node, self._credential = node, str(stage.layout.credential(node, "probe"))
        self.client = entlink.Client(self._credential).connect()
        self.blocks: list[tuple[int, entlink.StoredBlock]] = []
        self.absences: Spans = []
        self.leave_for_s = 0.0

    def read(self, order) -> None:
        while (block := next(order, None)) is not None:
            self.blocks.append((now(), block))
            if not block.lost:
                time.sleep(USE_MS / 1000)
                self.client.release(block)
            if self.leave_for_s:
                order = self._leave_and_resume(order)
        self.outcome, self.void = order.outcome(), list(order.void)

    def _leave_and_resume(self, order):
        cursor, left = order.cursor, now()
        self.client.close(detach=True)
        time.sleep(self.leave_for_s)
        self.leave_for_s = 0
        self.client = entlink.Client(self._credential).connect()
        order = self.client.resume(cursor)
        self.absences.append((left, now()))
        return order

    @property
    def served(self) -> dict[int, entlink.StoredBlock]:
        return {block.period: block for _, block in self.blocks if not block.lost}

    @property
    def labels(self) -> dict[str, tuple[int, int]]:
        """The position and label of every pair that it was told of."""
        return {
            pair_id: (block.position + index, block.bells[index])
            for _, block in self.blocks
            for index, pair_id in enumerate(block.ids)
        }


def _faults(stage: Stage, ends: list[End]) -> list[Callable[[float], None]]:
    station = stage.layout.links[f"{stage.a}:{stage.b}"]["station"]

    def kill(names: tuple[str, ...], seconds: float) -> None:
        for name in names:
            stage.parts[name].kill()
        time.sleep(seconds)
        stage.start(*names)

    def pause(name: str, seconds: float) -> None:
        stage.parts[name].pause()
        time.sleep(seconds)
        stage.parts[name].resume()

    def replace_disk(node: str, empty: bool, seconds: float) -> None:
        old = None if empty else stage.copy_disk(node)
        time.sleep(seconds)
        stage.replace_disks({node: old})

    def leave(end: End, seconds: float) -> None:
        end.leave_for_s = seconds
        time.sleep(seconds + 1)

    nodes = stage.a, stage.b
    groups = [(stage.a,), (stage.b,), (station,), nodes, (stage.a, station), (*nodes, station)]
    return [
        *(partial(kill, names) for names in groups),
        *(partial(pause, name) for name in (*nodes, station)),
        *(partial(replace_disk, node, empty) for node in nodes for empty in (True, False)),
        *(partial(leave, end) for end in ends),
    ]


@contextmanager
def _timed(spans: Spans) -> Iterator[None]:
    start = now()
    yield
    spans.append((start, now()))


def under_faults(stage: Stage, from_lead: bool, gap_s: float) -> None:
    nodes = (stage.a, stage.b) if from_lead else (stage.b, stage.a)
    requester, receiver = ends = [End(stage, node) for node in nodes]
    receiver.client.accept("*/probe")
    submitted, spans = now(), []
    order = requester.client.create_standing(
        receiver.node, "probe", pairs=PAIRS, min_fidelity=MINIMUM, **TERMS
    )
    orders, faults = [order, receiver.client.receive_keep(timeout_s=5)], []
    with ThreadPoolExecutor(2) as pool:
        readers = [pool.submit(end.read, own) for end, own in zip(ends, orders, strict=True)]
        time.sleep(3)
        while now() < submitted + PERIODS * PERIOD - 8 * SECOND:
            if not faults:
                stage.rng.shuffle(faults := _faults(stage, ends))
            fault = faults.pop()
            with _timed(spans):
                fault(stage.rng.uniform(0.1, 1.5))
            what = [fault.func.__name__, *(getattr(a, "node", a) for a in fault.args)]
            stage.record.write("standing_fault", what=what, start=spans[-1][0])
            time.sleep(gap_s)
        for reader in readers:
            reader.result()
    for end in ends:
        end.client.close()
        for at, block in end.blocks:
            told = {"period": block.period, "position": block.position, "lost": block.lost}
            stage.record.write("standing_block", node=end.node, at=at, ids=list(block.ids), **told)
    time.sleep(2)  # until the truth is written
    truth = Truth(files.read([stage.layout.folder]).truth)
    for end, other in ends, ends[::-1]:
        _judge_periods(stage, end, _latest_start(ends))
        _judge_pairs(stage, end, other)
        _judge_fidelity(stage, end, truth)
    _judge_service(stage, ends, order.chance, spans)
    in_time = requester.outcome.at_ns <= submitted + order.terms.deadline_ms * MS
    holds = in_time and all(end.outcome.fulfilled for end in ends)
    stage.record.observe("9.6 a standing order runs to its end", holds, [e.outcome for e in ends])


def _latest_start(ends: list[End]) -> int:
    """No set comes before its period begins."""
    return min(block.at_ns - n * PERIOD for end in ends for n, block in end.served.items())


def _is_whole(block: entlink.StoredBlock) -> bool:
    """A set, a missed period with no pairs, or lost sets that have no period."""
    if block.period is None:
        return block.lost and len(block) > 0 and len(block) % PAIRS == 0
    return len(block) == (0 if block.lost else PAIRS)


def _judge_periods(stage: Stage, end: End, start: int) -> None:
    periods = [block.period for _, block in end.blocks if block.period is not None]
    holds = periods == list(range(PERIODS)) and all(_is_whole(block) for _, block in end.blocks)
    jumps = [pair for pair in pairwise([-1, *periods, PERIODS]) if pair[1] != pair[0] + 1]
    stage.record.observe("9.1 each period once, in order", holds, (end.node, jumps))
    late = [
        (block.period, lateness // MS)
        for at, block in end.blocks
        if block.period is not None
        and (lateness := at - start - (block.period + 1) * PERIOD - MISSED_AFTER) > SLACK
        and not any(left <= at <= back + SECOND for left, back in end.absences)
    ]
    stage.record.observe("9.4 periods are reported on time", not late, (end.node, late[:20]))


def _judge_pairs(stage: Stage, end: End, other: End) -> None:
    """A set is the other end's for the same period, or else it is lost there and void here."""
    theirs, labels, own, wrong = other.served, other.labels, end.labels, []
    void = {run.position + index for run in end.void for index in range(run.count)}
    for period, block in end.served.items():
        agrees = all(labels.get(pair_id) == own[pair_id] for pair_id in block.ids)
        is_shared = period in theirs and list(theirs[period].ids) == list(block.ids)
        is_void = {position in void for position in range(block.position, block.end)}
        if not agrees or is_void != {not is_shared} or (period in theirs and not is_shared):
            wrong.append((period, agrees, is_shared, is_void))
    ids = [pair_id for _, block in end.blocks for pair_id in block.ids]
    holds = not wrong and all(earlier < later for earlier, later in pairwise(ids))
    summary = end.node, f"{len(end.served)} sets, {len(void)} void pairs", wrong[:10]
    stage.record.observe("9.2 the same sets at both ends", holds, summary)


def _judge_fidelity(stage: Stage, end: End, truth: Truth) -> None:
    """A killed station's truth is cut short, so some pairs cannot be judged."""
    calibration, wrong, judged = stage.layout.peers(stage.b)[stage.a], [], 0
    for block in end.served.values():
        for pair_id, bell, bound in zip(block.ids, block.bells, block.fidelities, strict=True):
            if true := truth.pairs.get(pair_id):
                judged += 1
                age = block.at_ns - true.born
                endings = filter(None, (truth.ending(pair_id, n) for n in (stage.a, stage.b)))
                if (
                    bell != true.bell
                    or any(t <= block.at_ns and not by_app for t, by_app in endings)
                    or true.fidelity_at(age, calibration) + ROUNDING < bound
                    or true.fidelity_at(age + USE_MS * MS, calibration) + ROUNDING < MINIMUM
                ):
                    wrong.append(pair_id)
    summary = end.node, f"{judged} of {PAIRS * len(end.served)} pairs judged", wrong[:10]
    stage.record.observe("9.3 sets are true and good", judged and not wrong, summary)


def _judge_service(stage: Stage, ends: list[End], chance: float, faults: Spans) -> None:
    start, both = _latest_start(ends), ends[0].served.keys() & ends[1].served.keys()
    calm = {
        period
        for period in range(PERIODS)
        if not any(a - 2 * PERIOD <= start + period * PERIOD <= b + RECOVERY for a, b in faults)
    }
    holds = odds.at_least(len(calm - both), [1 - chance] * len(calm)) >= odds.SIGNIFICANCE
    summary = f"{len(calm & both)} of {len(calm)} calm periods, promised {chance:.3f}"
    summary += f"; {len(both)} of {PERIODS} in all, with {len(faults)} faults"
    stage.record.observe("9.5 faults cost only their own periods", calm and holds, summary)


DRILLS = {
    f"standing-{role}-{pace}": partial(under_faults, from_lead=role == "lead", gap_s=gap_s)
    for role in ("lead", "follower")
    for pace, gap_s in (("often", 0.7), ("seldom", 6))
}
