"""A drill's own stand-in for the way between one application and its node."""

import contextlib
import json
import socket
import threading
import time
from collections.abc import Callable, Iterable
from queue import SimpleQueue

from ..network import Layout

Edit = Callable[[dict], Iterable[dict]]


class Relay:
    """Points the application's credential at itself, and passes on the node's events.

    `editor` is called for each connection, and gives what stands in for each of its events.
    """

    def __init__(
        self,
        layout: Layout,
        node: str,
        app: str,
        editor: Callable[[], Edit] = lambda: lambda event: [event],
        delay_s: float = 0,
    ):
        path = layout.credential(node, app)
        credential = json.loads(path.read_text())
        self._node = credential["host"], credential["port"]
        self._editor, self._delay_s = editor, delay_s
        self._listener = socket.create_server((credential["host"], 0))
        path.write_text(json.dumps(credential | {"port": self._listener.getsockname()[1]}))
        _in_background(self._serve)

    def _serve(self) -> None:
        while True:
            client, _ = self._listener.accept()
            _in_background(self._join, client)

    def _join(self, client: socket.socket) -> None:
        edit = self._editor()

        def edited(line: bytes) -> bytes:
            return b"".join(json.dumps(event).encode() + b"\n" for event in edit(json.loads(line)))

        with contextlib.suppress(OSError), client, socket.create_connection(self._node) as node:
            requests = _in_background(self._pass_on, client, node, bytes)
            self._pass_on(node, client, edited)
            requests.join()

    def _pass_on(self, source: socket.socket, target: socket.socket, edit: Callable) -> None:
        waiting: SimpleQueue[tuple[float, bytes] | None] = SimpleQueue()

        def write() -> None:
            with contextlib.suppress(OSError):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for due, data in iter(waiting.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    target.sendall(data)

        writer = _in_background(write)
        with contextlib.suppress(OSError), source.makefile("rb") as lines:
            while (line := lines.readline()).endswith(b"\n"):
                waiting.put((time.monotonic() + self._delay_s, edit(line)))
        waiting.put(None)
        writer.join()
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def _in_background(call: Callable, *arguments) -> threading.Thread:
    thread = threading.Thread(target=call, args=arguments, daemon=True)
    thread.start()
    return thread
