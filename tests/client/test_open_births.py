"""A machine forgets the names of its earlier clients. It is a known issue."""

from random import Random

from entlink.system import births
from tests.support.open_bugs import fails_if


@fails_if("are_many", "the table of names has a fixed size")
def test_later_clients_leave_the_proof_of_an_earlier_ones_death(monkeypatch, tmp_path, are_many):
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    rng = Random(1)
    names = [rng.randbytes(births.NAME_BYTES) for _ in range(33_000 if are_many else 300)]
    for name in names:
        births.note(name)
    assert all(births.is_noted(name, tmp_path.stat().st_uid) for name in names[:200])
