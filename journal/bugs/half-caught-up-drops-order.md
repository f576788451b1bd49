# A half caught-up end had its peer erase a running order

**Found by.** Model-run testing of the disks.

**How it showed.** An emptied node lost its peer in the middle of a catch-up. When the peer came back after the
retention time, a running key order was erased at both ends.

**Cause.** The orders that it had copied expired, and it took that as proof that every earlier order had finished. It
had never been sent the open ones.

**Fix.** Before it files anything from a backlog, an end logs `Lacks`, which holds its `forgotten_through` where it was
until the merge is complete.

**Cost.** Two more log records for each catch-up that files anything.

**Test.** `test_either_end_is_killed_at_every_step` in tests/link/test_broken_catch_ups.py.

**Tried.** Keeping the entries until the catch-up is complete was dropped: all links share one archive, so one absent
peer would stop it from expiring.
