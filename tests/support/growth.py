"""A small network that never settles, and a census of what its processes hold on to."""

import gc
import sys
from collections import Counter, deque
from random import Random
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import NamedTuple

from entlink.client import book, failures
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.link.history import untold
from entlink.link.lead import track_record
from entlink.link.usage import counting, totals
from entlink.model.orders import Reason, Terms
from entlink.model.recent import Recent
from entlink.model.time import SECOND
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.service import setbacks
from entlink.policy import shapes
from entlink.runtime.parts import heap
from entlink.simulator import device, sampling
from entlink.simulator.device import Device
from entlink.wire import client_messages as wire
from entlink.wire.channel import Channel
from tests.support.virtual import ONE_PAIR, link

TABLE = dict | set | list | deque | Recent
RETENTION_S = 20
REST_S = 130
APPS = ("steady", "sloppy", "fleeting")
NEIGHBOURS = {"a": "b", "b": "ac", "c": "b"}
SURVIVORS = ("node b", "station b:c", "client b/steady", "client b/sloppy")
"""They are never restarted, which would hide a leak. Node b both leads and follows."""
LOWERED_LIMITS = {
    "entlink.client.book.MAX_FINISHED": 16,
    "entlink.client.book.MAX_PAST": 16,
    "entlink.client.book.MAX_VOIDABLE": 16,
    "entlink.client.failures.MAX_FAILURES": 4,
    "entlink.link.history.untold.MAX_FOR_ONE_CLIENT": 4,
    "entlink.link.history.untold.MAX_UNTOLD": 4,
    "entlink.link.lead.track_record._REMEMBERED": 4,
    "entlink.link.usage.counting.MAX_ENTRIES": 4,
    "entlink.link.usage.totals.MAX_TOTALS": 8,
    "entlink.node.service.setbacks.MAX_KINDS": 8,
    "entlink.policy.shapes._REMEMBERED": 4,
    "entlink.simulator.device.MAX_OPERATIONS": 16,
}
"""A short run fills these, which shows that each table keeps to its limit."""
FAULTS = [
    *[(action, node) for action in ("kill", "power_cut") for node in "ac"],
    *[(action, "b") for action in ("pause", "disk_full", "disk_error", "rekey", "disconnect")],
    *[(action, name) for action in ("cut", "dark", "pause_station") for name in ("a:b", "b:c")],
    *[("kill_app", app) for app in ("a", "c", "b/fleeting", "b/fleeting")],
    ("wipe", "a"), ("wipe", "c"), ("kill_station", "a:b"), ("pause_app", "b"),
]  # fmt: skip


def caps():
    """The most entries of each table that only its length bounds, once the network is at rest."""
    orders = book.MAX_FINISHED + book.MAX_VOIDABLE
    owed = len(APPS) * (untold.MAX_UNTOLD + 1)  # clients: each is owed an order at least
    return {
        "Counts.refused": counting.MAX_ENTRIES,
        "Counts.series": counting.MAX_ENTRIES,
        "Device._operations": device.MAX_OPERATIONS,
        "HeardFailures._heard": failures.MAX_FAILURES,
        "Lags._apps": len(APPS),
        "OrderBook.finished": book.MAX_FINISHED,
        "OrderBook.known": orders,
        "OrderBook.past": book.MAX_PAST,
        "OrderBook.voidable": book.MAX_VOIDABLE,
        "RunningTotals._holds": totals.MAX_TOTALS,
        "RunningTotals._refusals": totals.MAX_TOTALS,
        "Sampling._pairs": 2 * sampling.MAX_TEST_PAIRS,
        "Shapes._known": shapes._REMEMBERED,
        "SetbackRoom._kinds": setbacks.MAX_KINDS,
        "Tally.setbacks": setbacks.MAX_KINDS + len(Reason),  # the rest count as any application's
        "TrackRecord._counted": track_record._REMEMBERED,
        "UntoldOrders._away": owed,
        "UntoldOrders.by_client": 2 * owed,
    }


