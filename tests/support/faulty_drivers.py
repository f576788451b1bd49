"""The example driver, with one mistake each."""

import math
from types import SimpleNamespace

from msgspec.structs import replace
from tabletop.device import Device
from tabletop.station import Station

from entlink.hardware.device import (
    Begin,
    Done,
    Keep,
    Kept,
    Measure,
    Move,
    Operate,
    Release,
    Rotate,
    Rule,
    Sample,
    Sampled,
    Streams,
)
from entlink.hardware.processor import Control, Execute, Read, Turn
from entlink.model.physics import X, Z
from entlink.model.time import MS, SECOND
from entlink.simulator.processor.driver import SimulatedProcessor
from entlink.simulator.processor.register import Register


def station(**members):
    return SimpleNamespace(open_station=type("Faulty", (Station,), members), open_device=Device)


def device(**members):
    return SimpleNamespace(open_station=Station, open_device=type("Faulty", (Device,), members))


def misreading(kind, misread):
    def obey(self, command, now):
        Device.obey(self, misread(command) if isinstance(command, kind) else command, now)

    return device(obey=obey)


def _turned_back(command):
    turn = [replace(a, angle=-a.angle) if isinstance(a, Rotate) else a for a in command.actions]
    return replace(command, actions=turn)


def _forgetful_obey(self, command, now):
    with self._table(now) as table:
        table.ends[self._end].done.clear()
    Device.obey(self, command, now)


def _forgetful_start(self, site):
    Device.__init__(self, site)
    with self._table(self.now()) as table:
        table.ends[self._end].done.clear()


def _correcting(*, before):
    """It corrects apart from the operation, and so also for a repeat."""

    def operate(self, table, command, now):
        def correct():
            for half, pauli in command.corrections.items():
                if pauli:
                    self._act(table, Rotate(half, " zxy"[pauli], math.pi), now)

        if before:
            correct()
        done = Device._operate(self, table, replace(command, corrections={}), now)
        if not before:
            correct()
        return done

    return device(_operate=operate)


def _answering(alter):
    def replies(self):
        answers = [alter(r) if isinstance(r, Kept) else r for r in Device.replies(self)]
        return [answer for answer in answers if answer]

    return device(replies=replies)


def _unweighted(command):
    return replace(command, bases=[[replace(b, weight=1) for b in each] for each in command.bases])


def _acting(misread):
    return misreading(Operate, lambda each: replace(each, actions=[*map(misread, each.actions)]))


def _unsigned(action):
    return replace(action, angle=abs(action.angle)) if isinstance(action, Rotate) else action


def _untilted(action):
    if isinstance(action, Rotate):
        return action
    theta = round(action.basis.theta / math.pi * 2) * math.pi / 2
    return replace(action, basis=replace(action.basis, theta=theta))


def _briefly_remembering(self, table, command, now):
    answer, done = Device._operate(self, table, command, now), table.ends[self._end].done
    for key in list(done)[:-16]:
        del done[key]
    return answer


def _flipped_tests(self):
    return [
        replace(reply, bits=bytes(bit ^ self._end for bit in reply.bits))
        if isinstance(reply, Sampled)
        else reply
        for reply in Device.replies(self)
    ]


def _with_link(**changes):
    def init(base):
        return lambda self, site: base.__init__(
            self, site._replace(calibration=replace(site.calibration, **changes))
        )

    return SimpleNamespace(
        open_station=station(__init__=init(Station)).open_station,
        open_device=device(__init__=init(Device)).open_device,
    )


def _mislabelled_batch(self, number, now):
    batch = Station.next_batch(self, number, now)
    return batch and batch._replace(bells=bytes(len(batch.bells)))


