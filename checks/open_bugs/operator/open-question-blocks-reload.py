"""O10, O3: `reload` hangs without a word, past its `--timeout`, while an `apply` waits for its answer.

Steps: `app remove alice`. In another terminal, `apply` shows its changes and asks. `reload --timeout 2`
then never ends, so the revoked token stays good; `export` waits likewise. `--control` answers first.
In 0.2.0 neither command took the lock.

Cause: `match_links` holds the folder's lock while it asks (runtime/config/changes.py), and
`reload_here` begins by waiting for that lock, with no limit, to follow addresses (cli/reload.py).
"""

import os
import pty
import subprocess

from common import BIN, CONTROL, main, need, verdict


def scenario(net):
    net.init("a:b", "b:c")
    net.up()
    net.run("app", "remove", "alice")
    ours, theirs = pty.openpty()
    command = [BIN / "entlink", "apply", net.csv("a:b", name="new.csv"), "--dir", net.dir]
    net.processes.append(subprocess.Popen(command, stdin=theirs, stdout=theirs, stderr=theirs))
    os.close(theirs)
    shown = b""
    while b"[y/N]" not in shown:
        shown += need(os.read(ours, 4096), "`apply` did not ask")
    if CONTROL:
        os.write(ours, b"n\n")
    try:
        done = net.run("reload", "--timeout", 2, check=False, timeout=15)
    except subprocess.TimeoutExpired:
        return verdict(True, "`reload --timeout 2` has not ended after 15 s", "it ends")
    return verdict(False, done.text, "it ends")


main(scenario)
