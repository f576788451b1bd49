"""The network file's versions go through etcd, which may be down or restored."""

import json
import shutil
import subprocess
import sys

import pytest

from entlink import Client, EntlinkError
from entlink.cli import main
from entlink.runtime.config.board import Board
from entlink.runtime.config.certificates import self_signed
from entlink.runtime.config.etcd import Etcd, Put
from entlink.runtime.config.keyring import load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError, NotReady
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B, C, start_etcd

HEADER = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"


def links_file(folder, *links):
    rows = "".join(f"{a},{b},20,20,2,100000,0.001,0.98,5000\n" for a, b in links)
    (path := folder / "links.csv").write_text(HEADER + rows)
    return str(path)


def is_admitted(credential):
    try:
        with Client(credential):
            return True
    except EntlinkError:
        return False


def test_a_new_number_of_workers_has_reached_the_host_before_a_restart_can_follow(site, capsys):
    assert "4 of 4 hosts have version" in site.said(capsys, "workers", 2, "b", status=0)
    assert load_network(site.layout(B)).nodes["b"].processes == 2


def test_an_edit_by_hand_is_carried_over_a_take_over(site, capsys):
    draft = json.loads(site.first.network_file.read_text())
    site.lose(B)
    site.said(capsys, "status")
    draft["nodes"]["b"]["applications"]["alice"]["weight"] = 3
    site.first.network_file.write_text(json.dumps(draft))
    said = site.said(capsys, "reload", status=0)
    assert "3 of 4 hosts have version" in said and "secrets" not in said
    node = load_network(site.layout(A)).nodes["b"]
    assert (node.host, node.applications["alice"].weight) == (SPARE, 3)


def test_the_processors_still_reload_once_they_have_another_standby(site, capsys):
    site.said(capsys, "takeover", "setup", "--standby", "", status=0)
    assert command(site.layout(site.latest.processors["processor.0"].host), "reload") == 0


def test_a_host_without_a_new_secret_serves_on_and_is_named(make_site, capsys, tmp_path):
    site = make_site(standbys=1)  # With two, every host would need a secret.
    said = site.said(capsys, "link", "add", links_file(tmp_path, "ac"), status=0)
    assert f"export to them: {A}, {C}, {SPARE}." in said
    assert site.said(capsys, "status").count("needs new secrets") == 3
    site.running[A].restart("a")
    await_link(site.first, "a", "b")
    site.export(A, C, SPARE)
    await_link(site.first, "a", "c")
    eventually(lambda: "needs new secrets" not in site.said(capsys, "status"))


def test_a_removed_link_is_settled_before_any_export(site, capsys):
    with (
        Client(site.first.credential("a", "alice"), timeout_s=PATIENCE_S) as alice,
        Client(site.first.credential("b", "bob"), timeout_s=PATIENCE_S) as bob,
    ):
        bob.accept("*/alice")
        order = alice.create_measure("b", "bob", pairs=10**6, min_fidelity=0.9, deadline_ms=1e7)
        assert "export" not in site.said(capsys, "link", "remove", "a:b", status=0)
        list(order)
        assert order.outcome().reason == "no_such_link"
    site.export(A)
    (at_a,), (at_b,) = (
        node_config(site.latest, node, load_keyring(site.layout(host), node)).removed_links
        for node, host in (("a", A), ("b", B))
    )
    assert at_a.peer_secrets == at_b.peer_secrets != ()


def test_a_standby_takes_over_with_rotated_secrets(site, capsys):
    for phase in ("prepare", "switch", "retire"):
        assert "export to them" in site.said(capsys, "rotate", phase, status=0)
        site.export(A, B, C, SPARE)
        eventually(lambda: "needs new secrets" not in site.said(capsys, "status"))
    await_link(site.first, "a", "b")
    site.lose(B)
    await_link(site.first, "a", "b")


def test_a_revoked_token_does_not_come_back_with_its_name(site, tmp_path):
    revoked = shutil.copy(site.first.credential("a", "alice"), tmp_path)
    assert command(site.first, "app", "remove", "alice") == 0
    assert command(site.first, "app", "add", "alice") == 0
    site.running[A].reload()
    assert not is_admitted(revoked)
    site.export(A)
    eventually(lambda: is_admitted(site.first.credential("a", "alice")))


def test_an_old_file_that_is_copied_to_a_host_is_not_used(site):
    old = site.layout(A).network_file.read_bytes()
    site.lose(B)
    await_link(site.first, "a", "b")
    site.layout(A).network_file.write_bytes(old)
    site.running[A].restart("a")
    await_link(site.first, "a", "b")
    eventually(lambda: site.layout(A).network_file.read_bytes() != old)


