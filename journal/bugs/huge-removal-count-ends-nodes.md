# A huge count of removals ended both nodes

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** It had been edited by hand to 2⁶⁴.

**Cause.** No record can hold it.

**Fix.** The file is refused.

**Cost.** None.

**Test.** `test_a_count_of_removals_that_no_record_could_hold_is_refused` in tests/runtime/test_setup.py.
