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

**What stays.** A clone that keeps both its machine ID and its host name is the same in all that a process can read as the original
after the holder's death. That is a known issue and no limit, since `HeldElsewhere` is true in both runs. It is not the answer given, because no program could then
repeat its order after a crash. A marker file for each lifeline would tell the two apart, but it is
one more kind of proof, and needs cleaning up.

**Test.** `test_a_clone_of_a_running_machine_proves_no_client_dead` in tests/client/test_sure_outcomes.py.