clock_ahead = device(now=lambda self: Device.now(self) + SECOND * self._end)
clock_going_back = station(now=lambda self: 10**18 - Station.now(self))
wrong_phase = station(claim=lambda *a: bytes(bell ^ 1 for bell in Station.claim(*a)))
left_handed = misreading(Operate, _turned_back)
forgetful = device(obey=_forgetful_obey)
uncorrected = misreading(Operate, lambda command: replace(command, corrections={}))
unkept = misreading(Keep, lambda command: replace(command, halves=[]))
unreleased = misreading(Release, lambda command: replace(command, halves=[]))
one_rule = misreading(Rule, lambda command: replace(command, cutoff_ns=1000 * MS))
no_occupied = misreading(Begin, lambda command: replace(command, within_ns=command.within_ns * 999))
roomy = _with_link(qubits=21)
dim = _with_link(success_prob=4e-4)
mislabelled_batches = station(next_batch=_mislabelled_batch)
flipped_tests = device(replies=_flipped_tests)
reversed_labels = station(claim=lambda *a: Station.claim(*a)[::-1])
forgetful_when_restarted = device(__init__=_forgetful_start)
corrected_afterwards = _correcting(before=False)
corrected_twice = _correcting(before=True)
first_kept = misreading(Keep, lambda command: replace(command, halves=command.halves[:1]))
first_released = misreading(Release, lambda command: replace(command, halves=command.halves[:1]))
no_kept = _answering(lambda _: None)
always_kept = _answering(lambda kept: replace(kept, has_all=True))
unweighted = misreading(Streams, _unweighted)
first_bases = misreading(
    Streams, lambda each: replace(each, bases=each.bases[:1] * len(each.bases))
)
unsigned = _acting(_unsigned)
untilted = _acting(_untilted)
timing_alone = misreading(
    Rule, lambda r: replace(r, cutoff_ns=r.set_timer.lone_cutoff_ns) if r.set_timer else r
)
briefly_remembering = device(_operate=_briefly_remembering)
undercounting = station(attempts=lambda self, _: (self._attempts[0], self._attempts[1] // 3))
uncounted = station(attempts=lambda *_: (0.0, 0))
underexpecting = station(attempts=lambda self, _: (self._attempts[0] / 4, self._attempts[1]))
no_expiring = misreading(Sample, lambda command: replace(command, expiring=0))
crashing = station(claim=lambda *_: 1 / 0)
incomplete = SimpleNamespace(open_station=Device.__base__, open_device=Device)
unplugged = device(__init__=lambda *_: {}["port"])


class _RegisterOfBits(Register):
    """Its parcel is a bit, which is all that a half brings along."""

    def take(self, place, sealed, pair_id, app, now):
        self.states.add(place, sealed[0])
        return True


def _operate_with_moves(self, table, command, now):
    moves = [index for index, action in enumerate(command.actions) if isinstance(action, Move)]
    actions = [Measure(a.half, Z) if isinstance(a, Move) else a for a in command.actions]
    results = Device._operate(self, table, replace(command, actions=actions), now).results
    return Done(command.operation, results, {index: bytes([results[index]]) for index in moves})


def processor(kind=(), misread=None):
    """It is a processor of its own at each node, which misreads steps of one kind."""

    class Processor(SimulatedProcessor):
        def obey(self, command, now):
            if isinstance(command, Execute):
                steps = [misread(s) if isinstance(s, kind) else s for s in command.steps]
                command = replace(command, steps=steps)
            super().obey(command, now)

    driver = device(_operate=_operate_with_moves)
    driver.open_processor = lambda site: Processor(
        _RegisterOfBits.seeded(site.node.encode()), site.node
    )
    return driver


measured_as_moved = processor()
left_handed_processor = processor(Turn, lambda s: replace(s, angle=-s.angle) if s.axis == X else s)
controls_swapped = processor(Control, lambda step: replace(step, slots=step.slots[::-1]))
kept_in_z = processor(Read, lambda step: replace(step, basis=Z) if step.keep else step)
gone_ignored = processor(Control, lambda step: Turn(step.slots[:1], Z, 0))
