"""A clone of a running machine that keeps its names looks like one whose holder has crashed."""

import pytest

from entlink.system import births, lifeline


@pytest.mark.parametrize("keeps_its_names", [False, True])
def test_a_holders_end_on_a_clone_is_no_proof_of_its_death(monkeypatch, tmp_path, keeps_its_names):
    texts = {"machine-id": "1", "boot_id": "one boot"}
    monkeypatch.setattr(lifeline.Path, "read_text", lambda path: texts[path.name])
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    if keeps_its_names:
        monkeypatch.setenv(lifeline.MAY_BE_CLONED, "1")
    holder = lifeline.Lifeline()
    assert lifeline.is_alive(holder.text) is True
    texts["machine-id"] = "1" if keeps_its_names else "2"
    holder.cut()  # only on the clone
    assert lifeline.is_alive(holder.text) is None
