"""Break standing orders on purpose, and see the audit catch it. Intact, it must be silent."""

import pytest
from msgspec import structs

from entlink.client import events
from entlink.client.standing import StandingOrder
from entlink.lab.audit.report import Kind
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.link.third_copy import ThirdCopy
from entlink.model.orders import Terms
from entlink.model.time import NEVER
from entlink.policy import schedule, standing_admission
from entlink.policy import standing as standing_policy
from entlink.policy.admission import Admission
from entlink.policy.calendar import Calendar
from entlink.wire import client_messages as wire
from tests.support.defects import tamper, withhold, wrap
from tests.support.virtual import SENSING, key, link

# What happens to the cluster


def standing(cluster):
    order = cluster.app("a").order("b", Terms.standing(4, 0.9, 100, 100))
    cluster.run_until(lambda: order.is_over)


def standing_through_a_restart(cluster, **more):
    order = cluster.app("a").order("b", Terms.standing(4, 0.9, 100, 100, **more))
    cluster.run(2)
    cluster.inject("kill", "a", for_s=1)
    cluster.run_until(lambda: order.is_over)


def standing_through_two_restarts(cluster):
    """It may wait for the record store, but only for a tenth of its time."""
    order = cluster.app("a").order("b", Terms.standing(4, 0.9, 100, 100))
    cluster.run(2)
    for node in "ab":
        cluster.inject("kill", node, for_s=1)
    cluster.run_until(lambda: order.is_over)


def standing_after_its_receivers_restart(cluster):
    cluster.inject("kill_app", "b", for_s=0.001)
    cluster.run(0.09)
    standing_through_a_restart(cluster)


def standing_with_some_overstays(cluster):
    cluster.app("a").habits = Habits(hoard=0.3)
    standing_through_a_restart(cluster, use_within_ms=10)


def standing_beside_a_flood(cluster):
    cluster.app("a").order("b", Terms.standing(4, 0.9, 100, 100))
    for _ in range(100):
        cluster.app("b").order("a", structs.replace(SENSING, deadline_ms=1000))
        cluster.run(0.04)


def standing_beside_a_newcomer(cluster):
    """The standing order asks for the whole link."""
    cluster.app("a").order("b", Terms.standing(8, 0.9, 40, 1500, confidence=0.1))
    for _ in range(12):
        cluster.app("b").order("a", key(60, 4000))
        cluster.run(4.5)


# The defects


def misnumber_a_period(patch):
    def next_one(pairs):
        return structs.replace(pairs, period=pairs.period + 1, left_ms=pairs.left_ms + 100)

    tamper(patch, wire.StoredPairs, next_one, nodes="b")


def hide_missed_periods(patch):
    withhold(patch, lambda event: isinstance(event, events.PeriodsMissed))


def never_time_periods(patch):
    patch.setattr(StandingOrder, "_time", lambda *_: None)


def forget_a_booking_in_a_restart(patch):
    def grant(original, policy, job, now):
        return original(policy, job, now) if job in policy.standing.bookings else (0, None)

    patch.setattr(Admission, "restore", lambda *_: None)
    wrap(patch, Admission, "grant", grant)


def serve_turns_last(patch):
    wrap(patch, standing_policy, "Slot", lambda slot, _, *rest, **more: slot(NEVER, *rest, **more))


def book_the_reserve(patch):
    patch.setattr(standing_admission, "beyond_the_hardware", lambda *_: None)
    patch.setattr(Calendar, "has_time", lambda *_, **__: True)
    for module in (schedule, standing_admission):
        patch.setattr(module, "most_for", lambda terms, room: 1.0)


def play(run):
    cluster = Cluster([link(success_prob=1e-4)], seed=1)
    run(cluster)
    cluster.finish()
    return cluster.audit()


@pytest.mark.parametrize(
    ("defect", "run", "kind"),
    [
        (misnumber_a_period, standing, Kind.WRONG_PERIOD),
        (hide_missed_periods, standing_through_a_restart, Kind.PERIOD_OUT_OF_ORDER),
        (never_time_periods, standing_through_a_restart, Kind.UNREPORTED_PERIOD),
        (forget_a_booking_in_a_restart, standing_through_a_restart, Kind.SHARE_OVERSTATED),
        (forget_a_booking_in_a_restart, standing_through_two_restarts, Kind.SHARE_OVERSTATED),
        (forget_a_booking_in_a_restart, standing_with_some_overstays, Kind.SHARE_OVERSTATED),
        (
            forget_a_booking_in_a_restart,
            standing_after_its_receivers_restart,
            Kind.SHARE_OVERSTATED,
        ),
        (serve_turns_last, standing_beside_a_flood, Kind.SHARE_OVERSTATED),
        (book_the_reserve, standing_beside_a_newcomer, Kind.SHARE_DENIED),
    ],
    ids=lambda value: getattr(value, "__name__", None),
)
def test_the_audit_catches(defect, run, kind, monkeypatch):
    intact = play(run)
    assert (intact.violations, intact.unverified) == ([], {})
    defect(monkeypatch)
    assert kind in {violation.kind for violation in play(run).violations}


@pytest.mark.parametrize("waits_on", [False, True])
def test_the_wait_for_the_stores_is_excused_only_until_they_answer(waits_on, monkeypatch):
    if waits_on:
        monkeypatch.setattr(ThirdCopy, "_awaits_witness", True)
    cluster = Cluster([link(success_prob=1e-4)], seed=1, stores=1)
    order = cluster.app("a").order("b", Terms.standing(4, 0.9, 100, 600))
    cluster.run(2)
    for node in "ab":
        cluster.inject("kill", node, for_s=1)
    cluster.run_until(lambda: order.is_over, within_s=100)
    cluster.finish()
    kinds = {violation.kind for violation in cluster.audit().violations}
    assert kinds == ({Kind.SHARE_OVERSTATED} if waits_on else set())
