# A follower's order had no answer until its deadline

**Found by.** Model-run testing of the outcomes.

**How it showed.** The lead was killed during its sync.

**Cause.** The follower dropped its 1 s alarm when the lead's record came, and not when that was safe.

**Fix.** It keeps the alarm until then. So that no refused order gets pairs, the lead starts a measured one only when
the follower says that it is safe there.

**Cost.** A follower's measured order starts half a round trip later.

**Test.** `test_a_follower_refuses_an_order_that_its_lead_never_stores` in tests/virtual/test_retry_or_repeat.py.
