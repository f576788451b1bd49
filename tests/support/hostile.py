"""Requests that the protocol's types allow and no sane client sends, and damaged copies of them."""

from entlink.model.orders import MAX_BASES, MAX_DEADLINE_MS, MAX_HOLD_MS, MAX_PAIRS, Reason

LARGEST_COUNT = 1 << 61
FLOATS = (0.0, -0.0, 5e-324, 1e-300, 1e-9, 1.0, -1.0, 3.14159, 1e18, 1.7e308, -1.7e308)
PATTERNS = ("*", "*/*", "*/rogue", "/", "-", "*" * 130, "*a" * 64 + "b", "a*" * 65, "a/app")
SPLINTERS = (
    b"1e999", b"-1", b"9" * 5000, b"0." + b"3" * 5000, b"NaN", b"null", b"[]", b"{}", b'"', b"\\",
    b'"\\ud800"', b"\xff\xfe", b"\0", b"\n", b"\r\n", b"[" * 30_000, b'{"a":' * 10_000,
    b'"type":"hello",', b'"now":0,', b"[z-a]", b"[[:alpha:]]",
)  # fmt: skip


class Hostile:
    """Draws the requests of a `RawClient`, mostly about orders and pairs that really exist."""

    def __init__(self, rng, orders):
        self._rng = rng
        self._orders = orders
        self._pairs = ["", "/", "a:b/", "a:b/" + "0" * 300]
        self._committed = {}

    def learn(self, event):
        if "order" in event and event["order"] not in self._orders:
            self._orders.append(event["order"])
        if "seqs" in event:
            self._pairs += [f"{event['prefix']}{seq:012x}" for seq in event["seqs"][:4]]
            self._committed[event["order"]] = event["position"] + len(event["seqs"])

    def request(self, client):
        """One line. Every type of request is among them."""
        pick, rng = self._pick, self._rng
        order = pick(*self._orders[-6:], pick(*self._orders), pick("", "//", "a/\0/'", "x" * 200))
        other = "b" if client.node == "a" else "a"
        peer = pick(other, other, other, other, other, client.node, "nowhere")
        cursor = {"order": order, "through": self._position(order), "lost": self._lost(order)}
        ref = {"ref": pick(0, 1, rng.randrange(1000), LARGEST_COUNT)}
        placing = {
            "id": f"o{rng.randrange(60)}",
            "peer": peer,
            "receiver": pick("rogue", "rogue", "rogue", "rogue", "app", "operator", "nobody"),
            "terms": self._terms(),
            "submitted": self._time(client),
            "bases": self._bases(),
        }
        limits = {
            "max_pairs": pick(MAX_PAIRS, LARGEST_COUNT, 0),
            "max_hold_ms": pick(MAX_HOLD_MS, MAX_HOLD_MS, *FLOATS[-3:]),
            "max_open": pick(256, LARGEST_COUNT, 0),
        }
        senders = [*rng.sample(PATTERNS, 3), pick("*", "*", "*", "b/x")]
        resumption = {
            "peer": peer,
            "send_from": self._position(order),
            "take_over": pick(True, False),
        }
        verdict = {"outcome": pick("fulfilled", "failed"), "reason": pick(None, *Reason)}
        kind, fields = pick(
            *[("order", placing)] * 5,
            *[("ack", cursor)] * 3,
            ("accept", ref | pick({}, {}, limits) | {"senders": senders, "bases": self._bases()}),
            ("get_quote", ref | {"peer": peer, "terms": self._terms()}),
            ("resume", cursor | resumption),
            ("verdict", verdict | {"order": order, "peer": peer, "hurry": pick(True, False)}),
            (pick("cancel", "look_up"), ref | {"order": order}),
            ("operate", ref | {"actions": [self._action() for _ in range(pick(1, 3, 256))]}),
            ("release", {"pairs": rng.choices(self._pairs, k=pick(0, 1, 100))}),
            pick(("pong", {}), ("get_links", ref), ("inspect", ref), ("drain", ref)),
        )
        return client.line(kind, **fields, now=self._time(client))

    def damaged(self, line):
        for _ in range(self._rng.randint(1, 3)):
            start = self._rng.randrange(len(line))
            end = start + self._pick(0, 1, 1, 4, 50)
            splinter = self._pick(b"", self._rng.randbytes(1), b"7", self._pick(*SPLINTERS))
            line = line[:start] + splinter + line[end:] + b"\n" * (end >= len(line))
        return line

    def _pick(self, *choices):
        return self._rng.choice(choices)

    def _time(self, client):
        now = client.cluster.loop.now
        if self._rng.random() < 0.93:
            return now
        return self._pick(0, 1, now // 2, now + 10**12, LARGEST_COUNT - 1, LARGEST_COUNT)

    def _position(self, order):
        committed = self._committed.get(order, 0)
        return self._pick(0, committed, committed, committed // 2, committed + 1, LARGEST_COUNT)

    def _lost(self, order):
        def number():
            return self._pick(self._position(order), 0, 1, 2, -1, -(1 << 63), 1 << 64, 10**40)

        return [
            {"position": number(), "count": number(), "first_pair": pair, "last_pair": pair}
            for pair in self._rng.choices(self._pairs, k=self._pick(0, 0, 0, 1, 5, 60))
        ]

    def _terms(self):
        extremes = {
            "pairs": (1, 20, 21, 257, 65_537, MAX_PAIRS),
            "min_fidelity": (0, 5e-324, 0.25, 0.25 + 1e-16, 0.98 - 1e-16, 0.98, 1),
            "deadline_ms": (5e-324, 1e-6, 1e-3, 1, 7, MAX_DEADLINE_MS),
            "hold_ms": (5e-324, 0, MAX_HOLD_MS),
            "confidence": (0, 0, 0, 5e-324, 1 - 1e-16, 1),
        }
        terms = {
            "mode": self._pick("keep", "measure"),
            "together": self._pick(True, False),
            "pairs": self._pick(2, 6),
            "min_fidelity": 0.8,
            "deadline_ms": self._pick(100, 3000),
            "hold_ms": 30,
        }
        for name in self._rng.sample(list(extremes), self._pick(0, 1, 2, 3, 5)):
            terms[name] = self._pick(*extremes[name])
        return terms

    def _basis(self):
        weight = (
            self._pick(1, 1, 5e-324, 1e307) if self._rng.random() < 0.995 else self._pick(*FLOATS)
        )
        return {"theta": self._pick(*FLOATS), "phi": self._pick(*FLOATS), "weight": weight}

    def _bases(self):
        return [self._basis() for _ in range(self._pick(1, 2, MAX_BASES))]

    def _action(self):
        pair = self._pick(*self._pairs[-3:])
        rotation = {"type": "rotate", "axis": self._pick(*"xyz"), "angle": self._pick(*FLOATS)}
        return self._pick(rotation, {"type": "measure", "basis": self._basis()}) | {"pair": pair}
