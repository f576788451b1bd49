"""Serves a watcher over HTTP, on the standard library's server."""

import asyncio
import hmac
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import Any
from urllib.parse import unquote, urlsplit

from entlink.monitor.detail import LinkDetail
from entlink.monitor.routes import Response, Routes, error
from entlink.monitor.watch import Watcher
from entlink.runtime.config.addresses import family_of, is_loopback
from entlink.runtime.errors import NetworkError

MAX_CONNECTIONS = 64
SILENT_CLIENT_S = 10

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}


async def serve(
    watcher: Watcher, host: str, port: int, token: str, announce: Callable[[str], object]
) -> None:
    """Poll and answer until cancelled. `announce` is given the page's address."""
    loop = asyncio.get_running_loop()

    def detail(link: str) -> LinkDetail | None:
        return asyncio.run_coroutine_threadsafe(watcher.detail(link), loop).result()

    def windows(link: str) -> object:
        return asyncio.run_coroutine_threadsafe(watcher.windows_of(link), loop).result()

    def levels(span: str, name: str) -> object:
        return asyncio.run_coroutine_threadsafe(watcher.levels_of(span, name), loop).result()

    try:
        server = _Server(host, port, token, Routes(watcher.fresh_snapshot, detail, levels, windows))
    except OSError as failure:
        raise NetworkError(f"cannot listen on {host} port {port}: {failure.strerror}") from failure
    with server:
        threading.Thread(target=server.serve_forever, name="http", daemon=True).start()
        try:
            announce(server.url)
            await watcher.run()
        finally:
            server.stopping = True
            server.shutdown()


class _Server(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = MAX_CONNECTIONS

    def __init__(self, host: str, port: int, token: str, routes: Routes) -> None:
        self.address_family = family_of(host)
        super().__init__((host, port), _Handler)
        address, port = self.socket.getsockname()[:2]
        self.url = f"http://[{address}]:{port}/" if ":" in address else f"http://{address}:{port}/"
        self.routes = routes
        self.token = token.encode()
        self.stopping = False
        self.is_local = is_loopback(address)
        self._open: dict[socket.socket, None] = {}
        self._lock = threading.Lock()

    def verify_request(self, request: Any, client_address: Any) -> bool:
        """An answer takes milliseconds, so the oldest connection is the one to give way."""
        with self._lock:
            if len(self._open) >= MAX_CONNECTIONS:
                del self._open[oldest := next(iter(self._open))]
                with suppress(OSError):
                    oldest.shutdown(socket.SHUT_RDWR)
            self._open[request] = None
        return True

    def shutdown_request(self, request: Any) -> None:
        with self._lock:
            self._open.pop(request, None)
        super().shutdown_request(request)

    def handle_error(self, request: Any, client_address: Any) -> None:
        # A closed tab is no news, and nor is a request cut short by this process's exit.
        if not (self.stopping or isinstance(sys.exception(), ConnectionError)):
            super().handle_error(request, client_address)


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    timeout = SILENT_CLIENT_S

    def do_GET(self) -> None:
        self.wfile.write(self._send_head())

    def do_HEAD(self) -> None:
        self._send_head()

    def version_string(self) -> str:
        return "entlink"

    def log_message(self, format: str, *args: Any) -> None:
        """A line for each poll of each open page would drown the log."""

    def _send_head(self) -> bytes:
        status, content_type, body = self._respond()
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        if status == HTTPStatus.UNAUTHORIZED:
            self.send_header("WWW-Authenticate", "Bearer")
        for name, value in _HEADERS.items():
            self.send_header(name, value)
        self.end_headers()
        return body

    def _respond(self) -> Response:
        # Or any web page could read a local dashboard, by pointing a name of its own at it.
        if self.server.is_local and not is_loopback(_host_of(self.headers.get("Host", ""))):
            return error(HTTPStatus.FORBIDDEN, "call this dashboard localhost, or by its address")
        # Not a cookie, which a browser would give to any user's server on another port.
        scheme, _, token = self.headers.get("Authorization", "").partition(" ")
        trusted = scheme.lower() == "bearer"
        if trusted and not hmac.compare_digest(token.strip().encode(), self.server.token):
            return error(HTTPStatus.UNAUTHORIZED, "that is not the dashboard's token")
        return self.server.routes.get(unquote(self.path.partition("?")[0]), trusted=trusted)


def _host_of(header: str) -> str:
    with suppress(ValueError):
        return urlsplit(f"//{header}").hostname or "localhost"
    return header
