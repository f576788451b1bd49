"""With many blocking clients in one process, outcomes come after the deadline once the node is dead.

It shows from about 100 clients. The machine is idle: it is the library's own redialling that takes the interpreter.

Promises: B4, C17, "The requester has its outcome by the deadline, even if its node is dead".
Steps: one process has 500 `Client`s, a third of what one application may connect. Twenty place a key
order each, with deadlines from 4 to 6 s, which bob does not read. Then their node is killed.
Control: it is paused, so that nobody redials.
Cause: each client redials and reads its credential file every 100 ms, however many there are
(client/connection.py, `_keep_connected`). DIALS_PER_TURN bounds that for one loop, but there are 32
(client/threads.py), and their threads contend for the interpreter with the one whose timer is due.
"""

import logging

from common import *

CLIENTS = 500


def lateness_ms(order):
    order.outcome()
    return (entlink.now_ns() - order.cursor.deadline) / 1e6


def main(control):
    net = Net()
    logging.getLogger("entlink.client").setLevel(logging.ERROR)
    entlink.Client(net.bob).connect().accept("a/alice")
    clients = [entlink.Client(net.alice).connect() for _ in range(CLIENTS)]
    jobs = []
    for number, client in enumerate(clients[:20]):
        terms = {"pairs": 10, "min_fidelity": 0.9, "deadline_ms": 4000 + 100 * number}
        jobs.append(Job(lateness_ms, admitted(client.create_measure, "b", "bob", **terms)))
    (net.pause if control else net.kill)("a")
    need(all(job.ends(30) for job in jobs), "an outcome never came")
    late = [job.result for job in jobs if job.result > 0]
    got = f"{len(late)} of 20 outcomes came late, by up to {max(late, default=0):.0f} ms"
    return judge(len(late) < 2, got, "each by its deadline")


if __name__ == "__main__":
    run(main)
