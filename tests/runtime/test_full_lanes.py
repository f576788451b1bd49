"""A real hub, over TLS, whose client asks much of a paused worker."""

import json
import os
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.runtime.test_workers import HUB, PEERS, assert_serves_all_links, cluster, workers
from tests.support.cluster import PATIENCE_S

__all__ = ["cluster"]

REQUESTS, BLANKS = 1500, b" " * 40_000
"""Together they are far more than the lanes and the kernel's buffers hold."""
TERMS = {"mode": "measure", "pairs": 8, "min_fidelity": 0.8, "deadline_ms": 2000}


def line(kind, **fields):
    return json.dumps({"type": kind, "now": time.monotonic_ns()} | fields).encode() + b"\n"


def sockets_of(pid):
    return {os.path.realpath(path).rpartition("/")[2] for path in Path(f"/proc/{pid}/fd").iterdir()}


def far_end(stream):
    ports = [f"{address[1]:04X}" for address in (stream.getpeername(), stream.getsockname())]
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return next(f"socket:[{row[9]}]" for row in rows if [row[1][-4:], row[2][-4:]] == ports)


def test_a_client_is_held_up_until_the_worker_goes_on_and_then_gets_every_answer(cluster):
    own, sent = json.loads(Path(cluster.credential(HUB, "bob")).read_text()), []
    context = ssl.create_default_context(cadata=own["ca"])
    context.check_hostname = False

    def flood():
        for ref in range(REQUESTS):
            stream.sendall(BLANKS + line("get_quote", ref=ref, peer=PEERS[ref % 3], terms=TERMS))
            sent.append(ref)

    plain = socket.create_connection((own["host"], own["port"]), PATIENCE_S)
    with context.wrap_socket(plain) as stream, stream.makefile("rb") as lines:
        stream.sendall(line("hello", version=1, app="bob", token=own["token"], client="flood"))
        events = map(json.loads, lines)
        assert next(events)["type"] == "welcome"
        others = [pid for pid in workers(cluster) if far_end(stream) not in sockets_of(pid)]
        assert len(others) == 2
        with ThreadPoolExecutor() as pool:
            try:
                for pid in others:
                    os.kill(pid, signal.SIGSTOP)
                flooding, taken = pool.submit(flood), -1
                while taken < (taken := len(sent)):
                    time.sleep(0.5)
            finally:
                for pid in others:
                    os.kill(pid, signal.SIGCONT)
            flooding.result()
        assert taken < REQUESTS
        answers = (event["ref"] for event in events if event["type"] != "ping")
        assert sorted(next(answers) for _ in sent) == sent
    assert_serves_all_links(cluster)
