"""One application process of the load: a requester, a receiver or the operator.

It uses only the public client, and appends what it does and is told to a file of its own, before the
node can hear of it. After a restart it reads its predecessors' files, as an application would its
own store. SIGUSR1 ends new work. SIGTERM closes the client, and SIGINT closes it with `detach`.
"""

import asyncio
import json
import logging
import os
import random
import signal
import sys
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec

import entlink
from entlink import now_ns

logging.getLogger("entlink.client").setLevel(logging.ERROR)
plain = msgspec.to_builtins
settings = json.loads(sys.argv[1])
WHO, FOLDER, PEERS = settings["who"], Path(settings["folder"]), settings["peers"]
PROCESS = f"{WHO.replace('/', '.')}.{settings['life']}"
rng = random.Random(f"{settings['seed']}/{PROCESS}")
file = os.open(FOLDER / f"{PROCESS}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
tasks, placing = set(), True
AUTO_ACK = rng.random() < 0.5


def note(kind, client=None, **fields):
    line = {"t": now_ns(), "kind": kind, "process": PROCESS, "who": WHO} | fields
    if client:
        line |= {"client": client.session.client_id, "node": client.credential.node}
    os.write(file, msgspec.json.encode(line) + b"\n")


def start(coroutine):
    tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(done)
    return task


def done(task):
    tasks.discard(task)
    error = None if task.cancelled() else task.exception()
    if error and not isinstance(error, entlink.ClientClosed):
        note("crash", error=repr(error))


def axes(block):
    """0 for Z and 1 for X."""
    along = [int(basis.theta > 0) for basis in block.basis_set]
    return [along[index] if index < len(along) else None for index in block.bases]


def note_event(client, event):
    kind, fields = type(event).__name__, {"at": event.at_ns}
    if kind in ("PairsReady", "Answered"):
        return
    if hasattr(event, "order"):
        fields["order"] = event.order.name
    if kind == "PairsReported":
        block = event.block
        fields |= dict(position=block.position, prefix=block.prefix, seqs=block.seqs)
        fields |= dict(bells=block.bells, lost=block.lost, in_doubt=block.in_doubt)
        if isinstance(block, entlink.MeasuredBlock):
            fields |= dict(bases=axes(block), outcomes=block.outcomes)
        else:
            fields["fidelity"] = min(block.fidelities, default=None)
    elif kind == "PairsVoided":
        fields |= dict(start=event.positions.start, stop=event.positions.stop)
    elif kind == "OrderEnded":
        fields |= dict(state=event.outcome.state, reason=event.outcome.reason)
    elif kind in ("OrderIncoming", "OrderResumed"):
        fields["position"] = event.position
    note(kind, client, **fields)


async def connect(credential):
    while True:
        client = entlink.AsyncClient(credential, on_event=lambda event: note_event(client, event))
        with suppress(entlink.NodeUnreachable):
            return await client.connect()


def history():
    """This application's earlier processes' lines."""
    for path in sorted(FOLDER.glob(f"{WHO.replace('/', '.')}.*.jsonl")):
        if path.stem != PROCESS:
            yield from (
                json.loads(x) for x in path.read_bytes().splitlines(True) if x[-1:] == b"\n"
            )


async def look_up(client, name, **more):
    asked = now_ns()
    with suppress(entlink.NodeUnreachable, entlink.NodeBusy):
        s = await client.look_up(name)
        fields = dict(state=s.state, reason=s.reason, committed=s.committed, peer=s.peer)
        fields |= dict(void=[(run.position, run.end) for run in s.void], refused=bool(s.refusal))
        note("look_up", client, order=name, asked=asked, **fields, **more)
        return s


async def cancel(client, name, order=None):
    note("cancel", client, order=name, how="order" if order else "client")
    if order:
        order.cancel()
        return
    with suppress(entlink.NodeUnreachable, entlink.NodeBusy, entlink.InvalidRequest):
        await client.cancel(name)
        note("cancelled", client, order=name)
        await look_up(client, name, after_cancel=True)


async def later(seconds, function, *arguments):
    await asyncio.sleep(seconds)
    await function(*arguments)


async def measure(client, block):
    with suppress(entlink.NodeUnreachable, entlink.NodeBusy):
        bits = await client.measure(block, entlink.Z)
        note(
            "measured",
            client,
            order=block.order,
            position=block.position,
            bits=bits,
            since=block.at_ns,
        )


async def acknowledge(order, through):
    await asyncio.sleep(rng.random() * 0.2)
    order.acknowledge(through)


async def read(client, order):
    """Saves each block with the cursor, and measures or frees stored pairs at once."""
    start_at, measures = order.cursor, zlib.crc32(order.name.encode()) % 2
    note("reading", client, order=order.name, position=start_at.through, period=start_at.period)
    async for block in order:
        fields = dict(position=block.position, end=block.end, lost=block.lost)
        note("read", client, order=order.name, period=getattr(block, "period", None), **fields)
        if order.terms.is_resumable:
            cursor = order.cursor
            await asyncio.sleep(0)  # `on_event` notes the block first.
            note("saved", client, order=order.name, cursor=plain(cursor))
        if order.terms.mode == "measure" and not AUTO_ACK:
            start(acknowledge(order, block.end))
        if order.terms.mode == "keep" and measures and not block.lost:
            start(measure(client, block))
        elif order.terms.mode == "keep":
            client.release(block)
        if order.terms.periods and rng.random() < 0.02:
            await asyncio.sleep(0.25)  # Too late for the next sets.
    outcome = await order.outcome()
    note("outcome", client, order=order.name, state=outcome.state, reason=outcome.reason)


async def call(client, how, name, coroutine, **fields):
    """One `create` or `resume`. Returns the order, or the name of the refusal's reason or the error."""
    number = f"{PROCESS}/{now_ns()}"
    note("call", client, order=name, how=how, call=number, **fields)
    try:
        order = await coroutine
    except entlink.EntlinkError as error:
        kind, reason = type(error).__name__, getattr(error, "reason", None)
        note("answer", client, order=name, call=number, result=kind, reason=reason)
        return reason if kind == "Refused" else kind
    note(
        "answer",
        client,
        order=name,
        call=number,
        result="resumed" if order.resumed else "acknowledged",
    )
    return order


def create(client, how, name, peer, terms):
    placed = client.create(peer, "bob", terms, id=name.rpartition("/")[2], auto_ack=AUTO_ACK)
    return call(client, how, name, placed, peer=peer, terms=plain(terms))


def draw_terms():
    kind = rng.choices(["set", "stream", "key", "long key", "standing"], [8, 3, 2, 0.7, 1])[0]
    if kind == "set":
        return entlink.Terms("keep", rng.choice([1, 4, 8]), 0.8, rng.choice([300, 1500]), True, 20)
    if kind == "stream":
        return entlink.Terms("keep", rng.choice([20, 100, 400]), 0.8, 4000, False, 20)
    if kind == "key":
        return entlink.Terms("measure", rng.choice([10, 100, 500]), 0.8, rng.choice([2000, 6000]))
    if kind == "long key":
        return entlink.Terms("measure", rng.choice([1000, 3000]), 0.8, 22_000)
    return entlink.Terms.standing(
        rng.choice([1, 2]), 0.8, *rng.choice([(100, 5), (100, 30), (30, 100)])
    )


async def repeat_beside(twin, name, peer, terms):
    """A second client repeats an order whose holder lives."""
    if not isinstance(order := await create(twin, "repeat", name, peer, terms), str):
        await read(twin, order)


async def place_orders(client, twin, worker):
    first = None
    for number in range(10**9):
        await asyncio.sleep(rng.expovariate(1 / 0.15))
        if not placing:
            return
        name, peer, terms = (
            f"{WHO}/{settings['life']}-{worker}-{number}",
            rng.choice(PEERS),
            draw_terms(),
        )
        if isinstance(order := await create(client, "new", name, peer, terms), str):
            continue
        soon, draw = rng.random() * rng.choice([0.01, 0.2, 1]), rng.random()
        if draw < 0.06:
            start(later(soon, cancel, client, name, order if draw < 0.04 else None))
        elif draw < 0.12:
            start(later(soon, repeat_beside, twin, name, peer, terms))
        elif draw < 0.2:
            start(later(soon, look_up, client, name))
        await read(client, order)
        draw, first = rng.random(), first or (name, peer, terms)
        if draw < 0.03:
            again = await create(client, "again", *(first if draw < 0.005 else (name, peer, terms)))
            if not isinstance(again, str):
                start(read(client, again))
        elif draw < 0.06:
            other = msgspec.structs.replace(terms, min_fidelity=0.7), rng.choice(PEERS)
            start(create(twin, "other terms", name, other[1], other[0]))
        elif draw < 0.2:
            start(look_up(client, name))


async def carry_on(client, name, peer, terms, cursor):
    """Tries until it has the order, or a final answer."""
    while True:
        if cursor and rng.random() < 0.5:
            order = await call(client, "resume", name, client.resume(cursor, auto_ack=AUTO_ACK))
        else:
            order = await create(client, "repeat", name, peer, terms)
        if not isinstance(order, str):
            return await read(client, order)
        if order == "ClientClosed":
            return None
        if order not in (
            "link_down",
            "catching_up",
            "NodeUnreachable",
            "NodeBusy",
            "HeldElsewhere",
        ):
            return note("given up", client, order=name)
        await asyncio.sleep(0.3)


def unfinished():
    """The orders that earlier processes had no outcome of, their cursors, and how they were placed."""
    calls, cursors, names = {}, {}, {}
    for line in sorted(history(), key=lambda line: line["t"]):
        kind, name = line["kind"], line.get("order")
        if kind == "call" and line["how"] == "new":
            calls[name] = names[name] = line
        elif kind == "OrderIncoming":
            names[name] = line
        elif kind == "saved":
            cursors[name] = msgspec.convert(line["cursor"], entlink.Cursor)
        elif kind == "given up" or (kind == "outcome" and line["state"] != "unconfirmed") or (
            kind == "answer" and name in calls and line["call"] == calls[name]["call"]
            and line["result"] in ("Refused", "Unanswered")
        ):  # fmt: skip
            names.pop(name, None)
    return [(name, calls.get(name), cursors.get(name)) for name in names]


async def requester():
    client, twin = await connect(settings["credential"]), await connect(settings["direct"])
    for name, placed, cursor in unfinished():
        terms = msgspec.convert(placed["terms"], entlink.Terms)
        start(carry_on(client, name, placed["peer"], terms, cursor))
    for worker in range(settings["workers"]):
        start(place_orders(client, twin, worker))
    return [client, twin]


async def receiver():
    client = await connect(settings["credential"])

    async def resume(name, cursor):
        resuming = client.resume(cursor, auto_ack=AUTO_ACK)
        if not isinstance(order := await call(client, "resume", name, resuming), str):
            start(read(client, order))

    async def accept():
        with suppress(entlink.NodeUnreachable):  # It stands all the same.
            await client.accept("*/alice", bases=rng.sample([entlink.Z, entlink.X], 2))

    async def serve():
        if rng.random() < 0.6 and not settings.get("second"):
            await asyncio.gather(*(resume(n, cursor) for n, _, cursor in unfinished() if cursor))
        await accept()
        while True:
            start(read(client, order := await client.receive(auto_ack=AUTO_ACK)))
            if rng.random() < 0.1:
                start(accept())
            if placing and rng.random() < 0.02:
                start(later(rng.random() * 0.2, cancel, client, order.name))

    start(serve())
    return [client]


async def operator():
    """Looks up recent orders at both their nodes, and cancels a few."""
    clients = {node: await connect(path) for node, path in settings["credentials"].items()}
    offsets, recent = {}, []

    async def watch():
        while True:
            for path in FOLDER.glob("*.alice.*.jsonl"):
                with path.open("rb") as lines:
                    lines.seek(offsets.get(path, 0))
                    data = lines.read()
                data = data[: data.rfind(b"\n") + 1]
                offsets[path] = offsets.get(path, 0) + len(data)
                calls = (json.loads(x) for x in data.splitlines() if b'"how":"new"' in x)
                recent.extend((line["order"], line["node"], line["peer"]) for line in calls)
            del recent[:-80]
            for name, *nodes in rng.choices(recent, k=4) if recent else ():
                for node in nodes:
                    if clients[node].session.connected and len(tasks) < 200:
                        start(look_up(clients[node], name))
            if recent and placing and rng.random() < 0.03:
                name, *nodes = rng.choice(recent[-5:])
                start(cancel(clients[rng.choice(nodes)], name))
            await asyncio.sleep(0.05)

    start(watch())
    return list(clients.values())


async def note_stalls():
    while True:
        before = now_ns()
        await asyncio.sleep(0.005)
        if now_ns() - before > 9e6:
            note("stall", since=before)


async def main():
    def stop_placing():
        global placing
        placing = False

    loop, leaving = asyncio.get_running_loop(), asyncio.Queue()
    loop.add_signal_handler(signal.SIGUSR1, stop_placing)
    loop.add_signal_handler(signal.SIGTERM, leaving.put_nowait, False)
    loop.add_signal_handler(signal.SIGINT, leaving.put_nowait, True)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1, signal.SIGTERM, signal.SIGINT])
    start(note_stalls())
    clients = await {"alice": requester, "bob": receiver, "operator": operator}[WHO.split("/")[1]]()
    note("closing", detach=(detach := await leaving.get()))
    await asyncio.gather(*(client.close(detach=detach) for client in clients))
    os._exit(0)


asyncio.run(main())
