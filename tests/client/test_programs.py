"""Programs in both Python clients, against real processes."""

import asyncio
import json
import re
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

import entlink
from entlink.cli import main
from entlink.model.processor import ProcessorSettings
from entlink.runtime.config import changes, rotation, upkeep
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.setup import create_network
from tests.client.test_examples import ENTLINK, EXAMPLES, numbers, output_of, started
from tests.runtime.test_moves import NEW, OLD, OTHER, Hosts
from tests.support.cluster import APPS, FAST

PERFECT = replace(FAST, fidelity=1.0, decay_ms=1e12)
EXACT = ProcessorSettings(decay_ms=None, show_states=True)


@pytest.fixture
def perfect(make_cluster):
    """Each link's simulator has a process of its own."""
    links = {("a", "b"): PERFECT, ("b", "c"): PERFECT}
    return make_cluster(links, processor=EXACT, links_per_station=1)


def client_at(cluster, node):
    return entlink.Client(cluster.credential(node, "alice"), timeout_s=30)


def share(requester, receiver):
    """Returns each one's half of a pair."""
    receiver.accept("*")
    terms = {"pairs": 1, "min_fidelity": 0.9, "deadline_ms": 30_000, "hold_ms": 30_000}
    while True:
        try:
            order = requester.create_keep(receiver.credential.node, "alice", **terms)
        except entlink.Refused as refusal:
            if refusal.quote.cause not in ("cpu", "delay"):
                raise
            time.sleep(0.1)  # The machine is busy, which these tests are not about.
            continue
        halves = [next(iter(next(each))) for each in (order, receiver.receive_keep())]
        if not any(half.lost for half in halves):
            return halves


def bell_measurement(program, first, second):
    program.cnot(first, second)
    program.h(first)
    return program.measure(first, second)


def flat(matrix):
    return [entry for row in matrix for entry in row]


def test_a_state_is_teleported_over_a_swapped_pair(perfect):
    with client_at(perfect, "a") as a, client_at(perfect, "b") as b, client_at(perfect, "c") as c:
        for _ in range(8):
            (start, left), (right, end) = share(a, b), share(b, c)
            with b.program() as p:
                swap = bell_measurement(p, *(p.move(each, phi_plus=True) for each in (left, right)))
            with a.program() as p:
                p.rotate(data := p.new(), "x", 1.0)
                p.t(data)
                sent = p.state(data)
                bits = bell_measurement(p, data, p.move(start, phi_plus=True))
            with c.program() as p:
                qubit = p.move(end, phi_plus=True)
                for gate, first, second in zip((p.z, p.x), swap, bits, strict=True):
                    if first ^ second:
                        gate(qubit)
                arrived = p.state(qubit)
            assert flat(arrived) == pytest.approx(flat(sent))
            assert sent[0][1].imag


def test_asynchronous_programs_run_side_by_side(perfect):
    async def ghz(client):
        async with client.program() as p:
            first, *others = qubits = [p.new() for _ in range(3)]
            p.h(first)
        async with client.program() as p:
            for other in others:
                p.cnot(first, other)
            bits = p.measure(*qubits)
        return tuple(bits)

    async def run():
        async with entlink.AsyncClient(perfect.credential("a", "alice")) as client:
            return [await asyncio.gather(*(ghz(client) for _ in range(10))) for _ in range(5)]

    assert set(flat(asyncio.run(run()))) == {(0, 0, 0), (1, 1, 1)}


def test_mistakes_raise_and_do_nothing(perfect):
    with client_at(perfect, "a") as a, client_at(perfect, "b") as b:
        own, foreign = share(a, b)
        with a.program() as p:
            qubit = p.new()
        mistakes = {
            "`move` it first": lambda p: p.h(own),
            "b/alice": lambda p: p.move(foreign),
            "angle": lambda p: p.rotate(qubit, "x", float("nan")),
            "at most 200 operations": lambda p: [p.z(qubit) for _ in range(5000)],
            "at most 32 qubits": lambda p: [p.new() for _ in range(32)],
        }
        for complaint, mistake in mistakes.items():
            with pytest.raises(entlink.InvalidRequest, match=complaint) as raised, a.program() as p:
                p.x(qubit)
                mistake(p)
        assert raised.value.limit == "qubits_per_application"
        with pytest.raises(entlink.InvalidRequest, match="only inside"):
            p.x(qubit)
        with a.program() as p:
            bits = p.measure(qubit)
        assert bits == [0]


