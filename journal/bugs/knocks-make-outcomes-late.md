# Knocking for many nodes made outcomes late

**Seen.** With take-over, the audit of the metro reported `late_outcome` by up to 23 ms, even with no fault.

**Cause.** A client knocks at its node's standby twice a second. One event loop had clients of hundreds of nodes, whose knocks began together and stayed in step.
Two hundred of them took 12 ms, in which no deadline's timer ran.

**Mend.** A loop's knocks for one pair of hosts [take turns](../take-over.md#following-a-node). `test_clients_of_many_nodes_knock_in_turn_and_all_follow` counts them.