class Churn:
    """Orders with ever-new IDs and terms, clients that come and go, and faults."""

    def __init__(self, seed):
        links = [link("a", "b"), link("b", "c")]
        self.cluster = Cluster(links, APPS, seed=seed, retention_s=RETENTION_S, stores=1)
        self.orders = 0
        for cache in _function_caches():
            cache.cache_clear()
        self._rng = Random(seed)
        self.cluster.inject("loss", "*", for_s=1e9, value=0.01)
        for node in NEIGHBOURS:
            habits = Habits(dawdle=0.2, dawdle_ns=SECOND // 5, hoard=0.2, measure=0.5)
            self.cluster.app(node, "sloppy").habits = habits
        self.cluster.app("b", "fleeting").habits = Habits(resumes=False)

    def run(self, for_s, orders_per_s, faults_per_s, faults=FAULTS):
        cluster, rng, until_s = self.cluster, self._rng, self.cluster.now_s + for_s
        while cluster.now_s < until_s:
            cluster.run(rng.expovariate(orders_per_s))
            self._order()
            if rng.random() < faults_per_s / orders_per_s:
                cluster.inject(*rng.choice(faults), for_s=rng.uniform(0.01, 2))
            del cluster.history[:], cluster.truth[:]

    def rest(self):
        """Let all that can age out do so. Some tables are tidied only when they are used."""
        self.cluster.run(REST_S)
        for peer in NEIGHBOURS["b"]:
            self.cluster.app("b", "steady").order(peer, ONE_PAIR)
        self.cluster.run(RETENTION_S)
        heap.give_back()  # as a real node does each minute

    def census(self):
        cluster = self.cluster
        roots = {f"node {name}": p.node for name, p in cluster.nodes.items() if p.alive}
        roots |= {f"station {name}": p.midpoint for name, p in cluster.stations.items() if p.alive}
        roots |= {f"client {name}": p.session for name, p in cluster.applications.items()}
        cached = Counter({_name_of(f): f.cache_info().currsize for f in _function_caches()})
        counts = {name: census(root) for name, root in roots.items()}
        return counts | {"any process": Census(cached, Counter(), Counter(), Counter())}

    def _order(self):
        rng = self._rng
        node = rng.choice("abbc")
        app, peer = self.cluster.app(node, rng.choice(APPS)), rng.choice(NEIGHBOURS[node])
        if not app.running:
            return
        fidelity = rng.choice((0.999, *[rng.uniform(0.85, 0.9)] * 5))
        if rng.random() < 0.2:
            terms = Terms("measure", rng.randint(1, 40), fidelity, rng.uniform(300, 4000))
        else:
            pairs, together, hold_ms = rng.randint(1, 4), rng.random() < 0.8, rng.uniform(1, 80)
            terms = Terms("keep", pairs, fidelity, rng.uniform(100, 900), together, hold_ms)
        self.orders += 1
        order = app.order(peer, terms, receiver="nobody" if rng.random() < 0.03 else None)
        match rng.randrange(20):
            case 0:
                app.cancel(order)
            case 1:
                app.post(app.player.look_up, order.name)
            case 2:
                app.post(lambda: app.player.ask(wire.GetQuote, None, peer=peer, terms=terms))


class Census(NamedTuple):
    """Each count is by the attribute that first leads to what is counted."""

    objects: Counter
    size: Counter
    longest: Counter
    """The entries of the longest table that the attribute itself holds."""
    longest_inside: Counter
    """The same for a table inside one of those entries."""


def census(root):
    """The objects and the bytes that `root` keeps alive.

    A simulated disk, and whatever else belongs to the virtual cluster, is left out.
    """
    objects, size, longest, inside = counts = Census(Counter(), Counter(), Counter(), Counter())
    seen, measured, queue = {id(root)}, set(), deque([(root, "", False)])
    while queue:
        thing, holder, in_table = queue.popleft()
        if not isinstance(thing, int | float | str):  # those may be shared, or not, by chance
            objects[holder] += 1
        size[holder] += sys.getsizeof(thing)
        table = thing._entries if isinstance(thing, Recent) else thing
        if isinstance(table, TABLE) and id(table) not in measured:
            measured.add(id(table))
            lengths = inside if in_table else longest
            lengths[holder] = max(lengths[holder], len(table))
        for entry in _parts(thing, holder, in_table):
            if id(entry[0]) not in seen and not _is_foreign(entry[0]):
                seen.add(id(entry[0]))
                queue.append(entry)
        if isinstance(thing, dict | set | list | deque):
            objects[holder] += len(thing)
    return counts


def grown(before, after, slack):
    """By process and attribute, how many objects more than `slack` one census has over another.

    A table with a cap may fill up, so only what is inside one of its entries counts.
    """

    def sizes(counts):
        return Counter({**counts.objects, **{each: counts.longest_inside[each] for each in caps()}})

    return {
        (process, holder): count
        for process in before.keys() & after.keys()
        for holder, count in (sizes(after[process]) - sizes(before[process])).items()
        if count > slack
    }


def overfull(counts):
    """By process and attribute, the length of each table that is past its cap."""
    return {
        (process, holder): each.longest[holder]
        for process, each in counts.items()
        for holder, cap in caps().items()
        if each.longest[holder] > cap
    }


def _name_of(function):
    return f"{function.__module__.rpartition('.')[2]}.{function.__qualname__}"


def _function_caches():
    """No process's own objects lead to these."""
    names = [name for name in sys.modules if name.startswith("entlink.")]
    modules = [sys.modules[name] for name in names if not name.startswith("entlink.lab.bench")]
    return {f for module in modules for f in vars(module).values() if hasattr(f, "cache_info")}


def _parts(thing, holder, in_table):
    """All that a table's entries lead to counts as the table's, but for long-lived parts."""
    kind = type(thing)
    if kind is FunctionType:
        return [(cell, holder, in_table) for cell in thing.__closure__ or ()]
    is_table = isinstance(thing, TABLE)
    in_table = (in_table or is_table) and kind not in (
        ServedLink,
        Channel,
        ClientConnection,
        Device,
    )
    if not in_table and kind.__module__.startswith("entlink."):
        names = {*getattr(thing, "__dict__", ())}
        names.update(*(getattr(base, "__slots__", ()) for base in kind.__mro__))
        return [(getattr(thing, n, None), f"{kind.__name__}.{n}", False) for n in sorted(names)]
    keys = list(thing) if isinstance(thing, dict) else []
    return [(part, holder, in_table) for part in gc.get_referents(thing) + keys]


def _is_foreign(thing):
    module = type(thing).__module__
    shared = isinstance(thing, type | ModuleType | BuiltinFunctionType)
    simulated = module.startswith(("entlink.lab.virtual", "entlink.storage.memory"))
    return shared or simulated
