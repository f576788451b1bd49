"""How one application's sensing orders fare while another floods their node, within its limits.

python benchmarks/flood.py
"""

import itertools
import json
import multiprocessing
import socket
import statistics
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict
from pair_cost import FAST
from waits import HOPELESS, KEY, SENSING

from entlink import Client, Refused, Unanswered
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.system.clock import now_ns

REQUESTS_PER_S = 5000
SECONDS = 5
BURST = 50


def requests(kind: str):
    def order(number: int) -> dict:
        fields = {"id": str(number), "receiver": "rogue", "submitted": now_ns()}
        return {"type": "order", "peer": "b", "terms": asdict(KEY)} | fields

    def quote(terms: dict) -> dict:
        return {"type": "get_quote", "ref": 1, "peer": "b", "terms": terms}

    if kind == "quotes behind 100 orders":
        yield from map(order, range(100))
    for number in itertools.count(100):
        if kind == "hopeless quotes":
            yield quote(asdict(HOPELESS) | {"deadline_ms": HOPELESS.deadline_ms + number / 1e6})
        elif kind == "orders, each cancelled":
            yield order(number)
            yield {"type": "cancel", "ref": 1, "order": f"a/rogue/{number}"}
        else:
            yield quote(asdict(SENSING))


def flood(credential: Path, kind: str) -> None:
    who = json.loads(credential.read_text())
    hello = {"type": "hello", "version": 1, "app": "rogue", "token": who["token"], "client": "c"}
    coming = itertools.chain([hello], requests(kind))
    with socket.create_connection((who["host"], who["port"])) as node, suppress(OSError):
        threading.Thread(target=lambda: sum(1 for _ in node.makefile("rb")), daemon=True).start()
        for _ in range((SECONDS + 1) * REQUESTS_PER_S // BURST):
            burst = itertools.islice(coming, BURST)
            node.sendall("".join(json.dumps(r | {"now": now_ns()}) + "\n" for r in burst).encode())
            time.sleep(BURST / REQUESTS_PER_S)


def sense(alice: Client, bob: Client) -> str:
    placed, times_ms, until_s = 0, [], time.monotonic() + SECONDS
    while (started_s := time.monotonic()) < until_s:
        placed += 1
        with suppress(Refused, Unanswered):
            order = alice.create("b", "app", SENSING)
            while (incoming := bob.receive()).name != order.name:
                pass
            for client, end in ((bob, incoming), (alice, order)):
                for block in itertools.islice(end, 1):
                    client.release(block)
            if order.outcome().fulfilled:
                times_ms.append((time.monotonic() - started_s) * 1e3)
        time.sleep(0.05)
    return (
        f"{len(times_ms)} of {placed} fulfilled, median {statistics.median(times_ms or [0]):.1f} ms"
    )


def main() -> None:
    floods = ("quotes", "hopeless quotes", "quotes behind 100 orders", "orders, each cancelled")
    for kind in (None, *floods):
        with tempfile.TemporaryDirectory() as folder:
            apps = dict.fromkeys("ab", ("app", "rogue"))
            layout = create_network(Path(folder), {("a", "b"): FAST}, apps)
            with Supervisor(layout, seed=1) as supervisor:
                supervisor.wait_ready()
                with (
                    Client(layout.credential("a", "app")) as alice,
                    Client(layout.credential("b", "app")) as bob,
                    Client(layout.credential("b", "rogue")) as accomplice,
                ):
                    bob.accept("*")
                    accomplice.accept("*", max_open=10_000)
                    rogue = multiprocessing.get_context("spawn").Process(
                        target=flood, args=(layout.credential("a", "rogue"), kind), daemon=True
                    )
                    if kind:
                        rogue.start()
                    time.sleep(1)
                    print(f"{kind or 'no flood':26} {sense(alice, bob)}", flush=True)
                    if kind:
                        rogue.terminate()


if __name__ == "__main__":
    main()
