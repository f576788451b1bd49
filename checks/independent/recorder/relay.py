"""A stand-in for the way between one application and its node."""

import contextlib
import itertools
import json
import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from queue import SimpleQueue

from .network import Layout

Edit = Callable[[dict], Iterable[dict]]
_connections = itertools.count()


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
        copy_to: Path | None = None,
    ):
        self._original = layout.credential(node, app)
        self._copy = copy_to or self._original
        self._sockets: list[socket.socket] = []
        self._is_cut = False
        credential = json.loads(self._original.read_text())
        self._node = credential["host"], credential["port"]
        self._editor, self._delay_s = editor, delay_s
        self._listener = socket.create_server((credential["host"], 0))
        self.copy_credential()
        _in_background(self._serve)

    def copy_credential(self) -> None:
        credential, draft = json.loads(self._original.read_text()), self._copy.with_suffix(".draft")
        draft.write_text(json.dumps(credential | {"port": self._listener.getsockname()[1]}))
        draft.replace(self._copy)

    @contextlib.contextmanager
    def cut(self) -> Iterator[None]:
        """Breaks the connections, and any new one meanwhile."""
        self._is_cut, sockets, self._sockets = True, self._sockets, []
        _shut(*sockets)
        yield
        self._is_cut = False

    def passes(self, connection: int, line: bytes, from_node: bool) -> bool:
        """If not, the connection breaks."""
        return True

    def hung_up(self, connection: int) -> None:
        """Called when either side of a connection ends."""

    def _serve(self) -> None:
        while True:
            client, _ = self._listener.accept()
            if self._is_cut:
                client.close()
            else:
                _in_background(self._join, client, next(_connections))

    def _join(self, client: socket.socket, number: int) -> None:
        edit = self._editor()

        def edited(line: bytes) -> bytes:
            return b"".join(json.dumps(event).encode() + b"\n" for event in edit(json.loads(line)))

        with contextlib.suppress(OSError), client, socket.create_connection(self._node) as node:
            self._sockets += [client, node]
            requests = _in_background(self._pass_on, number, client, node, bytes)
            self._pass_on(number, node, client, edited)
            requests.join()

    def _pass_on(
        self, number: int, source: socket.socket, target: socket.socket, edit: Callable
    ) -> None:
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
                if not self.passes(number, line, from_node=edit is not bytes):
                    _shut(source)
                    break
                waiting.put((time.monotonic() + self._delay_s, edit(line)))
        self.hung_up(number)
        waiting.put(None)
        writer.join()
        _shut(target)


def _shut(*sockets: socket.socket) -> None:
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def _in_background(call: Callable, *arguments) -> threading.Thread:
    thread = threading.Thread(target=call, args=arguments, daemon=True)
    thread.start()
    return thread
