"""A program that logs, and closes its client on SIGTERM, can hang for ever and leave its order running.

Promises: L3; "You may close a client from a signal's handler", which "takes up to a second".
Steps: the main thread logs each pair with `logging`, and `on_event` logs the order's end. The
handler of SIGTERM calls `client.close()` and exits. Up to 40 such programs get the signal in turn.
Control: the same with no `on_event`.
Cause: the handler runs in the main thread, which may have the log handler's lock. `Client.close`
(client/blocking.py) allows only for its own lock, and `_await_end` has no time-out. The client's
thread waits for the log's lock in `on_event`, before it writes the verdict. Any lock that both
use will do, such as a `queue.Queue`'s.
"""

import logging

from common import *

from entlink.client import events


def program(credential, name, control):
    logging.basicConfig(filename=name, level=logging.INFO)

    def on_event(event):
        if isinstance(event, events.OrderEnded | events.Disconnected):
            logging.info("%s", event)

    def stop(*_):
        client.close()
        sys.exit(0)

    client = entlink.Client(credential, on_event=None if control else on_event).connect()
    signal.signal(signal.SIGTERM, stop)
    for block in admitted(client.create_measure, "b", "bob", pairs=200_000, **KEY):
        for pair in block:
            logging.info("%s %s", pair.id, pair.outcome)


def main(control):
    net = Net(links="a,b,100,100,10,100000,0.003,0.97,2000\n")
    net.receive()
    for number in range(1, 41):
        log = Path(f"{number}.txt")
        process = child(program, net.alice, log.name, control)
        need(until(lambda: log.exists() and log.stat().st_size, 20), "no pairs came")
        time.sleep(0.3)
        process.terminate()
        hung = not ends(process, 6)
        kill(process)
        if hung:
            break
    return judge(
        not hung,
        f"program {number} still ran 6 s after SIGTERM" if hung else "all ended",
        "each ends within a second",
    )


if __name__ == "__main__":
    run(main)
