"""No hardware that links.csv can describe, and no command, crashes or hangs the simulator."""

import math
from random import Random

import pytest

from entlink.hardware.device import (
    Begin,
    Discard,
    Keep,
    Measure,
    Operate,
    Release,
    Rotate,
    Rule,
    Stream,
    Streams,
)
from entlink.model.physics import LIMITS, Basis, Z
from entlink.model.slot import Recipe
from entlink.model.time import MS, NEVER, SECOND
from tests.support.midpoint import ENDS, HOUR, Rig, recipe, stream

TINY = 5e-324
MAX_ATTEMPT_HZ, MAX_DECAY_MS, MAX_KM, MAX_QUBITS = (
    LIMITS[name][1] for name in ("attempt_hz", "decay_ms", "km", "qubits")
)


@pytest.mark.parametrize(("qubits", "emitters"), [(1, 1), (MAX_QUBITS, 1), (MAX_QUBITS,) * 2])
@pytest.mark.parametrize(("hz", "chance"), [(TINY, TINY), (1e-3, 1), (MAX_ATTEMPT_HZ, 1)])
@pytest.mark.parametrize(("km", "decay_ms"), [(0, TINY), (MAX_KM, MAX_DECAY_MS)])
def test_extreme_hardware_makes_the_pairs_that_it_can(qubits, emitters, hz, chance, km, decay_ms):
    rig = Rig(
        qubits=qubits, emitters=emitters, attempt_hz=hz, success_prob=chance, km=km,
        decay_ms=decay_ms, fidelity=0.25,
    )  # fmt: skip
    rig.command(Rule(200 * MS))
    rig.run(HOUR)
    rig.order(qubits, recipe(400 * MS, batch=1), for_ns=SECOND)
    rig.run(100 * MS)
    for end in ENDS:
        rig.operate(end, [Measure(half, Z) for half in rig.halves()])
    rig.measure(stream(1, until=5000))
    rig.run(SECOND)
    rig.impair(brightness=0, fidelity_loss=0.75)
    rig.run(SECOND)
    if hz == MAX_ATTEMPT_HZ:
        assert (len(rig.halves()), rig.count(1)) == (qubits, 5000)
    else:
        assert rig.count(1) < 10


def senseless_command(random, rig):
    def number():
        return random.choice([-(2**63), -1, 0, 1, 2, 30 * MS, rig.link_now, NEVER, 2**64 - 1])

    def some(make):
        return [make() for _ in range(random.randrange(4))]

    def half():
        return random.choice([number(), *rig.halves()[-3:]])

    def real():
        return random.choice([0.0, 1.0, 1.0, -1.0, TINY, 1e308, math.inf, math.nan])

    def basis():
        return random.choice([Z, Z, Basis(real(), real(), real())])

    def action():
        return random.choice([Rotate(half(), "y", real()), Measure(half(), basis())])

    streams = tuple(some(lambda: Stream(number(), number(), number(), number())))
    return random.choice(
        [
            Begin(rig.epoch, rig.nonce, some(half), number()),
            *[Rule(number(), number(), number(), number())] * 3,
            *[Streams(streams, some(lambda: tuple(some(basis))))] * 3,
            Keep(some(half), number()),
            Release(some(half), True),
            Discard(number()),
            Operate(number(), some(action), {half(): number()}),
        ]
    ), Recipe(number(), number(), number(), number(), number(), number())


@pytest.mark.parametrize("seed", range(30))
def test_a_link_works_again_after_any_commands(seed):
    random, rig = Random(seed), Rig(seed=seed)
    rig.fill(3)
    for _ in range(150):
        command, how = senseless_command(random, rig)
        rig.command(command, random.choice([ENDS, ENDS, ENDS, [0], [1]]))
        if random.random() < 0.3:
            how = random.choice([how, recipe(20 * MS)])
            rig.arm(rig.grant(random.randrange(3), how, for_ns=50 * MS))
        rig.run(random.randrange(20 * MS))
    rig.run(SECOND)
    rig.start()
    rig.new_epoch()
    assert len(rig.fill(8).halves) == 8
