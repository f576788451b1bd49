# A lost or full first standby hid the second

**Found by.** A test on real processes.

**How it showed.** A node stayed down behind a full standby. `move --from HOST --force` sent parts from one lost host to another, and exited with 0.

**Cause.** A take-over chose the first standby that ran, and a move always the first. Force skipped the check of the destination.

**Fix.** Both use `best_standby`, which passes over a standby with a lack that lasts. Force skips the check only for a host that the operator has named.

**Cost.** A client of 0.5.0 or 0.6.0 knows only the first standby, and cannot follow to the second.

**Test.** `test_a_first_standby_is_passed_over_only_for_a_lack_that_lasts` in tests/takeover/test_rules.py, and `test_a_move_passes_over_a_standby_that_is_lost` in tests/takeover/test_destinations.py.
