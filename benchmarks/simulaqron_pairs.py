"""SimulaQron's CPU time for a pair, all its processes counted. `pair_cost.py` runs this.

It needs a Python with `pip install simulaqron==4.1.2 netqasm==2.1.1` (with netqasm 2.3, measured
pairs fail), and writes its settings in the working folder and in the home folder.
SimulaQron listens on every interface, so run it in a network namespace: `unshare -rn`.
"""

import json
import multiprocessing
import time
from pathlib import Path

import psutil

PORTS = {"Alice": 18001, "Bob": 18011}
SHAPES = (("measured", 100, 4), ("measured", 8, 30), ("stored", 8, 12))
"""The kind of pair, how many are asked for at a time, and how often."""


def write_settings() -> Path:
    kinds = ("app_socket", "qnodeos_socket", "vnode_socket")
    nodes = [
        {name: {kind: ["localhost", port + n] for n, kind in enumerate(kinds)}}
        for name, port in PORTS.items()
    ]
    network = Path("simulaqron_network.json").resolve()
    network.write_text(json.dumps([{"name": "default", "nodes": nodes, "topology": None}]))
    return network


def application(name: str, peer: str, barrier) -> None:
    from netqasm.sdk import EPRSocket
    from simulaqron.sdk import SimulaQronConnection

    socket = EPRSocket(peer)
    creates = name == "Alice"
    with SimulaQronConnection(name, epr_sockets=[socket], max_qubits=8) as connection:
        for shape, size, rounds in SHAPES:
            barrier.wait()
            for _ in range(rounds):
                if shape == "measured":
                    results = (socket.create_measure if creates else socket.recv_measure)(size)
                    connection.flush()
                    bits = [int(result.raw_measurement_outcome) for result in results]
                else:
                    qubits = (socket.create_keep if creates else socket.recv_keep)(size)
                    outcomes = [qubit.measure() for qubit in qubits]  # which frees them
                    connection.flush()
                    bits = list(map(int, outcomes))
                assert len(bits) == size and set(bits) <= {0, 1}
            barrier.wait()
        barrier.wait()


def cpu_s() -> float:
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


def main() -> None:
    network_file = write_settings()
    from simulaqron.network import Network  # importing it reads the settings
    from simulaqron.settings import simulaqron_settings
    from simulaqron.settings.simulaqron_config import SimBackend

    simulaqron_settings.sim_backend = SimBackend.STABILIZER  # which needs no other package
    network = Network(list(PORTS), network_file)
    network.start(wait_until_running=True)
    barrier = multiprocessing.Barrier(3, timeout=120)
    for names in (("Alice", "Bob"), ("Bob", "Alice")):
        multiprocessing.Process(target=application, args=(*names, barrier), daemon=True).start()
    try:
        for shape, size, rounds in SHAPES:
            barrier.wait()
            started_s, used_s = time.monotonic(), cpu_s()
            barrier.wait()
            pairs, took_s = rounds * size, time.monotonic() - started_s
            print(
                f"SimulaQron, {shape}, {size}: "
                f"{(cpu_s() - used_s) / pairs * 1e6:,.0f} µs a pair, {pairs / took_s:.0f} pairs/s",
                flush=True,
            )
        barrier.wait()
    finally:
        network.stop()


if __name__ == "__main__":
    main()
