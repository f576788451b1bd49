"""C21, C23, C30: a client that keeps reconnecting to its own measured orders starves another application's admitted key order.

Steps (with `Supervisor`, for a `delay` of 2 ms, as on 400 km of fibre): eve has 8 tiny bookings. alice's key order (2,400 pairs within 20 s)
is admitted at 0.999. About 400 times a second, eve connects, resumes one of hers and hangs up. Control: she looks it up instead.

Cause: each arrival and departure changes the one table of all streams (link/lead/streams.py:46, :54), and the devices make no measured pair for
anybody until both have the new one (simulator/nature.py:325). Nothing limits how often one flow may change it.
"""

from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns

from common import *


def body():
    net = Net(start=False)
    net.supervised().set_faults([Fault(0, "delay", "a:b", for_s=3600, value=2)], start_ns=now_ns())
    time.sleep(1)
    Client(net, "b", "bob").accept(), Client(net, "b", "eve").accept()
    alice, eve, credential = (
        Client(net, "a", "alice"),
        Client(net, "a", "eve"),
        net.credential("a", "eve"),
    )
    hers = [eve.admitted("b", "eve", measure(100_000, 600_000_000)) for _ in range(8)]
    eve.close()
    name = alice.admitted("b", "bob", measure(2400, 20_000))

    def come_and_go():
        for order in itertools.cycle(hers):
            hello = eve.line(
                "hello", version=1, app="eve", token=credential["token"], client=eve.client
            )
            request = (
                eve.line("look_up", ref=1, order=order)
                if CONTROL
                else eve.line("resume", order=order, peer="b", through=0)
            )
            with socket.create_connection((credential["host"], credential["port"])) as stream:
                stream.setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0])
                )
                stream.sendall(hello + request)
                stream.recv(100)
                time.sleep(0.001)

    threading.excepthook = lambda _: None
    threading.Thread(target=come_and_go, daemon=True).start()
    outcome = alice.wait(lambda: alice.outcomes.get(name), 21)
    pairs = sum(len(event["seqs"]) for event in alice.events if event["type"] == "measured_pairs")
    return verdict(
        outcome != "fulfilled",
        f"stated chance {alice.answers[name]['chance']}; {outcome} with {pairs} of 2,400 pairs",
        "fulfilled",
    )


main(body)
