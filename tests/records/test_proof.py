"""Under seeded faults of nodes and stores, each `complete` hour equals the clients' record."""

from collections import Counter
from contextlib import suppress
from datetime import datetime
from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.bills import proof_of
from entlink.lab.virtual.recorder import RecorderProcess
from entlink.records import counts, tables
from entlink.records.coverage import certainty
from entlink.records.database import StoreError
from entlink.records.store import Store
from entlink.wire.queries import GetLevels, GetUsage
from entlink.wire.usage import HOUR_NS, HOUR_S
from tests.support.bills import checkpointed, recorded_cluster, restart, step_clocks
from tests.support.virtual import ONE_PAIR, key

HOPELESS = replace(ONE_PAIR, min_fidelity=0.999)
SEEDS = range(12)


class Run:
    """Where both ends can lose their disks, the first store is the witness, and is not set back."""

    def __init__(self, seed):
        self.rng, self.spares_first = Random(seed), seed % 2
        self.cluster = recorded_cluster(stores=2, seed=seed, retention_s=2)
        self.orders, self.hour = [], self.cluster.recorders[0].wall_s // HOUR_S
        self.disk_lost_in = 0
        """A node's disk takes the refusals that no store has, and their count too."""
        self.disks, self.dumps, self.judged = [], [], Counter()
        self.cluster.run(1)

    def play(self):
        steps = (self.order,) * 3 + (self.pass_hour, self.strike_node, self.check) * 2
        steps += (self.strike_store,) * 3 + (self.fill, self.prune, self.idle)
        for _ in range(45):
            self.rng.choice(steps)()
        for recorder in self.cluster.recorders:
            if not recorder.running:
                recorder.revive()
        self.cluster.run(70)
        for _ in range(2):
            self.fill()
            self.check()

    def order(self):
        cluster, (node, peer) = self.cluster, self.rng.sample("ab", 2)
        for terms in self.rng.choices((ONE_PAIR, key(50), key(3000), HOPELESS), (5, 2, 1, 3), k=4):
            self.orders.append((self.hour, terms, cluster.app(node).order(peer, terms)))
        cluster.run(1.5)
        self.disks.append({node: checkpointed(cluster, node) for node in "ab"})

    def pass_hour(self):
        self.cluster.run(7)  # A refusal is dated when it is saved, by the clock of that moment.
        step_clocks(self.cluster, HOUR_NS)
        self.hour += 1
        self.cluster.run(10)  # The follower's calendar follows with the next mark.

    def idle(self):
        """The nodes drop the orders that they keep for no store."""
        self.cluster.run(130)

    def strike_node(self):
        cluster, rng = self.cluster, self.rng
        cluster.run(7)  # A restart may lose the last seconds' refusals.
        nodes = "ab" if self.spares_first and rng.random() < 0.3 else rng.choice("ab")
        action = rng.choice(("kill", "power_cut", "wipe", "restart", "old"))
        if action != "old":
            for node in nodes:
                cluster.inject(action, node, for_s=0.1)
        elif self.disks:
            old = rng.choice(self.disks)
            restart(cluster, **{node: old[node] for node in nodes})
        if action in ("wipe", "old"):
            self.disk_lost_in = self.hour
        cluster.run(3)

    def strike_store(self):
        number = self.rng.randrange(2)
        recorder, action = self.cluster.recorders[number], self.rng.choice(("down", "lost", "back"))
        if not recorder.running:
            recorder.revive()
        elif action == "down" or (self.spares_first and not number):
            recorder.kill()
        elif action == "lost":
            recorder.kill()
            recorder.replace_store()
            recorder.revive()
        elif own := [dump for each, dump in self.dumps if each is recorder]:
            load(recorder.store.db, self.rng.choice(own))  # under the running recorder
        self.dumps.append((recorder, dump_of(recorder.store.db)))
        self.cluster.run(1)

    def fill(self):
        for taker, giver in self.rng.sample([pair := self.cluster.recorders, pair[::-1]], 2):
            if taker.running and giver.running:
                with suppress(StoreError):
                    taker.take_from(giver)

    def prune(self):
        recorder = self.rng.choice(self.cluster.recorders)
        recorder.store.max_bytes = self.rng.choice((1, 1 << 40))
        with suppress(StoreError):
            while recorder.running and recorder.core.keep_house(recorder.wall_s):
                pass

    def check(self):
        for number, recorder in enumerate(self.cluster.recorders):
            if recorder.running:
                fulfilled = Counter(h for h, _, order in self.orders if is_fulfilled(order))
                self.check_store(recorder, proof_of(self.cluster, number), fulfilled)

    def check_store(self, recorder, proof, before):
        """An order can end while the question is on its way."""
        usage = recorder.ask(GetUsage(), proof)
        after = Counter(hour for hour, _, order in self.orders if is_fulfilled(order))
        billed, open_ended = Counter(), Counter()
        for row in usage.rows:
            billed[hour_of(row.period)] += row.fulfilled
            open_ended[hour_of(row.period)] += row.running + row.unconfirmed
        for hour in {hour for hour, *_ in self.orders} if usage.links else ():
            state = certainty(usage.links[0], hour * HOUR_S, (hour + 1) * HOUR_S)
            self.judged[state] += 1
            if state == "complete":
                assert before[hour] - open_ended[hour] <= billed[hour] <= after[hour], (hour, usage)
        refused = Counter(
            h for h, terms, order in self.orders if terms is HOPELESS and order.declined
        )
        for level in recorder.ask(GetLevels(per="hour"), proof).levels:
            if level.state == "complete" and (hour := hour_of(level.period)) > self.disk_lost_in:
                assert level.refused_by.get("fidelity_unreachable", 0) == refused[hour], level


def is_fulfilled(order):
    return order.outcome is not None and order.outcome.state == "fulfilled"


def hour_of(period):
    return int(datetime.fromisoformat(period).timestamp()) // HOUR_S


def dump_of(db):
    with db.transaction(writes=False):
        return [db.select(table) for table in tables.TABLES]


def load(db, dump):
    with db.transaction(writes=True):
        for table, rows in zip(tables.TABLES, dump, strict=True):
            db.run(f"DELETE FROM {table.name}")
            db.put(table, rows)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_complete_hour_is_the_clients_record(seed, new_place, monkeypatch):
    def new_store(recorder):
        return Store.open(str(new_place()), run=recorder.rng.getrandbits(62))

    monkeypatch.setattr(RecorderProcess, "_new_store", new_store)
    (run := Run(seed)).play()
    for recorder in run.cluster.recorders:
        recorder.store.close()
    assert run.judged["complete"] or run.spares_first


def test_the_check_fails_without_the_counts(monkeypatch):
    monkeypatch.setattr(counts, "shortfall", lambda *_: counts.Shortfall(False, False))
    with pytest.raises(AssertionError):
        for seed in SEEDS:
            Run(seed).play()
