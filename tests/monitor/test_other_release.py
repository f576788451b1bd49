"""A node of an earlier release runs, but cannot read this release's greeting."""

import json
import socketserver
import threading
from contextlib import ExitStack, contextmanager

import pytest

from entlink import Client, Credential
from entlink.client.errors import NodeUnreachable, ProtocolError
from entlink.monitor.overview import survey
from entlink.runtime.setup import create_network
from tests.support.cluster import FAST

UNKNOWN_FIELD = "cannot read the request: Object contains unknown field `patient`"


class Server(socketserver.TCPServer):
    allow_reuse_address = True  # A node needs this too, for a port that was just reserved for it.


@contextmanager
def stand_in(layout, node, complaint=UNKNOWN_FIELD):
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.rfile.readline()
            error = {"type": "error", "code": "malformed", "message": complaint}
            self.wfile.write(json.dumps(error).encode() + b"\n")

    credential = Credential.load(layout.credential(node, "operator"))
    with Server((credential.host, credential.port), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield credential
        finally:
            server.shutdown()


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "network", {("a", "b"): FAST}, {})


def test_a_client_names_the_mismatch(layout):
    with stand_in(layout, "a") as credential, pytest.raises(ProtocolError, match="earlier release"):
        Client(credential, timeout_s=60).connect()


def test_another_complaint_is_no_mismatch(layout):
    with stand_in(layout, "a", "cannot read it") as credential, pytest.raises(NodeUnreachable):
        Client(credential, timeout_s=0.3).connect()


@pytest.mark.parametrize(
    ("running", "states"),
    [("ab", ["other_release"] * 3), ("a", ["other_release", "down", "down"])],
)
def test_status_calls_only_a_node_down_that_does_not_run(layout, running, states):
    with ExitStack() as stack:
        for node in running:
            stack.enter_context(stand_in(layout, node))
        overview, _ = survey(layout, (), timeout_s=5)
    assert [view.state for view in (*overview.nodes, *overview.links)] == states
    assert overview.health == "degraded"
