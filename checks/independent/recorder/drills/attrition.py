"""Drills in which measured orders lose far more runs than a record can list.

Their applications keep records, as in a run, so every check on pairs and outcomes applies.
"""

import json
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from random import Random

from ..probes import STREAM
from ..processes import Process
from ..record import read_earlier
from ..relay import Edit, Relay
from .stage import Holder, Stage

CHECK = "5.18 any number of lost runs"
SETTLE_AT, WIPES, GAPS = 128, 170, 400
COLUMNS = ("seqs", "bells", "bases", "outcomes")


class Stream:
    """An order from b to a, between applications of its own."""

    def __init__(self, stage: Stage, clients: dict[str, str], pairs: int):
        self._stage, self.app = stage, "-".join([stage.name, *clients.values()])
        self._records = stage.logs.with_name("records")
        stage.change("app", "add", self.app, stage.a, stage.b)
        terms = STREAM | {"pairs": pairs, "deadline_ms": 3_600_000, "confidence": 0.95}
        terms |= {"together": False, "hold_ms": 0}
        self.ends = {}
        for node, client in clients.items():
            arguments = [stage.layout.folder, node, self.app, self._records, stage.seed, client]
            arguments += [stage.a, json.dumps(terms)] if node == stage.b else []
            command = [sys.executable, "-m", f"{__package__}.stream_app", *map(str, arguments)]
            self.ends[node] = Process(command, stage.logs / f"{node}.{self.app}.log")

    def is_open(self) -> bool:
        return any(end.is_running() for end in self.ends.values())

    def judge(self, least_runs: dict[str, int]) -> None:
        for node, least in least_runs.items():
            lives = read_earlier(self._records, f"{node}.{self.app}")
            entries = [entry for life in lives for entry in life]
            lost = {p["position"] for e in entries for p in e.get("pairs", ()) if p["lost"]}
            runs = sum(position - 1 not in lost for position in lost)
            state = next((e["state"] for e in entries if e["kind"] == "outcome"), None)
            summary = f"{self.app} at {node}: {state}, {runs} lost runs, {len(lives)} lives"
            self._stage.record.observe(CHECK, state == "fulfilled" and runs >= least, summary)


@contextmanager
def _running(streams: list[Stream]) -> Iterator[None]:
    """Leaving it waits for the applications to finish."""
    ends = [end for stream in streams for end in stream.ends.values()]
    try:
        for end in ends:
            end.start()
        yield
        while any(stream.is_open() for stream in streams):
            time.sleep(0.1)
    finally:
        for end in ends:
            end.kill()


def _part(event: dict, start: int, end: int) -> dict:
    columns = {column: event[column][start:end] for column in COLUMNS}
    return event | columns | {"position": event["position"] + start}


def wiped(stage: Stage, node: str) -> None:
    """One node loses its disk again and again, with pairs on their way to both kinds of client."""
    stage.recalibrate(success_prob=0.001)
    kinds = ("python", "json"), ("json", "python")
    streams = [Stream(stage, {stage.a: a, stage.b: b}, 2 * WIPES) for a, b in kinds]
    in_flight, healed = threading.Semaphore(0), threading.Event()

    def editor() -> Edit:
        """The way goes dead one pair into the first batch."""
        dead = False

        def edit(event: dict) -> list[dict]:
            nonlocal dead
            if dead or healed.is_set() or len(event.get("outcomes", ())) < 2:
                return [] if dead else [event]
            dead = True
            in_flight.release()
            return [_part(event, 0, 1)]

        return edit

    for stream in streams:
        Relay(stage.layout, node, stream.app, editor)
    with _running(streams):
        for count in range(1, WIPES + 1):
            if not all(in_flight.acquire(timeout=30) for _ in streams):
                raise TimeoutError(f"no pairs came after {count - 1} lost disks")
            if count == WIPES:
                healed.set()
            stage.replace_disks({node: None})
    for stream in streams:
        stream.judge({node: WIPES})


def riddled(stage: Stage, requester: str, receiver: str) -> None:
    """Both ends are told that scattered pairs are lost, while nodes and Python clients restart.

    Some batches have more gaps than a client may list.
    """
    stage.recalibrate(success_prob=0.0002)
    clients = {stage.a: receiver, stage.b: requester}
    stream = Stream(stage, clients, 12_000)
    for node in clients:
        Relay(stage.layout, node, stream.app, lambda node=node: partial(_riddle, stage.seed, node))
    victims = [stream.ends[node] for node, client in clients.items() if client == "python"]
    with _running([stream]):
        for _ in range(8):
            time.sleep(stage.rng.uniform(3, 5))
            victim = stage.rng.choice([*victims, *victims, stage.a, stage.b])
            if isinstance(victim, Process):
                victim.kill()
                victim.start()
            else:
                old = stage.rng.choice([stage.copy_disk(victim), None])
                time.sleep(stage.rng.random())
                stage.replace_disks({victim: old})
    stream.judge(dict.fromkeys(clients, GAPS))


def _riddle(seed: int, node: str, event: dict) -> Iterator[dict]:
    """A position's fate is fixed, so that a repeat agrees."""
    if event["type"] != "measured_pairs":
        yield event
        return
    start = 0
    for index in range(len(event["seqs"])):
        position = event["position"] + index
        if Random(f"{seed}/{node}/{position}").random() < (0.3 if position // 1000 == 5 else 0.04):
            if start < index:
                yield _part(event, start, index)
            lost = _part(event, index, index + 1) | {"type": "lost_pairs"}
            yield {key: value for key, value in lost.items() if key not in COLUMNS[2:]}
            start = index + 1
    if start < len(event["seqs"]):
        yield _part(event, start, len(event["seqs"]))


def old_client(stage: Stage) -> None:
    """One that sends no `void_saved` has its order go on at 127 runs, and fail at 128."""
    holder, ids = Holder(stage, STREAM | {"deadline_ms": 30_000}), []
    while len(ids) < 2 * SETTLE_AT:
        event = holder.line.wait("measured_pairs")
        ids += [f"{event['prefix']}{seq:012x}" for seq in event["seqs"]]
    for runs, expected in (SETTLE_AT - 1, "measured_pairs"), (SETTLE_AT, "ended"):
        lost = [
            {"position": n, "count": 1, "first_pair": ids[n], "last_pair": ids[n]}
            for n in range(0, 2 * runs, 2)
        ]
        holder.line.send("ack", order=holder.name, through=2 * runs, lost=lost)
        for _ in range(2):
            if (event := holder.line.wait("measured_pairs", "ended"))["type"] == "ended":
                break
        holds = event["type"] == expected and event.get("reason") in (None, "handover_missed")
        stage.record.observe(CHECK, holds, f"{runs} runs: {event['type']} {event.get('reason')}")


DRILLS = {
    "runs-wiped-lead": partial(wiped, node="a"),
    "runs-wiped-follower": partial(wiped, node="b"),
    "runs-riddled-1": partial(riddled, requester="python", receiver="python"),
    "runs-riddled-2": partial(riddled, requester="python", receiver="json"),
    "runs-riddled-3": partial(riddled, requester="json", receiver="python"),
    "runs-old-client": old_client,
}
