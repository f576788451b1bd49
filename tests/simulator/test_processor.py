"""The simulated processors' physics, summed over every branch of chance and so exact."""

import math
from functools import partial
from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from entlink.hardware.device import Rotate
from entlink.hardware.processor import Control, Execute, Free, New, Read, Reset, Show, Take, Turn
from entlink.model.physics import Basis, X, Z, werner_fidelity
from entlink.model.time import MS, NEVER
from entlink.simulator.processor import gates, register
from entlink.simulator.processor.states import MAX_ENTANGLED, States
from tests.support.processors import PERFECT, World, exact

HADAMARD = Basis(math.pi / 4), math.pi


def fuse(world, control, target, far):
    _, flip = world.do(0, Control((control, target), flips=True), Read((target,), Z))
    world.do(1, Turn((far,), X, math.pi * flip))


def measure_out(world, qubit, far):
    _, phase = world.do(0, Turn((qubit,), *HADAMARD), Read((qubit,), Z))
    world.do(1, Turn((far,), Z, math.pi * phase))


def ghz_fidelity(matrix):
    return sum(matrix[i][j].real for i in (0, -1) for j in (0, -1)) / 2


def shared_state(world, end, slot):
    (matrix,) = world.do(end, Show((slot,), whole=True))
    return [[complex(*entry) for entry in row] for row in matrix]


def star(links, world):
    (hub, far), *others = (world.pair() for _ in range(links))
    for other in others:
        fuse(world, hub, *other)
    measure_out(world, hub, far)
    return [ghz_fidelity(world.state(1, far, *(end for _, end in others)))]


def teleport(world, data, end=0):
    near, far = world.pair()
    fuse(world, data, near, far)
    measure_out(world, data, far)
    return far


def chain(world):
    """Two swaps, one at each processor."""
    (first, start), second, (end, third) = (world.pair() for _ in range(3))
    fuse(world, first, *second)
    measure_out(world, first, second[1])
    steps = Control((second[1], third), flips=True), Read((second[1],), X), Read((third,), Z)
    _, phase, flip = world.do(1, *steps)
    world.do(0, Turn((end,), X, math.pi * flip), Turn((end,), Z, math.pi * phase))
    return [ghz_fidelity(shared_state(world, 1, start))]


def teleportation(world):
    world.do(0, New((data := world.number(),)), Turn((data,), axis := Basis(1.1, 0.7), 2))
    far = teleport(world, data)
    return [world.do(1, Turn((far,), axis, -2), Read((far,), Z))[1] == 0]


def distillation(world):
    kept, spent = world.pair(), world.pair()
    bits = [
        world.do(end, Control((kept[end], spent[end]), flips=True), Read((spent[end],), Z))[1]
        for end in (0, 1)
    ]
    agree = bits[0] == bits[1]
    return [agree, agree * ghz_fidelity(shared_state(world, 0, kept[0]))]


@pytest.mark.parametrize(
    ("experiment", "value"),
    [
        (partial(star, 2), 0.81333),
        (chain, 0.73822),
        (teleportation, 0.93333),
        (partial(star, 3), 0.73215),
    ],
    ids=["swap", "two swaps", "teleportation", "GHZ"],
)
def test_pairs_of_fidelity_0_9_give_the_textbook_value(experiment, value):
    assert exact(experiment) == pytest.approx([value], abs=5e-6)


def test_bbpssw_distils_as_the_textbook_says():
    success, weighted = exact(distillation)
    assert (success, weighted / success) == pytest.approx((0.87556, 0.92640), abs=5e-6)


