"""Drills on disks: full, lost at one end or both, old at both, and what they keep."""

import contextlib
import shutil
import time
from functools import partial

import entlink

from .. import disks, network
from ..probes import STREAM, Line
from ..record import now
from .stage import SECOND, Holder, Stage, read_both
from .waits import BROKEN, EARLY, LATE

SHORT_STREAM = STREAM | {"pairs": 1, "deadline_ms": 2000}
REVIVABLE = STREAM | {"pairs": 1200, "deadline_ms": 30_000}
BOTH_OLD = "8.3 both disks old"
RETENTION_S = 6
ERASED_S = 75  # "within about a minute"


def cancel_after_wipe(stage: Stage) -> None:
    """A receiver's emptied node does not disown an order that its paused peer may know."""
    receiver, names = stage.connect(stage.b), []
    receiver.ask("accept", senders=["*/probe"])
    for peer in stage.layout.peers(stage.b):
        placer = stage.connect(peer)
        names.append(placer.order(stage.b, STREAM)["order"])
        placer.ask("cancel", order=names[-1])
        placer.give_up(names[-1], stage.b)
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


def full_disk(stage: Stage, node: str) -> None:
    """Both ends refuse, and say why. A stream outlives it, and the link serves again by itself."""
    check = "8.1 a full disk"
    holder = Holder(stage, STREAM | {"deadline_ms": 60_000})
    lines = {end: stage.connect(end, "stranger") for end in (stage.a, stage.b)}
    for line in lines.values():
        line.ask("accept", senders=["*/stranger"])

    def order_until_refused() -> None:
        for _ in range(500):
            if "quote" in lines[stage.a].order(stage.b, SHORT_STREAM, receiver="stranger"):
                break
            time.sleep(0.02)
        time.sleep(1)

    with stage.parts[node].disk_full(), contextlib.ExitStack() as stack:
        order_until_refused()
        # A checkpoint may fit in the room that was left for the log's line.
        stack.enter_context(stage.parts[node].disk_full(can_log=False))
        order_until_refused()
        for here, there in (stage.a, stage.b), (stage.b, stage.a):
            answer = stage.connect(here, "stranger").order(there, SHORT_STREAM, receiver="stranger")
            stage.expect(check, f"{node} is full, and {here} orders", answer, "disk_trouble")
        logged = "too large" in (stage.logs / f"{node}.log").read_text().lower()
        stage.record.observe(check, logged, f"the log of {node} gives the cause")
    mended = now()
    stage.wait_until_serving()
    stage.record.observe(check, now() < mended + 3 * SECOND, f"{(now() - mended) / SECOND:.1f} s")
    made = holder.line.ask("look_up", order=holder.name).get("committed", 0)
    while (event := holder.line.wait("measured_pairs", "ended")).get("position", made) < made:
        pass
    stage.record.observe(check, event["type"] == "measured_pairs", f"the stream: {event['type']}")


def both_disks_lost(stage: Stage) -> None:
    """The station's files go too. The requester gets an outcome, and no ID comes again."""
    check, ids = "8.2 both disks lost", []
    terms = entlink.Terms(**STREAM | {"deadline_ms": 40_000})
    station = stage.layout.links[f"{stage.a}:{stage.b}"]["station"]
    with stage.clients() as (client, receiver):
        for _ in range(3):
            receiver.accept("*/probe")
            order = client.create(stage.a, "probe", terms)
            incoming = receiver.receive()
            ids += next(order).ids
            stage.parts[station].kill()
            next((stage.layout.folder / "nature").rglob(f"{stage.a}*{stage.b}.nature")).unlink()
            stage.parts[station].start()
            stage.replace_disks({stage.a: None, stage.b: None})
            ids += [pair_id for block in order for pair_id in block.ids]
            outcome = order.outcome()
            holds = (outcome.state, outcome.reason) == ("failed", "history_lost")
            stage.record.observe(check, holds, f"the requester: {outcome}")
            list(incoming)
            outcome = incoming.outcome()
            stage.record.observe(check, not outcome.fulfilled, f"the receiver: {outcome}")
    stage.record.observe(check, len(ids) == len(set(ids)), f"{len(ids)} pair IDs")


def both_disks_old(stage: Stage) -> None:
    """An order is cancelled while its holder is briefly away. A new receiver then serves it."""
    holder = Holder(stage, REVIVABLE)
    holder.line.close()
    old = stage.copy_both()
    holder.receiver.ask("cancel", order=holder.name)
    time.sleep(1)
    said = stage.states(holder.name)
    stage.replace_disks(old)
    receiver = stage.connect(stage.a, client="successor")
    receiver.ask("accept", senders=["*/probe"])
    event = _read_to_its_end(holder, receiver)
    holds = "failed" not in said or event["type"] != "complete"
    stage.record.observe(BOTH_OLD, holds, f"first {said}, and then {event}")


