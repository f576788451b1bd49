"""O10: `reload` exits 0 and a removed application is still served, if its node's address awaits a restart.

Steps: edit b's `port` in network.json, which by O5 waits for b's next restart. Then `app remove alice`
and `reload`. a denies alice. b accepts her, and nothing but b's log says so.

Cause: a changed address makes the node refuse the whole reload (runtime/parts/node_settings.py:24-28),
and `reload` neither checks for that nor hears the answer (cli/reload.py:36-59).
"""

import shutil
import time

from common import CONTROL, main, verdict

import entlink


def scenario(net):
    net.init("a:b")
    net.up()
    revoked = shutil.copy(net.dir / "credentials/b/alice.json", net.root)
    with net.editing() as network:
        if not CONTROL:
            network["nodes"]["b"]["port"] = net.base + 9
    net.run("app", "remove", "alice")
    reload = net.run("reload", check=False)
    time.sleep(2)
    try:
        entlink.Client(revoked).connect().close()
        answer = "accepts"
    except entlink.Denied:
        answer = "denies"
    got = f"reload exits {reload.returncode}: {reload.text!r}; b {answer} alice; {net.complaints('b')}"
    return verdict(
        answer == "accepts" and not reload.returncode, got, "b denies her, or `reload` fails"
    )


main(scenario)
