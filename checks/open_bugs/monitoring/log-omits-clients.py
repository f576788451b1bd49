"""M10: a node logs neither a wrong token nor the clients that it drops for breaking a limit.

Steps: connect with a wrong token; send a line of over 64 KiB; send over 10,000 requests a second. Each client is
dropped, and the node's log gains no line. The control sends SIGHUP, which is logged.
Cause: `Connection.reject` (node/connection.py:57) and its callers (node/clients.py:60-66, :94, :100; node/connection.py:112)
log nothing. Only unread output and failed TLS are logged (runtime/io/listener.py:230, :252).
"""

from common import *


def check(net):
    net.up()
    credential = json.loads((net.dir / "credentials/a/alice.json").read_text())
    log = net.root / "a.err"

    def line(**fields):
        return json.dumps({"now": 1, **fields}).encode() + b"\n"

    def dropped(code, token, data=b""):
        heard = b""
        with socket.create_connection((credential["host"], credential["port"]), 10) as stream:
            with contextlib.suppress(OSError):
                stream.sendall(
                    line(type="hello", version=1, app="alice", token=token, client=code) + data
                )
            with contextlib.suppress(OSError):
                while more := stream.recv(65536):
                    heard += more
        need(code.encode() in heard, f"no {code}: {heard[-200:]}")

    token = credential["token"]
    steps = {
        "a wrong token": lambda: dropped("denied", "x" * len(token)),
        "a client dropped as too_large": lambda: dropped("too_large", token, b"x" * 66_000),
        "a client dropped as too_fast": lambda: dropped(
            "too_fast", token, line(type="accept", ref=1, senders=[]) * 200
        ),
    }
    if CONTROL:
        steps = {"a reload": lambda: net.parts["a"].send_signal(signal.SIGHUP)}
    for what, step in steps.items():
        before = log.read_text()
        step()
        if not until(lambda: log.read_text() != before, 3):
            yield f"no log line for {what}", "a line"


main(check)
