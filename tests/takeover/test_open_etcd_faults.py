"""What a silent member of etcd costs, or a host that cannot hear it. Each is a known issue."""

import os
import signal
from contextlib import suppress

from entlink import Client, Credential, Denied
from entlink.cli import reload
from entlink.runtime import linux
from entlink.runtime.config.etcd import Etcd
from tests.support.cluster import PATIENCE_S
from tests.support.commands import command
from tests.support.open_bugs import fails_if
from tests.support.sites import A


def warden_of(supervisor):
    _, *children = linux.family_of(supervisor._launcher.pid)
    (warden,) = set(children).difference(*map(linux.family_of, supervisor.pids().values()))
    return warden


@fails_if("is_cut_off", "a host hears of a removal only from etcd, or by an export")
def test_a_removed_applications_token_works_on_no_host(site, monkeypatch, is_cut_off):
    credential = Credential.load(site.first.credential("a", "alice"))
    monkeypatch.setattr(reload, "TIMEOUT_S", 1 if is_cut_off else PATIENCE_S)
    if is_cut_off:  # Only its warden talks to etcd.
        os.kill(warden_of(site.running[A]), signal.SIGSTOP)
    command(site.first, "app", "remove", "alice")
    with suppress(Denied), Client(credential, timeout_s=PATIENCE_S):
        raise AssertionError("the token still works")


@fails_if("is_first", "each of a command's clients of etcd begins with the first member")
def test_a_command_waits_for_a_silent_member_at_most_once(site, monkeypatch, is_first):
    class SilentMember:
        def __getattr__(self, request):
            waits.append(request)
            raise TimeoutError

    def with_silent_member(etcd, *args):
        initialise(etcd, *args)
        etcd._members.insert(0 if is_first else 1, ("silent", SilentMember()))

    initialise, waits = Etcd.__init__, []
    monkeypatch.setattr(Etcd, "__init__", with_silent_member)
    assert command(site.first, "app", "remove", "alice") == 0
    assert len(waits) <= 1
