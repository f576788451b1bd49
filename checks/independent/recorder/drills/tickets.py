"""Both ends of a link stop while an order on a ticket is in their memories alone."""

import time
from collections.abc import Callable
from functools import partial

import entlink

from ..probes import Line
from ..record import now
from .stage import Stage, read_both

SHORT = {"pairs": 1, "min_fidelity": 0.5, "deadline_ms": 1000}
TERMS = {"mode": "keep", **SHORT}
TRIALS = 12
"""A trial shows nothing if other work has synced the order, or it came before its book."""
PATIENCE_S = 20
BOOK_S = 0.2
CHECK = "3.37 a double crash is made good"


def _until_shown(stage: Stage, trial: Callable[[Stage], bool]) -> None:
    was_shown = any(trial(stage) for _ in range(TRIALS))
    stage.record.observe(CHECK, was_shown, f"no ticket was ever in doubt in {trial}")


def _settled_states(stage: Stage, name: str, wanted: str) -> set[str]:
    give_up = time.monotonic() + PATIENCE_S
    while (states := stage.states(name)) != {wanted} and time.monotonic() < give_up:
        time.sleep(0.1)
    return states


class _Lane:
    """A JSON client at b that orders on tickets from a, and its receiver."""

    def __init__(self, stage: Stage):
        self._stage, self.client = stage, f"c{now()}"
        self.connect()

    def connect(self) -> None:
        self.holder = self._stage.connect(self._stage.b, client=self.client)
        self.receiver = self._stage.connect(self._stage.a, client=f"for-{self.client}")
        self.receiver.ask("accept", senders=[f"*/probe/{self.client}~"], doubts=True)

    def name(self, number: int) -> str:
        return f"{self._stage.b}/probe/{self.client}~{self._stage.a}~1.{number}"

    def order(self, number: int) -> dict:
        id = self.name(number).rpartition("/")[2]
        request = {"id": id, "peer": self._stage.a, "receiver": "probe", "terms": TERMS}
        self.placed = now()
        self.holder.send("order", **request, submitted=self.placed, new_id=True)
        return self.holder.wait("acknowledged", "refused", "status", "ended")

    def serve(self, number: int) -> dict | None:
        """Its pairs, if both ends get them. Only the verdict is then missing."""
        if self.order(number)["type"] != "acknowledged":
            return None
        for line in (self.receiver, self.holder):
            pairs = line.wait("stored_pairs", "lost_pairs", "ended", order=self.name(number))
            if pairs["type"] != "stored_pairs":
                return None
            line.send("ack", order=self.name(number), through=1)
        return pairs if self.holder.wait("complete", "ended")["type"] == "complete" else None

    def fulfil(self, number: int, **restoring) -> None:
        about = {"order": self.name(number), "peer": self._stage.a}
        self.holder.send("verdict", **about, outcome="fulfilled", **restoring)
        self.holder.wait("recorded", order=about["order"])

    def serve_on_a_ticket(self) -> dict | None:
        """The first order asks for the book, and the second uses it."""
        if not self.serve(1):
            return None
        self.fulfil(1)
        time.sleep(BOOK_S)
        return self.serve(2)


def _notices(line: Line) -> list[dict]:
    line.ask("get_links")
    return [event for event in line.seen if event["type"] == "doubt"]


