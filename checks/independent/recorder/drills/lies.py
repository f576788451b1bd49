"""An application that lies may fail its own order. No node passes on what it knows to be false."""

import time

from ..probes import ONE_PAIR, STREAM
from .stage import Holder, Stage

CHECK = "3.20 a lie is not passed on"
NEWS_S = 0.5


def early_verdict(stage: Stage) -> None:
    """The holder says `fulfilled`, although the receiver has acknowledged nothing."""
    for terms, kind in (ONE_PAIR, "stored_pairs"), (STREAM | {"pairs": 20}, "measured_pairs"):
        holder = Holder(stage, terms)
        holder.line.wait(kind)
        holder.line.send("ack", order=holder.name, through=terms["pairs"])
        holder.decide("fulfilled")
        stage.expect(CHECK, "the receiver", holder.receiver.wait("ended"), "failed")
        states = {status["state"] for status in _look_ups(stage, holder)}
        stage.record.observe(CHECK, states == {"failed"}, f"an early verdict: {states}")


def unmade_pairs(stage: Stage) -> None:
    """Both applications acknowledge a whole stream that has hardly begun."""
    holder = Holder(stage, STREAM)
    for line in (holder.receiver, holder.line):
        line.send("ack", order=holder.name, through=STREAM["pairs"])
    for status in _look_ups(stage, holder):
        holds = max(status.get("acknowledged", [0])) <= status.get("committed", 0)
        stage.record.observe(CHECK, holds and status["state"] != "fulfilled", status)
    holder.line.ask("get_links")
    told = [event for event in holder.line.seen if event["type"] == "complete"]
    stage.record.observe(CHECK, not told, f"the holder heard {told}")


def forged_loss(stage: Stage) -> None:
    """The receiver reports a lost run under other pairs' IDs."""
    holder = Holder(stage, STREAM | {"deadline_ms": 15_000})
    block = holder.receiver.wait("measured_pairs")
    true, forged = (f"{block['prefix']}{block['seqs'][0] + n:012x}" for n in (0, 10**6))
    run = {"position": 0, "count": 1, "first_pair": forged, "last_pair": forged}
    holder.receiver.send("ack", order=holder.name, through=1, lost=[run])
    statuses = _look_ups(stage, holder)
    holder.line.ask("get_links")
    runs = [run for said in statuses for key in ("lost", "void") for run in said.get(key, ())]
    runs += [run for event in holder.line.seen if event["type"] == "void" for run in event["lost"]]
    named = {run[key] for run in runs for key in ("first_pair", "last_pair")}
    stage.record.observe(CHECK, named == {true}, f"{true} was lost, and the nodes name {named}")


def false_reasons(stage: Stage) -> None:
    """The holder blames the link, or a deadline that is ten minutes away."""
    for reason in ("disk_trouble", "link_dark", "fidelity_unreachable", "history_lost", "deadline"):
        holder = Holder(stage, STREAM)
        holder.decide("failed", reason)
        said = [holder.receiver.wait("ended", order=holder.name), *_look_ups(stage, holder)]
        holds = all(each["state"] == "failed" and each["reason"] != reason for each in said)
        stage.record.observe(CHECK, holds, f"a false {reason}: {said}")


def second_thoughts(stage: Stage) -> None:
    """Both applications call a fulfilled order failed."""
    holder = Holder(stage, ONE_PAIR)
    holder.take_its_pair()
    holder.decide("fulfilled")
    holder.line.wait("recorded")
    holder.decide("failed", "cancelled")
    holder.receiver.give_up(holder.name, stage.b)
    states = {status["state"] for status in _look_ups(stage, holder)}
    stage.record.observe(CHECK, states == {"fulfilled"}, f"a second verdict: {states}")


def _look_ups(stage: Stage, holder: Holder) -> list[dict]:
    time.sleep(NEWS_S)
    operators = (stage.connect(node, "operator") for node in (stage.a, stage.b))
    return [line.ask("look_up", order=holder.name) for line in operators]


DRILLS = {
    "lie-verdict": early_verdict,
    "lie-pairs": unmade_pairs,
    "lie-loss": forged_loss,
    "lie-reasons": false_reasons,
    "lie-afterwards": second_thoughts,
}
