# One refused order shut out a light holder

**Found by.** Model-run testing of admission.

**How it showed.** An application that held one qubit of 20 half of the time had every order refused on an idle link.

**Cause.** As in refused-order-idles-overloaded-link.md, by way of the rule for hoarders.

**Fix.** The same.

**Cost.** None.

**Test.** tests/virtual/test_room_for_others.py.
