"""Where an operator's limit gives an application too much or too little. Each is a known issue."""

from entlink.model.orders import Terms
from tests.support.answers import answered, ending, lasting, refusal, started
from tests.support.open_bugs import fails_if
from tests.support.virtual import key
from tests.support.windows import Desk
from tests.virtual.test_limits import limit

RATE = 200


@fails_if("are_short", "a window's meter goes with the window")
def test_windows_give_no_more_than_the_limit(are_short):
    cluster, pairs, number = started(), 0, 0
    limit(cluster, "a", max_share=0.1)
    desk = Desk(cluster)
    while cluster.now_s < 25:
        name, until_s = f"w{number * are_short}", cluster.now_s + 5 if are_short else 60
        desk.reserve(name, 19.9, 2, cluster.now_s * are_short, until_s)
        pairs += 90 * (ending(cluster, key(90, 4900), window=name) == "fulfilled")
        if are_short:
            desk.cancel(f"a/app/{name}")
        cluster.run(0.05)
        number += 1
    assert 0.05 < pairs / RATE / 25 < 0.25


@fails_if("is_in_a_window", "a window is charged only for making the pairs")
def test_brief_holds_get_no_more_than_the_limit(is_in_a_window):
    cluster, held_s = started(lasting(5e-3)), 0
    limit(cluster, "a", max_share=0.1)
    if is_in_a_window:
        assert Desk(cluster).reserve(pairs_per_s=999, qubits=2).windows
    terms = Terms("keep", 16, 0.8, 1000, True, 60)
    while cluster.now_s < 16:
        held_s += 0.06 * 16 * (ending(cluster, terms, window="w" * is_in_a_window) == "fulfilled")
        cluster.run(0.06)
    assert 0.02 < held_s / 20 / 15 < 0.25


@fails_if("restarts", "the meters are only in the lead's memory, for one epoch")
def test_a_limits_debt_outlives_a_restart(restarts):
    cluster = started()
    limit(cluster, "a", max_share=0.01)
    assert ending(cluster, key(400, 4500)) == "fulfilled"
    if restarts:
        cluster.inject("restart", "b", for_s=0.1)
    cluster.run(2)
    assert getattr(refusal(cluster, key(400, 4500)), "limit", None) == "max_share"


@fails_if("had_another", "any limit charges the meter, and only a limit on the share drains it")
def test_a_new_limit_charges_nothing_for_earlier_use(had_another):
    cluster = started()
    unlimited = cluster.nodes["a"].config
    limit(cluster, "a", max_share=0.5)
    ending(cluster, key(1, 1000))
    cluster.nodes["a"].reload(unlimited)
    if had_another:
        limit(cluster, "a", max_duration_ms=43_200_000)
    for _ in range(30):
        ending(cluster, key(100, 3000))
    limit(cluster, "a", max_share=0.05)
    cluster.run(3)
    assert refusal(cluster, key(2, 3000)) is None


@fails_if("is_turned_away", "nothing refunds an order that the receiver's node declines")
def test_a_limit_charges_nothing_for_a_refused_order(is_turned_away):
    cluster = started()
    limit(cluster, "a", max_share=0.05)
    cluster.run(4)
    if is_turned_away:
        answered(cluster, key(300, 5000), receiver="key")
    cluster.run(1)
    assert refusal(cluster, key(300, 5000)) is None


@fails_if("restarts", "a restored order has no limits")
def test_an_order_that_catches_up_books_no_more_than_its_limit(restarts):
    cluster = started()
    limit(cluster, "a", max_share=0.25)
    assert refusal(cluster, key(4000, 100_000)) is None
    cluster.run(0.5)
    cluster.inject(*(("kill", "b") if restarts else ("dark", "a:b")), for_s=60)
    cluster.run(63)
    assert refusal(cluster, key(1600, 20_000), "key") is None
