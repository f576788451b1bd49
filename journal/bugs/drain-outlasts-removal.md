# A drain outlasted its link's removal

**Found by.** an independent test of usage and drains

**How it showed.** An operator's client drained a link with `drain(peer=...)`. After the link was removed and added again, it still refused every order as `draining`.

**Cause.** That drain was counted only on the ends' disks, and a removal ended only the drains that `network.json` counted.

**Fix.** An end that takes a removal on goes back to its file's count. Each end also tells the other how many removals it has taken on, and ignores the count of one that is behind. Otherwise an end that reloads later would bring the drain back.
Having each end undo its own drain was ruled out, as that raises the count above the file's, which would outrank a later `entlink drain` that reached neither end.

**Test.** `test_a_link_that_is_removed_and_added_again_serves` and `test_a_drain_after_a_removal_lasts` in tests/virtual/test_drained_links.py.
