"""O1, O4: two `init` (or first `up`) commands at once can leave a folder whose secrets do not match.

Steps: run the same `init` twice at once, in up to 60 new folders. Where one exits 0 and the files
disagree, start the network: a link never serves, or a node denies its own credential.

Cause: `create_network` checks for network.json and then writes, without the folder's lock
(runtime/setup.py:57-76), and both commands use the same draft names (runtime/config/files.py:67).
"""

import base64
import hashlib
import json

from common import CONTROL, free_ports, main, verdict

import entlink


def agrees(folder):
    secrets = {p.stem: json.loads(p.read_text()) for p in folder.glob("secrets/*.json")}
    shared = {(key, *value) for ring in secrets.values() for key, value in ring["shared"].items()}
    for path in folder.glob("credentials/*/*.json"):
        digest = hashlib.sha256(json.loads(path.read_text())["token"].encode()).digest()
        if (
            base64.b64encode(digest).decode()
            not in secrets[path.parent.name]["token_digests"][path.stem]
        ):
            return False
    return len(shared) == len({key for key, *_ in shared})


def scenario(net):
    words = (
        "init",
        net.csv("a:b", "b:c"),
        "--app",
        "alice",
        "--app",
        "bob",
        "--base-port",
        free_ports(),
    )
    for attempt in range(1, 61):
        net.dir = net.root / f"network-{attempt}"
        first = net.spawn(*words)
        if CONTROL:
            first.wait()
        codes = [net.spawn(*words).wait(), first.wait()]
        if 0 in codes and not agrees(net.dir):
            net.up(wait=False)
            net.serves("a", "b", 5)
            try:
                works = all(net.fulfils(*ends, 3) for ends in ("ab", "ba", "bc", "cb"))
                got = f"a:b is {net.state('a', 'b')}, b:c is {net.state('b', 'c')}"
            except entlink.EntlinkError as error:
                works, got = False, repr(error)
            return verdict(
                not works, f"attempt {attempt}, exits {codes}: {got}", "a network that serves"
            )
    return verdict(False, "60 sound folders", "sound folders")


main(scenario)
