# A client kept thousands of holds that had run out

**Found by.** The suite: `test_a_busy_spell_leaves_nothing_behind`, which failed at some commits and passed at others with 40 to 45 left.

**Cause.** A long hold that the application never released stayed in `Outbox` until there were 8,192.

**Fix.** Each new hold drops the oldest ones that have run out.

**Cost.** None.

**Test.** That test, in tests/virtual/test_growth.py.
