"""How soon real processes serve again after each kind of failure, under load.

python -m benchmarks.failures [EVENT ...] [--scale 1] [--trials 5] [--seed 1]

  node      a node of `town` is killed
  station   a station's process is killed
  restart   `entlink restart --all`
  host      one of eight hosts is killed, and in the next trial one is paused (needs etcd)
  hosts     two, and in the next trial three, of eight hosts are killed at once (needs etcd)
  pair      a host and its first standby are killed at once, with no spare host (needs etcd)
  blip      a host is paused for 0.7 s, which must move nothing (needs etcd)
  hub       a hub comes back empty and copies its archive, and is then killed
  crowd     idle clients come to one node, return after it is killed, and hang up at once

A time runs from the fault until the last link that it struck has acknowledged an order that is then
fulfilled. Running clients place and receive those orders, so it includes their return. Other
processes offer stored orders on all links meanwhile. Set TMPDIR=/dev/shm, so that only the scenario
slows the syncs.
"""

import argparse
import asyncio
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from msgspec import msgpack
from msgspec.structs import replace

import entlink
from entlink.lab.bench.etcd import LocalEtcd
from entlink.lab.bench.host_faults import Hosting
from entlink.lab.bench.hosts import LocalHosts
from entlink.lab.scenario.builtin import build
from entlink.link.history.book import Book
from entlink.link.history.entries import Entry
from entlink.model.names import ends_of, link_name
from entlink.runtime import linux
from entlink.runtime.config.board import Board
from entlink.runtime.config.network import OPERATOR, Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.setup import TakeoverPlan, create_network
from entlink.runtime.supervision.fleet import STABLE_NS
from entlink.runtime.supervisor import Supervisor
from entlink.runtime.takeover import recall
from entlink.storage.ledger import open_ledger
from entlink.wire.records import OrderArchived

HUB, PROBE, IDLE = "hub", "probe", "idle"
LOADS = [f"load{number}" for number in range(4)]
ORDERS_PER_LINK_S, HUB_ORDERS_PER_S = 2.2, 100
CLIENTS_A_PROCESS = 1000
PATIENCE_S = 30
TERMS = {"pairs": 3, "min_fidelity": 0.9, "deadline_ms": 100, "hold_ms": 5}
NEAR_S = 0.3
_tasks, _lost_at_s = set(), {}

# Applications


def spawn(work):
    _tasks.add(task := asyncio.ensure_future(work))
    task.add_done_callback(_tasks.discard)
    return task


async def read(client, order):
    async for block in order:
        if not block.lost:
            client.release(block)


async def connect(layout, node, app):
    async def receive():
        with suppress(entlink.ClientClosed):
            while True:
                spawn(read(client, await client.receive()))

    def note(event):
        if isinstance(event, entlink.client.events.Disconnected):
            _lost_at_s[node] = time.monotonic()

    client = entlink.AsyncClient(layout.credential(node, app), timeout_s=60, on_event=note)
    await client.connect()
    await client.accept(f"*/{app}")
    spawn(receive())
    return client


async def place(clients, app, node, peer):
    """Returns when the order was placed and answered, and what became of it."""
    placed_s = time.monotonic()
    try:
        order = await clients[node].create_keep(peer, app, **TERMS)
    except entlink.Refused as refusal:
        return placed_s, time.monotonic(), f"{refusal.reason}/{refusal.cause}".removesuffix("/None")
    except entlink.EntlinkError:
        return placed_s, time.monotonic(), "unanswered"
    answered_s = time.monotonic()
    await read(clients[node], order)
    if (state := (await order.outcome()).state) == "failed":  # Some do, as their chances say.
        await asyncio.sleep(NEAR_S)
        if any(_lost_at_s.get(end, 0) > placed_s - NEAR_S for end in (node, peer)):
            state = "failed near a restart"
    return placed_s, answered_s, state


def offer_load(layout, app, per_s, stop_file):
    async def offer():
        network, rng, orders = load_network(layout), Random(app), []
        clients = {node: await connect(layout, node, app) for node in network.nodes}
        links, due_s = [*map(ends_of, network.links)], time.monotonic()
        while not stop_file.exists():
            orders.append(spawn(place(clients, app, *rng.sample(rng.choice(links), 2))))
            due_s += rng.expovariate(per_s)
            await asyncio.sleep(due_s - time.monotonic())
        return await asyncio.gather(*orders)

    return asyncio.run(offer())


