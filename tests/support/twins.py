"""Seeded requests for a node, and its answers in a form that does not depend on timing."""

import json
from random import Random

from entlink.model.orders import Terms
from entlink.model.time import SECOND
from tests.support.processors import op
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import delivered, key, run_to_end

NODE, PEERS = "m", ("a", "z")
_APPS = "raw", "raw", "raw", "app", "operator"
_COMPARED = (
    "type", "ref", "code", "message", "limit", "order", "state", "reason", "peer", "holding",
    "reading", "attended", "released", "claim", "unknown", "behind", "draining", "clients",
    "links", "orders", "quote", "refusal", "results", "removed", "committed",
)  # fmt: skip


class Script:
    """One seed gives the same requests on any cluster, each about that cluster's own pairs."""

    def __init__(self, cluster, seed):
        self._cluster, self._rng, self._clients, self._ref = cluster, Random(seed), {}, 100
        held = Terms("keep", 4, 0.8, 5000, hold_ms=60_000)
        orders = [cluster.app(NODE, "raw").order(peer, held) for peer in PEERS]
        assert run_to_end(cluster, *orders) == ["fulfilled"] * len(PEERS)
        self._pairs = [pair for each in orders for pair, *_ in delivered(cluster, NODE, each)]
        self._pairs += ["a:m/none", "m:nowhere/none"]
        for app in "app", "raw":
            cluster.app(NODE, app).kill()
        cluster.run(10 - cluster.now_s)
        for core in (core for node in cluster.nodes.values() for core in node.cores):
            # Housekeeping offers orphans and gives up on holders, so all must keep time.
            core._housekeeping_at = core.channels.routine_at = 13 * SECOND
        cluster.run(3.005)

    def step(self):
        """One client sends a request, or a few questions at once. Returns what all then hear."""
        rng, cluster = self._rng, self._cluster
        who = rng.choice(_APPS), rng.choice(("one", "one", "two"))
        client = self._clients.get(who)
        if client is None or client.closed or rng.random() < 0.05:
            client = self._clients[who] = RawClient(cluster, NODE, *who)
            client.answer_pings()
            cluster.run(0.02)
        if rng.random() < 0.6:
            requests = [self._action()]
        else:
            requests = [self._question() for _ in range(rng.randint(1, 4))]
        client.write(b"".join(client.line(kind, **fields) for kind, fields in requests))
        cluster.run(0.21)
        heard = {}
        for who, each in self._clients.items():
            events, each.events = each.events, []
            heard[who] = sorted(json.dumps(_essence(e)) for e in events if _is_timeless(e))
        return requests, heard

    def _question(self):
        pick, ref = self._pick, {"ref": self._pick(1, 2)}
        return pick(
            ("look_up", ref | self._order(needs_peer=False)),
            ("look_up", ref | self._order(needs_peer=False)),
            ("get_orders", ref | {"peer": self._peer()}),
            ("get_quote", ref | {"peer": self._peer(), "terms": self._terms()}),
            ("get_links", ref),
            ("inspect", ref | {"peer": pick(None, self._peer())}),
        )

    def _action(self):
        self._ref += 1
        pick, ref, cluster = self._pick, {"ref": self._ref}, self._cluster
        if self._rng.random() < 0.1:
            sender = cluster.app(pick(*PEERS), "raw")
            if not sender.session.peer_of(sender.session.name_of(order_id := pick(*"xyz"))):
                sender.order(NODE, key(2, 600_000), id=order_id)
                cluster.run(0.21)
        placing = {"id": pick(*"xyz"), "peer": self._peer(), "terms": self._terms()}
        placing |= {"receiver": pick("raw", "raw", "app", "nobody"), "submitted": cluster.loop.now}
        senders, bases = pick(["*"], ["*"], ["a/raw"], []), [{"weight": pick(1, 1, 1, 0)}]
        pairs, through = self._rng.sample(self._pairs, pick(1, 1, 2)), {"through": pick(0, 2)}
        turns = [{"type": "rotate", "pair": pair, "axis": "x", "angle": 1} for pair in pairs]
        program = [op(kind, pair) for kind in ("move", pick("h", "measure")) for pair in pairs]
        drain = {"draining": pick(True, False, False), "peer": pick(None, None, "nowhere")}
        return pick(
            *[("order", placing)] * 3,
            ("accept", ref | {"senders": senders, "bases": bases, "max_open": pick(1, 9)}),
            ("ack", self._order(needs_peer=False) | through),
            ("resume", self._order() | through | {"take_over": pick(True, False), "claim": 1}),
            ("let_go", self._order()),
            ("verdict", self._order() | {"outcome": pick("fulfilled", "failed")}),
            ("cancel", ref | self._order(needs_peer=False)),
            ("sync", ref),
            ("drain", ref | drain),
            pick(("operate", ref | {"actions": turns}), ("release", {"pairs": pairs})),
            ("run_program", ref | {"operations": program}),
        )

    def _order(self, *, needs_peer=True):
        origin = self._pick(NODE, NODE, NODE, self._peer())
        peer = self._peer() if origin == NODE else self._pick(origin, origin, self._peer())
        name = f"{origin}/raw/{self._pick(*'xyz')}"
        return {"order": name, "peer": peer if needs_peer else self._pick(peer, None)}

    def _peer(self):
        return self._pick(*PEERS * 6, NODE, "nowhere")

    def _terms(self):
        return terms(pairs=2, deadline_ms=600_000, mode="measure")

    def _pick(self, *choices):
        return self._rng.choice(choices)


def _is_timeless(event):
    return event["type"] not in ("ping", "measured_pairs", "void")


def _essence(value, name=""):
    if name == "state" and value == "busy":  # A link makes test pairs at random times.
        return "idle"
    if isinstance(value, dict) and "refusal" in value:  # Any link that refused the ID may answer.
        return [value["ref"], value["order"], "refused"]
    if name == "results":
        return [result is not None for result in value]
    if isinstance(value, list):
        return list(map(_essence, value))
    if isinstance(value, dict):
        return {name: _essence(value[name], name) for name in _COMPARED if name in value}
    return value
