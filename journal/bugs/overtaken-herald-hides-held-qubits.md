# The lead forgot held qubits

**Found by.** Model-run testing of the core.

**How it showed.** About one time in twenty, an order that had no chance was admitted at 0.999.

**Cause.** The follower's acknowledgement overtook the lead's own herald and ended the order's job. The policy heard
only of the heralds of jobs. It also missed the halves that only the follower had been handed, after a cancel at the
lead.

**Fix.** Every herald that the lead reads is counted as held. An end that hands nothing over says that its own halves
are free.

**Cost.** One more message when a cancel crosses a herald.

**Test.** tests/virtual/test_true_chances.py.
