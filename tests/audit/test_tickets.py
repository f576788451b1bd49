"""The rules on tickets pass a true history of a double crash, and catch each forged one."""

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from tests.support.histories import NEXT_PREFIX, PREFIX, SENSING

USED, UNUSED = "a/x/c1~b~1.1", "a/x/c1~b~1.2"
CRASHES = {
    "none": [],
    "one": [("kill", "a", 2, 3)],
    "one and a lost disk": [("wipe", "a", 2, 3), ("power_cut", "b", 4, 5)],
    "both": [("kill", "a", 2, 3), ("kill", "b", 2, 3)],
    "both, with calm between": [("kill", "a", 2, 2.5), ("kill", "b", 5, 5.5)],
    "both, but later": [("kill", "a", 20, 21), ("kill", "b", 20, 21)],
    "one and a planned stop": [("kill", "a", 2, 3), ("kill", "b", 2, 3), ("planned", "b", 2, 3)],
    "an end and a stranger": [("kill", "a", 2, 3), ("kill", "c", 2, 3)],
}
DOUBLE = "both", "one and a lost disk"


def fulfil(run, crashes, at_s=1):
    name = run.sensing_order(at_s * SECOND)
    run.history[:] = [
        structs.replace(each, order=USED) if getattr(each, "order", "") == name else each
        for each in run.history
    ]
    for fault in CRASHES[crashes]:
        run.fault(*fault)


def look_up(run, name, at_s, state, reason=None, node="a"):
    at = round(at_s * SECOND)
    run.history.append(r.LookedUp(at + MS, node, "x", name, at, state, reason))


def lose_the_holder(run):
    run.history.append(r.Killed(2 * SECOND, "a", "x"))


def test_a_holder_that_returns_restores_its_order_and_clears_the_rest(run):
    fulfil(run, "both")
    look_up(run, UNUSED, 3.1, "unconfirmed", "in_doubt")
    look_up(run, USED, 3.1, "catching_up")
    look_up(run, UNUSED, 10, "unknown")
    look_up(run, USED, 10, "fulfilled", node="b")
    assert run.found() == set()


@pytest.mark.parametrize("crashes", CRASHES)
@pytest.mark.parametrize("name", [USED, UNUSED])
def test_only_a_double_crash_excuses_doubt_even_if_the_holder_is_lost(run, name, crashes):
    fulfil(run, crashes)
    lose_the_holder(run)
    look_up(run, name, 10, "unconfirmed", "in_doubt")
    assert run.found() == (set() if crashes in DOUBLE else {"needless_doubt"})


def test_a_double_crash_excuses_no_order_that_has_long_been_on_both_disks(run):
    fulfil(run, "both, but later")
    lose_the_holder(run)
    look_up(run, USED, 25, "unconfirmed", "in_doubt")
    assert run.found() == {"needless_doubt"}


@pytest.mark.parametrize("crashes", ["none", "both, but later"])
def test_nor_does_it_excuse_a_void_of_such_an_orders_pairs(run, crashes):
    fulfil(run, crashes)
    void(run, "a")
    assert "false_void" in run.found()


def test_a_double_crash_excuses_no_later_ticket(run):
    fulfil(run, "both", at_s=8)
    run.history.append(r.Killed(9 * SECOND, "a", "x"))
    look_up(run, USED, 15, "unconfirmed", "in_doubt")
    assert run.found() == {"needless_doubt"}


@pytest.mark.parametrize("name", [UNUSED, "a/x/c1~2"])
def test_an_unused_ticket_is_not_unconfirmed_without_a_reason_either(run, name):
    fulfil(run, "one")
    look_up(run, name, 3.1, "unconfirmed")
    assert run.found() == {"needless_doubt"}


@pytest.mark.parametrize(
    ("name", "state", "reason"),
    [
        (USED, "unknown", None),
        (USED, "running", None),
        (USED, "unconfirmed", "in_doubt"),
        (UNUSED, "unconfirmed", "in_doubt"),
    ],
)
def test_look_ups_say_what_the_holder_has_come_back_with(run, name, state, reason):
    fulfil(run, "both")
    look_up(run, name, 7, state, reason)
    assert "not_restored" in run.found()


def test_a_holder_that_stands_still_has_not_come_back(run):
    fulfil(run, "both")
    run.history.append(r.Frozen(2 * SECOND, "a", "x", 9 * SECOND))
    look_up(run, UNUSED, 10, "unconfirmed", "in_doubt")
    assert run.found() == set()


