import logging
from collections import Counter

from entlink.lab.audit import records
from entlink.lab.virtual.rehearsal import rehearse


def test_the_rehearsal_runs_each_path_often_enough_and_logs_nothing(caplog):
    caplog.set_level("DEBUG")
    kinds = Counter(map(type, rehearse().history))
    assert min(kinds[kind] for kind in (records.Stored, records.Measured, records.Refused)) >= 10
    assert not caplog.records and logging.getLogger().isEnabledFor(logging.INFO)
