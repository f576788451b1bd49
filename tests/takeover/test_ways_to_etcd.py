"""Hosts keep their hold on etcd when its addresses, files or members change."""

import json
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest

from entlink.runtime.config import etcd as etcd_module
from entlink.runtime.config.etcd import Etcd, EtcdDown, Put
from entlink.runtime.config.layout import Layout
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.sites import SPARE, A, B, C, start_etcd


def needy_hosts(site, capsys):
    hosts = json.loads(site.said(capsys, "status", "--json"))["takeover"]["hosts"]
    return {host["name"] for host in hosts if host["needs_secrets"]}


def test_hosts_that_lack_new_files_for_etcd_are_named_until_their_export(site, tmp_path, capsys):
    (user := tmp_path / "user").write_text("entlink:secret")
    said = site.said(capsys, "takeover", "setup", "--etcd-user", user, status=0)
    assert "Export to every host" in said and needy_hosts(site, capsys) == {A, B, C, SPARE}
    site.export(A, B, C)
    eventually(lambda: needy_hosts(site, capsys) == {SPARE})
    site.said(capsys, "takeover", "setup", "--etcd-user", user, status=0)
    assert needy_hosts(site, capsys) == {SPARE}


def test_an_export_tells_running_hosts_the_new_address_of_etcd(site, tmp_path, capsys):
    with start_etcd(tmp_path / "moved") as moved:
        site.lapse(*site.running)
        for server in site.etcd, moved:
            server.kill()
        moved.data.rename(tmp_path / "unused")
        site.etcd.data.rename(moved.data)
        moved.start()
        assert "export" in site.said(capsys, "takeover", "setup", "--etcd", moved.url)
        site.export(*site.running)
        eventually(lambda: "4 of 4 hosts have version 2" in site.said(capsys, "reload"))


@pytest.fixture
def guarded(tmp_path, monkeypatch):
    """An etcd with a user, under two addresses. It yields the paths of all requests too."""
    from etcd3gw.client import Etcd3Client

    def post(client, url, *args, **options):
        requests.append((url, client.timeout))
        return post_really(client, url, *args, **options)

    requests, post_really, layout = [], Etcd3Client.post, Layout(tmp_path)
    layout.etcd_user.parent.mkdir()
    layout.etcd_user.write_text("root:secret")
    for table in "_tokens", "_failed_logins", "_failed_at_s":
        monkeypatch.setattr(etcd_module, table, {})
    with start_etcd(tmp_path / "etcd") as server:
        etcd = Etcd(layout, [server.url], PATIENCE_S)
        etcd._post("/auth/user/add", name="root", password="secret")
        etcd._post("/auth/role/add", name="root")
        etcd._post("/auth/user/grant", user="root", role="root")
        etcd._post("/auth/enable")
        monkeypatch.setattr(Etcd3Client, "post", post)
        yield layout, [server.url, server.url.replace("127.0.0.1", "localhost")], requests


def logins(requests):
    return [timeout_s for url, timeout_s in requests if url.endswith("authenticate")]


@pytest.mark.parametrize("silent_s", [0, 60])
def test_a_change_of_member_needs_no_login(guarded, silent_s):
    layout, urls, requests = guarded
    (etcd := Etcd(layout, urls, 5)).get("key")
    etcd_module._failed_at_s[urls[1]] = time.monotonic() + silent_s
    etcd_module._failed_at_s[urls[0]] = time.monotonic() + silent_s + 1
    etcd.get("key")
    assert "localhost" in requests[-1][0]
    assert logins(requests) == [etcd_module._LOGIN_WITHIN_S]


def test_a_token_is_shown_to_the_members_that_are_not_in_use(guarded, monkeypatch):
    layout, urls, requests = guarded
    monkeypatch.setattr(etcd_module, "_SHOW_TOKEN_EVERY_S", 0)
    Etcd(layout, urls, PATIENCE_S).get("key")
    eventually(lambda: any("localhost" in url for url, _ in requests))


def test_a_failed_login_is_not_repeated_at_once(guarded, monkeypatch):
    layout, urls, requests = guarded
    monkeypatch.setattr(etcd_module, "_FIRST_PAUSE_S", 3600)
    layout.etcd_user.write_text("root:wrong")
    etcd = Etcd(layout, urls[:1], PATIENCE_S)
    for _ in range(3):
        with pytest.raises(EtcdDown, match="invalid user ID or password"):
            etcd.get("key")
    assert len(logins(requests)) == 1


def test_the_error_of_a_proxy_leaves_a_change_in_doubt(tmp_path):
    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(502)

    with HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        Thread(target=proxy.handle_request, daemon=True).start()
        etcd = Etcd(Layout(tmp_path), [f"http://127.0.0.1:{proxy.server_port}"], PATIENCE_S)
        with pytest.raises(EtcdDown) as raised:
            etcd.change([Put("key", b"value")], {})
    assert type(raised.value) is EtcdDown
