# The least deadline of the stated formula was rejected

**Found by.** Model-run testing of the guards.

**How it showed.** Two of six standing orders with exactly that deadline were `invalid`, and the node hung up.

**Cause.** The node rounded the formula to a microsecond, at times upwards.

**Fix.** It allows for the rounding.

**Cost.** None.

**Test.** tests/node/test_small_print.py.
