"""Random revocations, interrupts and faults: no dead token works, and no exit status is false."""

import os
import random
import shutil
import signal
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from entlink import Client, Credential, Denied, EntlinkError
from entlink.cli import reload, revocation
from entlink.runtime.config import files, versions
from entlink.runtime.config.board import Board
from entlink.runtime.config.vault import load_outdated
from tests.support.cluster import APPS, PATIENCE_S, eventually
from tests.support.commands import command
from tests.support.sites import warden_of

STEPS = [(files, "write_all"), (files, "remove"), (Board, "append"), (revocation, "tell")]


def accepts(credential, host):
    """None if the node does not answer there."""
    try:
        with Client(replace(credential, host=host, standby=None), timeout_s=0.3):
            return True
    except Denied:
        return False
    except EntlinkError:
        return None


class Drill:
    def __init__(self, site, seed, monkeypatch, capsys):
        self.site, self.random, self.patch, self.capsys = (
            site,
            random.Random(seed),
            monkeypatch,
            capsys,
        )
        self.dead, self.story = [], []
        self.backup = site.first.directory.with_name("backup")
        shutil.copytree(site.first.directory, self.backup)

    def play_round(self, fault):
        app, node = self.random.choice(APPS), self.random.choice("abc")
        words = "app", self.random.choice(["remove", "renew"]), app, *self.random.choice([node, ""])
        doomed = [self.credential(each, app) for each in words[3:] or "abc"]
        self.story.append(f"{fault.__name__} at {node}")
        with fault(node), self.patch.context() as patch:
            patch.setattr(revocation, "HEARD_WITHIN_S", 0.5)
            patch.setattr(revocation, "ANSWER_WITHIN_S", 1)
            patch.setattr(reload, "TIMEOUT_S", 0.5)
            if self.random.random() < 0.6:
                with self.interrupt_at(self.random.randrange(14)):
                    self.revoke(words, doomed)
            for _ in range(self.random.randint(1, 2)):
                self.revoke(words, doomed)
        self.check()
        assert self.revoke(words, doomed) == 0, self.story
        assert command(self.site.first, "app", "add", app) == 0
        self.hand_out()

    def revoke(self, words, doomed):
        self.capsys.readouterr()
        status = command(self.site.first, *words)
        said = "".join(self.capsys.readouterr())
        self.story.append((words, status, said))
        if status == 0 or "each node has been told" in said:
            self.dead += [each for each in doomed if each not in self.dead]
        self.check()
        return status

    def check(self):
        """Each host is asked about the nodes that its own version gives it."""
        for host in self.site.running:
            own = versions.newest(self.site.layout(host)).network.parts_on(host)
            for each in (each for each in self.dead if each.node in own):
                if not self.site.layout(host).hold(each.node, "stopped").exists():
                    assert not accepts(each, host), (each, host, self.story)

    def credential(self, node, app):
        return Credential.load(self.site.first.credential(node, app))

    def hand_out(self):
        """Every present token works, so nothing has been revoked by mistake."""
        self.site.export(*self.site.running)
        for node, entry in self.site.latest.nodes.items():
            for each in (self.credential(node, app) for app in entry.applications):
                eventually(lambda each=each, entry=entry: accepts(each, entry.host))
        self.site.await_reports(lambda report: not (report.lacks or report.lagging))
        self.check()

    @contextmanager
    def interrupt_at(self, step):
        steps = iter(range(step, -1000, -1))

        def counted(function):
            def call(*args, **options):
                if next(steps) == 0:
                    raise KeyboardInterrupt
                return function(*args, **options)

            return call

        with self.patch.context() as patch:
            for owner, name in STEPS:
                patch.setattr(owner, name, counted(getattr(owner, name)))
            yield

    def host_of(self, node):
        return self.site.latest.nodes[node].host

    # Faults

    @contextmanager
    def etcd_is_down(self, _node):
        self.site.etcd.kill()
        yield
        self.site.etcd.start()

    @contextmanager
    def host_is_lost_after_etcd(self, node):
        host = self.host_of(node)
        self.site.etcd.kill()
        yield
        self.site.kill(host)
        self.site.etcd.start()
        self.site.await_take_over(host)
        eventually(lambda: self.site.report(node))
        self.check()
        self.site.start(host)

    @contextmanager
    def host_lacks_etcd(self, node):
        host = self.host_of(node)
        is_stopped = self.random.random() < 0.5
        os.kill(warden := warden_of(self.site.running[host]), signal.SIGSTOP)
        if is_stopped:
            assert command(self.site.layout(host), "stop", node, "--now") == 0
        yield
        if is_stopped:
            command(self.site.layout(host), "start", node)
        self.check()
        os.kill(warden, signal.SIGCONT)

    @contextmanager
    def node_cannot_reload(self, node):
        (secrets := self.site.layout(self.host_of(node)).secrets(node)).chmod(0o644)
        yield
        secrets.chmod(0o600)

    @contextmanager
    def first_folder_comes_back(self, _node):
        """The operator then follows the advice, and copies what the folder lacks."""
        yield
        first, site = self.site.first, self.site
        shutil.rmtree(first.directory)
        shutil.copytree(self.backup, first.directory)
        for words in ("app", "add", "key"), ("export", "--all", first.directory.parent):
            command(first, *words)
        self.check()
        for part, outdated in load_outdated(first).items():
            there = site.layout(outdated.host)
            shutil.copy(there.secrets(part), first.secrets(part))
            folders = (each.credential(part, "").parent for each in (there, first))
            shutil.copytree(*folders, dirs_exist_ok=True)
        assert command(first, "takeover", "restore", "--yes") == 0


@pytest.mark.parametrize("seed", range(int(os.environ.get("ENTLINK_TEST_SEEDS", "3"))))
def test_no_dead_token_works_and_no_status_is_false(site, seed, monkeypatch, capsys):
    monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", PATIENCE_S)
    drill = Drill(site, seed, monkeypatch, capsys)
    faults = [
        *(drill.etcd_is_down, drill.host_is_lost_after_etcd, drill.host_lacks_etcd),
        *(drill.node_cannot_reload, drill.first_folder_comes_back),
    ]
    for fault in drill.random.sample(faults, len(faults)):
        drill.play_round(fault)
    assert drill.dead
