"""What a node keeps of refusals has one bound for all its links, and a flood hides nobody's."""

from random import Random

from entlink.model.recent import Recent
from entlink.node.service import setbacks
from tests.support.answers import TOO_GOOD, lasting, started

PEERS = "bcde"


def hub(apps):
    names = ["rare", *(f"app{n}" for n in range(apps))]
    links = [lasting(b=peer) for peer in PEERS]
    return started(*links, apps={"a": names} | dict.fromkeys(PEERS, ("app",))), names[1:]


def refuse(cluster, apps, each=1):
    """Each application gets so many refusals on each link."""
    orders = []
    for _ in range(each):
        orders += [cluster.app("a", app).order(peer, TOO_GOOD) for app in apps for peer in PEERS]
        cluster.run(0.1)
    assert all(order.declined for order in orders)
    return orders


def kinds_in(report):
    return [kind for link in report.links for kind in link.setbacks]


def test_a_node_keeps_a_bounded_number_of_refusals():
    """At 1 kB each, 10,000 are two thirds of the memory that a node may take."""
    cluster, apps = hub(24)
    rare, orders = refuse(cluster, ["rare"]), refuse(cluster, apps, 125)
    (core,) = cluster.nodes["a"].cores
    tallies = [core.links.get(name).tally for name in cluster.links]

    def known(some):
        return sum(bool(tally.refusal_of(order.name)) for order in some for tally in tallies)

    assert known(orders) <= 10_000
    assert known(rare) == len(rare)
    assert known(latest := orders[-40 * len(apps) * len(PEERS) :]) == len(latest)


def test_a_report_names_a_bounded_number_of_kinds_and_counts_every_refusal():
    cluster, apps = hub(200)
    orders = refuse(cluster, apps)
    kinds = kinds_in(cluster.inspect("a"))
    assert len(kinds) == setbacks.MAX_KINDS + len(PEERS)
    assert sum(kind.count for kind in kinds) == len(orders)

    cluster.run(301)
    orders += refuse(cluster, ["rare"])
    report = cluster.inspect("a")
    assert len(kinds_in(report)) == len(kinds)
    assert sum(kind.app == "rare" for kind in kinds_in(report)) == len(PEERS)
    counter = f"refused:{orders[0].declined.reason}"
    assert sum(link.counters[counter] for link in report.links) == len(orders)


def test_no_table_gives_way_below_its_share(monkeypatch):
    monkeypatch.setattr(setbacks, "MAX_REFUSALS", bound := 40)
    for seed in range(30):
        rng, room = Random(seed), setbacks.SetbackRoom()
        tables = [Recent(16) for _ in range(rng.choice([2, 7, 60]))]
        for now in range(600):
            table = tables[int(len(tables) * rng.random() ** 2)]
            if rng.random() < 0.05:
                room.forget_before(table, now - rng.randrange(100))
                continue
            before = [each.size for each in tables]
            room.put(table, name := str(rng.randrange(40)), None, now)
            assert sum(each.size for each in tables) <= bound
            assert name in table or len(tables) > bound
            share = bound // len(tables)
            assert all(t.size >= min(n, share) for t, n in zip(tables, before, strict=True))
