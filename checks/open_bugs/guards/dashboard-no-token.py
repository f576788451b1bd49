"""X5, C5: a request target with no leading slash gets the dashboard's private data with no token.

Steps: alice has an order refused. A visitor with no token asks for `x/api/refusals/`,
`x/api/links/a:b` and `x/api/network`. Control: the same with a leading slash.

Cause: the guard tests `path.startswith("/api/")`, and the router matches `path.split("/")[1:]`
(monitor/routes.py:50, :55).
"""

from common import *


def get(port, target):
    with socket.create_connection(("127.0.0.1", port), 5) as stream:
        stream.sendall(f"GET {target} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        answer = stream.makefile("rb").read().decode()
    return int(answer.split()[1]), answer


def body():
    net = Net()
    Client(net, "b", "bob").accept()
    answer = Client(net, "a", "alice").order("b", "bob", keep(1, 200, 0.999), id="private-name")
    need(answer["type"] == "refused", answer)
    port = net.base + 9
    net.spawn("dashboard", "dashboard", "--port", str(port))
    need(until(lambda: "dashboard is at" in net.log("dashboard"), 20), "no dashboard")
    need(until(lambda: get(port, "/healthz")[0] == 200, 10), "the dashboard has not polled")
    start = "/" if CONTROL else "x/"
    got = {
        start + path: get(port, start + path)
        for path in ("api/refusals/", "api/links/a:b", "api/network")
    }
    told = {
        target: (status, "a/alice/private-name" in text) for target, (status, text) in got.items()
    }
    return verdict(
        any(status == 200 for status, _ in told.values()),
        f"(status, names alice's order): {told}",
        "401, 400 or 404 for each",
    )


main(body)
