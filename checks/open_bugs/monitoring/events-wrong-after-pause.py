"""M2, M8: after a node's pause, the events say that its link went down just when it came back.

Steps: on an idle chain a-b-c, pause b for 12 s, and read the events. The link a:b gets `down: a cannot reach
the other end or the station` only after `b serving`, and b:c, which was as much down, gets nothing.
The control does not pause.
Cause: monitor/events.py:56 holds a link's state while an end is silent. When b answers again, a's reading is
still from the pause (monitor/watch.py:141 mixes readings of unlike ages), so the held outage is announced as new.
"""

from common import *


def check(net):
    net.up([f"a,b,{FAST}", f"b,c,{FAST}"])
    net.dashboard()
    for _ in range(3):
        time.sleep(2)
        if not CONTROL:
            net.pause("b")
        time.sleep(12.3)
        net.resume("b")
        resumed_s = time.time()
        time.sleep(4)
        events = [e for e in reversed(net.api()["events"]) if e["time_s"] > resumed_s - 13]
        if any(e["kind"] == "down" and e["time_s"] > resumed_s for e in events):
            told = [
                (round(e["time_s"] - resumed_s, 1), e["subject"], e["kind"], e["detail"])
                for e in events
            ]
            yield (
                f"in seconds after the pause's end: {told}",
                "nothing goes down after the pause has ended",
            )
            return


main(check)
