"""More TLS clients at once than a node can greet before they give up."""

import contextlib
import ssl

import pytest

from entlink.model.time import NEVER
from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.io import listener
from tests.runtime.test_listener import secure_rig  # noqa: F401

pytestmark = pytest.mark.usefixtures("closed_sockets")


@pytest.mark.parametrize("is_long", [True, False])
def test_the_oldest_handshake_goes_first_but_in_a_long_queue_the_newest(
    secure_rig,  # noqa: F811
    monkeypatch,
    is_long,
):
    monkeypatch.setattr(listener, "LONG_QUEUE", 10 if is_long else 11)
    (rig, certificate), clients = secure_rig, []
    context, strangers = ssl.create_default_context(cadata=certificate), rig.listener._strangers
    strangers.allowance.ready_at = NEVER
    for waiting in range(1, 11):
        plain, number = rig.connect()
        client = context.wrap_socket(plain, server_hostname=LOOPBACK, do_handshake_on_connect=False)
        with contextlib.suppress(ssl.SSLWantReadError):
            rig.stack.enter_context(client).do_handshake()
        rig.until(lambda waiting=waiting: len(strangers.queue) == waiting)
        clients.append((client, number))
    client, number = clients[-1 if is_long else 0]

    def allow_one_read():
        turns = iter([True])
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(type(rig.listener), "_has_turn", lambda *_: next(turns, False))
            rig.listener.tidy(0)

    allow_one_read()
    assert number not in [connection.number for connection in strangers.queue]
    rig.retry(client.do_handshake)
    client.sendall(b"hello\n")
    rig.until(lambda: len(strangers.queue) == 10)
    allow_one_read()
    assert number not in [connection.number for connection in strangers.queue]
    assert len(strangers.queue) == 9
