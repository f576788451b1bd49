"""Ways to fill a link's tables, and requests whose work must not grow with them."""

from entlink.lab.virtual.cost import cost_of
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.answers import answered, lasting, quote, refusal, started
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.support.windows import DAY_S, HOUR_S, Desk

OTHERS = [f"other{number}" for number in range(4)]
TOO_GOOD = Terms("keep", 1, 0.999, 1000)
STANDING = Terms("keep", 1, 0.9, 5000, together=True, hold_ms=5, period_ms=1000, periods=3)


def _other(cluster, number):
    return cluster.app("a", OTHERS[number % len(OTHERS)])


def _long_orders(cluster, count):
    for number in range(count):
        assert not refusal(cluster, key(10_000, 1000 * DAY_S), OTHERS[number % len(OTHERS)])


def _finished_orders(cluster, count):
    for number in range(count):
        run_to_end(cluster, _other(cluster, number).order("b", ONE_PAIR))


def _windows(cluster, count):
    desk = Desk(cluster, app=OTHERS[0])
    for number in range(count):
        from_s = HOUR_S + 240 * number
        assert desk.reserve(f"w{number}", 20, 0, from_s, from_s + 180).windows


def _open_windows(cluster, count):
    desk = Desk(cluster, app=OTHERS[0])
    for number in range(count):
        assert desk.reserve(f"w{number}", 0.1, 0, 0, HOUR_S + number).windows


def _clients_with_books(cluster, count):
    for number in range(count):
        client = _other(cluster, number).second_client(lambda _: None)
        cluster.run(0.02)
        run_to_end(cluster, client.order("b", ONE_PAIR, is_made_up=True))


def _refusals(cluster, count):
    for number in range(count):
        assert refusal(cluster, TOO_GOOD, OTHERS[number % len(OTHERS)])


def _parked_requests(cluster, count):
    cluster.inject("kill", "c", for_s=DAY_S)
    cluster.run(2)
    for app in OTHERS:
        client = RawClient(cluster, "a", app)
        for number in range(count // len(OTHERS)):
            client.send("verdict", order=f"a/{app}/{number}", peer="c", outcome="failed")
        client.answer_pings()


CROWDS = {
    "long orders": (_long_orders, 8),
    "finished orders": (_finished_orders, 30),
    "windows ahead": (_windows, 30),
    "open windows": (_open_windows, 20),
    "clients with books": (_clients_with_books, 30),
    "refusals": (_refusals, 60),
    "parked requests": (_parked_requests, 400),
}
"""Each has a usual size. Ten times that is still within the limits."""


def _fulfil(terms, **options):
    def request(cluster):
        assert run_to_end(cluster, answered(cluster, terms, **options)) == ["fulfilled"]

    return request


def _cancel(cluster):
    cluster.app("a").cancel(order := answered(cluster, key(10_000, 1000 * HOUR_S)))
    assert "cancelled" in run_to_end(cluster, order)[0]


def _reserve_and_cancel(cluster):
    desk = Desk(cluster)
    (window,) = desk.reserve(f"w{cluster.loop.now}", 10, 0, 600, 1200).windows
    assert desk.cancel(window.name)


def _come_and_go(cluster):
    client = cluster.app("a").second_client(lambda _: None)
    cluster.run(0.02)
    run_to_end(cluster, client.order("b", ONE_PAIR, is_made_up=True))
    client.kill()
    cluster.run(0.05)


REQUESTS = {
    "stored order": _fulfil(ONE_PAIR),
    "order on a ticket": _fulfil(ONE_PAIR, is_made_up=True),
    "measured order": _fulfil(key(4, 1000)),
    "standing quote": lambda cluster: quote(cluster, STANDING),
    "quote": lambda cluster: quote(cluster, ONE_PAIR),
    "refused order": lambda cluster: refusal(cluster, key(10**6, 1000)),
    "cancel": _cancel,
    "look-up": lambda cluster: cluster.app("a").ask(wire.LookUp, order="a/app/none"),
    "own orders": lambda cluster: cluster.app("a").ask(wire.GetOrders, peer="b"),
    "own windows": lambda cluster: cluster.app("a").ask(wire.GetWindows, peer="b"),
    "window": _reserve_and_cancel,
    "client": _come_and_go,
    "report": lambda cluster: cluster.inspect("a"),
    "idle second": lambda cluster: cluster.run(1),
}


def work_beside(crowd, times):
    """Bytecodes for each request: the least of three, as some meet the link's routine work."""
    fill, usual = CROWDS[crowd]
    links = [lasting(), *([link("a", "c")] if fill is _parked_requests else [])]
    cluster = started(*links, apps=["app", *OTHERS])
    fill(cluster, usual * times)
    cluster.run(1)
    return {
        name: min(cost_of(cluster, lambda do=request: do(cluster)).bytecodes for _ in range(3))
        for name, request in REQUESTS.items()
    }
