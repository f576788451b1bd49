"""L3, L26: `entlink receive` does not end on Ctrl-C while its output is blocked.

Steps: it prints a key order into a pipe whose reader has stopped, as `less` does. It gets one
SIGINT. Control: the pipe is read.

Cause: a reader thread is inside `sys.stdout.write` (cli/printer.py:93), where it holds the buffer's
lock and no signal reaches it. `_flush_output` (cli/__init__.py:92) waits for that lock.
"""

import signal
import subprocess
import time

import entlink
from common import ENTLINK, KEY, Job, Net, admitted, ends, judge, need, read_all, run, spawn


def main(control):
    net = Net()
    command = spawn(ENTLINK, "receive", "--credential", net.bob, stdout=subprocess.PIPE)
    need(command.stdout.readline(), "the command did not start")
    if control:
        Job(command.stdout.read)
    alice = entlink.Client(net.alice).connect()
    Job(read_all, admitted(alice.create_measure, "b", "bob", pairs=100_000, **KEY))
    time.sleep(4)
    command.send_signal(signal.SIGINT)
    if has_ended := ends(command, 10):
        got = f"exit {command.returncode}"
    else:
        for _ in range(3):
            command.send_signal(signal.SIGINT)
            ends(command, 2)
        got = (
            f"still running after 10 s; after three more Ctrl-C its exit status is {command.poll()}"
        )
    return judge(has_ended, got, "it ends, with 130")


run(main)