def keep_idle(credential, count, pipe):
    """Says when all of its clients have connected, and again each time that all have returned."""

    async def keep():
        changed, away = asyncio.Event(), set()

        def note(number, event):
            if isinstance(
                event, entlink.client.events.Connected | entlink.client.events.Disconnected
            ):
                is_back = isinstance(event, entlink.client.events.Connected)
                (away.discard if is_back else away.add)(number)
                changed.set()

        clients = []
        for number in range(count):
            clients.append(entlink.AsyncClient(credential, on_event=lambda e, n=number: note(n, e)))
            await clients[-1].connect()
        while True:
            changed.clear()
            if not away:
                pipe.send(time.monotonic())
            await changed.wait()

    linux.raise_open_file_limit()
    linux.give_way(19)  # They stand for other machines.
    asyncio.run(keep())


# One network


class Stage:
    def __init__(self, stack, args, event):
        self.args, self.rng, self.spells = args, Random(args.seed), []
        self._stack, self._stop_file = stack, None
        self.folder = Path(stack.enter_context(TemporaryDirectory()))
        town = build("town", seed=args.seed, seconds=1, scale=args.scale)
        self.links = {(link.a, link.b): link.calibration for link in town.links}
        faults = [replace(each, for_s=1e6) for each in town.faults]
        self._per_s = args.load * ORDERS_PER_LINK_S * len(self.links)
        if event in ("hub", "crowd"):  # The hub leads half of its links.
            peers = [f"{'az'[n % 2]}{n}" for n in range(args.hub_links if event == "hub" else 2)]
            self.links = dict.fromkeys(((HUB, peer) for peer in peers), town.links[0].calibration)
            faults, self._per_s = [], HUB_ORDERS_PER_S
        has_hosts = event in ("host", "hosts", "pair", "blip")
        self._create(Hosting(spare=int(event != "pair")) if has_hosts else None)
        self.site.wait_ready(120)
        self.site.set_faults(faults, linux.now_ns())

    def _create(self, hosting):
        apps = {node: [PROBE, IDLE, *LOADS] for ends in self.links for node in ends}
        folder, enter = self.folder / "first", self._stack.enter_context
        options = {"tls": self.args.tls, "links_per_station": self.args.links_per_station or None}
        if hosting:
            plan = TakeoverPlan(Takeover((enter(LocalEtcd(self.folder / "etcd")).url,), rest_s=2))
            options |= {
                "hosts": hosting.addresses,
                "takeover": plan._replace(spares=hosting.spares),
            }
        self.layout = create_network(folder, self.links, apps, **options)
        self.network = load_network(self.layout)
        self._stack.callback(recall.forget, self.network)
        self.site = enter((LocalHosts(self.layout, None)) if hosting else Supervisor(self.layout))

    async def start_load(self):
        nodes, apps = self.network.nodes, LOADS[: 1 + int(self._per_s) // 250]
        self.probes = {node: await connect(self.layout, node, PROBE) for node in nodes}
        self._stop_file, per_s = self.folder / "stop", self._per_s / len(apps)
        pool = ProcessPoolExecutor(len(apps), multiprocessing.get_context("spawn"))
        self._stack.enter_context(pool)
        self._stack.callback(self._stop_file.touch)
        self._loads = [
            pool.submit(offer_load, self.layout, a, per_s, self._stop_file) for a in apps
        ]
        await asyncio.sleep(STABLE_NS / 1e9 + 1)
        self.note("calm", since_s=time.monotonic() - 2)

    def note(self, name, since_s):
        """The load's orders from then until now are counted under this name."""
        self.spells.append((name, since_s, time.monotonic()))

    async def report_load(self):
        self._stop_file.touch()
        orders = [order for load in self._loads for order in await asyncio.wrap_future(load)]
        for name in dict.fromkeys(name for name, *_ in self.spells):
            spells = [spell for each, *spell in self.spells if each == name]
            own = [o for o in orders if any(since <= o[0] < until for since, until in spells)]
            ends, waits = Counter(o[2] for o in own), sorted(o[1] - o[0] for o in own)
            print(
                f"  {name}: {ends['fulfilled'] / len(own):.2%} of {len(own):,} orders fulfilled, "
                f"answers at p99 {1000 * waits[len(waits) * 99 // 100]:.0f} ms; {dict(ends)}"
            )

    async def strike(self, name, parts, act):
        """Prints and returns how long the links were out that these parts leave an end to."""
        links = [
            sorted(ends_of(link), key=parts.__contains__)
            for link, entry in self.network.links.items()
            if {*ends_of(link), entry.station} & {*parts} and not {*ends_of(link)} <= {*parts}
        ]
        links = self.rng.sample(links, min(len(links), 2 * (count := self.args.probed_links)))
        # A new station greets the links that ask first, so others are tried once those are back.
        links, others = links[:count], links[count:] * ({*parts} <= {*self.network.stations})
        since_s = time.monotonic()
        act()
        gap_s = max(0.005, len(links) / 500)  # The probes must not overload a node.
        times = sorted(await asyncio.gather(*(self.probe(*each, gap_s) for each in links)))
        times += sorted(await asyncio.gather(*(self.probe(*each, gap_s) for each in others)))
        first, median, last = (t - since_s for t in (times[0], statistics.median(times), times[-1]))
        print(f"  {name}: {len(times)} links, {first:.2f} to {last:.2f} s, median {median:.2f}")
        await asyncio.sleep(1)
        self.note("from each fault until 1 s after its end", since_s)
        return last

    async def probe(self, node, peer, gap_s):
        await asyncio.sleep(0.01)  # A signal takes a moment.
        orders, placed_s, give_up_s = [], 0, time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up_s:
            if not orders or orders[-1].done() or time.monotonic() > placed_s + 0.04:
                orders.append(spawn(place(self.probes, PROBE, node, peer)))
                placed_s = time.monotonic()
            await asyncio.sleep(gap_s)
            if any(each.done() and each.result()[2] == "fulfilled" for each in orders):
                break
        results = await asyncio.gather(*orders)
        return min((at for _, at, end in results if end == "fulfilled"), default=float("inf"))

    async def kill_in_turn(self, name, parts, target_s):
        """The supervisor notices each death by itself."""
        times = []
        for part in parts:
            kill = partial(os.kill, self.site.pids()[part], signal.SIGKILL)
            times.append(await self.strike(part, [part], kill))
            await asyncio.sleep(STABLE_NS / 1e9 * (parts.count(part) > 1))
        sum_up(name, times, target_s)

    def latest(self):
        return Board(self.layout, self.network).latest().network


def sum_up(name, times, target_s):
    print(
        f"{name}: median {statistics.median(times):.2f} s, worst {max(times):.2f}; aim {target_s}"
    )


# Events


async def node(stage):
    nodes = stage.rng.sample(sorted(stage.network.nodes), stage.args.trials)
    await stage.kill_in_turn("a node is killed", nodes, 0.1)


async def station(stage):
    stations = stage.rng.choices(sorted(stage.network.stations), k=stage.args.trials)
    await stage.kill_in_turn("a station is killed", stations, 0.3)


async def restart(stage):
    words = sys.executable, "-m", "entlink", "restart", "--all", "-d", stage.layout.directory
    since_s = time.monotonic()
    await asyncio.to_thread(subprocess.run, words, check=True, stdout=subprocess.DEVNULL)
    print(f"all {len(stage.network.nodes)} nodes restarted in {time.monotonic() - since_s:.0f} s")
    await asyncio.sleep(since_s + stage.args.restart_s - time.monotonic())
    stage.note("meanwhile (aim: none failed for it, and 99.5% of two minutes' orders)", since_s)


async def lose(stage, count, number, hosts=None):
    """The hosts then return, and take their parts back."""
    site, hosts = stage.site, hosts or stage.rng.sample(Hosting().addresses, count)
    parts = [part for host in hosts for part in stage.network.parts_on(host)]
    pids = [pid for host in hosts for pid in site.running[host].all_pids()]
    name = f"{len(parts)} parts, {signal.Signals(number).name}"
    time_s = await stage.strike(name, parts, lambda: [os.kill(pid, number) for pid in pids])
    for host in hosts:
        site.running[host].signal_host(signal.SIGKILL)
        site.running.pop(host).close()
        await asyncio.to_thread(site.start_host, host)
    for _ in range(10):  # Neighbours that were lost together first return by themselves.
        await asyncio.sleep(3)
        if not (away := [part for part in parts if stage.latest().parts[part].host not in hosts]):
            return time_s
        away = [*stage.network.recorders.keys() & away][:1] or away  # The twins go in turn.
        words = sys.executable, "-m", "entlink", "move", *away, "-d", stage.layout.directory
        await asyncio.to_thread(subprocess.run, words, stdout=subprocess.DEVNULL)
    raise SystemExit(f"these parts did not move back: {' '.join(away)}")


async def host(stage):
    ways = [signal.SIGKILL, signal.SIGSTOP] * stage.args.trials
    sum_up("a host is lost", [await lose(stage, 1, way) for way in ways[: len(ways) // 2]], 1.2)


async def hosts(stage):
    counts = [2 + trial % 2 for trial in range(stage.args.trials)]
    sum_up("hosts are lost", [await lose(stage, count, signal.SIGKILL) for count in counts], 3)


async def pair(stage):
    nodes = stage.rng.sample([*stage.network.nodes.values()], stage.args.trials)
    times = [await lose(stage, 2, signal.SIGKILL, node.hosts[:2]) for node in nodes]
    sum_up("a host and its standby are lost", times, 3)


async def blip(stage):
    for _ in range(stage.args.trials):
        supervisor = stage.site.running[stage.rng.choice(Hosting().addresses)]
        supervisor.signal_host(signal.SIGSTOP)
        await asyncio.sleep(0.7)
        supervisor.signal_host(signal.SIGCONT)
        await asyncio.sleep(1 + stage.rng.random())
    print(f"pauses of 0.7 s moved {len(stage.latest().incarnations)} parts; aim 0")


def fill_archive(folder, node, orders):
    """With copies of a real order."""
    link = link_name(HUB, node)
    with closing(open_ledger(folder, 3600)) as ledger:
        book = Book(link, node, ledger, {})
        for data in ledger.recover():
            book.apply(msgpack.decode(data, type=tuple[str, Entry])[1])
        model, first = book.filed_after(0, 1)[0].record, book.last_stamp + 1
        for number, stamp in enumerate(range(first, first + orders), 1):
            ticket = replace(model.ticket, name=f"{HUB}/{PROBE}/{node}-{number}")
            record = replace(model, ticket=ticket, opened=stamp, revision=stamp)
            book.apply(OrderArchived(stamp, record))
            if number % 5000 == 0 or number == orders:
                ledger.checkpoint([msgpack.encode((link, e)) for e in book.snapshot()], 0)


async def hub(stage):
    site, peers, orders = stage.site, [peer for _, peer in stage.links], stage.args.archive
    await asyncio.gather(*(stage.probe(peer, HUB, 1) for peer in peers))  # Each needs an order.
    await asyncio.sleep(STABLE_NS / 1e9)
    for part in (HUB, *peers):
        site.stop(part)
    for peer in peers:
        disk = stage.layout.node_disk(peer)
        await asyncio.to_thread(fill_archive, disk, peer, orders // len(peers))
        site.start(peer)
    site.wipe(HUB)
    await asyncio.sleep(3)
    await stage.strike("start with an empty disk", [HUB], lambda: site.start(HUB))
    stage.spells.pop()
    since_s = time.monotonic()
    async with entlink.AsyncClient(stage.layout.credential(HUB, OPERATOR)) as operator:
        while not all(link.has_whole_history for link in (await operator.inspect()).links):
            await asyncio.sleep(1)
    print(f"the hub copied {orders:,} orders in {time.monotonic() - since_s:.0f} s")
    await asyncio.sleep(STABLE_NS / 1e9)
    stage.note("while it copies (aim: 99%)", since_s)
    await stage.kill_in_turn("that hub is killed", [HUB] * stage.args.trials, 0.3)


async def crowd(stage):
    async def all_are_there():
        return max([await asyncio.to_thread(pipe.recv) for pipe in pipes])

    context, count, pipes = multiprocessing.get_context("spawn"), stage.args.clients, []
    since_s, credential = time.monotonic(), stage.layout.credential(HUB, IDLE)
    with ExitStack() as stack:
        for first in range(0, count, CLIENTS_A_PROCESS):
            ours, theirs = context.Pipe()
            arguments = credential, min(CLIENTS_A_PROCESS, count - first), theirs
            (process := context.Process(target=keep_idle, args=arguments)).start()
            stack.callback(process.kill)
            theirs.close()
            pipes.append(ours)
        print(f"{count:,} clients connected in {await all_are_there() - since_s:.1f} s")
        stage.note("as they come", since_s)
        await asyncio.sleep(10)
        stage.note("while they idle", time.monotonic() - 10)
        kill = partial(os.kill, stage.site.pids()[HUB], signal.SIGKILL)
        since_s = time.monotonic()
        await stage.strike("the node is killed", [HUB], kill)
        print(f"all were back after {await all_are_there() - since_s:.1f} s; aim 10")
        stage.note("as they return", since_s + 1)
        await asyncio.sleep(3)
        since_s = time.monotonic()
    await asyncio.sleep(2)
    stage.note("as they hang up", since_s)


EVENTS = {
    each.__name__: each for each in (node, station, restart, host, hosts, pair, blip, hub, crowd)
}


async def run(stage, event):
    await stage.start_load()
    await EVENTS[event](stage)
    await stage.report_load()
    for client in stage.probes.values():
        with suppress(entlink.EntlinkError):
            await client.close()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("events", nargs="*", metavar="EVENT", default=list(EVENTS))
    defaults = {"scale": 1.0, "trials": 5, "seed": 1, "probed-links": 24}
    defaults |= {"hub-links": 8, "archive": 1_000_000, "clients": 10_000, "restart-s": 120}
    defaults |= {"load": 1.0, "links-per-station": 0}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--tls", action="store_true")
    args = parser.parse_args()
    for event in args.events:
        with ExitStack() as stack:
            asyncio.run(run(Stage(stack, args, event), event))


if __name__ == "__main__":
    main()
