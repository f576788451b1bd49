"""The first boot of a copied disk looks like a reboot, so a reboot proves no client dead."""

import pytest

from entlink.system import births, lifeline


@pytest.mark.parametrize("keeps_its_names", [False, True])
def test_a_copy_of_a_running_machines_disk_proves_no_client_dead(
    monkeypatch, tmp_path, keeps_its_names
):
    texts = {"machine-id": "1", "boot_id": "one boot"}
    monkeypatch.setattr(lifeline.Path, "read_text", lambda path: texts[path.name])
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    (holder := lifeline.Lifeline()).cut()  # The copy has the holder's files, but not its socket.
    assert lifeline.is_alive(holder.text) is False
    texts |= {"machine-id": "1" if keeps_its_names else "2", "boot_id": "another"}
    assert lifeline.is_alive(holder.text) is None
