"""Drills on planned change, made under running orders."""

import json
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager

import entlink

from .. import network
from ..probes import ONE_PAIR, STREAM
from .stage import Stage, read_both

CHECK = "8.6 planned change"


def worse_calibration(stage: Stage) -> None:
    """It fails the open orders that it cannot meet, and only those."""
    easy = STREAM | {"min_fidelity": 0.8, "deadline_ms": 30_000}
    demanding = STREAM | {"min_fidelity": 0.95, "pairs": 10_000}
    with _stream(stage, "stranger", easy), stage.clients() as (client, receiver):
        order = client.create(stage.a, "probe", entlink.Terms(**demanding))
        stage.recalibrate(fidelity=0.9)
        read_both(order, receiver.receive())
        outcome = order.outcome()
        stage.record.observe(CHECK, outcome.reason == "fidelity_unreachable", outcome)


def held_pairs(stage: Stage) -> None:
    """Perfect pairs stay so, whatever calibration follows. Along Z, the labels 2 and 3 differ."""
    stage.recalibrate(fidelity=1, decay_ms=1e12)
    terms = entlink.Terms("keep", 12, 0.9, 10_000, together=True, hold_ms=20_000)
    with stage.clients() as (client, receiver):
        order = client.create(stage.a, "probe", terms)
        theirs, ours = next(receiver.receive()), next(order)
        with stage.layout.editing() as described:
            described["links"][f"{stage.a}:{stage.b}"]["calibration"]["decay_ms"] = 100
        stage.change()
        bits = zip(client.measure(ours), receiver.measure(theirs), ours.bells, strict=True)
        for here, there, bell in bits:
            holds = None not in (here, there) and here ^ there == bell // 2
            stage.record.observe(CHECK, holds, f"a held pair of label {bell} gave {here, there}")


def rotation(stage: Stage) -> None:
    """A stream carries on, and the old token is then worthless."""
    old = json.loads(stage.layout.credential(stage.a, "probe").read_text())["token"]
    with _stream(stage, "probe", STREAM | {"pairs": 3000, "deadline_ms": 40_000}):
        for phase in ("prepare", "switch", "retire"):
            stage.change("rotate", phase)
        stage.expect(CHECK, "a retired token", stage.connect(stage.a, token=old).wait(), "denied")


def removals(stage: Stage) -> None:
    """A removed application is shut out and leaves nothing. A removed link's orders fail."""
    stranger = stage.connect(stage.a, "stranger")
    with stage.clients("stranger") as (client, receiver):
        former = client.create(stage.a, "stranger", entlink.Terms(**STREAM | {"pairs": 20}))
        read_both(former, receiver.receive())
    stage.change("app", "remove", "stranger")
    stage.expect(CHECK, "a removed application", stranger.ask("get_links"), "busy", "closed")
    again = stage.connect(stage.a, greet=False)
    again.send("hello", version=1, app="stranger", token=stranger.me["token"], client="again")
    stage.expect(CHECK, "its token", again.wait(), "denied")
    stage.change("app", "add", "stranger")
    with stage.clients("stranger") as namesakes:
        states = [each.look_up(former.name).state for each in namesakes]
        stage.record.observe(CHECK, states == ["unknown"] * 2, ("a namesake's look-ups", states))
    with stage.clients() as (client, _):
        order = client.create(stage.a, "probe", entlink.Terms(**STREAM | {"deadline_ms": 20_000}))
        with stage.layout.editing() as described:
            described["links"].pop(f"{stage.a}:{stage.b}")
        stage.change()
        list(order)
        stage.record.observe(CHECK, order.outcome().state == "failed", order.outcome())
    answer = stage.connect(stage.b).order(stage.a, ONE_PAIR)
    stage.expect(CHECK, "a removed link", answer, "no_such_link")


def renewal(stage: Stage) -> None:
    """A leaked token is shut out, and the application keeps its order."""
    thief = stage.connect(stage.a)
    thief.ask("get_links")
    with _stream(stage, "probe", STREAM | {"pairs": 1500, "deadline_ms": 40_000}):
        stage.change("app", "renew", "probe")
        stage.expect(CHECK, "a leaked line", thief.ask("get_links"), "busy", "denied", "closed")
        again = stage.connect(stage.a, token=thief.me["token"])
        stage.expect(CHECK, "a leaked token", again.wait(), "denied")


def drained_link(stage: Stage) -> None:
    """It refuses work through restarts and lost disks, and a long order waits for its end."""
    check, folder, link = "8.9 a link's drain lasts", stage.layout.folder, f"{stage.a}:{stage.b}"

    def refusals() -> list[str | None]:
        ways = (stage.a, stage.b), (stage.b, stage.a), (stage.b, "c")
        answers = (stage.connect(n).ask("get_quote", peer=p, terms=ONE_PAIR) for n, p in ways)
        return [answer["quote"].get("reason") for answer in answers]

    with _stream(stage, "probe", STREAM | {"pairs": 1500, "deadline_ms": 90_000}):
        network.command(folder, "drain", link).check_returncode()
        for nodes in (), (stage.a,), (stage.b,), (stage.a, stage.b):
            for node in nodes:
                stage.parts[node].kill()
                if len(nodes) == 1:
                    shutil.rmtree(stage.disk(node))
            for node in nodes:
                stage.parts[node].start()
            network.wait_until_listening(stage.layout)
            time.sleep(4)
            found = refusals()
            stage.record.observe(check, found == ["draining", "draining", None], (nodes, found))
        network.command(folder, "drain", link, "--undo").check_returncode()


@contextmanager
def _stream(stage: Stage, app: str, terms: dict) -> Iterator[None]:
    """A measured order that is open throughout, and must then be fulfilled."""
    with stage.clients(app) as (client, receiver):
        order = client.create(stage.a, app, entlink.Terms(**terms))
        incoming = receiver.receive()
        time.sleep(0.5)
        yield
        here, there = read_both(order, incoming)
        holds = order.outcome().fulfilled and here == there
        stage.record.observe(CHECK, holds, f"{len(here)} pairs, {order.outcome()}")


DRILLS = {
    "calibration": worse_calibration,
    "held-pairs": held_pairs,
    "rotation": rotation,
    "removals": removals,
    "renewal": renewal,
    "link-drain": drained_link,
}
