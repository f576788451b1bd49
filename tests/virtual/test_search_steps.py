"""The draws of histories, absences and planned work pass, and find each bug that is put back."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.search.sweep import case_of, sweep
from entlink.lab.virtual.search.trial import run_case
from entlink.link import drain, old_disks, third_copy
from entlink.link.history import catch_up
from entlink.link.history.replica import Replica
from entlink.link.lead import lead
from entlink.model.time import NEVER
from entlink.node.service import statements
from entlink.node.service.last_words import OwedReports
from entlink.station.station import Station

SEEDS = 40


def kinds_found(draw, seeds=SEEDS):
    return (f.kind for result in sweep(range(seeds), 1, draw) for f in result.failures)


@pytest.mark.parametrize(
    "draw", ["absences", "histories", "returns", "revivals", "rounds", "upkeep"]
)
def test_no_seed_breaks_a_promise(draw):
    assert [result for result in sweep(range(SEEDS), 1, draw) if result.failures] == []


def test_usage_has_an_order_that_the_peer_has_archived_and_opened_again():
    results = sweep([176, 282, 334, 513, 567, 578], 1, "histories")
    assert [result for result in results if result.failures] == []


def test_both_ends_agree_on_a_reopened_order_that_only_a_returning_disk_has():
    case = case_of(95045159, "turmoil", split=True)
    for life in case.seed, 36, 42, 57, 66:
        assert run_case(replace(case, seed=life)).failures == []


def test_it_finds_a_returning_disk_that_keeps_its_archive_to_itself(monkeypatch):
    monkeypatch.setattr(catch_up, "_may_have_filed_more", catch_up._may_have_more)
    assert "archives_differ" in kinds_found("returns", 400)


def test_it_finds_a_guessed_timetable_that_fails_a_fulfilled_order(monkeypatch):
    monkeypatch.setattr(third_copy, "_news", lambda *_: None)  # as if the store were down

    def trust_the_guess(order, now):
        sure = SimpleNamespace(record=order.record, expires=order.expires, uncertainty_ns=0)
        return has_periods_left(sure, now)

    has_periods_left = old_disks.has_periods_left
    monkeypatch.setattr(old_disks, "has_periods_left", trust_the_guess)
    assert "contradiction" in kinds_found("revivals", 200)


def test_it_finds_a_receiver_that_never_hears_of_an_offer_that_it_missed(monkeypatch):
    monkeypatch.setattr(OwedReports, "_offer", lambda *_: 0)
    assert "unreported_pair" in kinds_found("absences")


def test_it_finds_a_lone_end_that_acknowledges_what_only_its_disk_has(monkeypatch):
    def go_alone_and_presume(replica):
        go_alone(replica)
        replica.paired_stamp = NEVER

    go_alone = Replica.go_alone
    monkeypatch.setattr(Replica, "go_alone", go_alone_and_presume)
    assert "order_forgotten" in kinds_found("absences", 200)


def test_it_finds_an_unanswered_order_that_is_billed_as_failed(monkeypatch):
    verdict = statements.verdict
    monkeypatch.setattr(
        statements, "verdict", lambda *said: replace(verdict(*said), may_be_refused=False)
    )
    assert "wrong_usage" in kinds_found("mixed", 300)


def test_it_finds_a_recalibration_that_forgets_the_stations_counts(monkeypatch):
    monkeypatch.setattr(Station, "inherit", lambda *_: None)
    assert "measured_order_stopped" in kinds_found("upkeep")


@pytest.mark.parametrize("module", [lead, drain], ids=["holds it back", "does not wait"])
def test_it_finds_a_drain_that_fails_a_short_measured_order(monkeypatch, module):
    monkeypatch.setattr(module, "waits_in_drain", lambda terms: terms.is_resumable)
    assert "measured_order_stopped" in kinds_found("upkeep")


def test_it_finds_a_drain_that_outlasts_its_links_removal(monkeypatch):
    monkeypatch.setattr(drain.LinkDrain, "follow_removals", lambda *_, **__: None)
    assert "slow_recovery" in kinds_found("upkeep")
