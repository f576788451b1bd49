# A clone of a running machine took a living holder's order

**Found by.** Model-run testing of the outcomes.

**How it showed.** Two machines came from one memory snapshot. A holder on one was cut off from its node, and a client on the other
repeated the order's ID. The repeat was `fulfilled`, and the holder said `failed`.

**Cause.** `is_alive` compared the machines only if their boot IDs differed. Clones share the boot ID and the number of their network
namespace, so a socket name that was free on the clone passed for a death. A process also read its machine's identity only once, so
one that was itself cloned kept the original's.

**Fix.** A free name proves a death only if the machine ID, host name, boot ID and namespace are all the same. They are read at each
proof. A machine with no ID is known by its host name, within one boot. A name that is bound proves life wherever it is found.

**Cost.** Containers that share a network namespace, but not a host name or machine ID, can no longer prove each other dead. They look
exactly like clones. Their repeats raise `HeldElsewhere`, and they must call `resume`. The same goes for a client of 0.3.0 on a machine
with no ID.

**Test.** `test_a_clone_proves_no_client_dead` in tests/client/test_sure_outcomes.py.

## A clone that keeps both names

Such a clone still passed for the original. So did a copy of the disk alone, whose new boot ID looked like a reboot. The rule was at fault: it
took the absence of a socket for a death, without knowing that the socket had ever been there.

| Option | Verdict |
|---|---|
| Always raise `HeldElsewhere`. | It is true in both runs, but no program could then repeat its order after a crash, which the manual promises. |
| A holder that is cut off says `unconfirmed`. | It breaks promise 3 whenever a node is dead. |
| The node compares the two clients' source addresses. | Clones of one memory image share their address too, so they usually sit behind one NAT. A machine whose address changes would lose the proof, and the record would need a new field. |
| A marker file for each client. | It must outlast the client by the longest deadline, so it needs cleaning up. |
| **A table of a fixed size, in which each client notes its name.** | Chosen. |

A free name now proves a death only if this machine's table has it. That is no new proof, since it only turns some answers "dead" into "cannot tell".
The table has 262,144 places and a name takes two, so by arithmetic one name in 2,000 is forgotten after 3,000 later clients, and one in 20 after 33,000.
The repeat then raises `HeldElsewhere`, as it does for a client of 0.3.0 or where neither folder can be written.

**The limit.** Copy a machine while the holder runs, keep both its names, and reboot the copy or kill the holder there. In one run the original has been
switched off, and in the other it runs on, cut off from the node. The copy and the nodes see the same in both, so the repeat that is promised in the first takes the order in the second.
To the original, the second run looks like a dead node, so it must say `failed`.

## A reboot is no proof

A review of the guarantees found that the limit rested on a promise that we need not make: that a plain repeat works after a reboot.
`HeldElsewhere` is true both after a reboot and on a copied disk, so `is_alive` now says "cannot tell" whenever the boot ID differs.
tests/client/test_copied_machine.py fails without that.

**Cost.** After a reboot, a program must call `resume`, or give `--take-over`. A node that rebooted with the holder waits for it as for one on
another machine, which is until 60 s after the deadline. It can keep that holder's unacknowledged pairs for the retention time before it voids them.

**What is left.** Clone the memory while the holder runs, keep both names, and kill the holder on the clone. That machine is then the same, bit for bit,
as one whose holder simply crashed. Only refusing every repeat after a crash would be true in both runs.

## A setting for such machines

`ENTLINK_MAY_BE_CLONED` leaves the user out of the holder's lifeline. A lifeline without one can prove life but never death, so every repeat raises `HeldElsewhere`.
The setting is the holder's, and not that of the client which repeats, because the holder is the one that would be contradicted, and the node's own test of the lifeline then follows too.
It is off by default, as a restarted program would otherwise have to call `resume`. tests/client/test_cloned_memory.py covers it.
