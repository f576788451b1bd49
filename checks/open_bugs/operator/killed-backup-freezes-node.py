"""O14: a `backup` that is killed while it reads leaves the node paused for good.

Needs strace, which sends the command SIGKILL as it opens the node's log. (It reads the whole disk into
memory, so the OOM killer is one way; `timeout -s KILL` is another.)

Steps: kill `backup b`. b's links stay down, and `up` says nothing. A second `backup` succeeds and leaves
it paused. `restart`, `stop --now` and `start` all fail. Only SIGCONT or SIGKILL by hand, or ending `up`, helps.

Cause: only the command itself sends SIGCONT (cli/backup.py:33-49). `steering.stop` sends SIGTERM with no
SIGCONT and never SIGKILL (cli/steering.py:71-77), unlike `Fleet._end`.
"""

import shutil

from common import CONTROL, main, need, verdict


def scenario(net):
    need(shutil.which("strace"), "this needs strace")
    net.init("a:b")
    net.up()
    log = net.dir / "data/b/log.0"
    trap = ["strace", "-o", "/dev/null", "-P", str(log), "-e", "inject=openat:signal=KILL"]
    net.spawn("backup", "b", "b.zip", prefix=[] if CONTROL else trap).wait(30)
    if net.serves("b", "a", 15):
        return verdict(False, "b serves", "b serves")
    got = ["15 s later b does not answer"]
    for words in (
        ["backup", "b", "b.zip"],
        ["restart", "b"],
        ["stop", "b", "--now"],
        ["start", "b"],
    ):
        done = net.run(*words, "--timeout", 3, check=False)
        got.append(f"{' '.join(words)}: exit {done.returncode}, {done.text!r}")
    return verdict(True, "\n          ".join([*got, f"b is {net.state('b', 'a')}"]), "b serves")


main(scenario)
