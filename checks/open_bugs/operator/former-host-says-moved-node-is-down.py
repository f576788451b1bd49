"""After a node has moved, `status` on its former host says for good that it and its links are down.

Promises: M2 and M3 (states and exit statuses mean what their tables say), and docs/monitoring.md: a
folder from `export` watches only that host's nodes. Every node and link serves.

Steps: a and c are on one host and b on another. Move c to b's host as docs/deployment.md says: edit
its `host`, export, copy with no `--delete`, and reload. On the first host `status` now exits 1, with
c and b:c `down`, and `status c` exits 3, the signal to restart a node. `refusals` and the dashboard's
`/healthz` pick their nodes in the same way. `--control` deletes the credentials that c left behind.

Cause: `watched_nodes` in monitor/probe.py takes every operator's credential that it finds, also one
with a former address. Unlike cli/steering.py, it does not ask `Layout.is_for`.
"""

import shutil

from common import CONTROL, main, need, verdict


def scenario(net):
    hosts = "127.0.0.1", "127.0.0.2"
    net.init("a:b", "b:c", options=("--hosts", ",".join(hosts)))
    old, _ = folders = [net.root / host for host in hosts]
    for host in hosts:
        net.run("export", host, host)
    for up in [net.up("--host", host, dir=net.root / host, wait=False) for host in hosts]:
        net.await_ready(up)
    with net.editing() as network:
        network["nodes"]["c"] |= dict(host=hosts[1], port=net.base + 9)
    for host, folder in zip(hosts, folders):
        net.run("export", host, host)
        net.run("reload", dir=folder)
    if CONTROL:
        shutil.rmtree(old / "credentials" / "c")
    need(net.fulfils("b", "c"), "c does not serve")
    net.run("status")
    status = net.run("status", dir=old, check=False)
    lines = [" ".join(line.split()) for line in status.text.splitlines()]
    return verdict(
        status.returncode != 0,
        f"exit {status.returncode}: {[line for line in lines if 'down' in line]}",
        "exit 0, as in the first folder",
    )


main(scenario)