@pytest.mark.parametrize("state", ["running", "failed", "fulfilled"])
def test_an_unused_ticket_is_no_order(run, state):
    fulfil(run, "both")
    look_up(run, UNUSED, 4, state, "deadline" if state == "failed" else None)
    assert run.found() == {"unknown_order"}


def test_a_ticket_is_not_acknowledged_again(run):
    fulfil(run, "both")
    run.history.append(r.Acknowledged(4 * SECOND, "a", "x", USED, 0.99))
    assert run.found() == {"second_order"}


def test_a_ticket_gets_no_second_set(run):
    run.history.append(r.Submitted(SECOND, "a", "x", USED, "b", "x", SENSING))
    run.store(SECOND + 20 * MS, USED, 2)
    run.drop(r.Stored, "a")
    run.history.append(r.Acknowledged(SECOND + 90 * MS, "a", "x", USED, 0.99))
    run.store(SECOND + 100 * MS, USED, 2, NEXT_PREFIX)
    run.end(SECOND + 101 * MS, USED)
    assert "second_order" in run.found()


def notify(run, *names, at_s=4, node="b", app="x", span=(1, 256)):
    pairs = tuple(f"{PREFIX}{seq:012x}" for seq in span)
    notice = r.TicketsInDoubt(at_s * SECOND, node, app, "a", dict.fromkeys(names, pairs))
    run.history.append(notice)


def hand_over_at_one_end(run, node, crashes="both"):
    """The other application hears nothing of the order's pairs, and the order fails."""
    fulfil(run, crashes)
    run.drop(r.Stored, "b" if node == "a" else "a")
    for end in "ab":
        run.change(r.Outcome, end, state="failed", reason="deadline")


def void(run, node):
    pairs = (f"{PREFIX}{seq:012x}" for seq in (1, 2))
    run.history.append(r.Void(4 * SECOND, node, "x", USED, *pairs, True))


@pytest.mark.parametrize("crashes", CRASHES)
def test_only_a_double_crash_excuses_a_notice(run, crashes):
    fulfil(run, crashes)
    notify(run, USED, UNUSED, at_s=10)
    assert run.found() == (set() if crashes in DOUBLE else {"needless_doubt"})


@pytest.mark.parametrize("clients", [1, 2])
def test_a_client_shows_a_notice_once(run, clients):
    fulfil(run, "both")
    run.history += [r.Started(0, "b", "x")] * clients
    notify(run, UNUSED)
    notify(run, UNUSED, at_s=5)
    assert run.found() == ({"repeated_notice"} if clients == 1 else set())


@pytest.mark.parametrize(("name", "app"), [(USED, "y"), ("a/x/c1~c~1.2", "x"), ("a/x/7", "x")])
def test_a_notice_goes_only_to_its_books_receiver(run, name, app):
    fulfil(run, "both")
    notify(run, name, app=app)
    assert run.found() == {"wrong_application"}


@pytest.mark.parametrize(
    ("name", "span", "found"),
    [
        (USED, (1, 256), set()),
        (USED, (2, 256), {"unreported_pair"}),
        (UNUSED, (1, 256), {"unreported_pair"}),
    ],
)
def test_a_notice_reports_only_its_tickets_own_pairs(run, name, span, found):
    hand_over_at_one_end(run, "a")
    void(run, "a")
    notify(run, name, span=span)
    assert run.found() == found


def test_the_requester_hears_that_the_pairs_of_a_notice_are_void(run):
    hand_over_at_one_end(run, "a")
    notify(run, USED)
    assert run.found() == {"void_not_told"}


@pytest.mark.parametrize("is_notified", [False, True])
def test_a_notice_voids_the_pairs_that_only_the_receiver_has(run, is_notified):
    hand_over_at_one_end(run, "b")
    run.history.append(r.Lost(4 * SECOND, "a", "x", USED, PREFIX, [1, 2], bytes([1, 2]), True))
    if is_notified:
        notify(run, USED)
    assert run.found() == (set() if is_notified else {"void_not_told"})


@pytest.mark.parametrize("crashes", CRASHES)
@pytest.mark.parametrize("name", [USED, "a/x/c1~1"])
def test_only_a_ticket_loses_its_history_and_only_in_a_double_crash(run, name, crashes):
    terms = structs.replace(SENSING, deadline_ms=1000)
    run.history.append(r.Submitted(1990 * MS, "a", "x", name, "b", "x", terms))
    run.history.append(r.Acknowledged(1991 * MS, "a", "x", name, 0.99))
    run.history.append(r.Outcome(2900 * MS, "a", "x", name, "failed", "history_lost"))
    for fault in CRASHES[crashes]:
        run.fault(*fault)
    assert ("order_forgotten" not in run.found()) == (name == USED and crashes == "both")
