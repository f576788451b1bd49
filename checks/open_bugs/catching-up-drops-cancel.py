"""`entlink order` with no `--id` leaves its order running, if it is ended while its node catches up.

Promises: L3 and C12, and CHANGELOG.md ("Without `--id`, `order` cancels its order however it ends").
Steps: the command runs a standing order of half an hour. The peer is paused, and the command's node is
killed and restarts. The command reconnects, and gets SIGTERM. It sends its cancel, which the node
reads, and exits with no warning. The peer goes on. The order runs, and keeps its part of the link, for
up to 7 days. A plain `close` of the library does the same.
Control: the command's node does not restart. The cancel then takes effect when the peer is back.
Cause: a link that has not caught up parks the `cancel`. When its connection closes, `Parking.forget`
(node/api/parking.py) drops it. The client sends no verdict for a resumable order, so nothing is left.
"""

import json
import os
import signal
import time

from common import CONTROL, main, need, told, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    receiver = net.spawn("receive", "--as", "b/bob")
    need(wait_until(receiver.output, 10), "the receiver did not start")
    terms = "--pairs", 2, "--periods", 9000, "--period-ms", 200
    command = net.spawn("order", "b/bob", "--as", "a/alice", "--json", *terms)
    need(wait_until(lambda: '"served":true' in command.output(), 10), "no period was served")
    name = json.loads(command.output().splitlines()[0])["order"]
    alice = net.client("a", "alice")
    os.kill(net.pid("b"), signal.SIGSTOP)
    if not CONTROL:
        os.kill(net.pid("a"), signal.SIGKILL)
    time.sleep(1)
    need(alice.links(), "the node is not back")
    time.sleep(1)
    net.end(command)
    os.kill(net.pid("b"), signal.SIGCONT)
    need(net.serves("a", "b"), "the link is not back")
    wait_until(lambda: alice.look_up(name).state != "running", 15)
    status = alice.look_up(name)
    return verdict(status.state != "failed", told(status), "failed (cancelled)")


main(scenario)
