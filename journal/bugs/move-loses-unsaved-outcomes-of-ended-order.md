# A drained move lost the unsaved outcomes of an order that had ended

**Found by.** An independent test of take-over.

**How it showed.** A key order was cancelled, and its receiver detached before it had saved its pairs. `entlink move` exited with 0, and all those pairs were lost.

**Cause.** A node counted only the outcomes of running orders on present links. A return to a former host used the same count, and after 20 s left whatever the count was.

**Fix.** A node counts the outcomes that it really holds, for every open order and on removed links too. Those that are lost already hold nothing up. `runtime/leaving.py` gives that answer to moves and returns alike.
A return now ends its drain after 20 s, logs why, and tries again once the outcomes are saved, or after five minutes.

**Cost.** An application that never saves can keep a link waiting for its node's return, until those outcomes expire. `entlink vouch` ends the wait.

**Test.** The first two tests in tests/virtual/test_leaving.py, and `test_a_return_is_put_off_for_outcomes_that_stay_unsaved`.
