# A lying requester made its receiver hear `fulfilled`

**Found by.** Model-run testing of the guards.

**How it showed.** Both nodes had restarted, and the receiver had resumed with 760 of 100,000 pairs.

**Cause.** Only a holder that came back short made the node check, and only until its next restart.

**Fix.** Either end's client counts, and the record notes it until both ends next restart. A lie that comes before any
client has returned cannot be told from the truth after two old disks.

**Cost.** None.

**Test.** `test_a_receiver_that_came_back_short_disproves_a_later_fulfilled` in tests/virtual/test_told_is_safe.py.
