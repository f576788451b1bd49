"""C30, L10, C25: an application that holds no qubit makes another's `operate` fail as `busy`.

Steps: eve sends 4,000 `operate` a second, in bursts of 80, for a pair that does not exist. alice
rotates a qubit that she holds, 300 times, one call at a time. Control: eve sends `get_links`.

Cause: the 32 places for a device's waiting requests are shared by all applications, and a request
that touches no qubit takes one (link/hardware/qubits.py:221).
"""

from common import *


def body():
    net = Net({"a:b": dict(decay_ms=10**7)})
    Client(net, "b", "bob", release=False).accept()
    alice, eve = Client(net, "a", "alice", release=False), Client(net, "a", "eve", remember=False)
    alice.admitted("b", "bob", keep(1, 3000, hold_ms=30_000))
    (pair,) = pair_ids(need(alice.find("stored_pairs"), "no pair"))

    def flood():
        refs, nothing = itertools.count(), [dict(type="measure", pair="a:b/none", basis={})]
        while not eve.closed:
            eve.write(
                b"".join(
                    eve.line("get_links", ref=next(refs))
                    if CONTROL
                    else eve.line("operate", ref=next(refs), actions=nothing)
                    for _ in range(80)
                )
            )
            time.sleep(0.02)

    threading.Thread(target=flood, daemon=True).start()
    busy = 0
    for _ in range(300):
        answer = alice.ask("operate", actions=[dict(type="rotate", pair=pair, axis="z", angle=1)])
        busy += answer.get("code") == "busy"
        time.sleep(random.random() / 100)
    return verdict(busy, f"{busy} of alice's 300 calls were `busy`", "none")


main(body)