def test_a_host_that_boots_from_an_old_copy_starts_no_replaced_part(site):
    site.lose(B)
    site.await_reports(lambda report: report.revision.number > 1)
    site.etcd.kill()
    site.start(B)
    with pytest.raises(NotReady, match="have confirmed"):
        site.running[B].wait_ready(2)
    site.etcd.start()
    site.running[B].wait_ready()
    assert site.running[B].pids() == {} and site.running[B].deaths() == []


def test_hosts_serve_and_restart_while_etcd_is_down(site, capsys):
    site.etcd.kill()
    site.kill(A)
    site.export(A)
    site.start(A)
    await_link(site.first, "a", "b")
    assert "as etcd does not answer" in site.said(capsys, "status")
    assert "etcd does not answer" in site.said(capsys, "app", "add", "carol", status=2)

    site.kill(A, SPARE)
    site.start(A)
    with pytest.raises(NotReady):
        site.running[A].wait_ready(1)
    assert command(site.layout(A), "takeover", "trust-files") == 0
    await_link(site.first, "a", "b")


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_restored_etcd_is_not_used_until_it_has_the_newest_version(
    site, capsys, tmp_path, is_emptied
):
    site.etcd.kill()
    backup = shutil.copytree(site.etcd.data, tmp_path / "backup")
    site.etcd.start()
    site.lose(B)
    newest = site.latest
    site.await_reports(lambda report: report.revision.number == newest.revision.number)
    site.etcd.kill()
    shutil.rmtree(site.etcd.data)
    if not is_emptied:
        backup.rename(site.etcd.data)
    site.etcd.start()
    site.await_reports(lambda report: "has lost versions" in report.trouble)
    assert "takeover restore" in site.said(capsys, "app", "add", "carol", status=2)
    await_link(site.first, "a", "b")

    assert command(site.first, "takeover", "restore", "--yes") == 0
    assert site.latest == newest
    site.lapse(B)
    site.await_reports(lambda report: not report.trouble)
    assert command(site.first, "app", "add", "carol") == 0


def test_parts_run_and_edits_are_made_only_in_their_own_folders(site, capsys):
    assert "a folder of its own" in site.said(capsys, "up", "--host", A, status=2)
    assert command(site.layout(A), "app", "add", "carol") == 2
    assert "in its first folder" in capsys.readouterr().err


def test_an_existing_network_takes_up_etcd_over_tls(tmp_path, capsys):
    for name in ("etcd", "other"):
        for suffix, text in zip(("pem", "key"), self_signed(name, "127.0.0.1"), strict=True):
            (tmp_path / f"{name}.{suffix}").write_text(text)
    layout = Layout(tmp_path / "first")
    assert command(layout, "init", links_file(tmp_path, "ab"), "--hosts", "10.0.0.1,10.0.0.2") == 0
    options = f"--cert-file={tmp_path}/etcd.pem", f"--key-file={tmp_path}/etcd.key"
    with start_etcd(tmp_path / "etcd", *options) as etcd:
        words = "takeover", "setup", "--standby", "10.0.0.3", "--etcd", etcd.url, "--etcd-ca"
        assert command(layout, *words, tmp_path / "other.pem") == 2
        assert "certificate verify failed" in capsys.readouterr().err
        assert command(layout, *words, tmp_path / "etcd.pem") == 0
        network = Board(layout, load_network(layout)).latest().network
        assert len({part.port for part in network.parts.values()}) == len(network.parts)
        assert json.loads(layout.credential("a", "app").read_text())["standby"] == "10.0.0.3"

        Etcd(layout, [etcd.url], 30).change([Put(f"/entlink/{network.id}/index", b"{}")], {})
        with pytest.raises(NetworkError, match="not signed"):
            Board(layout, network).latest()


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ("--standby 127.0.0.3", "--standby needs --etcd"),
        ("--etcd http://127.0.0.1:1", "needs a second host"),
        ("--etcd 127.0.0.1:1", "not the URL"),
        ("--etcd http://etcd.invalid:2379", "only with TLS"),
        ("--etcd https://127.0.0.1:1 --etcd-ca /dev/null", "no authority's certificate"),
        ("--etcd https://127.0.0.1:1 --etcd-cert /dev/null", "or neither"),
    ],
)
def test_bad_options_are_refused_before_anything_is_written(tmp_path, capsys, options, complaint):
    folder = tmp_path / "network"
    assert main(["init", links_file(tmp_path, "ab"), "-d", str(folder), *options.split()]) == 2
    assert complaint in capsys.readouterr().err and not folder.exists()


def test_no_part_loads_the_etcd_client():
    script = (
        "import importlib, sys;"
        "from entlink.runtime.supervision.launcher import PRELOADED, REHEARSAL;"
        "[*map(importlib.import_module, (*PRELOADED, REHEARSAL))];"
        "assert not {'etcd3gw', 'requests', 'entlink.runtime.takeover.warden'} & {*sys.modules}"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
