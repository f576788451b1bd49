"""How a requester orders its pairs, with stand-ins for the two clients."""

from unittest.mock import MagicMock, Mock

import pytest
from netqasm.qlink_compat import LinkLayerCreate, RequestType

import entlink
from entlink.model.orders import Cause
from entlink.model.time import NEVER
from entlink.netqasm.application import ApplicationError
from entlink.netqasm.pairs import PairSource
from entlink.netqasm.roles import EprSocket, NetqasmRole


def order_in_vain(client):
    client.links.return_value = [Mock(peer=client.credential.node, calibration=Mock(fidelity=1))]
    roles = [NetqasmRole(name, number, name, client, 32) for number, name in enumerate("ab")]
    roles[0].sockets[1, 0] = EprSocket(0, None)
    request = LinkLayerCreate(remote_node_id=1, type=RequestType.M)
    with pytest.raises(ApplicationError, match="a got no pair with b"):
        PairSource(roles, client.timeout_s, 1).next_arrival(roles[0], [], [request])


def test_a_receivers_order_that_never_ends_is_given_up():
    def run(steps):
        assert all(until < NEVER for _, until in steps)

    client, order = Mock(timeout_s=0.01, _run=run), MagicMock()
    client.create_keep.return_value = client.receive_keep.return_value = order
    order.__iter__.return_value = [Mock(lost=True)]
    order._reader.next_block.return_value = ((order, NEVER) for _ in iter(int, 1))
    order_in_vain(client)
    assert order.__iter__.call_count == 1


def test_a_link_whose_hand_overs_often_miss_is_asked_for_less_confidence():
    client = Mock(timeout_s=600)
    quotes = (Mock(cause=Cause.DELAY, chance=0.8, retry_after_ms=ms) for ms in (0, None))
    client.create_keep.side_effect = [entlink.Refused("o", quote) for quote in quotes]
    order_in_vain(client)
    first, second = (call.kwargs["confidence"] for call in client.create_keep.call_args_list)
    assert first > 0.8 > second
