"""A clone of a running machine can take a living holder for dead. It is a known issue."""

from entlink.system import births, lifeline
from tests.support.open_bugs import fails_if


@fails_if("keeps_its_names", "nothing tells such a clone from the original")
def test_a_holders_end_on_a_clone_is_no_proof_of_its_death(monkeypatch, tmp_path, keeps_its_names):
    texts = {"machine-id": "1", "boot_id": "one boot"}
    monkeypatch.setattr(lifeline.Path, "read_text", lambda path: texts[path.name])
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    holder = lifeline.Lifeline()
    texts["machine-id"] = "1" if keeps_its_names else "2"
    holder.cut()  # only on the clone
    assert lifeline.is_alive(holder.text) is None