@pytest.mark.parametrize("part", ["processor.0", "a"])
def test_a_restart_leaves_qubits_gone_and_the_processor_usable(perfect, part):
    with client_at(perfect, "a") as client:
        with client.program() as p:
            old = p.new()
        perfect.kill_and_restart(part)
        with pytest.raises(entlink.QubitGone) as raised, client.program() as p:
            bits = p.measure(old)
        assert (bits, raised.value.qubits) == ([None], [old.name])
        with client.program() as p:
            p.release(old)
            bits = p.measure(p.new())
        assert bits == [0]


def test_status_says_whether_the_processor_answers(perfect, capsys):
    def status(*options):
        assert main(["status", "-d", str(perfect.layout.directory), "--timeout=30", *options]) == 0
        return capsys.readouterr().out

    assert json.loads(status("--json"))["processors"] == {"processor.0": "up"}
    assert "processor.0" not in status()
    perfect.supervisor.pause("processor.0")
    assert "Programs fail, as these processors do not answer: processor.0." in status("a")
    perfect.supervisor.resume("processor.0")


def test_the_qubits_of_a_program_without_an_answer_count_as_gone(perfect):
    with client_at(perfect, "a") as client:
        with client.program() as p:
            qubit = p.new()
        perfect.supervisor.pause("a")
        client.timeout_s = 0.05
        with pytest.raises(entlink.NodeUnreachable), client.program() as p:
            p.x(qubit)
        client.timeout_s = 30
        perfect.supervisor.resume("a")
        for handle in (qubit, entlink.Qubit(qubit.name)):
            with pytest.raises(entlink.QubitGone), client.program() as p:
                p.measure(handle)


def test_a_program_that_names_a_qubit_in_doubt_still_runs_the_rest(perfect):
    with client_at(perfect, "a") as client:
        with client.program() as p:
            doubted, sound, joined = p.new(), p.new(), p.new()
        perfect.supervisor.pause("a")
        client.timeout_s = 0.05
        with pytest.raises(entlink.NodeUnreachable), client.program() as p:
            p.x(doubted)
        client.timeout_s = 30
        perfect.supervisor.resume("a")
        with pytest.raises(entlink.QubitGone) as gone, client.program() as p:
            p.x(sound)
            p.cnot(doubted, joined)
            bits = p.measure(doubted, sound, joined)
        assert (bits, gone.value.qubits) == ([None, 1, None], [doubted.name, joined.name])


def test_programs_that_wait_behind_one_that_is_given_up_lose_its_qubits(perfect):
    async def play():
        async with entlink.AsyncClient(perfect.credential("a", "alice"), timeout_s=30) as client:

            async def run(fill):
                async with client.program() as p:
                    return fill(p)

            first, second, third, spared = await run(lambda p: [p.new() for _ in range(4)])
            perfect.supervisor.pause("a")
            earlier, given_up, *later = [
                asyncio.create_task(run(fill))
                for fill in (
                    lambda p: p.measure(first, keep=True),
                    lambda p: p.x(first),
                    lambda p: p.cnot(first, second),
                    lambda p: p.cnot(entlink.Qubit(second.name), third),
                    lambda p: (p.cnot(first, spared), [p.new() for _ in range(50)]),
                )
            ]
            await asyncio.sleep(0.01)
            given_up.cancel()
            await asyncio.wait([given_up])
            perfect.supervisor.resume("a")
            assert await earlier == [0]
            errors = await asyncio.gather(*later, return_exceptions=True)
            assert [type(error) for error in errors] == [entlink.QubitGone] * 2 + [
                entlink.OverLimit
            ]
            assert await run(lambda p: p.measure(spared)) == [0]

    asyncio.run(play())


def test_pairs_are_moved_in_every_phase_of_a_rotation_of_secrets(perfect):
    with client_at(perfect, "a") as a, client_at(perfect, "b") as b:
        for phase in rotation.Phase:
            near, far = share(a, b)
            with a.program() as p:
                qubit = p.move(near, phi_plus=True)
            rotation.rotate(perfect.layout, phase)
            assert main(["reload", "-d", str(perfect.layout.directory)]) == 0
            with a.program() as p:
                bits = p.measure(qubit)
            assert b.measure(far) == bits


