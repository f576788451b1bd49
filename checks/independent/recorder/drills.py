"""Scripted faults, side by side, for what a random run is too short or too coarse to time."""

import asyncio
import os
import shutil
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import entlink

from ..checker import odds
from . import network
from .probes import ONE_PAIR, STREAM
from .record import Record, now
from .stage import MS, Holder, Stage

SECOND = 1000 * MS
BROKEN, SILENT = 3 * SECOND, 60 * SECOND  # the waits before `unconfirmed`
EARLY, LATE = 100 * MS, 3 * SECOND  # for clock bounds; for a lazy sync at each end
TRIP = 20 * MS
MARGIN, DRIFT = 50 * MS, 0.005  # by which `remaining_ms` may be early after a reboot
WAITS, DEADLINES, FULL = "3.14 the waits, timed", "3.15 a deadline is kept", "5.10 a full machine"


def lost_holder(stage: Stage, how: str, deadline_ms: int = 1000) -> None:
    """Both ends say `running` for the stated time, then `unconfirmed`, and then the verdict."""
    holder = Holder(stage, ONE_PAIR | {"deadline_ms": deadline_ms})
    holder.take_its_pair()
    if how == "hangs up":
        earliest = latest = max(now() + BROKEN, holder.deadline)
        holder.line.close()
    elif how == "is silent":
        earliest = latest = holder.deadline + SILENT
    else:
        time.sleep(2)  # so that a wait from the deadline would show
        stage.parts[stage.b].kill()
        earliest = now() + SILENT
        stage.start(stage.b)
        latest = now() + SILENT
    for node, (state, at) in _next_states(stage, holder.name, "running", latest + LATE).items():
        holds = state == "unconfirmed" and at >= earliest - EARLY
        said = f"{node} said {state} {(at - earliest) / SECOND:+.2f} s from its time"
        stage.record.observe(WAITS, holds, f"the holder {how}: {said}")
    holder.reconnect()
    holder.resume(through=1, deadline=holder.deadline)
    holder.line.send("verdict", order=holder.name, peer=stage.a, outcome="fulfilled", hurry=True)
    for node, (state, _) in _next_states(stage, holder.name, "unconfirmed", now() + LATE).items():
        stage.record.observe(WAITS, state == "fulfilled", f"after the verdict, {node} said {state}")


def _next_states(stage: Stage, name: str, state: str, give_up: int) -> dict[str, tuple[str, int]]:
    """What each end first says instead of `state`, and when. The operator is not the holder."""
    lines = {node: stage.connect(node, "operator") for node in (stage.a, stage.b)}
    changed = {}
    while len(changed) < len(lines):
        for node in lines.keys() - changed.keys():
            said = lines[node].ask("look_up", order=name)["state"]
            if said != state or now() > give_up:
                changed[node] = said, now()
        time.sleep(0.02)
    return changed


def wrong_clock(stage: Stage, skew_s: int, restarted: str, client: str) -> None:
    """The station reboots with a wrong clock. The order goes on, with the time that it had."""
    terms = STREAM | {"pairs": 5000, "deadline_ms": 60_000}
    holder = Holder(stage, terms)
    holder.line.wait("measured_pairs")
    time.sleep(2)  # so that starting its time afresh would show
    stage.reboot_station(skew_s, *restarted)
    time.sleep(1)  # in which it must not fail
    holder.reconnect(client)
    # If no node kept running, the holder alone knows the deadline.
    fields = {"deadline": holder.deadline} if len(restarted) == 2 else {}
    holder.line.ask("get_links")
    sent = now()
    status = holder.resume(through=0, take_over=client != "holder", **fields)
    what = f"{skew_s:+} s, restarting {restarted or 'no node'}, {client}"
    holds = status["state"] == "running" and status.get("holding")
    stage.record.observe(DEADLINES, holds, f"{what}: {status}")
    if not fields:
        early = holder.deadline - sent - status.get("remaining_ms", 0) * MS
        holds = -TRIP <= early <= MARGIN + DRIFT * terms["deadline_ms"] * MS + now() - sent + TRIP
        stage.record.observe(DEADLINES, holds, f"{what}: `resume` is {early / MS:.1f} ms early")

    time.sleep(1)
    for node in (stage.a, stage.b):
        line = stage.connect(node, "operator")
        line.ask("get_links")
        asked, later, answered = now(), line.ask("look_up", order=holder.name), now()
        left = later.get("remaining_ms", 0) * MS
        holds = holder.deadline - answered - SECOND <= left <= holder.deadline - asked + TRIP
        off = f"{(asked + left - holder.deadline) / MS:+.1f} ms"
        stage.record.observe(DEADLINES, holds, f"{what}: at {node} the deadline is {off}")

    receiver = stage.connect(stage.a, client="receiver")
    receiver.send("resume", order=holder.name, peer=stage.b, through=0)
    while (event := holder.line.wait("measured_pairs", "ended"))["type"] == "measured_pairs":
        if event["position"] + len(event["seqs"]) > status.get("committed", 0):
            break
    stage.record.observe(DEADLINES, event["type"] == "measured_pairs", f"{what}: {event['type']}")


