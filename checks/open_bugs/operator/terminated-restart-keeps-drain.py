"""A `restart` that is ended by SIGTERM or SIGHUP while it drains leaves its node refusing every order.

Promise: docs/operations.md, a command "that gives up on its way to stopping a node ends its drain".

Steps: qubits are held, so `restart a` waits. End it with SIGTERM, as `timeout` or a deployment tool
would, or with `--hangup` as a lost SSH session would. It prints nothing, and a stays drained for good.
`--control` sends SIGINT, after which a admits orders again.

Cause: `drained` in cli/steering.py undoes the drain on an exception, and only SIGINT raises one.
"""

import signal
import sys

from common import CONTROL, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    operator = net.client("a", "operator")
    bob.accept("*/alice")
    terms = dict(pairs=1, min_fidelity=0.8, deadline_ms=3000, hold_ms=10_000)
    order = alice.create_keep("b", "bob", **terms)
    next(order), next(bob.receive())
    signal.signal(signal.SIGINT, signal.default_int_handler)  # or the command may inherit SIG_IGN
    restart = net.spawn("restart", "a")
    need(wait_until(lambda: operator.inspect().draining, 5), "it does not drain")
    other = signal.SIGHUP if "--hangup" in sys.argv else signal.SIGTERM
    restart.send_signal(signal.SIGINT if CONTROL else other)
    restart.wait(10)
    admits = wait_until(lambda: not operator.inspect().draining, 3)
    return verdict(
        not admits, f"a {'admits orders' if admits else 'is drained'}", "it admits orders"
    )


main(scenario)
