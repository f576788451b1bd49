"""`entlink order --id` cannot carry on with an order that the same command of 0.2.0 left on Ctrl-C.

It exits 1 and says to use `resume`, which no command has. None cancels the order either, so it
waits until its deadline. The same holds after a kill in a container, whose successor has another
network namespace.

Promises: L5; `--id` "lets a repeated command carry on with the order"; the changelog's "Orders,
saved cursors and backups carry on". docs/client.md calls a client surely gone if it has closed or
died on the same machine, and docs/client-protocol.md needs no proof of a holder with no lifeline.
Steps: the command of 0.2.0, taken from this repository's history, starts a key order and gets
Ctrl-C. After 4 s this release's command repeats it.
Control: the command of 0.2.0 repeats it.
Cause: `_inherit` (client/calls/orders.py) raises `HeldElsewhere` unless the order is released or its
lifeline is dead, although the node would let an order with no lifeline be taken over
(node/service/holders.py, `may_be_replaced`). cli/order.py has no way to call `resume`.
"""

from common import *

REPOSITORY = Path(SCRIPT).parents[3]


def main(control):
    archive = subprocess.run(
        ["git", "-C", REPOSITORY, "archive", "1aaec6d", "src"], capture_output=True
    )
    need(archive.returncode == 0, "0.2.0 is not in this repository's history")
    subprocess.run(["tar", "-x"], input=archive.stdout, check=True)
    old = {"PYTHONPATH": str(Path("src").resolve())}
    net = Net()
    net.receive()

    def order(output, env, *more):
        terms = "--measure", "-n", 6000, "--deadline-ms", 600_000, "--id", "key"
        words = "order", "--credential", net.alice, "b/bob", "--json", *terms, *more
        with open(output, "w") as out:
            return spawn(sys.executable, "-m", "entlink", *words, env=env, stdout=out)

    first = order("first", old)
    need(until(lambda: noted("first", "position"), 20), "no pairs came")
    first.send_signal(signal.SIGINT)
    need(ends(first, 10) and first.returncode == 130, "Ctrl-C did not end the first command")
    time.sleep(4)
    second = order("second", old) if control else order("second", None, "--take-over")
    need(ends(second, 30), "the second command did not end")
    got = f"exit {second.returncode}, after {notes('second')[-1]}"
    return judge(second.returncode == 0, got, "exit 0, with the rest of the pairs")


if __name__ == "__main__":
    run(main)
