# One node's stalls get orders refused at its machine's other nodes

**Found by.** An independent test of the pooled stalls.

**How it showed.** Node b was stopped for 80 ms in each 85. Of 85 orders on the link c:d, 78 were refused for `cpu`. That went on for 2 s after the last stop. Before stalls were pooled (f5ec66ef), all were fulfilled.

**Cause.** `StallMeter` counts all nodes' timers alike, and a late node sets timers to probe itself. On a quiet machine those are much of the pool.

**Fix.** None yet. The pool could need stalls from two nodes.

**Test.** `test_one_nodes_stalls_cost_other_nodes_no_orders` is an expected failure.

**Since then,** [the pooling has been undone](stalls-fail-admitted-orders.md), and that test passes. No release had this bug.
