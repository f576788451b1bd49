"""Where the operator is shown false counts or causes. Each is a known issue."""

from entlink.client.errors import Refused
from entlink.wire import client_messages as wire
from tests.support.groups import group_terms, star
from tests.support.open_bugs import fails_if


@fails_if("is_a_group", "the nodes know only the names of a group's legs")
def test_the_name_in_a_refusal_can_be_looked_up(is_a_group):
    cluster, peers = star(2, seed=0)
    cluster.app(peers[1]).accept_orders(accepting=False)
    cluster.run(1)
    hub, terms = cluster.app("h"), group_terms(2, 2000)
    call = hub.group(peers, terms) if is_a_group else hub.wait(peers[1], terms)
    cluster.run_until(lambda: isinstance(call.result, Refused))
    assert cluster.operator("h").ask(wire.LookUp, order=call.result.order).refusal
