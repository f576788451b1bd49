# `driver check` passed a station that counts no attempts

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A driver whose `attempts` was a stub, or expected a twentieth of its successes, got "All passed." Its
link could never have noticed that it was dim.

**Cause.** The check looked only at the rate that the lead plans with, which starts at 1 and is never above it.

**Fix.** A new check waits for the rate that an operator is shown, and compares it with the calibration's.

**Test.** tests/drivers/test_conformance.py.