def failure_recalled(stage: Stage) -> None:
    """The holder stays away until it seems lost, so the receiver hears, and must remember."""
    with stage.clients() as (_, receiver):
        holder = Holder(stage, REVIVABLE)
        holder.receiver.close()
        holder.line.close()
        gone, old = now(), stage.copy_both()
        receiver.accept("*/probe")
        incoming = receiver.receive()
        incoming.cancel()
        list(incoming)
        outcome, waited = incoming.outcome(), now() - gone
        holds = outcome.reason == "cancelled" and BROKEN - EARLY <= waited <= BROKEN + LATE
        stage.record.observe(
            BOTH_OLD, holds, f"{outcome}, {waited / SECOND:.2f} s after its holder"
        )
        stage.replace_disks(old)
        event = _read_to_its_end(holder)
        stage.record.observe(BOTH_OLD, event["type"] != "complete", f"then the holder got {event}")


def _read_to_its_end(holder: Holder, *others: Line) -> dict:
    """The holder returns, and acknowledges whatever comes. So do the others."""
    holder.reconnect()
    event = holder.resume(through=0, deadline=holder.deadline)
    while event["type"] not in ("complete", "ended") and event.get("state") in (None, "running"):
        event = holder.line.wait("measured_pairs", "lost_pairs", "complete", "ended")
        if "seqs" in event:
            time.sleep(0.1)
            for line in (*others, holder.line):
                line.send("ack", order=holder.name, through=event["position"] + len(event["seqs"]))
    return event


def long_outage(stage: Stage, node: str) -> None:
    """An ended order's unacknowledged pairs wait for a node, even past the retention time."""
    stage.set_retention(2)
    holder = Holder(stage, REVIVABLE)
    for line in (holder.line, holder.receiver):
        line.wait("measured_pairs")
    stage.parts[node].kill()
    present = holder.receiver if node == stage.b else holder.line
    present.ask("cancel", order=holder.name)
    time.sleep(12)
    stage.start(node)
    line, peer = (
        (holder.reconnect(), stage.a) if node == stage.b else (stage.connect(node), stage.b)
    )
    line.send("resume", order=holder.name, peer=peer, through=0)
    event = line.wait("measured_pairs", "lost_pairs")
    stage.record.observe("8.4 retention", event.get("position") == 0, f"{node}: {event['type']}")


def retention(stage: Stage) -> None:
    """However many orders follow it, one can be looked up for the retention time."""
    stage.set_retention(RETENTION_S)
    operators, ended = [stage.connect(node, "operator") for node in (stage.a, stage.b)], []
    with stage.clients() as (client, receiver):
        for _ in range(200):
            with contextlib.suppress(entlink.Refused):
                order = client.create(stage.a, "probe", entlink.Terms(**SHORT_STREAM))
                read_both(order, receiver.receive())
                ended.append((order.outcome().at_ns, order.name, order.outcome().state))
            while ended and ended[0][0] < now() - (RETENTION_S - 1) * SECOND:
                _, name, state = ended.pop(0)
                for line in operators:
                    stage.expect("8.4 retention", name, line.ask("look_up", order=name), state)
            time.sleep(0.08)


def outcomes_on_disk(stage: Stage) -> None:
    """They are on their own node's disk alone, and only until they are acknowledged."""
    check, pairs = "8.5 outcomes stay, and go", 400
    holder = Holder(stage, STREAM | {"pairs": pairs, "deadline_ms": 10_000})
    needles = {}
    for node, line in {stage.b: holder.line, stage.a: holder.receiver}.items():
        blocks = []
        while sum(map(len, blocks)) < pairs:
            blocks.append(line.wait("measured_pairs")["outcomes"])
        needles[node] = [bytes(block) for block in blocks if len(block) >= 40]
    for node, own in needles.items():
        found = disks.files_holding(stage.logs.parent, own)
        holds = found and all(path.is_relative_to(stage.disk(node)) for path in found)
        stage.record.observe(check, holds, f"the outcomes of {node} are in {found}")
    for line in (holder.receiver, holder.line):
        line.send("ack", order=holder.name, through=pairs)
    holder.line.wait("complete")
    holder.decide("fulfilled")
    time.sleep(ERASED_S)
    found = disks.files_holding(stage.logs.parent, needles[stage.a] + needles[stage.b])
    stage.record.observe(check, not found, f"after {ERASED_S} s, outcomes are in {found}")


DRILLS = {
    "erasure": outcomes_on_disk,
    "wipe": cancel_after_wipe,
    "full-lead": partial(full_disk, node="a"),
    "full-follower": partial(full_disk, node="b"),
    "both-lost": both_disks_lost,
    "both-old": both_disks_old,
    "both-old-recalled": failure_recalled,
    "retention": retention,
    "outage-lead": partial(long_outage, node="a"),
    "outage-follower": partial(long_outage, node="b"),
}
