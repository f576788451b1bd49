"""`entlink order --periods` prints sets that the receiver never had, says `fulfilled`, and exits with no warning.

B1, C14; docs/client.md#lost-and-void-pairs: the command waits for late voids, and prints what is unconfirmed.
One ordinary fault: the receiver's machine reboots.

Steps: alice runs a standing order of 90 periods. After ten, node b and `entlink receive` are killed, and only the
node comes back. Sets still come at a for about a second. Control: `entlink receive` is started again too.

Cause: a standing order is now fulfilled without its receiver (`Lead._run`), and `forsake` in node/service/losses.py
holds those voids back for the retention time. `Printer.follow` in cli/printer.py calls `await_voids` only after a
failure, which is also the only case for which docs/client.md tells a program to.
"""

from common import *


def pairs_in(path):
    return {row["id"] for row in notes(path) if row["type"] == "pair" and not row.get("lost")}


def main(control):
    net = Net()
    receiver = net.receive()
    words = "order", "b/bob", "--credential", net.alice, "--json", "-n", 2, "--together"
    with open("ordered.jsonl", "w") as out:
        command = spawn(ENTLINK, *words, "--periods", 90, "--period-ms", 100, stdout=out)
    need(until(lambda: len(pairs_in("received.jsonl")) >= 20, 20), "no sets came")
    net.kill("b")
    kill(receiver)
    received = pairs_in("received.jsonl")
    net.start("b")
    if control:
        net.receive()
    need(ends(command, 30), "the command did not end")
    received |= pairs_in("received.jsonl")
    rows, doubted = notes("ordered.jsonl"), set()
    for row in rows:
        if row["type"] in ("void", "unconfirmed_pairs"):
            doubted.update(range(row["position"], row["position"] + row["count"]))
    pairs = [row for row in rows if row["type"] == "pair" and not row.get("lost")]
    one_sided = [row for row in pairs if row["id"] not in received]
    need(one_sided, "no set came while b was down")
    untold = [row for row in one_sided if row["position"] not in doubted]
    state = next(row["state"] for row in rows if row["type"] == "outcome")
    got = f"{state}, exit {command.returncode}: {len(untold)} of {len(one_sided)} one-sided pairs are not marked"
    return judge(not untold, got, "each is printed as void or unconfirmed")


run(main)
