"""Random programs meet time-outs, cancels and broken connections. Each qubit is right or gone."""

from collections import Counter
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

import entlink
from entlink.client.calls import given_up
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.physics import Basis, Bell
from entlink.model.time import SECOND
from entlink.node.programs.service import MAX_WAITING_WITH_RELEASES
from tests.support.processors import PERFECT, Programmer, op
from tests.support.states import GATES, State, turn
from tests.support.virtual import link
from tests.support.virtual_client import Call, VirtualClient, use_clock_of
from tests.virtual.test_programs import TURNS, measured_in_link, network, stored

REFUSALS = entlink.NodeBusy, entlink.OverLimit, entlink.Denied
NO_ANSWERS = entlink.NodeUnreachable, GeneratorExit


class Register:
    """A half and two more qubits. The far end has measured, so the state is pure."""

    def __init__(self, rng, client, far, pair, move):
        self.names = pair, *(q.name for q in client.run(lambda p: [p.new(), p.new()]).filled)
        bell = Bell(TURNS.index(move["half_turn"]))
        self._pair = entlink.StoredPair(pair, "a/app/o", 0, bell, 0, 1, False, True)
        self._rng, self._sent, self._state = rng, [], State(self.names)
        if measured_in_link(far, pair, Basis(theta := rng.uniform(0, 3))):
            self._state.apply(GATES["x"], pair)
        self._state.apply(turn("y", theta), pair)

    def send_random(self, client):
        rng = self._rng
        names, operations = rng.sample(self.names, rng.choice((1, 1, 2, 3))), []
        kinds = [*"xyzhst", "rotate", "rotate", "measure", *["cnot", "cz"] * (len(names) > 1)]
        for kind in rng.choices(kinds, k=rng.randint(1, 6)):
            operands = rng.sample(names, 1 + kind.startswith("c"))
            operations.append((kind, operands, rng.choice("xyz"), rng.uniform(0, 3)))
        return self.send(client, [*operations, ("state", names, None, None)])

    def send(self, client, operations, is_probe=False):
        """Each program has new handles, and moves the half if it needs it."""
        if any(self._pair.id in names for _, names, *_ in operations):
            operations = [("move", [self._pair.id], None, None), *operations]
        call = Call(client, lambda p: [self._add(p, *each) for each in operations])
        call.is_probe = is_probe
        self._sent.append((operations, call))
        return call

    def _add(self, program, kind, names, axis, angle):
        if kind == "move":
            return program.move(self._pair, phi_plus=True)
        add = partial(getattr(program, kind), *map(entlink.Qubit, names))
        if kind == "measure":
            return add(basis=Basis(angle), keep=True)
        return add(axis, angle) if kind == "rotate" else add()

    def check(self, counts):
        """Calculates the state from what the application was told, in the order of its programs."""
        gone = set()
        for operations, call in self._sent:
            counts[type(call.error).__name__] += 1
            named = {name for _, names, *_ in operations for name in names}
            if isinstance(call.error, NO_ANSWERS):
                gone |= named
            if isinstance(call.error, entlink.Denied):
                assert call.is_probe and named - gone, "a qubit that counts as gone lives on"
            if isinstance(call.error, REFUSALS + NO_ANSWERS):
                continue
            reported, done = {*(call.error.qubits if call.error else ())}, []
            for operation, result in zip(operations, call.filled, strict=True):
                if gone.isdisjoint(operation[1]):
                    done.append((*operation, result))
                else:
                    gone.update(operation[1])
            assert reported >= named & gone, "a qubit that counts as gone was used"
            empty = {name for _, names, *_, got in done if got in ([], [None]) for name in names}
            assert reported >= empty, "a result is missing, though its qubit was not reported gone"
            if reported - gone or empty:
                counts["lost by the node"] += 1
                return
            for each in done:
                self._calculate(*each)
            counts["states"] += done[-1:] != [] and done[-1][0] == "state"

    def _calculate(self, kind, names, axis, angle, result):
        if kind == "state":
            assert self._state.allows(result, *names), "the state is wrong"
        elif kind == "measure":
            self._state.found(*names, *result, turn("y", -angle))
        elif kind not in ("move", "pass_on"):
            self._state.apply(turn(axis, angle) if kind == "rotate" else GATES[kind], *names)


