# An order that a second old disk brought back was called forgotten

**Symptom.** Seed 72140328 of `turmoil --split` failed as `order_forgotten`. Workers play no part in the cause.

**Cause.** The requester's node lost power just after it had asked the lead. The lead saved the order, and went back to a disk from before it.
The two began a new history. The lead then returned with the disk that had the order. The client's retry was acknowledged, and failed as `history_lost`.

**Why the nodes are right.** The requester's node had restarted, so its disk might have been old too. Both disks would then be the same after a run in which the order
had been served. The order therefore must not run again, and a refusal could contradict an earlier answer. Both disks had the order when it was acknowledged, and every report agreed.

**Fix.** The audit allows that reason if both ends stopped, and one lost its disk twice, all between submission and acknowledgement. It still allows no `unknown`.
`tests/audit/test_one_outcome.py` shows that each condition is needed.
