"""O5: a node whose `port` or `host` is edited in network.json is lost to every client.

Steps, as docs/operations.md#files gives them: edit the node's address in network.json, `reload` its
neighbours, and `restart` it. Then connect with the folder's credentials. With `--host` the host is
changed (127.0.0.1 to 127.0.0.2, with TLS), and else the port.

Cause: each credential holds the node's address, and nothing rewrites it after the edit
(runtime/config/vault.py:83 writes only credentials with new tokens). `restart`, `drain`, `stop` and
`status` dial the address in operator.json. After a change of host, correcting the credential by hand
does not help either: the certificate names the old host and is kept (vault.py:66).
"""

import json
import sys

from common import CONTROL, main, verdict, wait_until

import entlink

MOVE_HOST = "--host" in sys.argv


def connects(net, node, app):
    try:
        net.client(node, app, timeout_s=2).close()
        return "connects"
    except entlink.EntlinkError as error:
        return str(error)


def scenario(net):
    net.init("a:b", options=["--tls"])
    net.up()
    with net.editing() as network:
        if not CONTROL:
            network["nodes"]["b"] |= {"host": "127.0.0.2"} if MOVE_HOST else {"port": net.base + 9}
        address = {key: network["nodes"]["b"][key] for key in ("host", "port")}
    net.run("reload")
    restart = net.run("restart", "b", "--timeout", 10, check=False)
    wait_until(lambda: net.serves("a", "b", 1), 10)
    got = {
        "restart": (restart.returncode, restart.text),
        "link a:b, by a": net.state("a", "b"),
        "b/bob": connects(net, "b", "bob"),
        "drain b --undo": net.run("drain", "b", "--undo", check=False).text,
    }
    bad = restart.returncode or got["b/bob"] != "connects"
    if bad:
        path = net.dir / "credentials/b/bob.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | address))
        got["b/bob, with the address corrected by hand"] = connects(net, "b", "bob")
    return verdict(
        bad, json.dumps(got, indent=2), "`restart` succeeds, and b's applications connect"
    )


main(scenario)
