# A restarted node gave a failure's reason before the holder could

**Found by.** Model-run testing saw the two ends give different reasons three times. We then compared all reasons in 2,000 seeds of
the draws `mixed` and `lifecycle`: 30 of 6,488 failed orders had two.

**How it showed.** The requester's node was down over the deadline, so the holder said `deadline`. The node came back, learned of a
cancel or a lost pair, and told the receiver that within 3 ms. The holder's verdict came 70 ms later.

**Cause.** Past the deadline a node spoke for the holder at once, although that had had no time to find it.

**Fix.** For an order from before its start, a node waits 3 s for a holder that may live.

**Cost.** The receiver of an absent holder can hear of the failure that much later.

**What is left.** In the others that we traced, the holder's word could not arrive: it closed or died first, stayed cut off, or two
old disks lost the first reason. Both ends still say `failed`.

**Test.** `test_a_restarted_node_lets_a_holder_that_timed_out_give_its_own_reason` in tests/virtual/test_absent_holders.py.
