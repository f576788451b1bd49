"""`entlink receive --orders N` exits with 0 and a traceback if its node denies it during the last order.

Promises: L24 and L26. Without `--orders`, the command exits with 2.
Steps: the command reads a key order. The operator removes its application. The command has printed part of the
order and no outcome, yet a script that runs it sees success.
Control: the same without `--orders`.
Cause: `read` (cli/receive.py) keeps only an `OSError` for the main thread, which by then only joins its readers.
"""

from common import CONTROL, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    receiver = net.spawn("receive", "--as", "b/bob", *(() if CONTROL else ("--orders", 1)))
    need(wait_until(lambda: "accepts" in receiver.output(), 10), "it does not accept")
    net.spawn("order", "--as", "a/alice", "b/bob", "--measure", "-n", 40_000, "--deadline-ms", 6e4)
    need(wait_until(lambda: "a:b/" in receiver.output(), 10), "no pairs came")
    net.run("app", "remove", "bob")
    net.run("reload")
    code = receiver.wait(20)
    got = f"exit {code}, {'with' if 'Traceback' in receiver.output() else 'no'} traceback"
    return verdict(code == 0, got, "exit 2")


main(scenario)
