# An application that ordered in bursts was forgotten

**Found by.** Model-run testing of admission.

**How it showed.** Beside a flood, none of its orders got in, though with one order a burst all did.

**Cause.** Its second order cut the 90 s for which it was expected to 6 s, so its real pause was never seen.

**Fix.** That time is never shortened.

**Cost.** A flow that has gone is expected for longer.

**Test.** tests/virtual/test_room_for_others.py.
