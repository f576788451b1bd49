"""A first folder from a backup claims no revocation or rotation that it has not made."""

import shutil

import pytest

from entlink.cli import revocation
from entlink.runtime.config import rotation
from entlink.runtime.config.hosts_keys import read_keys
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.network_file import load_network
from tests.support.cluster import eventually
from tests.support.commands import command
from tests.support.sites import B
from tests.takeover.test_revoked_tokens import come_back as come_back
from tests.takeover.test_revoked_tokens import credential_of, is_denied


@pytest.mark.parametrize("action", ["remove", "renew"])
def test_a_token_that_the_folder_does_not_know_is_revoked(
    site, come_back, monkeypatch, capsys, action
):
    assert command(site.first, "app", "renew", "alice", "b") == 0
    site.export(*site.running)
    renewed = credential_of(site)
    eventually(lambda: not is_denied(renewed))
    site.etcd.kill()
    come_back()
    monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", 3.0)  # The standby cannot confirm it.
    standby = load_network(site.first).nodes["b"].standby

    def is_revoked():
        said = site.said(capsys, "app", action, "alice", "b", status=2)
        assert standby in said.partition("may still work")[2]
        return is_denied(renewed)

    eventually(is_revoked)


def test_an_export_without_etcd_keeps_the_hosts_later_secrets(site, come_back, capsys):
    for phase in rotation.Phase:
        rotation.rotate(site.first, phase)
        site.export(*site.running)
    host = site.layout(B)
    current = load_keyring(host, "b"), read_keys(host)
    site.etcd.kill()
    come_back()
    assert "has later secrets of" in site.said(capsys, "export", B, host.directory, status=2)
    assert (load_keyring(host, "b"), read_keys(host)) == current


def test_a_rotation_that_has_ended_since_the_backup_is_not_repeated(site):
    first = site.first
    rotation.rotate(first, rotation.Phase.PREPARE)
    backup = shutil.copy(first.rotation_file, first.directory.with_name("rotation"))
    for phase in rotation.Phase:
        rotation.rotate(first, phase)
    leaked, key = credential_of(site), read_keys(first)[0]
    shutil.copy(backup, first.rotation_file)  # All else has been copied back from the hosts.
    with pytest.raises(rotation.NoRotation):
        rotation.rotate(first, rotation.Phase.SWITCH)
    for phase in rotation.Phase:
        rotation.rotate(first, phase)
    assert credential_of(site).token != leaked.token and read_keys(first)[0] != key


@pytest.mark.parametrize("is_copied", [False, True])
def test_an_export_from_a_backup_replaces_no_later_secrets(site, come_back, tmp_path, is_copied):
    assert command(site.first, "app", "renew", "alice", "b") == 0
    site.export(B)
    current = load_keyring(host := site.layout(B), "b").token_digests
    site.etcd.kill()
    come_back()
    target = tmp_path / "out" if is_copied else host.directory
    if command(site.first, "export", B, target) == 0 and is_copied:
        shutil.copytree(target, host.directory, dirs_exist_ok=True)
    assert load_keyring(host, "b").token_digests == current


def test_etcd_vouches_for_a_copy_that_lacks_nothing(site, come_back, tmp_path):
    come_back()
    assert command(site.first, "export", B, tmp_path / "out") == 0
    site.etcd.kill()
    assert command(site.first, "export", B, tmp_path / "again") == 0
