"""A requester that reads every order as documented is refused all key orders for the retention time.

It has no order running, and the link is idle. The same program goes on with the library of 0.2.0.

Promises: L18 and L26 (iterate, then ask for the outcome), B6, and the changelog's list of what a
program of 0.2.0 must change.
Steps: a program reads six measured orders, each with `for block in order` and `outcome()`. It is
paused for 12 s, past their deadline. Then it asks for 10 measured pairs, for 10 s.
Control: it is not paused.
Cause: pairs that come after the holder's own time-out are put in `Reader._late` (client/reader.py,
`collect_late`). The loop has ended, so nothing ever acknowledges them or gives them up, also not
`close`. They count towards MAX_UNSAVED_PAIRS (link/lead/backlogs.py) and their orders towards
MAX_OPEN_PER_APPLICATION (link/lead/admissions.py, `_objection`). With no fault at all, about one
in six of the small orders that miss their deadline stays open in this way.
"""

from common import *

QUICK = "a,b,100,100,10,100000,0.006,0.97,2000\n"  # 60,000 pairs a second


def receiver(credential):
    with entlink.Client(credential) as bob:
        bob.accept("a/alice")
        note("receiver", "ready")
        while order := bob.receive():
            Job(read_all, order)


def large_orders(alice):
    terms = {"pairs": 70_000, "min_fidelity": 0.9, "deadline_ms": 11_000, "confidence": 0.5}
    jobs = [Job(read_all, admitted(alice.create_measure, "b", "bob", **terms)) for _ in range(6)]
    note("alice", {"placed": True})
    for job in jobs:
        job.join()
    return [str(job.result[1]) for job in jobs]


def requester(credential):
    with entlink.Client(credential) as alice:
        outcomes = large_orders(alice)
        time.sleep(3)
        for _ in range(20):
            try:
                answer = str(read_all(alice.create_measure("b", "bob", pairs=10, **KEY))[1])
                break
            except entlink.Refused as refusal:
                answer = f"refused as {refusal.reason}"
                time.sleep(0.5)
        time.sleep(1)
        left = [status.state for status in alice.open_orders()]
        counts = {each: outcomes.count(each) for each in set(outcomes)}
        note("alice", {"end": [counts, answer, len(left), left.count("running")]})


def main(control):
    net = Net(links=QUICK)
    child(receiver, net.bob)
    need(until(lambda: notes("receiver"), 20), "the receiver did not start")
    alice = child(requester, net.alice)
    need(until(lambda: notes("alice"), 30), "the orders were not admitted")
    if not control:
        alice.send_signal(signal.SIGSTOP)
        time.sleep(12)
        alice.send_signal(signal.SIGCONT)
    need(until(lambda: noted("alice", "end"), 60), "the requester did not finish")
    counts, answer, left, running = noted("alice", "end")[0]
    return judge(
        answer == "fulfilled",
        f"after {counts}, 10 pairs are {answer}; {left} orders are open, of which {running} run",
        "the next order is fulfilled",
    )


if __name__ == "__main__":
    run(main)
