"""After a new epoch, an order whose reader is long gone keeps a newcomer from an idle link until that fails.

Promises: contract promise 5 (the chances are true while the link and the order's applications run).
Steps: a set is admitted with a 6 s deadline, and its receiver leaves. Nearly 4 s later the station is killed.
Once the link serves again, another application orders 150 stored pairs in 2.2 s, which is under 1 s of work. It is
told 0.99 or more, and gets no pair until the absent order's deadline, so it fails.
Control: no kill.
Cause: `Admissions.keep_places` (link/lead/admissions.py) puts back even an order that had lost its place before the
epoch, for 2 s. `Queue.must_wait` (policy/queue.py) holds back those behind it, while `Queue.forecast` takes it to be
served at once.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, read_all, row, told, verdict


def scenario(net):
    net.init(row("a:b", p=0.0001, decay_ms=1_000_000))
    net.up()
    first, receiver = net.client("a", "alice"), net.client("b", "bob")
    newcomer, bob = net.client("b", "alice"), net.client("a", "bob")
    receiver.accept("*/alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    began = time.monotonic()
    absent = first.create_keep(
        "b", "bob", pairs=15, min_fidelity=0.5, deadline_ms=6000, together=True, hold_ms=1
    )
    receiver.close(detach=True)
    time.sleep(began + 3.7 - time.monotonic())
    need(first.look_up(absent).state == "running", "the set came before its receiver left")
    if not CONTROL:
        (station,) = [path.stem for path in (net.dir / "logs").glob("station*.jsonl")]
        os.kill(net.pid(station), signal.SIGKILL)
    time.sleep(0.4)
    need(net.serves("a", "b", 0.3), "the link took too long to serve again")
    asked = time.monotonic()
    order = newcomer.create_keep(
        "a", "bob", pairs=150, min_fidelity=0.5, deadline_ms=2200, hold_ms=30
    )
    came = [time.monotonic() - asked for block in order for _ in block]
    return verdict(
        not order.outcome().fulfilled,
        f"told {order.chance:.3f}; {told(order.outcome())} with {len(came)} of 150 pairs, "
        f"the first after {min(came, default=2.2):.2f} s",
        "fulfilled",
    )


main(scenario)
