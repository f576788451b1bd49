# Expired pairs were void at one end and good at the other

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** A receiver acknowledged a block after the retention time. The requester had been told that it was void,
and look-ups then dropped the void.

**Cause.** The node believed the late acknowledgement, and worked the void out from the cursor that this had moved.

**Fix.** Expired measured pairs stay lost, whatever is acknowledged. Look-ups list them as lost at their own end, and
`await_voids` does not confirm them.

**Cost.** None.

**Test.** `test_a_late_acknowledgement_does_not_take_a_void_back` in tests/virtual/test_last_words.py.
