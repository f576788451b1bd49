"""The power goes after each step of each kind of order, and nobody is told two things of it."""

from functools import partial
from itertools import count

import pytest

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Timing
from entlink.link.ration import Ration
from entlink.model.orders import Terms
from tests.support.disks import states
from tests.support.tickets import PEER, PROMPT, with_a_book
from tests.support.virtual import key, recorded

KINDS = {
    "brief": key(12, 1000),
    "measured": key(200, 3000),
    "ticket": PROMPT,
    "own ID": PROMPT,
    "one by one": Terms("keep", 3, 0.8, 3000, hold_ms=1),
    "standing": Terms.standing(1, 0.8, 100, 2),
}
FATES = {  # of the holder and the receiver
    "both stay": ("stays", "stays"),
    "cursors": ("resumes", "resumes"),
    "repeat": ("repeats", "forgets"),
    "no receiver": ("stays", "is gone"),
    "no holder": ("is gone", "stays"),
}
SYNC_MS = 8


def after_step(kind, node, step):
    """A step ends when an application is told something, or a sync begins."""
    cluster = with_a_book(node, stores=1, retention_s=20, timing=Timing(lifelines=True))
    cluster.inject("disk_slow", "*", for_s=2, value=SYNC_MS)
    cluster.run(0.5)
    order = cluster.app(node).order(PEER[node], KINDS[kind], is_made_up=kind == "ticket")

    def progress():
        return len(cluster.history), [each.syncs for each in cluster.nodes.values()]

    def has_passed(last):
        return progress() != last

    for _ in range(step):
        if recorded(cluster, records.Outcome, PEER[node], order):
            assert order.outcome.fulfilled
            return None
        cluster.run_until(partial(has_passed, progress()), within_s=1)
    return cluster, order


def cut_power(cluster, order, node, fates):
    for end, fate in zip((node, PEER[node]), fates, strict=True):
        if fate != "stays":
            cluster.app(end).habits = Habits(resumes=fate == "resumes")
            cluster.inject("kill_app", f"{end}/app", for_s=1000 if fate == "is gone" else 0.1)
        cluster.inject("power_cut", end, for_s=0.1)
    cluster.inject("power_cut_station", "a:b", for_s=0.1)
    cluster.run(0.5)
    if fates[0] != "repeats":
        return None
    app = cluster.app(node)
    if states(cluster, order) == {"unknown"}:  # The repeat would make a new order.
        assert order.chance is None
    elif order.terms.is_resumable:  # This is what the library does when an ID is repeated.
        start = Cursor(order.name, order.peer, period=0 if order.terms.periods else None)
        app.nudge()
        return app.session.resume(start, app.now())
    elif "~" not in order.name:
        app.order(order.peer, order.terms, id=order.name.rpartition("/")[2])
    return None


def contradictions(cluster, order, heir):
    cluster.run(4)
    told = states(cluster, order)
    cluster.run(30)  # The nodes stop waiting for clients that are gone.
    told |= states(cluster, order)
    told |= {heir.outcome.state} if heir and heir.outcome else set()
    rows = [row for row in bill(cluster).orders if row.order == order.name and row.billed]
    told |= {row.outcome for row in rows}
    if {"fulfilled", "failed"} <= told or len(rows) > 1:
        yield f"it is {sorted(told)}, in {len(rows)} rows"
    # If no disk has a stored order's verdict, its pairs may rightly be in doubt.
    is_whole = "fulfilled" in (told if order.terms.mode == "measure" else {r.outcome for r in rows})
    voids, lost = (recorded(cluster, kind, order=order) for kind in (records.Void, records.Lost))
    if is_whole and voids and not lost:
        yield f"it is fulfilled, but {voids}"
    cluster.finish()
    yield from map(str, cluster.audit().violations)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("fates", FATES)
@pytest.mark.parametrize("kind", KINDS)
def test_what_a_client_was_told_outlives_a_power_cut(kind, fates, node):
    found = {}
    for step in count(1):
        if not (reached := after_step(kind, node, step)):
            break
        heir = cut_power(*reached, node, FATES[fates])
        if wrong := [*contradictions(*reached, heir)]:
            found[step] = wrong
    assert step > 6
    assert found == {}


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("fates", FATES)
@pytest.mark.parametrize("kind", [kind for kind in KINDS if kind != "standing"])
def test_it_does_so_too_while_steps_wait_to_share_a_sync(kind, fates, node, monkeypatch):
    monkeypatch.setattr(Ration, "sheds_load", True)
    test_what_a_client_was_told_outlives_a_power_cut(kind, fates, node)
