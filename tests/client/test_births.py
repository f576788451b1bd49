"""A machine remembers the names of its earlier clients."""

from random import Random

from entlink.system import births


def test_later_clients_leave_the_proof_of_an_earlier_ones_death(monkeypatch, tmp_path):
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    rng = Random(1)
    names = [rng.randbytes(births.NAME_BYTES) for _ in range(200_000)]
    for name in names:
        births.note(name)
    assert all(births.is_noted(name, tmp_path.stat().st_uid) for name in names[:200])


def test_a_name_that_the_last_release_has_noted_is_found(monkeypatch, tmp_path):
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    name, user = bytes.fromhex("0000000100000002"), tmp_path.stat().st_uid
    (tmp_path / f"entlink-clients-{user}").write_bytes(bytes(8) + name + name)
    assert births.is_noted(name, user) and not births.is_noted(bytes(range(8)), user)
