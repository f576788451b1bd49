"""Tries what spans a node's links."""

import time

from .network import Layout
from .probes import ONE_PAIR, STREAM, Probes
from .record import Record, now

CHECK = "7.3 one node across its links"
SLOW_STREAM = STREAM | {"pairs": 1000, "deadline_ms": 3_600_000}  # any of the links admits it
NEWS_S = 0.5
RACES = 5


class Spanning(Probes):
    """All at the first link's second node, which `--hub` makes a hub."""

    def __init__(self, layout: Layout, record: Record):
        super().__init__(layout, record)
        self.peers = sorted(layout.peers(self.b))

    def every_link_is_listed(self) -> None:
        listed = sorted(link["peer"] for link in self.connect(self.b).ask("get_links")["links"])
        self._record.observe(CHECK, listed == self.peers, f"get_links gave {listed}")

    def one_id_is_one_order(self, order_id: str) -> None:
        """Even if it is placed on every link at once."""
        name = f"{self.b}/probe/{order_id}"
        receivers = [self.connect(peer) for peer in self.peers]
        for line in receivers:
            line.ask("accept", senders=[f"{self.b}/probe"])
        placers = [self.connect(self.b) for _ in self.peers]
        for line in placers:
            line.ask("get_links")
        for line, peer in zip(placers, self.peers, strict=True):
            request = {"id": order_id, "peer": peer, "receiver": "probe", "terms": SLOW_STREAM}
            line.send("order", **request, submitted=now())
        answers = [line.wait("acknowledged", "refused", "status") for line in placers]
        admitted = [answer for answer in answers if answer["type"] == "acknowledged"]
        evidence = f"{name}, placed on every link, was admitted {len(admitted)} times"
        self._record.observe(CHECK, len(admitted) == 1, evidence)
        for answer in answers:
            self.expect(CHECK, "one ID", answer, "acknowledged", "id_in_use", "running")
        for line in receivers:
            line.ask("cancel", order=name)
            line.ask("accept", senders=[])

    def max_open_is_one_count(self) -> None:
        receiver = self.connect(self.b)
        receiver.ask("accept", senders=["*/probe"], max_open=2)
        placers = [self.connect(peer) for peer in self.peers]
        for line in placers:
            request = {"id": "seat", "peer": self.b, "receiver": "probe", "terms": SLOW_STREAM}
            line.send("order", **request, submitted=now())
        answers = [line.wait("acknowledged", "refused") for line in placers]
        admitted = sum(answer["type"] == "acknowledged" for answer in answers)
        holds = admitted == min(2, len(self.peers))
        self._record.observe(CHECK, holds, f"max_open=2 let in {admitted}")
        for line, answer in zip(placers, answers, strict=True):
            self.expect(CHECK, "max_open", answer, "acknowledged", "over_receiver_limit")
            line.ask("cancel", order=answer["order"])
            if answer["type"] == "acknowledged":
                line.give_up(answer["order"], self.b)
        receiver.ask("accept", senders=[])

    def a_drain_covers_every_link(self) -> None:
        operator, line = self.connect(self.b, "operator"), self.connect(self.b)
        self.expect(CHECK, "drain", operator.ask("drain"), "ok")
        for peer in self.peers:
            self.expect(CHECK, f"drained, to {peer}", line.order(peer, ONE_PAIR), "draining")
        self.expect(CHECK, "undo", operator.ask("drain", draining=False), "ok")
        time.sleep(NEWS_S)


def run(layout: Layout, record: Record) -> None:
    probes = Spanning(layout, record)
    try:
        if len(probes.peers) > 1:
            for peer in probes.peers:
                probes.wait_until_serving(peer)
            probes.every_link_is_listed()
            for race in range(RACES):
                probes.one_id_is_one_order(f"once-{race}")
            probes.max_open_is_one_count()
            probes.a_drain_covers_every_link()
    finally:
        probes.close()
