"""An export that cannot see what it replaces. It is a known issue."""

import shutil

from entlink.runtime.config.keyring import load_keyring
from tests.support.commands import command
from tests.support.open_bugs import fails_if
from tests.support.sites import B
from tests.takeover.test_revoked_tokens import come_back as come_back


@fails_if("is_copied", "only etcd or the target can tell the folder that it lacks later secrets")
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
