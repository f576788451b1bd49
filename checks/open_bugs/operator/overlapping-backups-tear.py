"""O14, O17: of two backups that overlap, one is read while the node runs, and restores to nothing.

Needs strace, which stands in for a slow disk: it delays each command's opening of the node's logs.

Steps: orders run on a:b. A second `backup b` starts while the first has b paused. Both exit 0. Both disks
are then lost, and the second file is restored. Orders that were fulfilled before either backup are
`unknown`. It takes a checkpoint between the reading of the two logs, so up to 8 pairs of backups are
tried. `--control` runs the second after the first.

Cause: a backup that finds the node paused relies on that, but the first one lets it run on
(cli/backup.py:36-38). No lock keeps them apart, and `restore` checks only the zip (disks.py:38-48).
"""

import os
import shutil
import time
import zipfile

from common import CONTROL, in_thread, main, need, read_all, told, try_order, verdict, wait_until


def slowly(net, file, delay_s):
    logs = [word for name in ("log.0", "log.1") for word in ("-P", str(net.dir / "data/b" / name))]
    slow = [
        "strace",
        "-o",
        "/dev/null",
        *logs,
        "-e",
        f"inject=openat:delay_enter={int(delay_s * 1e6)}",
    ]
    return net.spawn("backup", "b", file, prefix=slow)


def is_paused(pid):
    with open(f"/proc/{pid}/stat") as file:
        return file.read().rpartition(")")[2].split()[0] == "T"


def scenario(net):
    need(shutil.which("strace"), "this needs strace")
    net.init("a:b")
    up = net.up()
    bob, alice, busy = net.client("b", "bob"), net.client("a", "alice"), [True]
    bob.accept("*/alice")
    in_thread(read_all, bob)
    need(try_order(alice, "b", id="first") == "fulfilled", "the first order failed")

    def load():
        while busy:
            try_order(alice, "b", pairs=1)
            time.sleep(0.002)

    loader = in_thread(load)
    time.sleep(3)
    for _ in range(2 if CONTROL else 8):
        first = slowly(net, "first.zip", 1)
        wait_until(lambda: is_paused(net.pid("b")), 5, 0.005)
        if CONTROL:
            first.wait()
        second = slowly(net, "second.zip", 2.5)
        need(first.wait(60) == 0, first.output())
        if second.wait(60):
            return verdict(False, second.output(), "a refusal, or a whole backup")
        with zipfile.ZipFile(net.root / "second.zip") as copy:
            if not any(copy.read(name).strip(b"\0") for name in ("log.0", "log.1")):
                break
    busy.clear()
    loader.join(10)
    net.end(up)
    shutil.rmtree(net.dir / "data")
    said = net.run("restore", "b", "second.zip").text.replace(str(net.root), ".")
    net.up()
    state = told(net.client("a", "alice").look_up("first"))
    got = f"{said!r}; the first order is {state}; {[c.split(os.sep)[-1] for c in net.complaints('b')]}"
    return verdict(state != "fulfilled", got, "fulfilled")


main(scenario)
