"""Tries the access rules and the input limits on the first link, before the load starts."""

import itertools
import json
import socket
import time

from .network import Layout
from .record import Record, now
from .waits import ServiceWaits, longest_wait

APPS = ["probe", "stranger"]
TIMEOUT_S = 20
RETRIES_S = 10
QUOTE_TRIES = 3
OFFERS_SLACK_NS = 1_000_000  # that a counter-offer leaves for the next request's trip
LONG_TRIP_NS = 5_000_000  # The probe, too, can lack a CPU.
LAWFUL_FLOOD_S = 9  # a node that takes so long over 100,000 requests sees them within its limit
ONE_PAIR = {"mode": "keep", "pairs": 1, "min_fidelity": 0.5, "deadline_ms": 10_000}
STREAM = {"mode": "measure", "pairs": 2000, "min_fidelity": 0.9, "deadline_ms": 600_000}

CLOSED = {"type": "closed"}


class Line:
    """A blocking connection that sends whatever it is given."""

    def __init__(self, layout: Layout, node: str, app: str, greet: bool = True, **changes):
        self.me = json.loads(layout.credential(node, app).read_text())
        self.socket = socket.create_connection((self.me["host"], self.me["port"]), TIMEOUT_S)
        self.socket.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_NODELAY, True
        )  # or a pong holds 40 ms
        self.seen: list[dict] = []
        self.last_order: dict = {}
        self._file = self.socket.makefile("rb")
        self._counter = itertools.count(1)
        if greet:
            hello = {"version": 1, "app": app, "token": self.me["token"], "client": str(now())}
            self.send("hello", **hello | changes)

    def write(self, data: bytes) -> None:
        try:
            self.socket.sendall(data)
        except ConnectionError:
            return  # the node hung up, which `wait` will show

    def send(self, kind: str, **fields) -> None:
        self.write(json.dumps({"type": kind, "now": now(), **fields}).encode() + b"\n")

    def wait(self, *kinds: str, **wanted) -> dict:
        """The next event of these kinds, or an error, or CLOSED."""
        while True:
            try:
                line = self._file.readline()
            except ConnectionError:
                line = b""
            event = json.loads(line) if line else CLOSED
            self.seen.append(event)
            if event["type"] == "ping":
                self.send("pong")
            elif event["type"] in ("error", "closed") or (
                (not kinds or event["type"] in kinds) and wanted.items() <= event.items()
            ):
                return event

    def ask(self, kind: str, **fields) -> dict:
        ref = next(self._counter)
        self.send(kind, ref=ref, **fields)
        return self.wait(ref=ref)

    def order(self, peer: str, terms: dict, **changes) -> dict:
        """Tries again when a busy machine says to, for a few seconds."""
        give_up = time.monotonic() + RETRIES_S
        while True:
            answer = self.order_once(peer, terms, **changes)
            quote = answer.get("quote", {})
            if quote.get("reason") != "overloaded" or time.monotonic() > give_up:
                return answer
            time.sleep(min(quote["retry_after_ms"] / 1000, RETRIES_S))

    def order_once(self, peer: str, terms: dict, **changes) -> dict:
        request = {"id": f"{now()}", "peer": peer, "receiver": "probe", "terms": terms}
        self.last_order = request | {"submitted": now()} | changes
        self.send("order", **self.last_order)
        return self.wait("acknowledged", "refused", "status")

    def give_up(self, name: str, peer: str) -> None:
        """The holder's verdict on a cancelled order, without which nobody else hears of it."""
        self.send("verdict", order=name, peer=peer, outcome="failed", reason="cancelled")
        self.ask("get_links")

    def close(self) -> None:
        self._file.close()
        self.socket.close()


