"""Where secrets and measurement outcomes must never be found."""

import base64
import json
import logging

import pytest

from entlink import Client
from entlink.lab.virtual.cluster import Cluster
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link

ERASED_WITHIN_S = 65
TELLING_LENGTH = 96
"""So many outcomes in a row do not turn up by chance."""


def spellings(secret):
    """The ways in which bytes commonly get into text."""
    numbers = list(secret)
    texts = [secret.hex(), repr(secret)[2:-1], str(numbers)[1:-1], "".join(map(str, numbers))]
    texts += [",".join(map(str, numbers)), base64.b64encode(secret).decode().rstrip("=")]
    return [secret, *(text.encode() for text in texts)]


def telling(batches):
    samples = [bytes(batch[:TELLING_LENGTH]) for batch in batches if len(batch) >= TELLING_LENGTH]
    assert samples
    return samples


def found(secrets, data):
    return [secret for secret in secrets if any(form in data for form in spellings(secret))]


def on_disk(cluster, node):
    return b"".join(cluster.nodes[node].disk.snapshot().values())


def unacknowledged_order(cluster, node, pairs):
    """Its requester reads the first 4,000 pairs, and acknowledges none."""
    client, peer = RawClient(cluster, node, "raw"), "b" if node == "a" else "a"
    asked = terms(pairs=pairs, deadline_ms=600_000)
    client.send("order", id="o", peer=peer, receiver="raw", terms=asked, submitted=cluster.loop.now)
    cluster.run_until(lambda: sum(len(e["seqs"]) for e in client.of_type("measured_pairs")) >= 4000)
    cluster.run(3)
    return client, peer, client.of_type("measured_pairs")


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("node", "ab")
def test_outcomes_leave_the_disk_once_acknowledged_and_no_sooner(node, restarts):
    cluster = Cluster([link()], ("raw",), seed=1)
    client, peer, blocks = unacknowledged_order(cluster, node, 4000)
    *earlier, last = [block for block in blocks if len(block["seqs"]) >= TELLING_LENGTH]
    saved, unsaved = telling(b["outcomes"] for b in earlier), telling([last["outcomes"]])
    assert found(saved + unsaved, on_disk(cluster, node)) == saved + unsaved
    assert not found(saved + unsaved, on_disk(cluster, peer))

    client.send("ack", order=last["order"], through=last["position"])
    cluster.run(3)
    if restarts:
        cluster.inject("kill", node, for_s=0.1)
    cluster.run(ERASED_WITHIN_S)
    assert found(saved + unsaved, on_disk(cluster, node)) == unsaved


def test_outcomes_leave_the_disk_of_a_node_that_keeps_restarting():
    cluster = Cluster([link()], ("raw",), seed=1)
    client, _, blocks = unacknowledged_order(cluster, "a", 4000)
    outcomes = telling(block["outcomes"] for block in blocks)
    client.send("ack", order="a/raw/o", through=4000)
    for _ in range(3):
        cluster.run(ERASED_WITHIN_S / 3)
        cluster.inject("kill", "a", for_s=0.1)
    assert not found(outcomes, on_disk(cluster, "a"))


def test_outcomes_that_nobody_acknowledges_are_erased_after_the_retention_time():
    cluster = Cluster([link()], ("raw",), seed=1, retention_s=100)
    client, _, blocks = unacknowledged_order(cluster, "a", 100_000)
    outcomes = telling(block["outcomes"] for block in blocks)
    client.answer_pings()
    client.send("cancel", ref=1, order="a/raw/o")
    cluster.run(95)
    assert found(outcomes, on_disk(cluster, "a")) == outcomes
    cluster.run(10 + ERASED_WITHIN_S)
    assert not found(outcomes, on_disk(cluster, "a"))


def test_no_trouble_puts_secrets_or_outcomes_in_a_log(caplog):
    caplog.set_level(logging.DEBUG, "entlink")
    cluster = Cluster([link()], ("raw",), seed=1)
    _, _, blocks = unacknowledged_order(cluster, "a", 100_000)
    for action, target in [("disk_full", "a"), ("corrupt", "b"), ("garble", "a:b"), ("kill", "a")]:
        cluster.run(3)
        cluster.inject(action, target, for_s=2, value=0.5 * (action == "garble"))
    cluster.run(3)
    token = cluster.app("a", "raw").credential.token
    for mistake in ({"app": "operator"}, {"version": 9}, {"client": token * 9}):
        hello = {"version": 1, "app": "raw", "token": token, "client": "c"} | mistake
        RawClient(cluster, "a").send("hello", **hello)
    cluster.run(1)

    (end,) = cluster.nodes["a"].config.links
    secrets = [token.encode(), *end.peer_secrets, *end.station_secrets]
    secrets += telling(block["outcomes"] for block in blocks)
    assert caplog.records
    assert not found(secrets, repr([vars(record) for record in caplog.records]).encode())


def test_on_real_processes_only_the_owners_ledger_and_the_truth_have_them(cluster):
    folder, outcomes = cluster.layout.directory, []
    with Client(cluster.credential("a", "alice")) as alice:
        with Client(cluster.credential("b", "bob")) as bob:
            bob.accept("*")
            order = alice.create_measure(
                "b", "bob", pairs=2000, min_fidelity=0.9, deadline_ms=60_000, auto_ack=False
            )
            while sum(map(len, outcomes)) < 2000:
                outcomes.append(next(order).outcomes)
        cluster.kill_and_restart("b")
        cluster.supervisor.stop("a")
    files = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    holders = [path for path, data in files.items() if found(telling(outcomes), data)]
    assert {path.parent for path in holders} - {folder / "truth"} == {cluster.layout.node_disk("a")}
    assert not any(path.stat().st_mode & 0o077 for path in holders)

    tokens = [json.loads(files[p])["token"].encode() for p in folder.glob("credentials/*/*.json")]
    assert not [p for p in files if "credentials" not in p.parts and found(tokens, files[p])]
