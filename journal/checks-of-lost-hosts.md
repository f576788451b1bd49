# Checks of lost hosts, with cuts and drains

[`checks.lost_hosts --cuts`](../checks/independent/recorder/hosts) ran on four cores of a busy machine, with three members of etcd. Hosts and members were
killed, paused and cut off, during rotations, drains, moves and edits. The cuts and drains were added by the author of the fixes below.

| Seed | Faults | Acknowledged orders | Result |
|---|---|---|---|
| 1 | 7 | 14,602 | [A take-over undid a drain](bugs/take-over-undoes-a-fresh-drain.md). |
| 2 | all 15 | 29,426 | H7 was broken, but the check was out of date. |
| 3 | all 15 | 24,799 | H7 was broken likewise. Two groups ended 23 and 34 ms late. |
| 4 | 10, in drains, moves, edits and rotations | 35,993 | Nothing was broken, and 3 deadlines were undecided. |
| 5 | all 15 | 47,548 | Nothing was broken, and 6 deadlines were undecided. |

Only the last two ran with all the fixes. None had `--split`.

H7 demanded that a standby takes no node while it lacks a new token. [It may](named-secrets.md), if the present host lacks that too. The
check now exports to the present host first.

Seed 3 shared its cores with seed 4. Its record shows that the application stood still across both missed deadlines, for 240 and 106 ms.
The judge excuses only an answer within 1 ms of a single stall's end, and each of these was two stalls in a row. The judge was left as it is.

`status` exited 1 for each lost host, host without etcd, and etcd without a quorum at which the check asked it. A separate trial gave the
same for a lost spare and a dead or emptied etcd, with and without `--json`, in the first folder and in a host's.

While the first of etcd's members hangs, each command waits for it several times. Two phases of a rotation and their exports took over two minutes.

## After the new rule for starts without etcd

Seed 71 ran every fault but the cuts at 2c3789b9. One of 1,532 group calls broke G1: its refusal came 12.4 ms late. The application had
recorded two stalls in a row, of 36 and 9 ms, which together cover the deadline and the answer. The judge excuses only a single stall, and
was left as it is. Nothing else broke. The new fault `start_without_etcd` then ran twice in seed 72, with workers, and broke nothing.
