# A link stayed down for 1.7 s after a recalibration during a cut

**Found by.** The seed search.

**How it showed.** The cut had ended, and orders were still refused as `link_down`.

**Cause.** A recalibration ends the session with the station. On a crowded machine, greetings then rest for 2 s, since an absent end greets by itself when it starts. This station had never stopped.

**Fix.** The end greets as a newcomer does until it has a session again.

**Cost.** None.

**Test.** Seed 1000055043 in tests/virtual/test_rare_seeds.py.
