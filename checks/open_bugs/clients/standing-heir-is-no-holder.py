"""A standing order that is resumed before the station is back has no holder: closing does not cancel it.

L3, L20, C17: a requester that resumes takes the order over. One outage of everything, after which the station is last.

Steps: alice detaches a standing order of an hour. Both nodes and the station are killed, and the nodes come back. She
resumes it by its ID, the station starts, and she gets her sets. Then she closes the client. The order runs on and keeps its
part of the link. With `--deadline` the order is short and her node dies instead: she has no outcome 5 s after the deadline.
Control: the station is back before she resumes.

Cause: `_has_periods_left` in node/service/progress.py is false while `order.expires` is unknown. So the order "may have
been fulfilled", and `_claim` makes her a mere reader, which she stays when the clock is known. `resume` returns as usual.
"""

from common import *

AT_DEADLINE = "--deadline" in sys.argv


def main(control):
    net = Net()
    net.receive()
    station = next(part for part in net.parts if part not in net.nodes)
    alice = entlink.Client(net.alice).connect()
    terms = {"pairs": 1, "min_fidelity": 0.9, "period_ms": 100, "id": "s"}
    periods = 120 if AT_DEADLINE else 36_000
    order = admitted(alice.create_standing, "b", "bob", periods=periods, **terms)
    deadline = time.monotonic() + order.terms.deadline_ms / 1000
    next(order)
    alice.close(detach=True)
    net.kill(station)
    net.restart("a", "b")
    if control:
        net.start(station)
        net.ready()
    else:
        threading.Timer(4, net.start, [station]).start()
    alice = entlink.Client(net.alice, timeout_s=20).connect()
    order = alice.resume("s")
    need(Job(lambda: next(block for block in order if not block.lost)).ends(20), "no set came")
    if AT_DEADLINE:
        net.kill("a")
        has_ended = Job(read_all, order).ends(deadline + 5 - time.monotonic())
        return judge(has_ended, order, "an outcome by the deadline")
    alice.close()
    time.sleep(5)
    state = net.look_up(order.name).state
    return judge(state == "failed", f"{state}, 5 s after the close", "failed")


run(main)
