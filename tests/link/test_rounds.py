"""`End.changed` gives each change a round of its own, and never starts one inside another."""

from entlink.lab.virtual.search.sweep import run_seed
from entlink.link.end import End
from entlink.node.link import ServedLink


def test_a_change_during_a_round_waits_for_its_own(monkeypatch):
    report, changed = ServedLink.report, End.changed
    reporting, owed, put_off = [], set(), []

    def watched_report(link, order, now):
        assert link.end not in reporting
        reporting.append(link.end)
        owed.discard(order)
        try:
            report(link, order, now)
        finally:
            reporting.pop()

    def watched_changed(end, order, now):
        if end in reporting:
            owed.add(order)
            put_off.append(order)
        changed(end, order, now)

    monkeypatch.setattr(ServedLink, "report", watched_report)
    monkeypatch.setattr(End, "changed", watched_changed)
    for seed in range(12):
        assert run_seed(seed, "closing").failures == []
    assert put_off and not owed