def flip(program):
    program.x(qubit := program.new())
    return program.measure(qubit)


def strike(rng, cluster, client, calls, workers):
    for_s = rng.choice((0.002, 0.05, 0.3, 0.3, 2.5))
    match rng.choice(("pause", "pause", "processor", "station", "cut", "cut", "cancel")):
        case "pause":
            cluster.inject("pause", "a", for_s, value=rng.randint(0, workers) * (workers > 1))
        case "processor":
            cluster.inject("pause_processor", "*", for_s)
        case "station":
            cluster.inject("pause_station", "a:b", for_s)
        case "cut":
            client.cut(round(for_s * SECOND), rng.choice((0, SECOND)))
        case "cancel":
            for call in rng.sample(calls, min(len(calls), rng.choice((1, 5, 1000)))):
                call.cancel()


def play(seed, workers, monkeypatch):
    rng, counts = Random(seed), Counter()
    links = [link("a", peer, fidelity=1.0, decay_ms=1e12) for peer in "bc"]
    settings = replace(PERFECT, qubits_per_application=256)
    cluster = Cluster(links, seed=seed, timing=Timing(workers=workers), processor=settings)
    use_clock_of(cluster, monkeypatch)
    monkeypatch.setattr("secrets.token_hex", lambda size: rng.randbytes(size).hex())
    client, other = (VirtualClient(cluster, "a", name) for name in ("first", "second"))
    registers, calls, flips = [], [], []
    for peer in "bc":
        far = Programmer(cluster, peer)
        registers += [Register(rng, client, far, *each) for each in stored(cluster, "a", peer, 6)]
    for _ in range(12):
        client.timeout_s = rng.choice((0.003, 0.1, 1, 30, 30))
        flips += [Call(client, flip) for _ in range(rng.choice((0, 0, 0, 10, 60, 130)))]
        calls += [each.send_random(client) for each in rng.choices(registers, k=rng.randint(1, 8))]
        cluster.run(rng.choice((0, 0.0002, 0.001, 0.01)))
        if rng.random() < 0.4:
            strike(rng, cluster, client, [c for c in flips + calls if not c.is_over], workers)
        cluster.run(rng.choice((0, 0.005, 0.2, 1)))
    cluster.run_until(lambda: all(call.is_over for call in reversed(calls)))
    cluster.run(6)
    for by, kind in (other, "state"), (client, "pass_on"):  # Either may have moved the half.
        by.timeout_s = 30
        for register in registers:
            for name in register.names:
                register.send(by, [(kind, [name], None, None)], is_probe=True)
        cluster.run(3)
    for register in registers:
        for names in *zip(register.names), register.names:
            register.send(other, [("state", names, None, None)])
    cluster.run(3)
    for register in registers:
        register.check(counts)
    assert all(call.filled == [1] for call in flips if not call.error)
    return counts


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("first_seed", [0, 6])
def test_every_answer_fits_the_calculated_state(first_seed, workers, monkeypatch):
    seeds = range(first_seed, first_seed + 6)
    counts = sum((play(seed, workers, monkeypatch) for seed in seeds), Counter())
    assert counts["states"] > 100 and counts["NodeUnreachable"] and counts["QubitGone"], counts
    assert counts["lost by the node"] <= 24, "over a third of the registers went unchecked"


@pytest.fixture
def client(monkeypatch):
    use_clock_of(cluster := network(), monkeypatch)
    return VirtualClient(cluster, "a", "first")


def is_gone(client, name):
    return isinstance(client.run(lambda p: p.z(entlink.Qubit(name))).error, entlink.QubitGone)


