import threading
from contextlib import ExitStack, suppress

import pytest

from entlink import Client, EntlinkError
from tests.support.monitor import running_dashboard


@pytest.fixture
def alice(cluster):
    """At node a. Bob, at b, reads whatever she orders."""

    def read_all(bob):
        with suppress(EntlinkError):
            while True:
                for _ in bob.receive():
                    pass

    with ExitStack() as stack:
        bob = Client(cluster.credential("b", "bob"))
        reader = threading.Thread(target=read_all, args=(bob,))
        stack.callback(reader.join)
        stack.enter_context(bob).accept("*/alice")
        reader.start()
        yield stack.enter_context(Client(cluster.credential("a", "alice")))


@pytest.fixture
def dashboard(cluster):
    with running_dashboard(cluster.layout, "--interval", "0.2") as running:
        yield running
