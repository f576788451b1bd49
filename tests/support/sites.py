"""A network with take-over: a real etcd, and hosts that each run from an exported folder."""

import os
import shutil
import signal

import pytest

from entlink import Client, EntlinkError
from entlink.lab.bench.etcd import LocalEtcd
from entlink.runtime import linux
from entlink.runtime.config import versions
from entlink.runtime.config.board import Board
from entlink.runtime.config.etcd import Etcd, Put
from entlink.runtime.config.export import export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.setup import TakeoverPlan, create_network
from entlink.runtime.supervisor import Supervisor
from entlink.runtime.takeover import recall
from tests.support.cluster import APPS, PATIENCE_S, eventually
from tests.support.commands import command

A, B, C, SPARE = "127.0.1.1", "127.0.1.2", "127.0.1.3", "127.0.1.4"
AN_HOUR = 3600


def need_etcd():
    """CI sets the variable, so that it cannot skip these tests unnoticed."""
    if not (shutil.which("etcd") or os.environ.get("ENTLINK_TEST_ETCD")):
        pytest.skip("etcd is not installed")


def start_etcd(folder, *options):
    need_etcd()
    return LocalEtcd(folder, options)


def warden_of(supervisor):
    _, *children = linux.family_of(supervisor._launcher.pid)
    (warden,) = set(children).difference(*map(linux.family_of, supervisor.pids().values()))
    return warden


class Site:
    """Leases last an hour and end when the test says, so a slow machine moves nothing by itself."""

    def __init__(
        self,
        folder,
        stack,
        links,
        hosts=(A, B, C),
        spares=(SPARE,),
        lease_s=AN_HOUR,
        standbys=None,
        rest_s=AN_HOUR,
    ):
        self.etcd = stack.enter_context(start_etcd(folder / "etcd"))
        plan = TakeoverPlan(
            Takeover((self.etcd.url,), lease_s, rest_s), spares, standby_count=standbys
        )
        apps = {node: APPS for ends in links for node in ends}
        self.first = create_network(
            folder / "first", links, apps, hosts=hosts, tls=True, takeover=plan
        )
        self.board = Board(self.first, load_network(self.first), PATIENCE_S)
        self.running = {}
        self._folder = folder
        self._network = load_network(self.first)
        stack.callback(recall.forget, self._network)
        stack.callback(lambda: [self.kill(host) for host in list(self.running)])
        for host in (*hosts, *spares):
            self.export(host)
            self.start(host)
        for supervisor in self.running.values():
            supervisor.wait_ready()

    @property
    def latest(self):
        return self.board.latest().network

    def layout(self, host):
        return Layout(self._folder / host)

    def version_on(self, host):
        return versions.newest(self.layout(host)).revision.number

    def export(self, *hosts):
        for host in hosts:
            export_host(self.first, host, self._folder / host)

    def start(self, *hosts):
        self.running |= {host: Supervisor(self.layout(host), host) for host in hosts}

    def kill(self, *hosts):
        for host in hosts:
            self.running[host].signal_host(signal.SIGKILL)
            self.running.pop(host).close()

    def forget(self, host):
        """What a reboot does to a host that is down."""
        recall.forget(self._network, host)

    def lapse(self, *hosts, what="leases"):
        keys = (f"/entlink/{self.latest.id}/notices/{what}/{host}" for host in hosts)
        Etcd(self.first, [self.etcd.url], PATIENCE_S).change([Put(key, None) for key in keys], {})

    def lose(self, *hosts):
        """Kill them, and wait until they have no parts."""
        self.kill(*hosts)
        self.await_take_over(*hosts)

    def await_take_over(self, *hosts):
        eventually(lambda: self.lapse(*hosts) or not any(map(self.latest.parts_on, hosts)))

    def await_reports(self, condition):
        """Until it holds of every running host's report."""

        def holds():
            reports = self.board.notices().reports
            return all(host in reports and condition(reports[host]) for host in self.running)

        assert self.running, "no host runs, so this would wait for nothing"
        eventually(holds)

    def report(self, node):
        try:
            with Client(self.first.credential(node, "operator")) as client:
                return client.inspect()
        except EntlinkError:
            return None

    def said(self, capsys, *words, status=None):
        """What a command in the first folder prints."""
        capsys.readouterr()
        assert status in (command(self.first, *words), None)
        return "".join(capsys.readouterr())