def test_a_client_that_gives_many_programs_up_and_closes_leaves_none_of_their_qubits(client):
    cluster, qubit = client.cluster, client.run(lambda p: p.new()).filled
    cluster.inject("pause", "a", 0.5)
    for call in [*(Call(client, flip) for _ in range(120)), Call(client, lambda p: p.x(qubit))]:
        call.cancel()
    client.session.close(cluster.loop.now)
    cluster.run(1)
    assert is_gone(VirtualClient(cluster, "a", "second"), qubit.name)


def test_a_release_that_is_refused_is_repeated_and_its_qubits_count_as_gone_meanwhile(client):
    cluster, qubit = client.cluster, client.run(lambda p: p.new()).filled
    cluster.inject("pause_processor", "*", 0.2)
    call, flood = Call(client, lambda p: p.x(qubit)), Programmer(cluster, "a")
    for _ in range(MAX_WAITING_WITH_RELEASES + 1):
        flood.submit(op("release", "q"))
    cluster.run(0.19)
    call.cancel()
    cluster.run(0.005)
    assert client._given_up.among({qubit.name})
    cluster.run(1)
    assert not client._given_up.among({qubit.name})
    assert is_gone(VirtualClient(cluster, "a", "second"), qubit.name)


def test_a_release_that_is_refused_at_once_is_repeated_only_after_a_pause(client):
    cluster, qubit = client.cluster, client.run(lambda p: p.new()).filled
    cluster.inject("pause_processor", "*", 1.5)
    call, flood = Call(client, lambda p: p.x(qubit)), Programmer(cluster, "a")
    for _ in range(MAX_WAITING_WITH_RELEASES + 1):
        flood.submit(op("release", "q"))
    cluster.run(0.19)
    call.cancel()
    cluster.run(1)
    assert 50 < client.session.outbox.next_ref() < 110
    cluster.run(1)
    assert is_gone(VirtualClient(cluster, "a", "second"), qubit.name)


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("peer", "bc")
def test_a_half_is_gone_though_the_node_never_heard_of_its_program(workers, peer, monkeypatch):
    links = [link("a", each, fidelity=1.0, decay_ms=1e12) for each in "bc"]
    cluster = Cluster(links, seed=1, timing=Timing(workers=workers), processor=PERFECT)
    use_clock_of(cluster, monkeypatch)
    client, ((pair, _),) = VirtualClient(cluster, "a", "first"), stored(cluster, "a", peer, 1)
    half = entlink.StoredPair(pair, "a/app/o", 0, Bell(0), 0, 1, False, True)
    monkeypatch.setattr(client.session, "release", lambda *_: None)  # That line is lost.
    client.cut(SECOND // 10)
    Call(client, lambda p: p.x(p.move(half))).cancel()
    cluster.run_until(lambda: not client._given_up.among({pair}))
    assert client.run(lambda p: p.measure(p.move(half))).filled == [None]


def test_a_client_that_is_cut_off_keeps_only_so_many_qubits_to_release(client, monkeypatch):
    monkeypatch.setattr(given_up, "MAX_UNSENT", 10)
    client.cut(SECOND)
    for _ in range(given_up.MAX_RELEASES + 11):
        Call(client, flip).cancel()
    assert isinstance(client.run(flip).error, entlink.NodeBusy)
    client.cluster.run(2)
    assert client.run(flip).filled == [1]


def test_a_program_that_may_have_run_is_not_denied(client):
    client.run(flip)
    client.cluster.inject("pause_processor", "*", 0.5)
    call = Call(client, flip)
    client.cluster.run(0.1)
    client.cluster.reload("a", without=["app"])
    client.cluster.run(0.1)
    assert isinstance(call.error, entlink.NodeUnreachable)
    assert isinstance(client.run(flip).error, entlink.Denied)


def test_a_program_waits_to_hear_what_an_earlier_one_in_a_slow_thread_has_spoilt(client):
    first, second = client.run(lambda p: (p.new(), p.new())).filled
    given, slow = Call(client, lambda p: p.x(first)), Call(client, lambda p: p.cnot(first, second))
    given.cancel()
    step, slow._step = slow._step, lambda: client.cluster.loop.call_in(SECOND, step)
    assert client.run(lambda p: p.measure(second)).filled == [None]
