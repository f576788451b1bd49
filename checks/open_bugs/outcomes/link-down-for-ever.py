"""After one `link_down`, the same ID is refused as `link_down` for ever, on a link that serves.

Promises: C10 (a refusal names its true cause), L23, C6; and docs/client.md on a repeat that is refused as
`link_down`: "That says nothing about the earlier order, so try the same ID again."
Steps: an application that cannot know whether it had placed `k` places it, as the follower pauses for
1.5 s. It is refused as `link_down`, and tries the same ID again, for 10 s after the pause.
Control: the follower has been paused for a while, so the first try is refused without being admitted.
Cause: the lead had admitted the first try, and fails it as `link_down` (node/service/placing.py:107).
Every later `order` of that client is taken for a retry of the first, whatever its `submitted`
(node/api/ordering.py:100), and gets that refusal again (node/service/readers.py:145-154).
"""

from collections import Counter

from common import *


def scenario():
    net = Net()
    net.receiver("b/bob")
    alice, answers = net.client("a/alice"), Counter()

    def place(id):
        try:
            return said(Reading(alice, key(alice, 100, 5000, id=id)).wait(6))
        except entlink.Refused as refused:
            return f"refused: {refused.reason}, retry after {refused.quote.retry_after_ms} ms"

    need(until(lambda: place(f"warm-{time.monotonic_ns()}") == "fulfilled", 5), "no link")
    net.pause("b")
    if CONTROL:
        place("other")
    need("link_down" in (first := place("k")), f"the first try: {first}")
    time.sleep(0.5)
    net.resume("b")
    time.sleep(1)
    for _ in range(20):
        answers[last := place("k")] += 1
        if "link_down" not in last or not last.startswith("refused"):
            break
        time.sleep(0.5)
    else:
        state, fresh = alice.links()[0].state, place("fresh")
        got = f"{dict(answers)}; the link is {state}, and a fresh ID is {fresh}"
        return judge(
            fresh == "fulfilled",
            got,
            "an order, its outcome, or a refusal that says to use a new ID",
        )
    return judge(False, last, "anything but an endless `link_down`")


if __name__ == "__main__":
    run(scenario)
