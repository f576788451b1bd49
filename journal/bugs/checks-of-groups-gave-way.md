# The checks of groups passed planted faults

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** A hub's node that withheld half of the chosen sets failed 116 of 232 groups at a stated 0.999, and the audit passed. G2 of checks/lost_hosts passed a `receive_group` that returned unchosen sets. The flood of 2 × 8 needed only 17 groups a run, and no longer 21.

**Cause.** The library called a complete leg `unmatched` although its own chosen set had never come, and the audit believed it. G2 and G3 allowed a receiver any earlier round's set.

**Fix.** A chosen leg is `unmatched` only once its set has come again. The audit requires that too, from the new record `chosen`, and that the receiver took the set. It cannot ask whether another leg was to blame, because it is split by link. G2 and G3 require that the hub chose each received round, that the round was whole by the simulator's truth, and that no end got it twice. The flood's first seed again needs over 20 groups. A third of all seeds miss that bar, as in 0.4.0, which an expected failure shows.

**Test.** `test_the_audit_finds_a_hubs_node_that_withholds_chosen_sets` plants the first fault, with and without a library that blames the other legs. With the second fault planted, a run of `parts` broke G2 11 times and G3 38 times. Without it, neither broke in 74 calls, with 22 void sets.
