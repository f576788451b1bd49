"""After a repeat was refused as `link_down`, `resume` says that the client already has the order.

Promises: L19, L24 (`InvalidRequest` is "your mistake"), L2.
Steps: a requester saves a cursor and goes away. Node b goes down, and node a restarts. A new client
repeats the ID, and is refused as `link_down`. It then resumes from the cursor, as b is started.
Control: it does not repeat the ID first.
Cause: the refusal leaves a verdict to be recorded (client/order.py, `_receive_refused`), which is
parked until the link has caught up. `Session.resume` takes any order in `unrecorded` for one that this
client has, even a refused one, unlike `Session.place`.
"""

from common import *


def scenario():
    net = Net(rate=1000)
    net.receiver("b/bob")
    first = net.client("a/alice")
    order = patiently(lambda: key(first, 6000, 60_000, id="k"))
    had = len(next(order))
    cursor = order.cursor
    first.close(detach=True)
    net.kill("b"), net.kill("a"), net.start("a")
    second = net.client("a/alice")
    if not CONTROL:
        repeat = Call(key, second, 6000, 60_000, id="k")
        need(repeat.wait(15) and repeat.error, "the repeat was not refused")
    resume = Call(second.resume, cursor)
    resume.wait(0.5)
    net.start("b")
    need(resume.wait(15), "`resume` did not return")
    need(not isinstance(resume.error, entlink.NodeUnreachable), "node b was slow to start")
    return judge(
        resume.error is not None,
        f"after {had} pairs, `resume` gave {resume.error or resume.result!r}",
        "the order",
    )


if __name__ == "__main__":
    run(scenario)
