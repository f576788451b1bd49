# A restart of a neighbour's host keeps a lost host from being taken over (open)

**Found by.** A review of the documented limits.

**How it shows.** A host is lost, and a neighbour's `entlink up` is stopped cleanly and started before the take-over. Their link waits for the operator. Nothing is lost.

**Cause.** A node knows that its disk is its latest by [a mark that its supervisor keeps in memory](../take-over.md#neighbours-that-have-not-caught-up). A new supervisor has no marks.

**What was tried.** In the commit "Try keeping a stopped supervisor's marks in the machine's memory", a clean stop writes them to `/dev/shm`, and the next start takes them away. Each case ran once, on real processes.

| Case | Result |
|---|---|
| The host restarts cleanly. | Its node vouches, so the bug is gone. |
| It runs again, is killed, and gets its disk of the clean stop. | Its node rightly vouches for nothing. |
| The same, but that run leaves the marks, as one on another machine would. The test puts them back. | The node says that it has the whole history, although its disk lacks a fulfilled order. |

That trades an outage for lost orders, so it was removed.

**Why etcd alone is no better place.** A host may start while etcd is down, and that run cannot take the marks out of etcd. Its old disk would later match them in the same way.
Marks that must match in both places would fail only if a run had seen neither. That was not built.

**Test.** `test_a_host_is_taken_over_although_its_neighbours_host_has_restarted_cleanly` in tests/takeover/test_witnesses.py is an expected failure.
