"""All hosts switch together to the release that is installed on them."""

import os
import subprocess
import sys
from contextlib import ExitStack

from tests.support.commands import await_link
from tests.support.sites import SPARE, A, B, C
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, key_order

HOSTS = A, B, C, SPARE


def install(folder, release):
    """A process with the folder on its path takes this for entlink's release."""
    (info := folder / f"entlink-{release}.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: entlink\nVersion: {release}\n")


def test_hosts_switch_only_once_all_have_the_same_release(make_site, tmp_path, capsys, monkeypatch):
    site = make_site(KEY_CHAIN)
    site.kill(*HOSTS)
    with ExitStack() as stack:
        ups = []
        for host in HOSTS:
            command = sys.executable, "-m", "entlink", "up", "--host", host, "-d", tmp_path / host
            env = os.environ | {"PYTHONPATH": str(tmp_path / "packages" / host)}
            ups.append(subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True))
            stack.enter_context(ups[-1])
            stack.callback(ups[-1].terminate)
        assert all(any("Ready" in line for line in up.stdout) for up in ups)

        with key_order(site.first, KEY_PAIRS, restarts=True) as key:
            key.await_progress()
            for host in HOSTS[1:]:
                install(tmp_path / "packages" / host, "99.0")
            assert f"{B} has 99.0 installed" in site.said(capsys, "upgrade", status=2)
            install(tmp_path / "packages" / A, "99.0")
            monkeypatch.setattr("entlink.cli.upgrade._STARTING_S", 3600)
            assert "All have restarted" in site.said(capsys, "upgrade", status=0)
            assert '"is_upgrading":true' in site.said(capsys, "status", "--json", status=0)
        await_link(site.first, "b", "c")
        assert {report.release for report in site.board.notices().reports.values()} == {"99.0"}
        assert site.latest.incarnations == {} and [up.poll() for up in ups] == [None] * 4
