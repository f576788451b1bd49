"""A program that is given up out of its node's reach leaves its qubits. It is a known issue."""

from tests.support.open_bugs import fails_if
from tests.support.virtual_client import Call, VirtualClient
from tests.virtual.test_random_programs import client, is_gone

__all__ = ["client"]


@fails_if("is_cut_off", "the node hears of neither the program nor the release")
def test_a_client_that_gives_a_program_up_and_ends_leaves_no_qubit(client, monkeypatch, is_cut_off):
    cluster, qubit = client.cluster, client.run(lambda p: p.new()).filled
    if is_cut_off:
        monkeypatch.setattr(client.session, "data_to_send", lambda: b"")
    Call(client, lambda p: p.x(qubit)).cancel()
    client.session.close(cluster.loop.now)
    cluster.run(1)
    assert is_gone(VirtualClient(cluster, "a", "second"), qubit.name)