def test_the_operator_changes_one_nodes_settings(perfect, capsys):
    def command(*arguments):
        return main([*arguments, "-d", str(perfect.layout.directory)])

    assert command("processor", "set", "--node", "a", "--qubits", "1", "--no-show-states") == 0
    assert command("reload") == command("processor", "list") == 0
    rows = [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]
    assert rows[-3:-1] == [
        "a processor.0 1 32 60 none 0 0 false",
        "b processor.0 256 32 60 none 0 0 true",
    ]
    with client_at(perfect, "a") as client:
        with pytest.raises(entlink.OverLimit, match="has 1 qubits"), client.program() as p:
            p.cz(p.new(), p.new())
        with pytest.raises(entlink.Denied), client.program() as p:
            p.state(p.new())
    assert command("processor", "set", "--two-qubit-error", "1.5") == 2
    assert "two_qubit_error" in capsys.readouterr().err


def test_halves_cross_hosts_before_and_after_the_processors_move(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, {("a", "b"): PERFECT}, a=OLD, b=OTHER)
        a, b = (stack.enter_context(client_at(hosts.first, node)) for node in "ab")
        assert main(["processor", "set", "--decay-ms", "none", "-d", str(tmp_path / "first")]) == 0
        stale = []
        for host in (OTHER, NEW):
            changes.move_parts(hosts.first, {"processor.0": host})
            hosts.reload(OLD, OTHER)
            if host == NEW:
                hosts.start(NEW)
                with pytest.raises(entlink.QubitGone), a.program() as p:
                    p.measure(*stale)
            for _ in range(8):
                near, far = share(a, b)
                with a.program() as p:
                    bits = p.measure(qubit := p.move(near, phi_plus=True), keep=True)
                assert b.measure(far) == bits
                stale.append(qubit)


def without_processors(layout):
    """The files are then as 0.3.0 wrote them."""
    network = load_network(layout)
    network.processors.clear()
    save_network(layout, network)
    upkeep.purge(layout, network)
    assert "processor" not in layout.network_file.read_text()


def test_a_network_from_before_processors_gets_them_when_it_starts(tmp_path):
    layout = create_network(tmp_path, {("a", "b"): PERFECT}, dict.fromkeys("ab", APPS))
    without_processors(layout)
    with started(*ENTLINK, "up", "-d", tmp_path) as up:
        assert any("Ready" in line for line in up.stdout)
        with client_at(layout, "a") as a, client_at(layout, "b") as b:
            near, far = share(a, b)
            with a.program() as p:
                bits = p.measure(p.move(near, phi_plus=True))
            assert b.measure(far) == bits


def test_a_running_network_says_that_it_has_no_processors_until_they_are_added(cluster):
    def command(*arguments):
        return main([*arguments, "-d", str(cluster.layout.directory)])

    without_processors(cluster.layout)
    assert command("reload") == 0
    with client_at(cluster, "a") as client:
        with pytest.raises(entlink.InvalidRequest, match="processor add"), client.program() as p:
            p.new()
        assert command("processor", "add") == command("reload") == 0
        with client.program() as p:
            bits = p.measure(p.new())
        assert bits in ([0], [1])


def test_the_repeater_chain_gives_distant_nodes_pairs_of_the_textbook_fidelity(make_cluster):
    links = dict.fromkeys(zip("abc", "bcd", strict=True), replace(PERFECT, fidelity=0.9))
    cluster = make_cluster(links, processor=EXACT, links_per_station=1)
    credentials = [cluster.credential(node, "alice") for node in "abcd"]
    with started(sys.executable, EXAMPLES / "repeater.py", *credentials, "--rounds", 90) as process:
        output = output_of(process)
    fidelity, deviation = numbers("fidelity # ± #", output)
    assert re.match("a and d, 3 links apart", output)
    assert deviation < 0.03
    assert fidelity == pytest.approx(0.73822, abs=5 * deviation)


@pytest.mark.parametrize("example", ["repeater.py", "bbm92.py"])
def test_an_example_between_nodes_that_are_no_neighbours_says_so(perfect, example):
    words = sys.executable, EXAMPLES / example, *(perfect.credential(n, "alice") for n in "ac")
    done = subprocess.run(words, capture_output=True, text=True, timeout=120)
    assert done.returncode == 1
    assert "no_such_link" in done.stderr and "Traceback" not in done.stderr
