"""What the service relies on. Each check is listed with the claim that it tests.

Luck fails sound hardware in about one check of a million.
"""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import combinations, cycle, islice
from typing import Literal, NamedTuple

from entlink.hardware import device
from entlink.hardware.device import REMEMBERED_OPERATIONS, Measure, Rotate, Rule, Stream, Streams
from entlink.lab.conformance.probe import BOTH, LONG_NS, PATIENCE_NS, DriverProbe, Nonconforming
from entlink.model.physics import Basis, Measurements, X, Y, Z, werner_fidelity
from entlink.model.time import MAX_DRIFT, MS, NEVER, SECOND
from entlink.station.fidelity_meter import YARDSTICK_LOSS
from entlink.station.rate_meter import TICK_NS
from entlink.station.sampler import PAIRS_A_PERIOD
from entlink.system.clock import now_ns
from entlink.wire import station_messages as station

CHECKS: dict[str, Callable[[DriverProbe], None]] = {}

_PAIRS = 72
_STREAMED = 240
_LUCK = 1e-6
_SLACK_NS = 20 * MS
"""How late a timer may be found."""
_TIMER_NS = 400 * MS
_DOUBT = 0.01
"""A station that is told of this loss of fidelity takes samples at once."""
TURNS: tuple[tuple[Literal["x", "y", "z"], Basis, Basis], ...] = (
    ("x", Y, Z),
    ("y", Z, X),
    ("z", X, Y),
)
"""A quarter turn about the axis takes the first basis to the second."""


class _Reading(NamedTuple):
    is_wrong: bool
    fidelity: float


def _check(claim: str) -> Callable[[Callable[[DriverProbe], None]], None]:
    return lambda check: CHECKS.__setitem__(claim, check)


def _expect(condition: object, problem: str) -> None:
    if not condition:
        raise Nonconforming(problem)


def _differ(bell: int, basis: Basis) -> int:
    """Whether a perfect pair's two outcomes differ."""
    return {X: bell & 1, Y: bell >> 1 ^ bell & 1 ^ 1, Z: bell >> 1}[basis]


def _judge(readings: Iterable[_Reading], what: str) -> None:
    wrong, fidelities = zip(*readings, strict=True)
    count, errors = len(wrong), sum(wrong)
    rate = max(2 * (1 - sum(fidelities) / count) / 3, 1e-3)
    luck = sum(
        math.comb(count, n) * rate**n * (1 - rate) ** (count - n) for n in range(errors, count + 1)
    )
    _expect(
        luck > _LUCK,
        f"{errors} of {count} {what} had the wrong parity, not about {rate * count:.1f}",
    )


def _read(
    probe: DriverProbe, half: int, bases: Iterable[Basis], differ: int, pauli: int = 0
) -> _Reading:
    """The lead's measurement comes with the correction `pauli`."""
    bits = []
    for end, basis in enumerate(bases):
        corrections = {half: pauli} if pauli and not end else None
        (bit,) = probe.operate(end, [Measure(half, basis)], corrections)
        _expect(bit in (0, 1), f"measuring a heralded half gave {bit}")
        bits.append(bit)
    age_ns = probe.clock()[1] - half
    fidelity = werner_fidelity(probe.link.fidelity, probe.link.decay_ms, age_ns)
    return _Reading((bits[0] != bits[1]) != differ, fidelity)


def _expect_halves(probe: DriverProbe, half: int, wanted: tuple[bool, bool], when: str) -> None:
    for index, end in enumerate(probe.ends):
        found = "gone" if wanted[index] else "still there"
        _expect(
            probe.holds(index, half) == wanted[index], f"{when}, the half at {end.node} is {found}"
        )


