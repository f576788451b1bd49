# The lead went on counting qubits whose release was lost with a session

**Found by.** Model-run reading of the link, and then the virtual cluster.

**How it showed.** The follower's application measured its qubits just before the link's keys changed. For the remaining 28 s of
the hold, the empty link refused a set as `overloaded`.

**Cause.** The follower kept a `Freed` for the next epoch only if it had no session to send it in.

**Fix.** It keeps each until the channel has nothing unacknowledged, and repeats those in the next epoch. A repeat changes nothing.

**Test.** `test_the_lead_hears_of_a_release_that_was_lost_with_a_session` in tests/virtual/test_held_qubits.py.
