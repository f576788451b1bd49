"""Running the operator's commands in the test's own process."""

from entlink import Client
from entlink.cli import main
from entlink.runtime.config.network import UNREADY_STATES
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.traffic import assert_serves, link_state


def command(layout, *words):
    return main([*map(str, words), "--dir", str(layout.directory)])


def await_link(layout, node, peer):
    """Until it serves, as an order then shows."""
    await_ready(layout, node, peer)
    assert_serves(layout, node, peer)


def await_ready(layout, node, peer):
    """The node is asked again, as it may not have known at first that its peer has restarted."""
    ends = (node, peer), (peer, node), (node, peer)
    eventually(lambda: all(is_ready(layout, *end) for end in ends))


def is_ready(layout, node, peer):
    """A link whose station has moved is `noisy` until it has test pairs. Those must be sound."""
    if (state := link_state(layout, node, peer)) == "noisy":
        with Client(layout.credential(node, "operator"), timeout_s=PATIENCE_S) as client:
            (found,) = (link.measured for link in client.inspect().links if link.peer == peer)
        assert not (found and found.fidelity_loss and found.fidelity), found
    return state not in (None, "noisy", *UNREADY_STATES)
