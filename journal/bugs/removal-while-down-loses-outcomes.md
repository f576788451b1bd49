# A node that was down at a removal reported its outcomes lost

**Found by.** Model-run testing of the operator's tools.

**How it showed.** The requester got 3,000 pairs as good, and the receiver got them all as lost, with no void.

**Cause.** Nothing on the disk said which commits were safe, and no peer was left to say.

**Fix.** [A removed link stays the same link](removal-leaves-sets-unvoided.md). It catches up with its peer as after
any restart. If that node has left, it hands over what its disk has.

**Cost.** If the peer has left, a last batch that never reached it is handed over with no void. Withholding it would
more often lose a batch that both had.

**Test.** `test_a_node_that_is_down_at_the_removal_keeps_its_outcomes` in tests/virtual/test_settling_removed_links.py.

**Tried.** Saving the safe stamp was rejected: it is one sync behind after a kill, and costs every order a record.