def _expect_until(probe: DriverProbe, halves: list[int], reset: int, what: str) -> None:
    """Look shortly before the halves' time. A look that turns out too late shows nothing."""
    probe.sleep(reset - _TIMER_NS // 4 - probe.clock()[1])
    for end in BOTH:
        is_whole = None not in probe.operate(end, [Rotate(half, "z", 0) for half in halves])
        _expect(is_whole or probe.clock()[1] >= reset, f"a half was reset before {what}")


def _sleep_past(probe: DriverProbe, reading: int) -> None:
    probe.sleep(reading + _SLACK_NS - probe.clock()[0])


def _expect_no_herald(probe: DriverProbe, when: str, pair_ns: int) -> None:
    within_ns = min(10 * pair_ns + 5 * _SLACK_NS, 2 * PATIENCE_NS)
    _expect(
        not probe.wait(lambda: probe.unread(0, station.Herald), within_ns),
        f"a pair was heralded {when}",
    )


@_check("the station and both devices share one steady clock")
def _clock(probe: DriverProbe) -> None:
    channels = [probe.ends[0].station, *(end.device for end in probe.ends)]
    names = [channel.clock_name for channel in channels]
    _expect(len(set(names)) == 1, f"the station and the devices name their clocks {names}")
    readings = []
    for pause_ns in (0, SECOND):
        probe.sleep(pause_ns)
        for channel in channels * 5:
            channel.probe()
            probe.sleep(5 * MS)
        at = now_ns()
        for a, b in combinations([probe.clock(channel, at) for channel in channels], 2):
            gap_ns = max(a[0] - b[1], b[0] - a[1])
            _expect(gap_ns <= 0, f"two of the clocks are at least {gap_ns / MS:.3f} ms apart")
        readings.append((at, *probe.clock(at=at)))
    (began, least, most), (ended, then_least, then_most) = readings
    slowest, fastest = (then_least - most) / (ended - began), (then_most - least) / (ended - began)
    is_steady = slowest <= 1 + MAX_DRIFT and fastest >= 1 - MAX_DRIFT
    _expect(
        is_steady, f"the clock runs at {(slowest + fastest) / 2:.5g} times this machine's speed"
    )


@_check("a stored pair is in its heralded Bell state, and is named by its attempt time")
def _stored_pairs(probe: DriverProbe) -> None:
    readings: dict[Basis, list[_Reading]] = {X: [], Y: [], Z: []}
    for basis in islice(cycle(readings), _PAIRS):
        began = probe.clock()[0]
        half, bell = probe.stored()
        _expect(
            began <= half <= probe.clock()[1],
            f"the half {half} was made after {began}, and by {probe.clock()[1]}",
        )
        _expect(bell < 4, f"{bell} is no Bell label")
        readings[basis].append(_read(probe, half, (basis, basis), _differ(bell, basis)))
    for name, each in zip("XYZ", readings.values(), strict=True):
        _judge(each, f"pairs measured in {name}")


@_check("a set's labels are in the order of its halves")
def _sets(probe: DriverProbe) -> None:
    readings: list[_Reading] = []
    bases = cycle((X, Y, Z))
    while len(readings) < _PAIRS:
        for (half, bell), basis in zip(probe.stored_set(), bases, strict=False):
            readings.append(_read(probe, half, (basis, basis), _differ(bell, basis)))
    _judge(readings, "pairs of sets")


@_check("rotations are right-handed")
def _rotations(probe: DriverProbe) -> None:
    for end in BOTH:
        for axis, before, after in TURNS:
            readings = []
            for _ in range(_PAIRS // 4):
                half, bell = probe.stored()
                results = probe.operate(end, [Rotate(half, axis, math.pi / 2)])
                _expect(results == [0], f"a rotation gave {results}, not [0]")
                bases = [after if each == end else before for each in BOTH]
                readings.append(_read(probe, half, bases, _differ(bell, before)))
            _judge(readings, f"pairs turned about {axis} at {probe.ends[end].node}")


@_check("rotations and bases may have any angle")
def _angles(probe: DriverProbe) -> None:
    """The basis is as far as can be from every axis."""
    tilt, turn, readings = math.acos(3**-0.5), math.pi / 4, []
    tilted = Basis(tilt, turn + math.pi)
    for end in islice(cycle(BOTH), 4 * _PAIRS):
        half, bell = probe.stored()
        probe.operate(end, [Rotate(half, "y", -tilt), Rotate(half, "z", turn)])
        bases = [tilted if each == end else Z for each in BOTH]
        readings.append(_read(probe, half, bases, _differ(bell, Z)))
    _judge(readings, "pairs that were turned back to a tilted basis")


@_check("a repeated operation is answered, but not done again")
def _repeats(probe: DriverProbe) -> None:
    for end in BOTH:
        readings = []
        for _ in range(_PAIRS // 4):
            half, bell = probe.stored()
            probe.operate(end, [Rotate(half, "x", math.pi)], twice=True)
            readings.append(_read(probe, half, (Z, Z), 1 - _differ(bell, Z)))
        _judge(readings, f"pairs with a repeated flip at {probe.ends[end].node}")
        half, _ = probe.stored()
        probe.operate(end, [Measure(half, Z)], twice=True, between=REMEMBERED_OPERATIONS - 1)
        _expect(not probe.holds(end, half), "a half is still there after it was measured")


@_check("a device keeps its halves and its results through a restart")
def _restarts(probe: DriverProbe) -> None:
    for end in BOTH:
        first, *others = (half for half, _ in probe.stored_set())
        probe.keep([first, *others], first + LONG_NS)
        probe.operate(end, [Measure(first, Z)], twice=True, restart=True)
        _expect(all(probe.holds(end, half) for half in others), "a restart has reset a half")


@_check("a correction changes the Bell label as it says, once, before the actions")
def _corrections(probe: DriverProbe) -> None:
    at_once, repeated = [], []
    for count, basis in enumerate(islice(cycle((X, Y, Z)), _PAIRS)):
        (half, bell), pauli = probe.stored(), count % 4
        at_once.append(_read(probe, half, (basis, basis), _differ(bell ^ pauli, basis), pauli))
        half, bell = probe.stored()
        probe.operate(0, [Rotate(half, "z", 0)], {half: pauli}, twice=True)
        repeated.append(_read(probe, half, (basis, basis), _differ(bell ^ pauli, basis)))
    _judge(at_once, "corrected pairs")
    _judge(repeated, "pairs with a repeated correction")


@_check("Keep is answered, and it and Release act on a whole set")
def _keeps(probe: DriverProbe) -> None:
    halves = [half for half, _ in probe.stored_set()]
    until = probe.clock()[1] + _TIMER_NS
    has_all = probe.keep(halves, until)
    _expect(all(has_all), "Kept says that a half is gone, which is not")
    _expect_until(probe, halves, until, "the time in its Keep")
    _sleep_past(probe, until)
    for half in halves:
        _expect_halves(probe, half, (False, False), "after the time in its set's Keep")
    halves = [half for half, _ in probe.stored_set()]
    probe.command(device.Release(halves[1:] or halves, by_application=True))
    for half in halves[1:]:
        _expect_halves(probe, half, (False, False), "after its set's Release")
    has_all = probe.keep(halves, halves[0] + LONG_NS)
    _expect(not any(has_all), "Kept does not say that a half is gone")


@_check("a half is reset at its cut-off, or when Keep says")
def _timers(probe: DriverProbe) -> None:
    for kept in BOTH:
        half, _ = probe.stored(_TIMER_NS)
        probe.command(device.Keep([half], half + LONG_NS), [kept])
        _expect_until(probe, [half], half + _TIMER_NS, "its cut-off")
        _sleep_past(probe, half + _TIMER_NS)
        _expect_halves(
            probe,
            half,
            (kept == 0, kept == 1),
            f"after the cut-off, with a Keep at {probe.ends[kept].node}",
        )
        probe.command(device.Keep([half], until := probe.clock()[1] + _SLACK_NS))
        _sleep_past(probe, until)
        _expect_halves(probe, half, (False, False), "after the time in its Keep")


@_check("halves last for as long as their herald says, whether or not the devices run set timers")
def _set_timers(probe: DriverProbe) -> None:
    """Devices that run set timers must not keep a lone half for a set's time, or the reverse."""
    for pairs, timed_ns in ((1, 3 * _TIMER_NS // 2), (probe.link.qubits + 1, _TIMER_NS // 2)):
        probe.begin()
        timer = device.SetTimer(pairs, _TIMER_NS // 2, _TIMER_NS // 2, 3 * _TIMER_NS // 2)
        probe.ask_for(1, _TIMER_NS, set_timer=timer)
        herald, _ = (probe.take(end, station.Herald, 1) for end in BOTH)
        probe.command(Rule())
        half, reset = herald.halves[0], herald.lasts_until
        _expect(reset - half in (_TIMER_NS, timed_ns), f"{timer} gave a half {reset - half} ns")
        _expect_until(probe, [half], reset, "the time in its herald")
        _sleep_past(probe, reset)
        _expect_halves(probe, half, (False, False), "after the time in its herald")


@_check("Release, Discard and Begin reset the halves that they name, and no others")
def _resets(probe: DriverProbe) -> None:
    for end in BOTH:
        only_other = end != 0, end != 1
        half, _ = probe.stored()
        probe.command(device.Discard(half - 1))
        probe.command(device.Release([half - 1, half + 1], by_application=True))
        _expect_halves(probe, half, (True, True), "after commands for other halves")
        probe.command(device.Release([half], by_application=True), [end])
        _expect_halves(probe, half, only_other, "after one end's Release")

        half, _ = probe.stored()
        probe.command(device.Keep([half], half + LONG_NS), [1 - end])
        probe.command(device.Discard(half))
        _expect_halves(probe, half, only_other, "after one end's Keep, and a Discard")

        half, _ = probe.stored()
        probe.command(device.Keep([half], half + LONG_NS))
        for each in BOTH:
            probe.command(device.Begin(0, 0, [] if each == end else [half], _SLACK_NS), [each])
        reset = probe.take(end, device.Occupied).until.get(half, NEVER)
        _expect(reset <= probe.clock()[1] + _SLACK_NS, "Occupied does not give a half's new timer")
        _sleep_past(probe, reset)
        _expect_halves(probe, half, only_other, "after a Begin that keeps it at one end")


@_check("ends with different rules or epochs make no pairs")
def _disagreement(probe: DriverProbe) -> None:
    probe.begin()
    probe.command(Rule(LONG_NS // 2), [1])
    probe.ask_for(1, ends=[0])
    _expect_no_herald(probe, "under different rules", probe.pair_ns)
    probe.command(device.Begin(0, 0, [], 0), [1])
    probe.command(Rule(LONG_NS), [1])
    _expect_no_herald(probe, "in different epochs", probe.pair_ns)


@_check("the memory holds as many pairs as the link has qubits")
def _memory(probe: DriverProbe) -> None:
    qubits, emitters = probe.link.qubits, probe.link.emitters
    probe.begin()
    probe.ask_for(qubits + 1, NEVER // 4)
    pairs = probe.heralded(qubits, slowness=10 * emitters)
    _expect(len(pairs) <= qubits, "a pair was heralded into a full memory")  # with the last one
    _expect(len({half for half, _ in pairs}) == qubits, f"{qubits} qubits got the pairs {pairs}")
    _expect_no_herald(probe, "into a full memory", probe.pair_ns * emitters)
    probe.command(device.Release([pairs[0].half], by_application=True))
    probe.heralded(1, slowness=10 * emitters)


def _measure(
    probe: DriverProbe, rule: Rule, streams: tuple[Stream, ...]
) -> list[station.BatchMeasured]:
    """Until each stream has its count. Every batch is checked against both ends' outcomes."""
    orders = (X, Y, Z), (Z, X, Y), (X, Z, Y), (Z, Y, X)
    bases = [{each.stream: orders[(each.stream + end) % 4] for each in streams} for end in BOTH]
    probe.begin()
    for end in BOTH:
        probe.command(Streams(streams, list(bases[end].values())), [end])
    probe.command(rule)
    left = {stream.stream: stream.until for stream in streams}
    batches = []
    while any(left.values()):
        batches.append(batch := probe.take(0, station.BatchMeasured, sum(left.values())))
        _expect(
            batch.nonce == probe.nonce,
            f"a batch of the epoch {probe.nonce} has the nonce {batch.nonce}",
        )
        left[batch.stream] = left.get(batch.stream, 0) - len(batch.bells)
        _expect(left[batch.stream] >= 0, f"stream {batch.stream} got more pairs than its `until`")
    lead, follower = (
        {each.first_at: each for each in [probe.take(end, device.Outcomes) for _ in batches]}
        for end in BOTH
    )
    readings, fidelity = [], probe.link.fresh(max(stream.setting for stream in streams))
    for batch in batches:
        a, b = lead.get(batch.first_at), follower.get(batch.first_at)
        if a is None or b is None:
            raise Nonconforming("a batch has no Outcomes with the same `first_at`")
        columns = batch.bells, a.bases, a.bits, b.bases, b.bits
        _expect(len({*map(len, columns)}) == 1, "a batch and its Outcomes differ in length")
        _expect(max(a.bases + b.bases) < 3, "Outcomes name a basis that the stream does not have")
        for bell, i, bit, j, far_bit in zip(*columns, strict=True):
            if (basis := bases[0][batch.stream][i]) == bases[1][batch.stream][j]:
                readings.append(_Reading(bit ^ far_bit != _differ(bell, basis), fidelity))
    _expect(len(readings) > _STREAMED // 8, "the ends do not draw their bases as the weights say")
    _judge(readings, "measured pairs")
    return batches


@_check("measured streams get their counts in turn, with outcomes that fit their labels")
def _streams(probe: DriverProbe) -> None:
    streams = tuple(Stream(n, _STREAMED // 3, n, 10 * probe.pair_ns) for n in range(3))
    batches = _measure(probe, Rule(first=1, shared=NEVER), streams)
    served = [batch.stream for batch in sorted(batches, key=lambda batch: batch.first_at)]
    _expect(not any(served[: served.count(0)]), "the stream that goes first did not")


@_check("a stream's bases are drawn by their weights")
def _weights(probe: DriverProbe) -> None:
    stream, bases = Stream(1, _STREAMED // 2, 1, NEVER // 4), (Basis(weight=9), X)
    probe.begin()
    probe.command(Streams((stream,), [bases]))
    probe.command(Rule(first=1))
    for end in BOTH:
        drawn = probe.take(end, device.Outcomes, stream.until).bases
        _expect(
            drawn.count(1) < 0.3 * len(drawn),
            f"a basis with a tenth of the weight was drawn {drawn.count(1)} of {len(drawn)} times",
        )


@_check("pairs come at the calibration's rate")
def _rate(probe: DriverProbe) -> None:
    for _ in range(2):  # A pause of this machine spoils one try, and a wrong rate all three.
        with suppress(Nonconforming):
            return _time_pairs(probe)
    return _time_pairs(probe)


def _time_pairs(probe: DriverProbe) -> None:
    setting = 1.0 if probe.link.best_fidelity is None else 0.5
    stream = Stream(1, _STREAMED, 1, 3 * probe.pair_ns, setting)
    *earlier, last = _measure(probe, Rule(first=1), (stream,))
    _expect(earlier, "a batch did not close at its age")
    pair_ns = (last.first_at - earlier[0].first_at) / (_STREAMED - len(last.bells))
    found, wanted = SECOND / max(pair_ns, 1), SECOND / probe.pair_ns * setting
    _expect(0.7 < found / wanted < 1.5, f"{found:.3g} pairs came a second, and not {wanted:.3g}")
    probe.sleep(3 * TICK_NS)
    rate = probe.ends[0].health.rate
    _expect(rate > 0.6, f"`attempts` makes the link seem to run at {rate:.0%} of its rate")


def _call_for_tests(probe: DriverProbe) -> None:
    probe.begin()
    probe.command(Rule(device.MIN_CUTOFF_NS))
    doubt = Measurements(fidelity=probe.link.fidelity - _DOUBT, fidelity_loss=_DOUBT)
    probe.ends[0].station.send(station.Remind(station.LinkHealth(measurements=doubt)))


@_check("test pairs reach the station, and show the calibration's fidelity")
def _test_pairs(probe: DriverProbe) -> None:
    def latest() -> Measurements | None:
        lights = [health for health in probe.unread(0, station.LinkHealth) if health.is_reminded]
        return lights[-1].measurements if lights else None

    _call_for_tests(probe)
    probe.wait(latest, PATIENCE_NS)
    before, within_ns = latest(), probe.time_for(PAIRS_A_PERIOD // 2)
    assert before is not None
    is_news = probe.wait(lambda: (latest() or before).test_pairs != before.test_pairs, within_ns)
    if not is_news:
        for end in BOTH:
            samples = probe.unread(end, device.Sampled)
            _expect(
                any(each.halves for each in samples),
                f"{probe.ends[end].node} got no test pairs in a Sampled",
            )
    _expect(is_news, "`sampled` gave none of the devices' test pairs in time")
    found = (latest() or before).fidelity or probe.link.fidelity
    _expect(found > probe.link.fidelity - YARDSTICK_LOSS, f"test pairs show a fidelity of {found}")


@_check("the station counts its attempts, and so shows the link's rate")
def _attempts(probe: DriverProbe) -> None:
    def shown() -> float | None:
        return probe.ends[0].health.measurements.pairs_per_s

    _call_for_tests(probe)
    _expect(probe.wait(shown, probe.time_for(PAIRS_A_PERIOD // 2)), "`attempts` gives no rate")
    rate = (shown() or 0) * probe.pair_ns / SECOND
    _expect(0.5 < rate < 2, f"`attempts` makes the link seem to run at {rate:.0%} of its rate")


@_check("a sample takes halves as they expire")
def _expiring(probe: DriverProbe) -> None:
    def has_some(end: int) -> bool:
        asked = {sample.number for sample in probe.unread(end, device.Sample)}
        return any(s.halves and s.number in asked for s in probe.unread(end, device.Sampled))

    for end in probe.ends:
        end.may_share = False
    _call_for_tests(probe)
    _expect(
        probe.wait(lambda: all(map(has_some, BOTH)), probe.time_for(PAIRS_A_PERIOD // 2)),
        "a Sample with no share gave no test pairs, though halves expired",
    )