class Probes:
    def __init__(self, layout: Layout, record: Record):
        self._layout, self._record = layout, record
        self.a, self.b = next(iter(layout.links)).split(":")
        self._lines: list[Line] = []

    def connect(self, node: str, app: str = "probe", **options) -> Line:
        self._lines.append(Line(self._layout, node, app, **options))
        return self._lines[-1]

    def close(self) -> None:
        for line in self._lines:
            line.close()

    def quote(self, line: Line, terms: dict, waits: ServiceWaits) -> dict:
        """A request that has waited for a CPU has less time left, so it gets a few tries."""
        for _ in range(QUOTE_TRIES):
            before, asked = waits.counts(self.a), now()
            answer = line.ask("get_quote", peer=self.b, terms=terms)
            was_held_up = longest_wait(before, waits.counts(self.a)) > OFFERS_SLACK_NS
            was_held_up |= now() - asked > LONG_TRIP_NS
            if not (was_held_up and answer.get("quote", {}).get("reason") == "overloaded"):
                break
        return answer

    def expect(self, check: str, what: str, answer: dict, *allowed: str) -> None:
        gist = answer.get("code") or answer.get("quote", {}).get("reason") or answer.get("state")
        self._record.observe(check, (gist or answer["type"]) in allowed, f"{what}: {answer}")

    def wait_until_serving(self, peer: str | None = None) -> None:
        """The link from `peer`, or else from `a`, to `b`."""
        line, give_up = self.connect(peer or self.a), time.monotonic() + TIMEOUT_S
        while line.ask("get_quote", peer=self.b, terms=ONE_PAIR)["quote"].get("reason"):
            if time.monotonic() > give_up:
                raise TimeoutError(f"the link from {peer or self.a} never came up")
            time.sleep(0.05)

    def credentials(self) -> None:
        check, a = "6.1 credentials", self.a
        tokens = [
            "",
            "wrong",
            self.connect(self.b).me["token"],
            self.connect(a, "stranger").me["token"],
        ]
        for token in tokens:
            self.expect(check, "wrong token", self.connect(a, token=token).wait(), "denied")
        self.expect(check, "version 2", self.connect(a, version=2).wait(), "version")
        answer = self.connect(a, greet=False).ask("get_links")
        self.expect(check, "no hello", answer, "denied", "malformed", "invalid")
        for request in ("inspect", "drain"):
            self.expect(check, request, self.connect(a).ask(request), "denied")
        self.expect(check, "operator", self.connect(a, "operator").ask("inspect"), "report")
        for folder in ("credentials", "secrets", f"data/{a}"):
            mode = (self._layout.folder / folder).stat().st_mode
            self._record.observe(check, not mode & 0o077, f"{folder} has mode {mode:o}")

    def refusals(self, waits: ServiceWaits) -> None:
        check, b = "6.2 refusals", self.b
        alice, bob = self.connect(self.a), self.connect(b)
        self.expect(check, "no receiver", alice.order(b, ONE_PAIR), "not_accepting")
        bob.ask("accept", senders=["*/somebody"])
        self.expect(check, "another sender", alice.order(b, ONE_PAIR), "not_accepting")
        bob.ask("accept", senders=["*/probe"], max_pairs=100, max_hold_ms=10)
        self.expect(check, "no link", alice.order("nowhere", ONE_PAIR), "no_such_link")
        for change in ({"pairs": 101}, {"hold_ms": 11}):
            self.expect(check, change, alice.order(b, ONE_PAIR | change), "over_receiver_limit")
        for reason, change in {
            "fidelity_unreachable": {"min_fidelity": 0.999},
            "too_few_qubits": {"pairs": 21, "together": True},
            "hopeless": {"pairs": 90, "deadline_ms": 100},
        }.items():
            answer = alice.order(b, ONE_PAIR | change)
            self.expect(check, change, answer, reason)
            offers = answer.get("quote", {}).get("counter_offers")
            self._record.observe(check, offers, f"no counter-offer in {answer}")
            for offer in offers or ():
                self.expect(check, offer, self.quote(alice, offer["terms"], waits), "quoted")
        bob.ask("accept", senders=[])

    def patterns(self) -> None:
        """Only `*` is special, and a pattern must match the whole sender."""
        check, a, b = "6.5 senders patterns", self.a, self.b
        alice, bob = self.connect(a), self.connect(b)
        matching = [f"{a}/probe", f"{a}/*", "*/*", "*/p*e", "*/probe*"]
        others = ["*/prob", "*/robe", "*/PROBE", f"{b}/*"]
        for pattern in matching + others:
            self.expect(check, pattern, bob.ask("accept", senders=[pattern], max_pairs=1), "ok")
            # Too many pairs, so that a match shows without an order being admitted.
            reason = "over_receiver_limit" if pattern in matching else "not_accepting"
            self.expect(check, pattern, alice.order(b, ONE_PAIR | {"pairs": 2}), reason)
        for pattern in ("*/prob?", "*/prob[e]", "*/prob."):
            answer = self.connect(b).ask("accept", senders=[pattern])
            self.expect(check, pattern, answer, "malformed")
        bob.ask("accept", senders=[])

    def floods(self) -> None:
        check, a, b = "6.6 floods", self.a, self.b
        greedy, refs = self.connect(a, "stranger"), range(500)
        for ref in refs:
            greedy.send("get_quote", ref=ref, peer=b, terms=ONE_PAIR)
        answered = sum(greedy.wait("quoted")["type"] == "quoted" for _ in refs)
        self._record.observe(check, answered == len(refs), f"{answered} quotes answered")
        answer = self.connect(a, "operator").ask("get_quote", peer=b, terms=ONE_PAIR)
        spared = answer["type"] == "quoted" and answer["quote"].get("reason") != "over_share"
        self._record.observe(check, spared, f"another application: {answer}")
        for ref in refs:
            greedy.send("accept", ref=len(refs) + ref, senders=[])
        self.expect(check, "500 of accept", greedy.wait("error"), "too_fast")

    def privacy(self) -> None:
        check, a, b = "6.3 privacy", self.a, self.b
        alice, bob = self.connect(a), self.connect(b)
        bob.ask("accept", senders=["*/probe"])
        stored = alice.order(b, ONE_PAIR | {"hold_ms": 60_000})["order"]
        block = alice.wait("stored_pairs", "lost_pairs")
        alice.send("ack", order=stored, through=1)
        pair = f"{block['prefix']}{block['seqs'][0]:012x}"
        measure = [{"type": "measure", "pair": pair, "basis": {}}]
        name = alice.order(b, STREAM)["order"]
        secret = alice.last_order["id"]
        alice.wait("measured_pairs")

        for node, peer, app in [(a, b, "stranger"), (b, a, "stranger"), (a, b, "operator")]:
            requests = {
                "resume": {"peer": peer, "through": 0, "take_over": True},
                "ack": {"through": 1},
                "verdict": {"peer": peer, "outcome": "failed", "reason": "cancelled"},
            }
            for kind, fields in requests.items():
                line = self.connect(node, app)
                line.send(kind, order=name, **fields)
                line.send("release", pairs=[pair])
                results = line.ask("operate", actions=measure).get("results", [None])
                line.ask("get_links")
                leaked = results != [None] or any("pairs" in e["type"] for e in line.seen)
                self._record.observe(check, not leaked, f"{node}/{app} {kind}: {line.seen}")
            answer = self.connect(node, app).ask("look_up", order=name)
            if app == "operator":
                self.expect(check, "the operator looks", answer, "running")
            else:
                self.expect(check, "a stranger looks", answer, "unknown", "denied")
                self.connect(node, app).ask("cancel", order=name)
        bob.send("verdict", order=name, peer=a, outcome="fulfilled")  # not the receiver's to give
        bob.ask("get_links")

        for line in (alice, self.connect(b)):
            status = line.ask("look_up", order=name)
            untouched = status["state"] == "running" and status.get("acknowledged", [0, 0]) == [
                0,
                0,
            ]
            self._record.observe(check, untouched, f"after the strangers: {status}")
        if block["type"] == "stored_pairs":
            answer = alice.ask("operate", actions=measure)
            self._record.observe(check, answer["results"] != [None], f"own qubit: {answer}")

        check = "3.9 a retry places nothing"
        self.expect(check, "another client", self.connect(a).order(b, STREAM, id=secret), "running")
        answer = self.connect(a).order(b, STREAM | {"pairs": 7}, id=secret)
        self.expect(check, "other terms", answer, "id_in_use")
        answer = self.connect(a, "stranger").order(b, STREAM, id=secret)
        self.expect(check, "IDs are scoped", answer, "not_accepting")

        for order in (stored, name):
            self.connect(a, "operator").ask("cancel", order=order)
        self.expect(
            "6.3 privacy", "the operator cancels", alice.wait("ended", order=name), "failed"
        )
        for order in (stored, name):
            alice.give_up(order, b)
        self.connect(b).send("release", pairs=[pair])
        bob.send("release", pairs=[pair])
        bob.send("ack", order=stored, through=1)

    def repeats(self) -> None:
        """A repeated line keeps its refusal, although it could now be admitted."""
        check = "3.9 a retry places nothing"
        for here, there in [(self.a, self.b), (self.b, self.a)]:
            alice, bob = self.connect(here), self.connect(there)
            bob.ask("accept", senders=[])
            self.expect(check, "at first", alice.order(there, ONE_PAIR), "not_accepting")
            bob.ask("accept", senders=["*/probe"])
            self.expect(check, "repeated", alice.order_once(**alice.last_order), "not_accepting")
            bob.ask("accept", senders=[])

    def cancels(self) -> None:
        """From each end, as only one leads."""
        check = "6.7 cancel"
        for here, there in [(self.a, self.b), (self.b, self.a)]:
            alice, bob = self.connect(here), self.connect(there)
            bob.ask("accept", senders=["*/probe"])
            refused = alice.order(there, ONE_PAIR | {"min_fidelity": 0.999})["order"]
            for name in (refused, f"{here}/probe/unused"):
                self.expect(check, name, alice.ask("cancel", order=name), "ok")
            for name in (f"{here}/stranger/unused", f"{there}/probe/unused"):
                self.expect(check, name, alice.ask("cancel", order=name), "invalid")
            name = alice.order(there, STREAM)["order"]
            answer = self.connect(here, "stranger").ask("cancel", order=name)
            self.expect(check, "a stranger's is like an unknown name", answer, "invalid")
            hasty = self.connect(here)
            hasty.ask("get_links")
            hasty.send("cancel", ref=0, order=name)
            hasty.socket.shutdown(socket.SHUT_WR)
            ended = alice.wait("ended", order=name)
            holds = ended.get("reason") == "cancelled"
            self._record.observe(check, holds, f"cancel, and hang up: {ended}")
            alice.give_up(name, there)
            self.expect(check, "it has ended", alice.ask("cancel", order=name), "ok")
            bob.ask("accept", senders=[])

    def limits(self) -> None:
        check, a, b = "6.4 input limits", self.a, self.b
        for data in (b"{\n", b"[]\n", b"\xff\n", b'{"type":"x","now":1}\n', b"[" * 30_000 + b"\n"):
            line = self.connect(a)
            line.write(data)
            self.expect(check, data[:20], line.wait("error"), "malformed")
        for change in [
            *({"pairs": n} for n in (0, -1, 1.5, 10**9 + 1)),
            *({"deadline_ms": ms} for ms in (0, 7 * 86_400_000 + 1, float("inf"))),
            *({"min_fidelity": f} for f in (1.1, float("nan"))),
            *({"hold_ms": 60_001}, {"confidence": 2}, {"mode": "swap"}, {"colour": "red"}),
        ]:
            self.expect(check, change, self.connect(a).order(b, ONE_PAIR | change), "malformed")
        for change in [
            *({"bases": bases} for bases in ([], [{}] * 17, [{"weight": 0}], [{"weight": -1}])),
            *({"id": order_id} for order_id in ("", "a/b", "x" * 65, "x\n")),
        ]:
            answer = self.connect(a).order(b, STREAM, **change)
            self.expect(check, change, answer, "malformed", "invalid")
        rotation = {"type": "rotate", "pair": "x", "axis": "x", "angle": 1}
        answer = self.connect(a).ask("operate", actions=[rotation] * 257)
        self.expect(check, "257 actions", answer, "malformed")
        for data, code in [
            (b" " * 66_000 + b"\n", "too_large"),
            (b'{"type":"pong","now":1}\n' * 100_000, "too_fast"),
        ]:
            line, began = self.connect(a), time.monotonic()
            line.write(data)
            answer = line.ask("get_links")
            is_lawful = code == "too_fast" and time.monotonic() - began > LAWFUL_FLOOD_S
            if not (is_lawful and answer["type"] == "links"):
                self.expect(check, code, answer, code)
            if answer["type"] != "links":
                self.expect(check, f"after {code}", line.wait("closed"), "closed")
        self.expect(check, "still serving", self.connect(a).ask("get_links"), "links")

    def silence(self) -> None:
        line = self.connect(self.a, greet=False)
        while (event := line.wait())["type"] == "error":
            pass
        self.expect("6.4 input limits", "no hello in 5 s", event, "closed")


def run(layout: Layout, record: Record, waits: ServiceWaits, slow: bool) -> None:
    """The one `slow` probe takes 5 s."""
    probes = Probes(layout, record)
    try:
        probes.wait_until_serving()
        probes.credentials()
        probes.refusals(waits)
        probes.patterns()  # before `privacy`, which leaves a receiver accepting
        probes.repeats()
        probes.cancels()
        probes.privacy()
        probes.limits()
        probes.floods()
        if slow:
            probes.silence()
    finally:
        probes.close()
