"""C13, L10, J6: if a driver's device process is killed during an operation, the operation is done
twice, and the application is told that it was done once. It needs `pip install ./examples/driver`.

Steps: a perfect link (fidelity 1, no decay) runs on the driver `tabletop`. alice and bob hold 8
pairs. alice flips her qubits again and again with `rotate`, and counts the calls, while her device's
process is killed and started. Both then measure in Z. Each pair's parity must follow from its label
and the count, or else a call must have said that the qubits are gone. It tries up to 60 kills.

Cause: link/hardware/qubits.py, `repeat_commands` sends every unanswered `Operate` again to a device
that has restarted. The qubits outlive that process, but its memory of operations does not
(examples/driver/tabletop/device.py, `_done`). docs/hardware.md does not ask for that of a driver, and
`driver check` does not test it. A Pauli correction can be applied twice in the same way.

The control kills the device between two calls.
"""

import math
import random
import time

from common import CONTROL, Network, background, entlink, link, need, run, use_driver, verdict
from common import wait_for


def main():
    perfect = link(qubits=12, emitters=12, success_prob=1e-3, fidelity=1.0, decay_ms=1e12)
    with Network(perfect, before_start=lambda net: use_driver(net, "tabletop")) as net:
        at_bob = {}
        bob = net.receiver("b", lambda client, order, block: at_bob.update({order.name: block}))
        alice = net.client("a", "alice")

        def restart():
            time.sleep(random.uniform(0.01, 0.03))
            net.restart("device.0")
            net.supervisor.wait_ready()

        for kills in range(1, 61):
            try:
                order = alice.create_keep(
                    "b", "bob", pairs=8, min_fidelity=0.9, deadline_ms=2000, together=True,
                    hold_ms=20_000,
                )  # fmt: skip
            except entlink.Refused:
                time.sleep(0.3)
                continue
            (block,) = order
            need(
                order.outcome().fulfilled and wait_for(lambda: order.name in at_bob, 1), "no pairs"
            )
            flips, are_there = 0, True
            killer = background(time.sleep, 0.05) if CONTROL else background(restart)
            while killer.is_alive():
                are_there &= alice.rotate(block, "x", math.pi)
                flips += 1
            if CONTROL:
                restart()
            are_there &= alice.rotate(block, "x", math.pi)
            mine, theirs = alice.measure(block), bob.measure(at_bob[order.name])
            if are_there and None not in mine + theirs:
                got = [a ^ b for a, b in zip(mine, theirs)]
                expected = [(bell >> 1) ^ ((flips + 1) % 2) for bell in block.bells]
                if got != expected:
                    return verdict(True, f"parities {got} at kill {kills}", expected)
        return verdict(False, "the right parities at every kill", "that")


run(main)