def race(seed, world, *, moves, restarts=False):
    """Each end corrects, rotates twice, ends its half, and reads it, in a random interleaving.

    Returns which of the four outcomes came, or a fifth if a half was gone.
    """
    random, memory = Random(seed), world.memory
    world.store(random.randrange(4))
    turns, steps = random.sample([0, 1] * 6, 12), (count(1), count(1))
    bases = [Basis(random.uniform(0, 3), random.uniform(0, 6)) for _ in range(2)]
    movers, restart_at = random.choice([[0], [1], [0, 1]]), random.randrange(5, 12)
    bits, takes = {}, {}
    for turn, end in enumerate(turns):
        world.now += random.randrange(10 * MS)
        if restarts and turn == restart_at:
            world.restart_register()
            bits |= {each: None for each in takes if each not in bits}
        step, is_mover = next(steps[end]), moves and end in movers
        if step == 1 and end == 0:
            memory.correct(0, 1, random.randrange(4))
        elif step in (2, 3):
            memory.act(end, Rotate(1, random.choice("xyz"), random.uniform(0, 7)), world.now)
        elif step == 4 and is_mover:
            takes[end] = world.leave(end)
        elif step == 4:
            bits[end] = world.measure(end, bases[end])
        elif step == 5 and is_mover and end not in bits:
            world.do(end, takes[end])
        elif step == 6 and is_mover and end not in bits:
            (bits[end],) = world.do(end, Read(takes[end].slots, bases[end]))
    found = 4 if None in bits.values() else 2 * bits[0] + bits[1]
    return [outcome == found for outcome in range(5)]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_moved_half_gives_what_it_would_have_in_its_link_or_is_gone(restarts):
    gone = 0
    for seed in range(200):
        found = exact(partial(race, seed, moves=True, restarts=restarts), decay_ms=100)
        if found[4] == pytest.approx(1):
            gone += 1
        else:
            in_link = exact(partial(race, seed, moves=False), decay_ms=100)
            assert found == pytest.approx(in_link, abs=1e-12), seed
    assert 50 < gone < 180 if restarts else gone == 0


def test_a_half_whose_partner_was_released_is_fully_mixed():
    def experiment(world):
        world.store(0)
        world.memory.release(1, [1], True, world.now)
        world.do(0, take := world.leave(0))
        return [entry for row in world.state(0, *take.slots) for entry in row]

    assert exact(experiment) == pytest.approx([0.5, 0, 0, 0.5])


def test_a_pair_decays_in_processors_as_it_would_in_a_link():
    def experiment(world):
        near, far = world.pair()
        world.now += 30 * MS
        world.state(1, far)
        return [ghz_fidelity(shared_state(world, 0, near))]

    found = exact(experiment, settings=replace(PERFECT, decay_ms=100))
    assert found == pytest.approx([werner_fidelity(0.9, 100, 30 * MS)])


@pytest.mark.parametrize(
    ("errors", "fidelity"), [({"one_qubit_error": 0.1}, 0.95), ({"two_qubit_error": 0.1}, 0.925)]
)
def test_a_noisy_gate_leaves_its_qubits_mixed_with_the_stated_chance(errors, fidelity):
    def experiment(world):
        world.do(0, New((8,)), New((9,)), Turn((8,), *HADAMARD), Control((8, 9), flips=True))
        return [ghz_fidelity(world.state(0, 8, 9))]

    assert exact(experiment, settings=replace(PERFECT, **errors)) == pytest.approx([fidelity])


@pytest.mark.parametrize("seed", range(20))
def test_random_circuits_match_one_plain_vector(seed):
    random, size = Random(seed), 5
    states, vector = States(lambda _: 0), [1] + [0] * (2**size - 1)
    for qubit in range(size):
        states.add(qubit)
    for _ in range(random.randrange(25)):
        first, second = random.sample(range(size), 2)
        mask, other = 1 << size - 1 - first, 1 << size - 1 - second
        if random.random() < 0.6:
            gate = gates.turn(Basis(random.random() * 3, random.random() * 6), random.random() * 7)
            states.apply(first, gate)
            rows = [gate[2:] if index & mask else gate[:2] for index in range(len(vector))]
            vector = [a * vector[i & ~mask] + b * vector[i | mask] for i, (a, b) in enumerate(rows)]
        elif random.random() < 0.5:
            states.control(first, second, flips=True)
            vector = [vector[i ^ other if i & mask else i] for i in range(len(vector))]
        else:
            states.control(first, second, flips=False)
            vector = [-x if i & mask and i & other else x for i, x in enumerate(vector)]
    found = [entry for row in states.density(range(size)) for entry in row]
    assert found == pytest.approx([x * y.conjugate() for x in vector for y in vector])


def ghz_of(slots):
    joins = [Control((slots[0], slot), flips=True) for slot in slots[1:]]
    return [*(New((slot,)) for slot in slots), Turn(slots[:1], *HADAMARD), *joins]


def test_a_program_that_would_entangle_too_many_is_not_begun():
    world = World([])
    near, _ = world.pair()
    world.do(0, *ghz_of(slots := tuple(range(100, 100 + MAX_ENTANGLED - 1))))
    join = Control((near, slots[0]), flips=False)
    refused = world.answer(0, Free((slots[1],)), New((99,)), Control((99, near), flips=False), join)
    assert (refused.passed, refused.results) == ("entangled", [])
    assert len(world.register.states) == MAX_ENTANGLED + 1
    assert world.do(0, Free((slots[1],)), join) == [0, 0]


