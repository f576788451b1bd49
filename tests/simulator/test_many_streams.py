"""A table's rows cost little until they get pairs."""

from entlink.hardware.device import Stream, Streams
from entlink.model.physics import Basis
from entlink.simulator import werner
from entlink.simulator.measuring import Measuring


def test_a_new_table_works_out_no_statistics(monkeypatch):
    worked_out = []
    monkeypatch.setattr(werner, "agreement", lambda *case: worked_out.append(case) or 0.5)
    rows = tuple(Stream(number, 0, 0, 0, 1.0) for number in range(300))
    table = Streams(rows, [(Basis(1, number / 300),) for number in range(300)])
    Measuring(lambda _: 0.97, seed=1).follow(table, table, 0)
    assert not worked_out
