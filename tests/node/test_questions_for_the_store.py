"""A node passes on few of its applications' questions for the store, and shares those evenly."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from entlink.model.config import ApplicationConfig
from entlink.model.time import MS, SECOND
from entlink.node.api.past import MAX_ASKING, Past
from entlink.wire import client_messages as client
from entlink.wire import queries
from entlink.wire.recording import Reply

PAGE = msgpack.encode(queries.OrdersAnswer([], "0-0"))


def asking(apps, replies):
    """Returns a function by which an application asks. The stores answer at once."""

    def relay(body, then, now, turn):
        body = replies[turn % len(replies)]
        then(body and Reply(0, body), now)

    def ask(app, now):
        answers = []
        past.handle(SimpleNamespace(app=app, send=answers.append), request, now)
        (answer,) = answers
        return answer

    config = SimpleNamespace(name="a", applications=dict.fromkeys(apps, ApplicationConfig(())))
    past = Past(SimpleNamespace(ask=relay), SimpleNamespace(config=config))
    request = client.GetPastOrders(ref=1, now=0)
    return ask


@pytest.mark.parametrize("count", [1, 3, MAX_ASKING])
def test_floods_share_ten_pages_a_second(count):
    ask = asking(apps := [f"app{n}" for n in range(count)], [PAGE])
    asked = ((app, ask(app, now)) for now in range(0, 60 * SECOND, 10 * MS) for app in apps)
    pages = Counter(app for app, answer in asked if isinstance(answer, client.PastOrders))
    assert 500 < pages.total() <= 600 + 2 * count
    assert min(pages[app] for app in apps) > 0.8 * max(pages.values())


@pytest.mark.parametrize("first", [None, b"\xc1", msgpack.encode(queries.Failure("/secret/path"))])
def test_the_twin_answers_for_a_store_that_fails_and_no_failure_is_quoted(first):
    assert isinstance(asking("x", [first, PAGE])("x", 0), client.PastOrders)
    error = asking("x", [first])("x", 0)
    assert error.code == "no_store" and "secret" not in error.message