def test_a_long_program_holds_up_only_those_that_share_its_state():
    world = World([])
    (near, far), (own, other) = world.pair(), world.processors
    heavy = [*ghz_of(slots := tuple(range(100, 110))), Control((near, slots[0]), flips=False)]
    own.obey(Execute(1, "heavy", heavy + [Turn(slots[:1], X, 1)] * 100), 1)
    own.poll(1)
    own.obey(Execute(2, "light", ghz_of((200, 201))), 1)
    other.obey(Execute(3, "far", [New((9,)), Control((far, 9), flips=True)]), 1)
    own.poll(1)
    assert [reply.number for reply in own.replies()] == [2]
    while min(own.poll(1), other.poll(1)) < NEVER:
        pass
    assert [reply.passed for reply in own.replies() + other.replies()] == [None, "entangled"]


def test_a_check_waits_for_no_program_since_its_halves_holds_are_running_out():
    world = World([])
    own = world.processors[0]
    own.obey(Execute(1, "app", ghz_of(tuple(range(100, 112)))), 1)
    own.obey(Execute(2, "app", [Take((1,), pair="a:b/1"), *ghz_of((2, 3))], only_checks=True), 1)
    own.poll(1)
    assert [(reply.number, reply.passed) for reply in own.replies()] == [(2, None)]


def test_a_half_that_comes_after_its_partner_was_dropped_is_gone():
    world = World([])
    world.store(0)
    world.do(0, near := world.leave(0), Read(near.slots, Z))
    world.now += register.UNCLAIMED_NS
    assert world.measure(1, Z) is None
    assert len(world.register.states) == 0


def test_a_reset_drops_the_nodes_qubits_and_no_others():
    world = World([])
    near, far = world.pair()
    world.processors[0].obey(Reset(99, PERFECT), 1)
    world.processors[0].replies()
    assert world.do(0, Read((near,), Z)) == [None]
    assert world.do(1, Read((far,), Z)) in ([0], [1])


def test_a_parcel_is_sealed():
    world = World([])
    world.store(0)
    take = world.leave(0)
    damaged = take.parcel[:-1] + bytes([take.parcel[-1] ^ 1])
    assert world.do(0, Take((7,), damaged), Take((8,), b""), take) == [None, None, 0]


@pytest.mark.parametrize("seed", range(8))
def test_a_whole_state_lists_the_others_by_node_and_arrival_whatever_was_touched_last(seed):
    random, world = Random(seed), World([])
    near, far = world.pair()
    qubits = [(0, near), (0, world.number()), (1, far), (1, world.number())]
    for (end, old), (_, new) in qubits[:2], qubits[2:]:
        world.do(end, New((new,)), Control((old, new), flips=True))
    for end, slot in qubits:
        world.do(end, Turn((slot,), Basis(1.1, 0.7), slot))
    for end, slot in random.choices(qubits, k=6):
        world.state(end, slot)
    shown = shared_state(world, *qubits[3])
    places = [(world.runs[end], slot) for end, slot in (qubits[3], *qubits[:3])]
    assert shown == [pytest.approx(row) for row in world.register.states.density(places)]


def test_a_state_goes_to_the_programs_that_want_it_in_turn():
    world = World([])
    (near, far), (own, other) = world.pair(), world.processors
    world.do(0, *ghz_of(slots := tuple(range(100, 109))), Control((near, slots[0]), flips=False))
    for number in range(20):
        own.obey(Execute(number, "busy", [Turn(slots[:1], X, 1)] * 5), 1)
    own.poll(1)
    other.obey(Execute(1, "far", [Read((far,), Z)]), 1)
    while other.poll(1) < NEVER:
        own.poll(1)
    assert len(own.replies()) == len(other.replies()) == 1


def test_a_flood_of_moves_costs_no_other_application_its_half(monkeypatch):
    monkeypatch.setattr(register, "MAX_UNCLAIMED", 8)
    world = World([])
    world.store(0)
    world.do(0, near := world.leave(0), Read(near.slots, Z))
    far = world.leave(1)
    for _ in range(30):
        world.store(0)
        world.processors[0].obey(Execute(1, "flood", [half := world.leave(0), Free(half.slots)]), 1)
        world.processors[0].poll(1)
    assert len(world.register.states) <= 8
    assert world.do(1, far) == [0]


def test_a_released_partner_stops_counting_on_a_quiet_network():
    world = World([])
    world.store(0)
    world.do(0, near := world.leave(0))
    world.now += register.UNCLAIMED_NS
    slots = tuple(range(100, 100 + MAX_ENTANGLED - 1))
    assert not world.answer(0, *ghz_of(slots), Control((*near.slots, 100), flips=False)).passed