def cancel_after_wipe(stage: Stage) -> None:
    """A receiver's emptied node does not disown an order that its paused peer may know."""
    receiver, names = stage.connect(stage.b), []
    receiver.ask("accept", senders=["*/probe"])
    for peer in stage.layout.peers(stage.b):
        placer = stage.connect(peer)
        names.append(placer.order(stage.b, STREAM)["order"])
        placer.ask("cancel", order=names[-1])
        receiver.wait("ended", order=names[-1])
    stage.parts[stage.a].pause()
    stage.parts[stage.b].stop()
    shutil.rmtree(stage.layout.folder / "data" / stage.b)
    stage.parts[stage.b].start()
    network.wait_until_listening(stage.layout)
    receiver = stage.connect(stage.b)
    for ref, name in enumerate(names):
        receiver.send("cancel", ref=ref, order=name)
    time.sleep(2)
    stage.parts[stage.a].resume()
    for _ in names:
        stage.expect("6.7 cancel", "after a wipe", receiver.wait("ok"), "ok", "busy")


def full_machine(stage: Stage) -> None:
    """All parts share one CPU, and b:c is flooded. A patient application on a:b is still served."""
    for process in stage.parts.values():
        process.confine(max(os.sched_getaffinity(0)))
    flood, patient = asyncio.run(_flood_and_patient(stage, seconds=12))
    fates = Counter(fate for fate, _ in flood)
    holds = fates.keys() <= {"fulfilled", "failed", "overloaded", "over_share", "too_many_orders"}
    stage.record.observe(FULL, holds and fates["overloaded"], f"the flood: {dict(fates)}")
    for who, orders in {"flood": flood, "patient": patient}.items():
        risks = [1 - chance for _, chance in orders if chance]
        failed = sum(fate == "failed" for fate, _ in orders)
        holds = risks and odds.at_least(failed, risks) >= odds.SIGNIFICANCE
        summary = f"{failed} of {len(risks)} admitted orders failed, {sum(risks):.1f} allowed for"
        stage.record.observe(FULL, holds, f"{who}: {summary}")
    holds = all(chance for _, chance in patient)
    stage.record.observe(FULL, holds, f"patient: {Counter(fate for fate, _ in patient)}")


async def _flood_and_patient(stage: Stage, seconds: float) -> list[list[tuple[str, float]]]:
    """Each order's fate and chance, but for the first 2 s, in which the limit may settle."""

    async def read(order) -> str:
        async for _ in order:
            pass
        return (await order.outcome()).state

    async def receive(client, group: asyncio.TaskGroup) -> None:
        while True:
            group.create_task(read(await client.receive()))

    async def place(client, peer: str, app: str, deadline_ms: int) -> tuple[str, float]:
        terms = {"pairs": 1, "min_fidelity": 0.9, "deadline_ms": deadline_ms}
        try:
            order = await client.create_measure(peer, app, **terms)
        except (entlink.Refused, entlink.Unanswered) as error:
            return str(error.reason), 0
        return await read(order), order.chance

    async def application(app: str, peer: str, per_s: int, deadline_ms: int):
        here, there = (str(stage.layout.credential(node, app)) for node in (stage.b, peer))
        async with (
            entlink.AsyncClient(here) as client,
            entlink.AsyncClient(there) as receiver,
            asyncio.TaskGroup() as group,
        ):
            await receiver.accept(f"*/{app}")
            receiving, started, orders = group.create_task(receive(receiver, group)), now(), []
            for count in range(round(seconds * per_s)):
                await asyncio.sleep((started - now()) / SECOND + count / per_s)
                orders.append(group.create_task(place(client, peer, app, deadline_ms)))
            fates = await asyncio.gather(*orders)
            receiving.cancel()
        return fates[2 * per_s :]

    flood, patient = application("stranger", "c", 1000, 500), application("probe", "a", 4, 10_000)
    return await asyncio.gather(flood, patient)


DRILLS = {
    "wipe": cancel_after_wipe,
    "hang-up": partial(lost_holder, how="hangs up"),
    "hang-up-early": partial(lost_holder, how="hangs up", deadline_ms=8000),
    "silence": partial(lost_holder, how="is silent"),
    "restart": partial(lost_holder, how="sleeps through a restart"),
    "ahead": partial(wrong_clock, skew_s=3600, restarted="", client="heir"),
    "ahead-lead": partial(wrong_clock, skew_s=3600, restarted="a", client="heir"),
    "behind-follower": partial(wrong_clock, skew_s=-3600, restarted="b", client="holder"),
    "ahead-both": partial(wrong_clock, skew_s=3600, restarted="ab", client="holder"),
    "behind-both": partial(wrong_clock, skew_s=-3600, restarted="ab", client="heir"),
}


def run(out: Path) -> None:
    """Each drill runs with the holder's node as one process, and as a front and two workers."""
    out = out.resolve()
    jobs = [(f"{name}.{n}", n, drill) for name, drill in DRILLS.items() for n in (1, 2)]
    jobs.append(("full-machine", 1, full_machine))
    with ProcessPoolExecutor(len(jobs)) as pool:
        results = []
        for name, workers, drill in jobs:
            Stage.create(out / name, workers)
            results.append(pool.submit(_perform, out, name, drill))
            time.sleep(0.5)  # until it has taken its ports
        for result in results:
            result.result()


def _perform(out: Path, name: str, drill) -> None:
    record = Record(out / "records", name, role="drill")
    stage = Stage(out / name, record)
    try:
        stage.start(*stage.parts)
        drill(stage)
    except Exception:
        record.observe("0.3 only documented errors", False, (name, traceback.format_exc()[-350:]))
    finally:
        stage.close()
