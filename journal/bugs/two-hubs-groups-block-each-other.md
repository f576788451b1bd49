# Two hubs' groups blocked each other

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** Two hubs ordered groups from the same two sensors at once. Many failed in twos as `handover_missed`.

**Cause.** The manual's sensor waited for `group_outcome` between two calls of `receive_group`. Each sensor then waited for a round that needed the other's next call.

**Fix.** The manual's sensor and the benchmark's now wait in a task of their own. The library is unchanged, so a sensor with the old loop still blocks. Handing sets over in one order at every sensor was not built: a sensor would have to hold a chosen set back for any open leg of another group.

**Test.** The script's control is the manual's new way of waiting, and it holds. tests/test_docs.py runs the manual's example with one hub.