def _json_trial(stage: Stage) -> bool:
    lane = _Lane(stage)
    if not (pairs := lane.serve_on_a_ticket()):
        return False
    placed = lane.placed
    stage.replace_disks({}, stage.a, stage.b)
    lane.connect()
    lane.holder.send("resume", order=lane.name(2), peer=stage.a, through=1)
    if lane.holder.wait("status").get("reason") != "in_doubt":
        return False

    def expect(what: str, said: object, wanted: object) -> None:
        stage.record.observe(CHECK, said == wanted, (what, said))

    expect("a guess", stage.states(lane.name(2)) - {"catching_up", "unconfirmed"}, set())
    expect("a repeat is served", lane.order(2)["type"] == "acknowledged", False)
    (notice,) = _notices(lane.receiver) or [lane.receiver.wait("doubt")]
    block = notice["prefix"], notice["seq"] + (2 - notice["first"]) * notice["pairs"]
    expect("its ticket", 2 in notice["tickets"] and f"{notice['lane']}.2", lane.name(2))
    expect("its pair", block, (pairs["prefix"], pairs["seqs"][0]))
    lane.connect()
    expect("the notice again", _notices(lane.receiver) or [lane.receiver.wait("doubt")], [notice])
    lane.receiver.send("noted", **{key: notice[key] for key in ("peer", "prefix", "seq")})
    lane.fulfil(2, terms=TERMS, placed=placed)
    expect("retiring", lane.holder.ask("retire", peer=stage.a, lane=1, last=2)["type"], "ok")
    for _ in range(2):  # All this outlasts another double crash.
        expect("restored", _settled_states(stage, lane.name(2), "fulfilled"), {"fulfilled"})
        expect("unused", _settled_states(stage, lane.name(3), "unknown"), {"unknown"})
        stage.replace_disks({}, stage.a, stage.b)
    lane.connect()
    expect("a noted notice", _notices(lane.receiver), [])
    return True


def _python_trial(stage: Stage, *, closes: bool = False) -> bool:
    """A holder that `closes` while the nodes are down leaves its verdict to a later client."""
    events = []
    here, there = (str(stage.layout.credential(node, "probe")) for node in (stage.b, stage.a))
    with entlink.Client(here) as client, entlink.Client(there, on_event=events.append) as receiver:
        receiver.accept(f"*/probe/{client.session.client_id}~")
        try:
            read_both(client.create_keep(stage.a, "probe", **SHORT), receiver.receive(timeout_s=5))
            time.sleep(BOOK_S)
            order = client.create_keep(stage.a, "probe", **SHORT)  # Its pair is never read.
        except (entlink.Refused, entlink.Unanswered):
            return False
        incoming = receiver.receive(timeout_s=5)
        for node in stage.a, stage.b:
            stage.parts[node].kill()
        left = client.close() if closes else []
        stage.start(stage.a, stage.b)
        with entlink.Client(here) as successor:
            successor.hand_in(left)
            said = {order.outcome().state} | _settled_states(stage, order.name, "failed")
        # The receiver may have been told before a verdict was handed in.
        said |= {incoming.outcome().state} - ({"unconfirmed"} if closes else set())
        stage.record.observe(CHECK, said == {"failed"}, (order.name, said))
        if not closes:
            unused = _settled_states(stage, f"{order.name[:-1]}3", "unknown")
            stage.record.observe(CHECK, unused == {"unknown"}, (order.name, unused))
    notices = [e for e in events if type(e).__name__ == "TicketsInDoubt" and order.name in e.orders]
    stage.record.observe("3.36 one notice, to its receiver", len(notices) <= 1, order.name)
    return bool(notices)


def restored(stage: Stage) -> None:
    for trial in (_json_trial, _python_trial, partial(_python_trial, closes=True)):
        _until_shown(stage, trial)


def planned_stops(stage: Stage) -> None:
    """Whichever end stops as planned saves the order, even if the other has crashed."""
    for planned, crashed in ((stage.a, stage.b), (stage.b, stage.a)):
        lanes = (_Lane(stage) for _ in range(TRIALS))
        lane = next(lane for lane in lanes if lane.serve_on_a_ticket())
        stage.parts[crashed].kill()
        stage.parts[planned].stop()
        stage.start(planned, crashed)
        lane.connect()
        lane.fulfil(2)
        said = _settled_states(stage, lane.name(2), "fulfilled"), _notices(lane.receiver)
        stage.record.observe("3.33 doubt needs two crashes", said == ({"fulfilled"}, []), said)


DRILLS = {"tickets-restored": restored, "tickets-planned": planned_stops}
