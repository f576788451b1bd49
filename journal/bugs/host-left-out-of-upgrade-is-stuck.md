# A host that was paused during `upgrade --force` is stuck

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** It woke with 0.4.0, followed no version, and did not answer the next `upgrade`.

**Cause.** A host without a lease is taken to restart with the new release, so versions get fields that 0.4.0 cannot read.

**Fix.** This is open, and no fix was built. Holding the marks back at the upgrade would help only until the next edit. Holding them back until every host is upgraded would let one dead host switch off the protection of generations and rotations.

**Test.** `test_a_host_that_was_left_out_of_the_upgrade_can_read_the_next_version` in tests/takeover/test_edits_before_upgrade.py is an expected failure.
