"""A client's machine can vanish while data for it is on its way."""

import socket

from entlink.runtime.io.listener import _probe_silent_clients


def test_a_connection_whose_data_goes_unacknowledged_is_timed_out():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        _probe_silent_clients(listener)
        with socket.create_connection(listener.getsockname()), listener.accept()[0] as accepted:
            assert 0 < accepted.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) <= 25_000
