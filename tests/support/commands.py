"""Running the operator's commands in the test's own process."""

from entlink.cli import main
from entlink.runtime.config.network import UNREADY_STATES
from tests.support.cluster import eventually
from tests.support.traffic import assert_serves, link_state


def command(layout, *words):
    return main([*map(str, words), "--dir", str(layout.directory)])


def await_link(layout, node, peer):
    """Until it serves, as an order then shows."""
    eventually(lambda: link_state(layout, node, peer) not in (None, *UNREADY_STATES))
    eventually(lambda: link_state(layout, peer, node) not in (None, *UNREADY_STATES))
    assert_serves(layout, node, peer)
