"""A revocation that claims more than it has done. It is a known issue."""

import shutil

from entlink.cli import revocation
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import command
from tests.support.open_bugs import fails_if
from tests.takeover.test_revoked_tokens import credential_of, is_denied


@fails_if("is_restored", "only etcd can tell the folder that it lacks a later token")
def test_a_token_is_dead_if_the_command_says_so(site, monkeypatch, capsys, is_restored):
    monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", PATIENCE_S)
    folder = site.first.directory
    backup = shutil.copytree(folder, folder.with_name("backup"))
    assert command(site.first, "app", "renew", "alice", "b") == 0
    site.export(*site.running)
    renewed = credential_of(site)
    eventually(lambda: not is_denied(renewed))
    site.etcd.kill()
    if is_restored:
        shutil.rmtree(folder)
        backup.rename(folder)
    said = site.said(capsys, "app", "remove", "alice", "b", status=2)
    assert "may still work" in said or is_denied(renewed), said
