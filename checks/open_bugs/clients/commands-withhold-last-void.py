"""C14, L9: `entlink order` and `entlink receive` keep a void to themselves, and Ctrl-C drops it.

Steps: `entlink order --json` prints a standing order. The receiver is paused for 1.5 s, and loses
some sets. Six seconds later the command gets Ctrl-C. Control: the order runs to its end.

Cause: `Printer.follow` (cli/printer.py:61-67) holds the latest void back, in case it grows, until
there is another or the order ends, which can be days. It does so even when later pairs show that
the run is complete, and has no `finally`. So the output lists those pairs as good.
"""

import signal
import time

from common import ENTLINK, Net, ends, judge, need, notes, run, spawn, until


def main(control):
    net = Net()
    receiver = net.receive()
    command = spawn(
        *(ENTLINK, "order", "--credential", net.alice, "b/bob", "--json", "--min-fidelity", 0.9),
        *("--pairs", 2, "--period-ms", 100, "--periods", 80 if control else 10_000),
        stdout=open("ordered.jsonl", "w"),
    )
    pairs = lambda path, lost: {
        r["position"] for r in notes(path) if r["type"] == "pair" and r["lost"] == lost
    }
    need(until(lambda: pairs("ordered.jsonl", False), 20), "no pairs came")
    receiver.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    receiver.send_signal(signal.SIGCONT)
    time.sleep(6)
    if not control:
        command.send_signal(signal.SIGINT)
    need(ends(command, 20), "the command did not end")
    one_sided = pairs("ordered.jsonl", False) & pairs("received.jsonl", True)
    need(one_sided, "the receiver lost nothing")
    runs = [row for row in notes("ordered.jsonl") if row["type"] == "void"]
    told = {at for row in runs for at in range(row["position"], row["position"] + row["count"])}
    got = f"{len(one_sided)} printed pairs were lost at the other end; {len(one_sided & told)} are called void"
    return judge(one_sided <= told, got, "all are called void")


run(main)
