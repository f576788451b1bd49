"""Drills on what look-ups say after old disks, and after both nodes restart."""

import shutil
import time
from functools import partial
from pathlib import Path

import entlink

from ..probes import ONE_PAIR, STREAM
from ..record import now
from .stage import MS, SECOND, Holder, Stage
from .waits import BROKEN, EARLY, LATE, SILENT

ROLLBACKS, RECALLED = "8.7 rollbacks change no answer", "8.8 a lost verdict is asked for"
DOUBTED = "3.19 after both nodes restart"
ROUNDS = 25
RECORDED_S = 13  # without `hurry`
GONE = {"failed", "unknown"}  # an order that was never acknowledged may be forgotten
UNDECIDED = {"running", "catching_up"}


def repeated_rollbacks(stage: Stage) -> None:
    """One end gets back a disk of any age, or none, and often its peer restarts too.

    Every holder has passed on its verdict and gone, so nobody can repeat it.
    """
    copies: list[tuple[str, Path]] = []
    allowed: dict[str, set[str]] = {}
    for count in range(ROUNDS):
        if stage.rng.random() < 0.5:
            name, states = _decided_order(stage, copies)
        else:
            name, states = _unanswered_order(stage, copies)
        allowed[name] = states
        node, copy = stage.rng.choice([stage.rng.choice(copies), copies[-1]])
        disk = shutil.copytree(copy, f"{copy}.{count}") if stage.rng.random() < 0.8 else None
        peer = stage.a if node == stage.b else stage.b
        restarted = [peer] * (stage.rng.random() < 0.6)
        stage.replace_disks({node: disk}, *restarted)
        what = f"round {count}: {node} got {disk}, restarting {restarted}"
        for name, states in allowed.items():
            said = stage.states(name)
            stage.record.observe(ROLLBACKS, said <= states, f"{name} is {said}; {what}")
        stage.hang_up()


def _decided_order(stage: Stage, copies: list) -> tuple[str, set[str]]:
    """Both disks are copied while it is open."""
    state = stage.rng.choice(["fulfilled", "failed"])
    holder = Holder(stage, (ONE_PAIR if state == "fulfilled" else STREAM) | {"deadline_ms": 60_000})
    if state == "fulfilled":
        holder.take_its_pair()
    copies += stage.copy_both().items()
    holder.decide(state, None if state == "fulfilled" else "cancelled")
    holder.line.wait("recorded")
    stage.hang_up()
    return holder.name, {state}


def _unanswered_order(stage: Stage, copies: list) -> tuple[str, set[str]]:
    """Only the lead's disk ever has it. That is copied, and lost, and the holder gives up."""
    stage.connect(stage.b).ask("accept", senders=["*/probe"])
    line, order_id = stage.connect(stage.a, client="holder"), str(now())
    line.ask("get_links")
    stage.parts[stage.b].pause()
    terms = STREAM | {"pairs": 20, "deadline_ms": 1000}
    line.send("order", id=order_id, peer=stage.b, receiver="probe", terms=terms, submitted=now())
    time.sleep(0.1)
    copies.append((stage.a, stage.copy_disk(stage.a)))
    stage.replace_disks({stage.a: None}, stage.b)
    time.sleep(1)
    line, name = stage.connect(stage.a, client="holder"), f"{stage.a}/probe/{order_id}"
    verdict = {"outcome": "failed", "reason": "node_unreachable", "hurry": True}
    line.send("verdict", order=name, peer=stage.b, **verdict)
    line.wait("recorded")
    stage.hang_up()
    return name, GONE


def verdict_lost(stage: Stage) -> None:
    """Both disks go back to before a recorded verdict, twice. Its holder is asked each time."""
    holder = Holder(stage, ONE_PAIR | {"deadline_ms": 3000})
    holder.take_its_pair()
    for old in [stage.copy_both() for _ in range(2)]:
        holder.decide("fulfilled")
        holder.line.wait("recorded")
        stage.replace_disks(old)
        back, event = now(), holder.reconnect().wait("status", order=holder.name)
        holds = event.get("state") == "running" and event.get("ref") is None
        holds &= now() < max(back, holder.deadline) + 3000 * MS + LATE
        stage.record.observe(RECALLED, holds, f"after {(now() - back) / SECOND:.1f} s: {event}")
    holder.decide("fulfilled")
    holder.line.wait("recorded")
    said = stage.states(holder.name)
    stage.record.observe(RECALLED, said == {"fulfilled"}, f"the JSON holder's order is {said}")


def verdict_lost_by_library(stage: Stage) -> None:
    """The Python client repeats it unasked by its application."""
    with stage.clients() as (client, _):
        order = client.create(stage.a, "probe", entlink.Terms(**STREAM | {"deadline_ms": 20_000}))
        give_up, old = now() + 40 * SECOND + LATE, stage.copy_both()
        order.cancel()
        list(order)
        time.sleep(RECORDED_S)
        stage.replace_disks(old)
        seen = _states_until(stage, order.name, "failed", give_up)
        holds = seen.keys() - UNDECIDED == {"failed"}
        stage.record.observe(RECALLED, holds, f"{order.outcome().state}, and then {list(seen)}")


def cancelled_in_doubt(stage: Stage, holder_returns: bool) -> None:
    """It is `failed` if its holder has been back. If not, it has no outcome by its deadline."""
    holder = Holder(stage, STREAM | {"pairs": 6000, "deadline_ms": 75_000})
    holder.line.wait("measured_pairs")
    # A station that kept running would show that the order was not fulfilled.
    stage.replace_disks({}, stage.a, stage.b, *stage.layout.stations)
    if holder_returns:
        holder.reconnect()
        holder.resume(through=0, deadline=holder.deadline)
        holder.line.close()
    asked = now()
    stage.connect(stage.a, "operator").ask("cancel", order=holder.name)
    state, earliest, latest = "unconfirmed", holder.deadline + SECOND, holder.deadline + SILENT
    if holder_returns:
        state, earliest, latest = "failed", asked, asked + BROKEN
    seen = _states_until(stage, holder.name, state, latest + LATE)
    holds = seen.keys() - UNDECIDED == {state} and seen[state] >= earliest - 2 * EARLY
    times = {said: round((at - holder.deadline) / SECOND, 2) for said, at in seen.items()}
    stage.record.observe(DOUBTED, holds, f"seconds from the deadline: {times}")


def _states_until(stage: Stage, name: str, last: str, give_up: int) -> dict[str, int]:
    """When each was first said, until both ends say `last`."""
    seen, said = {}, set()
    while said != {last} and now() < give_up:
        said = stage.states(name)
        seen = dict.fromkeys(said, now()) | seen
        time.sleep(0.05)
    return seen if said == {last} else seen | {"undecided": now()}


DRILLS = {
    "rollbacks": repeated_rollbacks,
    "verdict-lost": verdict_lost,
    "verdict-lost-python": verdict_lost_by_library,
    "doubted-holder-back": partial(cancelled_in_doubt, holder_returns=True),
    "doubted-holder-gone": partial(cancelled_in_doubt, holder_returns=False),
}
