"""The largest order that the service is meant for, on real processes."""

from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from entlink import Client
from entlink.model.physics import Bell, Z
from tests.support.cluster import FAST

PAIRS = 50_000
KILLS = {PAIRS // 10: "a", PAIRS // 2: "b"}


def test_50_000_pairs_across_a_kill_of_each_end(make_cluster):
    cluster = make_cluster({("a", "b"): replace(FAST, success_prob=0.005)})
    with (
        ThreadPoolExecutor() as pool,
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("a/alice", bases=[Z])
        asked = {"pairs": PAIRS, "min_fidelity": 0.9, "deadline_ms": 200_000, "bases": [Z]}
        order = alice.create_measure("b", "bob", **asked)
        incoming = bob.receive_measure()
        reading = pool.submit(lambda: [pair for block in incoming for pair in block])
        ours, killed_at = [], {}
        for block in order:
            ours += block
            due = [node for at, node in KILLS.items() if at <= len(ours) and node not in killed_at]
            for node in due:
                killed_at[node] = len(ours)
                cluster.kill_and_restart(node)
        theirs = reading.result()
        assert order.outcome().fulfilled and incoming.outcome().fulfilled

    assert killed_at["a"] < killed_at["b"] < PAIRS
    ids = [pair.id for pair in ours]
    assert ids == sorted(set(ids))
    assert len({pair_id.rpartition("/")[0] for pair_id in ids}) >= 3  # an epoch for each life
    assert [(p.id, p.bell) for p in ours] == [(p.id, p.bell) for p in theirs]
    shared = [(a, b) for a, b in zip(ours, theirs, strict=True) if not (a.lost or b.lost)]
    assert len(shared) == PAIRS
    errors = sum((a.outcome != b.outcome) != (a.bell >= Bell.PSI_PLUS) for a, b in shared)
    assert abs(errors / PAIRS - 2 * (1 - FAST.fidelity) / 3) < 0.003
