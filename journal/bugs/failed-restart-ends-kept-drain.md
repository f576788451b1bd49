# A `restart` that gave up ended another command's kept drain

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** `drain --keep` ran while it waited.

**Cause.** Ending its own drain now ends a kept one too.

**Fix.** It leaves the drain if that is kept.

**Cost.** None.

**Test.** `test_a_restart_that_gives_up_leaves_a_drain_that_was_kept_meanwhile` in tests/runtime/test_draining.py.
