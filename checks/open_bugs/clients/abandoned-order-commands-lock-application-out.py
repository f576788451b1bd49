"""After a few runs of `entlink order --measure | less`, the application gets no key order for an hour.

Nothing is running, and no command can give the unread pairs up, since the orders had random IDs.

Promises: B6, C10 (`too_many_orders` says that a queue is full, and to retry); without `--id` the
command cancels an order that nobody could find again.
Steps: five times, the command orders 70,000 measured pairs into a pipe that is not read for 3 s, and
is then closed. Then it orders 10 pairs, for 10 s.
Control: the pipe is closed as soon as the first pairs come.
Cause: closing cancels the order (cli/order.py, `run`), but the pairs that were made ahead of the
reader stay unacknowledged for the retention time, and count towards MAX_UNSAVED_PAIRS
(link/lead/backlogs.py). The library's `close` and a qlink caller that stops reading leave them too.
"""

from common import *

QUICK = "a,b,100,100,10,100000,0.006,0.97,2000\n"  # 60,000 pairs a second


def receiver(credential):
    with entlink.Client(credential) as bob:
        bob.accept("a/alice")
        note("receiver", "ready")
        while order := bob.receive():
            Job(read_all, order)


def main(control):
    net = Net(links=QUICK)
    child(receiver, net.bob)
    need(until(lambda: notes("receiver"), 20), "the receiver did not start")

    def order(pairs):
        words = "order", "--credential", net.alice, "b/bob", "--measure", "-n", pairs
        return spawn(ENTLINK, *words, "--deadline-ms", 600_000, stdout=subprocess.PIPE, text=True)

    for _ in range(5):
        command = order(70_000)
        command.stdout.readline()
        time.sleep(0 if control else 3)
        command.stdout.close()
        need(ends(command, 20), "the command did not end")
    time.sleep(3)
    for _ in range(10):
        lines = (command := order(10)).communicate()[0].splitlines()
        if command.returncode == 0:
            break
        time.sleep(1)
    return judge(command.returncode == 0, f"exit {command.returncode}: {lines[0]}", "exit 0")


if __name__ == "__main__":
    run(main)
