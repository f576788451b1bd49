# An idle node kept a damaged log

**Found by.** The suite: `test_every_order_is_still_known[4-b-False]`.

**How it showed.** A bit flipped in the checkpoint of an idle node. Over a minute later it restarted while its peer's disk was lost, and every order was `unknown`.

**Cause.** Only a new checkpoint replaces a damaged one. Test pairs' evidence is saved even on an idle link, which brought a checkpoint each minute, and each one put off the archive's expiry. The first answer to that was to make no checkpoint for test pairs alone, which left an idle node with none.

**Fix.** Every record calls for a checkpoint within a minute. Expiry has a timer of its own, which only a checkpoint that expires something resets.

**Cost.** An idle node makes one checkpoint a minute.

**Test.** That test in tests/virtual/test_damaged_disks.py, and `test_an_idle_node_drops_its_archive`.
