# `driver check` failed a sound driver on a busy machine

**Found by.** The suite, once: `test_a_sound_driver_passes[tabletop]` saw 1,020 pairs a second, and not 2,000.

**Cause.** The rate was timed once, over 120 ms, so one pause of the machine could halve it. That is inferred: the run was not repeated with a pause put in.

**Fix.** The rate is timed up to three times. A driver whose rate is wrong fails each time.

**Cost.** A wrong rate takes three times as long to report.

**Test.** That test, and the mistakes `dim` and `undercounting`, in tests/drivers/test_conformance.py. None of them fails for sure without the fix.
