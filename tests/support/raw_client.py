"""A client of a virtual node that sends whatever bytes it is given."""

import json

from entlink.wire.client_messages import VERSION


class RawClient:
    """`events` has every line that the node has sent, as a dict."""

    def __init__(self, cluster, node, app=None, client="raw"):
        """With `app`, it says hello."""
        self.cluster, self.node = cluster, node
        self.events = []
        self.closed = False
        self._pongs = False
        self._stream = cluster.nodes[node].accept(self)
        if app:
            process = cluster._operators[node] if app == "operator" else cluster.app(node, app)
            token = process.credential.token
            self.send("hello", version=VERSION, app=app, token=token, client=client)

    def line(self, kind, **fields):
        request = {"type": kind, "now": self.cluster.loop.now} | fields
        return json.dumps(request, separators=(",", ":")).encode() + b"\n"

    def write(self, data):
        self._stream.write(self, data)

    def send(self, kind, **fields):
        self.write(self.line(kind, **fields))

    def answer_to(self, data):
        """Send `data`, and return the first line after it that is not a greeting or a ping."""
        start = len(self.events)
        self.write(data)

        def answers():
            return [e for e in self.events[start:] if e["type"] not in ("welcome", "ping")]

        self.cluster.run_until(answers, within_s=5)
        return answers()[0]

    def of_type(self, kind):
        return [event for event in self.events if event["type"] == kind]

    def answer_pings(self):
        """Those so far and all later ones, as a client that is running does."""
        self._pongs = True
        for _ in self.of_type("ping"):
            self.send("pong")

    def close(self):
        self._stream.close(self)

    def stream_data(self, _, data):
        for event in map(json.loads, data.splitlines()):
            self.events.append(event)
            if self._pongs and event["type"] == "ping":
                self.send("pong")

    def stream_closed(self, _):
        self.closed = True


def pair_ids(client):
    """By position, every pair that the client has been sent, lost ones too."""
    return {
        block["position"] + index: f"{block['prefix']}{seq:012x}"
        for block in client.events
        for index, seq in enumerate(block.get("seqs", ()))
    }


def terms(mode="measure", pairs=10, deadline_ms=60_000, **others):
    return {"mode": mode, "pairs": pairs, "min_fidelity": 0.9, "deadline_ms": deadline_ms} | others
