"""Shorthand for programs: sums over every branch of chance, and a client of a virtual node."""

from random import Random
from unittest.mock import Mock

from entlink.hardware.device import Measure, Move
from entlink.hardware.processor import Execute, Read, Reset, Show, Take
from entlink.model.physics import Calibration
from entlink.model.processor import ProcessorSettings
from entlink.model.time import NEVER
from entlink.simulator.memory import Half, Memory, Pair
from entlink.simulator.parcels import Parcel, seal
from entlink.simulator.processor.driver import SimulatedProcessor
from entlink.simulator.processor.register import Register
from tests.support.raw_client import RawClient

PERFECT = ProcessorSettings(decay_ms=None, show_states=True)
SECRET = bytes(32)


class World:
    """A link's memory and its two ends' processors.

    Its draws follow `path`, and then take the first choice that is possible.
    """

    def __init__(self, path, decay_ms=1e12, settings=PERFECT):
        self.path, self.chance, self.others, self.now = path, 1.0, [], 1
        self._depth, self._last, self._settings = 0, 0, settings
        link = Calibration(20, 20, 10, 1e5, 1e-4, fidelity=0.9, decay_ms=decay_ms)
        self.memory = Memory(link, {}, ({}, {}), self, Mock())
        self.restart_register()

    def restart_register(self):
        self.register = Register(self.draw)
        self.register.parcel_secrets = {"a:b": (SECRET,)}
        self.runs = self.number(), self.number()
        self.processors = [SimulatedProcessor(self.register, node) for node in "ab"]
        for processor, run in zip(self.processors, self.runs, strict=True):
            processor.obey(Reset(run, self._settings), self.now)
            processor.replies()

    def number(self):
        self._last += 1
        return self._last

    def draw(self, chances):
        if self._depth == len(self.path):
            self.path, *rest = ([*self.path, i] for i, p in enumerate(chances) if p > 1e-13)
            self.others += rest
        self._depth += 1
        self.chance *= chances[choice := self.path[self._depth - 1]]
        return choice

    def random(self):
        return self

    def __ge__(self, chance):
        """The link's memory draws by comparing `random()` with a chance."""
        return bool(self.draw((chance, 1 - chance)))

    def store(self, bell):
        self.memory.add({1: Pair(0, bell, (Half(), Half()))}, {1: NEVER})

    def answer(self, end, *steps):
        processor = self.processors[end]
        processor.obey(Execute(1, "app", [*steps]), self.now)
        while processor.poll(self.now) < NEVER:
            pass
        (executed,) = processor.replies()
        return executed

    def do(self, end, *steps):
        return self.answer(end, *steps).results

    def leave(self, end):
        """Returns the step with which the end's processor takes its half."""
        slot = self.number()
        return _take(slot, self.memory.act(end, Move(1, self.runs[end], slot), self.now))

    def measure(self, end, basis):
        """The half is measured in its link, as a node does it."""
        found = self.memory.act(end, Measure(1, basis), self.now)
        if not isinstance(found, Parcel):
            return found
        take = _take(self.number(), found)
        return self.do(end, take, Read(take.slots, basis))[1]

    def pair(self):
        """Returns the slots of Φ+. The follower's half leaves before the label is corrected."""
        self.store(3)
        self.do(1, far := self.leave(1))
        self.memory.correct(0, 1, 3)
        self.do(0, near := self.leave(0))
        return near.slots[0], far.slots[0]

    def state(self, end, *slots):
        (matrix,) = self.do(end, Show(slots))
        return [[complex(*entry) for entry in row] for row in matrix]


def _take(slot, parcel):
    return Take((slot,), seal(parcel, "a:b", SECRET, Random(slot).randbytes(12)))


def exact(experiment, **settings):
    """Returns the mean of each of the numbers that an experiment gives."""
    totals, paths = None, [[]]
    while paths:
        values = experiment(world := World(paths.pop(), **settings))
        totals = totals or [0] * len(values)
        totals = [t + world.chance * value for t, value in zip(totals, values, strict=True)]
        paths += world.others
    return totals


class Programmer(RawClient):
    def __init__(self, cluster, node, app="app", client="raw"):
        super().__init__(cluster, node, app, client)
        self.ref = 0

    def submit(self, *operations, ref=None):
        self.ref = ref or self.ref + 1
        self.send("run_program", ref=self.ref, operations=operations)
        return self.ref

    def answer(self, ref):
        """Returns the latest results with this `ref`, or the error."""

        def answers():
            return [event for event in self.events if event.get("ref") == ref]

        self.cluster.run_until(answers, within_s=10)
        self.events.remove(answer := answers()[-1])
        return answer.get("results", answer)

    def run(self, *operations, ref=None):
        return self.answer(self.submit(*operations, ref=ref))


def op(kind, *qubits, **fields):
    """Returns an operation in JSON. A gate's name serves as its kind."""
    if kind in ("cnot", "cz", "state"):
        return {"type": kind, "qubits": qubits} | fields
    if len(kind) == 1:
        kind, fields = "gate", {"gate": kind}
    return {"type": kind, "qubit": qubits[0]} | fields
