"""The draw of windows passes, and it or the audit finds each defect that is planted here."""

import pytest

from entlink.lab.audit.report import Kind
from entlink.lab.virtual.search.sweep import sweep
from entlink.link.lead import windows as lead_windows
from entlink.link.lead.windows import LeadWindows
from entlink.model.orders import Quote, Reason
from entlink.model.refusals import over_limit
from entlink.node.service.windows import WindowService
from entlink.policy.admission import Admission
from entlink.policy.calendar import Calendar
from entlink.policy.meters import Meter, Meters
from entlink.policy.shares import Shares
from tests.support.virtual import ONE_PAIR, SENSING, key
from tests.support.windows import HOUR_S, Desk, network, poisson
from tests.virtual.test_limits import limit
from tests.virtual.test_window_service import beside_a_week_of_keys, play

SEEDS = 24


@pytest.mark.parametrize("split", [False, True])
def test_no_seed_breaks_a_promise(split):
    results = list(sweep(range(SEEDS), 1, "windows", split))
    assert [result for result in results if result.failures] == []
    for kind in "reserve reserved", "look_up reserved", "cancel ended cancelled":
        assert sum(result.tally.get(f"windows: {kind}", 0) for result in results) >= SEEDS


@pytest.mark.parametrize(
    ("owner", "name", "defect", "kind"),
    [
        (WindowService, "_on_known", lambda *_: None, "window_lost"),
        (WindowService, "recall", lambda *_: None, "window_lost"),
        (WindowService, "_finish", lambda *_: None, "window_revived"),
        (Calendar, "judge_window", lambda *_: (None, None), "overbooked"),
    ],
)
def test_the_search_finds(monkeypatch, owner, name, defect, kind):
    monkeypatch.setattr(owner, name, defect)
    assert any(f.kind == kind for each in sweep(range(99), 1, "windows") for f in each.failures)


def kinds(cluster):
    cluster.finish()
    return {violation.kind for violation in cluster.audit().violations}


def test_the_audit_finds_a_window_that_others_orders_ignore(monkeypatch):
    monkeypatch.setattr(Calendar, "spared", lambda *_: 0.0)
    monkeypatch.setattr(Calendar, "fit", lambda *_: None)
    monkeypatch.setattr(Shares, "pay", lambda *_: None)  # The keys would hold the rivals back.
    cluster = beside_a_week_of_keys()
    play(cluster, "reckless sets", 25, apart_s=0.2)
    assert Kind.WINDOW_DENIED in kinds(cluster)


def test_the_audit_finds_a_window_that_is_open_at_the_wrong_time(monkeypatch):
    monkeypatch.setattr(LeadWindows, "use", lambda *_: None)
    cluster = network()
    Desk(cluster).reserve(from_s=HOUR_S, until_s=2 * HOUR_S)
    cluster.app("a").order("b", SENSING, window="w")
    cluster.run(1)
    assert kinds(cluster) == {Kind.OUTSIDE_WINDOW}


@pytest.mark.parametrize("is_enforced", [True, False])
@pytest.mark.parametrize("terms", [SENSING, key(1000, 20_000), key(10, 40_000)])
def test_the_audit_finds_a_limit_that_is_not_enforced(monkeypatch, terms, is_enforced):
    if not is_enforced:
        monkeypatch.setattr(Calendar, "beyond_limits", lambda *_: None)
        monkeypatch.setattr(Meters, "refusal", lambda *_: None)
    cluster = network()
    limit(cluster, "b", max_share=0.1, max_duration_ms=30_000)
    cluster.run(1.1)
    poisson(cluster, "b", "app", terms, 8, 3)
    cluster.run(4)
    assert kinds(cluster) == (set() if is_enforced else {Kind.OVER_LIMIT})


@pytest.mark.parametrize(
    ("app", "limits", "refusal"),
    [
        ("key", {"max_share": 0.1}, over_limit("max_share")),
        ("app", {"max_share": 0.1}, over_limit("max_share")),
        ("key", {"max_duration_ms": 100}, over_limit("max_duration")),
        ("app", {"max_duration_ms": 30_000}, over_limit("max_duration")),
        ("app", {"max_duration_ms": 30_000}, over_limit("max_share")),
        ("app", {}, Quote(0.0, Reason.WINDOW_CLOSED)),
    ],
)
def test_the_audit_finds_refusals_for_a_limit_or_window_that_does_not_apply(
    monkeypatch, app, limits, refusal
):
    cluster = network()
    limit(cluster, "b", **limits)
    cluster.run(1.1)
    monkeypatch.setattr(Admission, "admit", lambda *_: refusal)
    poisson(cluster, "b", app, ONE_PAIR, 2, 10, apart_s=0.2)
    cluster.run(11)
    assert kinds(cluster) == {Kind.SHARE_DENIED}


@pytest.mark.parametrize("is_repaid", [True, False])
def test_the_audit_finds_a_debt_that_is_never_repaid(monkeypatch, is_repaid):
    if not is_repaid:
        monkeypatch.setattr(Meter, "advance", lambda *_: None)
    cluster = network()
    limit(cluster, "b", max_share=0.1)
    cluster.run(1.1)
    flood = poisson(cluster, "b", "app", SENSING, 10, 2)
    cluster.run(2)
    poisson(cluster, "b", "app", ONE_PAIR, 2, 20, apart_s=0.2)
    cluster.run(21)
    assert any(order.declined and order.declined.limit == "max_share" for order in flood)
    assert kinds(cluster) == (set() if is_repaid else {Kind.SHARE_DENIED})


@pytest.mark.parametrize(
    ("owner", "name", "defect", "from_s"),
    [
        (lead_windows, "_patience_ns", lambda *_: 0, 0),
        (LeadWindows, "_begun_by", lambda self, _: [*self._end.book.windows.values()], HOUR_S),
    ],
    ids=["too soon", "before it opens"],
)
def test_the_audit_finds_a_window_that_a_dim_spell_ends(monkeypatch, owner, name, defect, from_s):
    monkeypatch.setattr(owner, name, defect)
    desk = Desk(cluster := network())
    (window,) = desk.reserve(from_s=from_s, until_s=from_s + (100 if from_s else HOUR_S)).windows
    cluster.inject("dim", "a:b", for_s=20, value=0.1)
    cluster.run(25)
    assert desk.look_up(window.name)[0].ended
    assert kinds(cluster) == {Kind.WINDOW_LOST}
