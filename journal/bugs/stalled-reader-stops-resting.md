# A standing order that was always read late soon stopped resting

**Found by.** Model-run testing of the day's fixes.

**How it showed.** On a link with one qubit, a standing order's receiver stopped reading. The order rested a few times,
and then hardly again. Another application's key order, told 0.999, got a tenth of its pairs and failed.

**Cause.** A set's lateness was counted from the expected end of its hold. That expectation learns how late the reader
usually is, so after a second no set was late. The part of the link that standing orders leave had not changed with it.

**Fix.** Lateness is counted from the end of the hold that the order's turns were planned with, as that part is.

**Cost.** A reader that is always so late loses every other period for as long as other orders wait.

**Test.** tests/virtual/test_standing_orders.py.
