"""Stands before a test's own etcd, and holds up one write, as a slow disk or a slow network may."""

import json
from base64 import b64decode
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread

from tests.support.cluster import PATIENCE_S


class Gate:
    """A held write reaches etcd when it is let through, even if its sender has long gone."""

    def __init__(self, etcd, least_lease_s=0):
        """etcd would lengthen leases itself for a long election timeout, but then starts slowly."""
        self._least_lease_s = least_lease_s
        self.etcd, self.is_held, self._is_open, self._is_through = etcd, Event(), Event(), Event()
        self._holds, self._is_answered = None, True
        gate = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                with suppress(OSError):
                    status, answer = gate._forward(self.path, body)
                    self.send_response(status)
                    self.send_header("Content-Length", str(len(answer)))
                    self.end_headers()
                    self.wfile.write(answer)

            def log_message(self, *_):
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        Thread(target=self._server.serve_forever, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._is_open.set()
        self._server.shutdown()
        self._server.server_close()
        self.etcd.kill()

    def hold(self, key, value=b""):
        """The next write of a key and a value that contain these."""
        self._holds = lambda put: key in b64decode(put["key"]) and value in b64decode(put["value"])

    def lose_answer(self, key):
        self.hold(key)
        self._is_answered = False
        self._is_open.set()

    def let_through(self):
        self._is_open.set()
        assert self._is_through.wait(PATIENCE_S)

    def _forward(self, path, body):
        request = json.loads(body)
        if path.endswith("/grant"):
            body = json.dumps(request | {"TTL": max(request["TTL"], self._least_lease_s)})
        puts = filter(None, (op.get("request_put") for op in request.get("success", ())))
        if is_held := bool((holds := self._holds) and any(map(holds, puts))):
            self._holds = None
            self.is_held.set()
            self._is_open.wait()
        with closing(HTTPConnection(self.etcd.url.removeprefix("http://"))) as connection:
            connection.request("POST", path, body)
            answer = (response := connection.getresponse()).read()
        if is_held:
            self._is_through.set()
            if not self._is_answered:
                raise ConnectionResetError
        return response.status, answer
