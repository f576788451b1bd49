"""O13, O14, O16: after a node has moved, its former host's commands succeed on what it left behind.

Steps: two hosts. Edit c's `host` and `port` in the first folder, export, copy and `reload` on both.
On the former host, that `reload` says that c's credentials there have the new address, "hand them
out", but they pin a certificate that c does not have. With `--stop`: on the former host, `stop c`
says that c stays stopped, and it serves on; `backup c` exits 0 with the disk that it left behind.
`--control` uses the new host's folder, where a refusal or a true answer is as good.

Cause: leftover files are taken as proof that a node is this machine's. `follow_addresses` makes a
new key and certificate for any node whose secrets it finds (runtime/config/upkeep.py), and
`own_layout` asks only whether data/NODE exists (cli/steering.py).
"""

import shutil
import sys

from common import CONTROL, main, need, verdict

import entlink

FORMER, NEW = HOSTS = "127.0.0.1", "127.0.0.2"


def copy_out(net):
    for host in HOSTS:
        net.run("export", host, net.root / "out" / host)
        shutil.copytree(net.root / "out" / host, net.root / host, dirs_exist_ok=True)


def scenario(net):
    net.init("a:b", "b:c", options=("--hosts", ",".join(HOSTS), "--tls"))
    copy_out(net)
    for up in [net.up("--host", host, dir=net.root / host, wait=False) for host in HOSTS]:
        net.await_ready(up)
    with net.editing() as network:
        need(network["nodes"]["c"]["host"] == FORMER, "c is not on the first host")
        network["nodes"]["c"].update(host=NEW, port=net.base + 9)
    copy_out(net)
    said = {host: net.run("reload", dir=net.root / host).text for host in HOSTS}
    need(net.fulfils("b", "c"), "c does not serve at its new address")
    folder = net.root / (host := NEW if CONTROL else FORMER)

    if "--stop" in sys.argv:
        backup = net.run("backup", "c", "c.zip", dir=folder, check=False)
        stop = net.run("stop", "c", dir=folder, check=False)
        serves = net.serves("c", "b", 2)
        got = f"{backup.text!r}; {stop.text!r}; c {'serves' if serves else 'has stopped'}"
        return verdict(serves and 0 in (stop.returncode, backup.returncode), got, "a refusal")
    try:
        net.client("c", "bob", folder).close()
        result = "connects"
    except (entlink.EntlinkError, OSError) as error:
        result = f"fails: {error}"
    bad = result != "connects" and "hand them out" in said[host]
    return verdict(bad, f"{said[host]!r}; that credential {result}", "it works, or is not offered")


main(scenario)
