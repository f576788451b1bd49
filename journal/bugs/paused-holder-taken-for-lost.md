# A holder that was only paused was taken for lost

**Found by.** A review of the documents' exceptions against the five promises.

**How it showed.** After 60 s, look-ups said `unconfirmed`, and the receiver ended so for good.

**Cause.** A node went by silence alone, even while the holder's connection was open or its lifeline held.

**Fix.** A holder that is known to live is waited for without limit. One that lives but has forgotten the order is told that
it runs, and lets go. A failure is true whatever has become of the holder, so others still hear of that within 60 s. [What is
left](../limits-of-outcomes.md) is a holder on another machine whose connection has broken.

**Cost.** A receiver waits for the outcome of an order that has all its pairs for as long as its holder is paused. Ending
that process ends the wait.

**Test.** tests/virtual/test_absent_holders.py. The audit no longer excuses `unconfirmed` for a connected holder, and the
search for none whose lifeline can be tested.
