# A lying requester made its receiver hear `fulfilled`

**Found by.** Model-run testing of the guards.

**How it showed.** Both nodes had restarted, and the receiver had resumed with 760 of 100,000 pairs.

**Cause.** Only a holder that came back short made the node check, and only until its next restart.

**Fix.** Either end's client counts, and the record notes it until both ends next restart. A lie that comes before any
client has returned cannot be told from the truth after two old disks.

**Cost.** None.

**Test.** `test_a_receiver_that_came_back_short_disproves_a_later_fulfilled` in tests/virtual/test_told_is_safe.py.

**What went wrong at first.** A new receiving client counted too, and the verdict was recorded as a failure. After two
old disks that turned a true `fulfilled` into `failed` (turmoil 71003903). Only the first client counts, and its word
against the holder's gives `unconfirmed`.
