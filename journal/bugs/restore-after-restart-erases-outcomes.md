# A backup from before both ends restarted lost its outcomes

**Found by.** Model-run testing of the operator's tools.

**How it showed.** One node was restored beside a running peer, after a reboot of both. Its backup's 1,000 unsaved
outcomes were reported lost.

**Cause.** An end whose past the link has left takes the peer's copy of an open order in place of its own, and the
outcomes went with its own.

**Fix.** It keeps those whose batch the peer's copy has.

**Cost.** None.

**Test.** `test_a_backup_from_before_both_ends_restarted_keeps_its_unsaved_outcomes` in tests/virtual/test_restores.py.
