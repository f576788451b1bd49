# Small measured orders kept a hold from its grant

**Found by.** Model-run testing of the core.

**How it showed.** With 20 ms syncs, one application ordered one measured pair 60 times a second. Another's stored order
got no grant until its last 0.6 s, and failed.

**Cause.** The fix in hold-passes-order-that-has-not-started.md makes a hold wait until the measured orders in front
have their streams. Those that passed it were not charged for that wait, nor for its own grant's sync.

**Fix.** They are. They stop passing while the hold still has time for both.

**Cost.** The hold is still served late, and small orders are refused meanwhile, as they would be if it went first.

**Test.** tests/virtual/test_passing.py.
