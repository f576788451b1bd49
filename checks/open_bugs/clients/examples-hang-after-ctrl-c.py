"""L26: after Ctrl-C, the next run of an example hangs.

Steps: interrupt examples/bbm92.py, and run it again for 2,000 pairs (a second of the link).
With `--sensing`, the same for sensing.py. Control: the first run ends by itself.

Cause: Ctrl-C leaves the order running (client/aio.py:127), under a random ID that nothing will
resume. In the next run `accept` brings that order back, and the example takes the first incoming
order for the one that it placed (examples/bbm92.py:74, sensing.py:62). Its own is never read.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

import entlink
from common import Net, ends, judge, need, run, spawn

EXAMPLES = Path(entlink.__file__).parents[2] / "examples"
NAME, SIZE, LONG, SHORT = (
    ("sensing.py", "--periods", 1000, 10)
    if "--sensing" in sys.argv
    else ("bbm92.py", "--pairs", 50_000, 2000)
)


def main(control):
    net = Net()

    def example(size):
        words = sys.executable, "-u", EXAMPLES / NAME, net.alice, net.bob, SIZE, size
        return spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    first = example(SHORT if control else LONG)
    need(first.stdout.readline(), "the first run printed nothing")
    if not control:
        time.sleep(0.5)
        first.send_signal(signal.SIGINT)
    need(ends(first, 30), "the first run did not end")
    second = example(SHORT)
    has_ended = ends(second, 30)
    second.kill()
    got = f"exit {second.returncode}" if has_ended else "still running after 30 s"
    return judge(has_ended and second.returncode == 0, f"{got}: {second.stdout.read()!r}", "exit 0")


run(main)
