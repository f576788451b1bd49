"""A disk that was slow and is quick again has its links refuse every order for four times as long.

Promises: G14 (a fresh order is admitted 1 s after the last fault), C10 (the true cause), C29.
Steps: b's syncs take 4 s each, until its links refuse orders and it is idle. Then they are quick
again. For 15 s more, every order is refused as `disk_trouble`. Syncs of 30 s would give two minutes.
Control: the syncs are not delayed.
Cause: only a sync can clear `Log.disk`, refused orders make none, and an idle disk is timed again only
after four times its last sync, with no upper limit (`Log.end_sync` in link/history/log.py;
`Disks.stop_orders` in link/history/disks.py).
"""

from common import *


def main():
    net = Network().up()
    net.receiver("b")
    need("fulfilled" in refusals(net, "a", "b", 1), "the link does not work")
    inject = [] if CONTROL else ["-e", "inject=fdatasync:delay_enter=4000000"]
    tracer = net.trace("b", "-e", "trace=fdatasync", *inject)

    def is_idle_and_slow():
        before = (net.home / "strace.out").read_text()
        answers = refusals(net, "a", "b", 1)
        is_idle = before.endswith("\n") and before == (net.home / "strace.out").read_text()
        return is_idle and set(answers) == {"disk_trouble"}

    need(until(is_idle_and_slow, 3 if CONTROL else 40) or CONTROL, "the disk was never called slow")
    net.untrace(tracer)
    healed = time.monotonic()
    until(lambda: "fulfilled" in (last := refusals(net, "a", "b", 0.2)) or print(last), 35, 1)
    took = time.monotonic() - healed
    return judge(took > 4, f"the first order {took:.1f} s after the disk recovered", "about 1 s")


run(main)
