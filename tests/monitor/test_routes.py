"""What the dashboard answers without its token, however a path is spelt."""

import itertools

from entlink.monitor.routes import Routes


def test_only_the_open_routes_get_past_the_guard():
    routes = Routes(lambda: None, lambda link: None)  # so whatever gets past is told to wait
    words = ("", "x", "..", "http:", "api", "network", "refusals", "metrics", "healthz")
    paths = ["/".join(path) for size in range(5) for path in itertools.product(words, repeat=size)]
    past = {path for path in paths if routes.get(path, trusted=False).status == 503}
    assert {tuple(path.split("/")[:2]) for path in past} == {("", "metrics"), ("", "healthz")}
