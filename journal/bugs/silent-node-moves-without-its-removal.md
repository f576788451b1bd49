# A silent node that moves leaves an application's removal behind (a limit)

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it shows.** Without etcd, a name is removed and used again, while its node is silent and no other host has reloaded. The node is then
moved without ever answering. The new application has the former one's orders there, though none of its outcomes.

**Why no fix is possible.** In one run, the operator copies the files to the node's host after `app remove`, and reloads there. In the other, the
two commands replace the application's tokens, as the manual describes. The host is then lost. The first folder and all other hosts
are the same in both runs, as finished orders cause no message. The moved node must hide the orders in the first, and keep them in the second.
A refusal to add or to move could never end, since the host may be gone for good.

**What does hold.** [The design of generations](../application-generations.md) carries the removal along whenever the node answers `app add` or `move`.
