"""What a hub's process does so that its many neighbours and clients do not crowd it out."""

import os
import socket
from contextlib import ExitStack, closing

from entlink.runtime.io.loop import Loop
from entlink.runtime.parts.control import Baton, PartOptions
from entlink.runtime.setup import create_network
from entlink.runtime.supervision import fleet
from entlink.runtime.workers.start import start_node
from tests.support.cluster import CHAIN, FAST


def test_only_its_neighbours_lose_their_priority(tmp_path, monkeypatch):
    layout, lowered = create_network(tmp_path, {("hub", f"s{n}"): FAST for n in range(6)}), []
    with closing(Loop()) as loop, socket.socket() as reports, monkeypatch.context() as patch:
        patch.setattr(os, "sched_getaffinity", lambda _: {0, 1, 2})
        patch.setattr(fleet.linux, "cpu_quota", lambda: 3)
        patch.setattr(fleet.linux, "close_files_except", lambda _: None)
        patch.setattr(fleet, "run_part", lambda *_: None)
        parts = fleet.Fleet(loop, layout, None, PartOptions(), pin=False)
        for node in ("hub", "s0"):
            patch.setattr(os, "nice", lambda _, node=node: lowered.append(node))
            parts._mains({node: Baton()})[node](reports)
    assert lowered == ["s0"]


def test_datagrams_are_read_in_every_turn_however_many_clients_are_ready(tmp_path, monkeypatch):
    with closing(Loop()) as loop, ExitStack() as stack:
        layout = create_network(tmp_path, CHAIN)
        host, reads = start_node(loop, layout, "a", PartOptions(), is_supervised=False), []
        stack.callback(host.stop)
        monkeypatch.setattr(host.udp, "read", lambda: reads.append(loop.turns), raising=False)
        for _ in range(200):
            stack.callback(os.close, ready := os.eventfd(1))
            loop.watch(ready, lambda _: None)
        for _ in range(3):
            loop.wait(0)
            host.turn()
        assert reads == [1, 2, 3]


def test_a_large_machines_nodes_give_way_no_more_than_a_small_ones(tmp_path, monkeypatch):
    layout, lowered = create_network(tmp_path, {("hub", f"s{n}"): FAST for n in range(17)}), []
    with closing(Loop()) as loop, socket.socket() as reports, monkeypatch.context() as patch:
        patch.setattr(os, "nice", lowered.append)
        patch.setattr(fleet.linux, "cpu_quota", lambda: 8)
        patch.setattr(fleet.linux, "close_files_except", lambda _: None)
        patch.setattr(fleet, "run_part", lambda *_: None)
        for cores in 2, 8:
            patch.setattr(os, "sched_getaffinity", lambda _, cores=cores: {*range(cores)})
            parts = fleet.Fleet(loop, layout, None, PartOptions(), pin=False)
            parts._mains({"s0": Baton()})["s0"](reports)
    assert lowered == [7, 7]
