# A waiting call ended with the reason of its last try

**Found by.** Tests on real processes.

**How it showed.** A call was `hopeless` after a cut of its connection, or over a limit that its terms were within. Of 300 for an absent receiver, 277 ended as `overloaded`.

**Cause.** A late try has so little time that it meets refusals which the call would not. All calls also retried together in their last moments.

**Fix.** The call ends with the obstacle that took the most of its wait. A final refusal of a late try is checked with a quote for the whole terms. Retries for one receiver pass one gate.

**Cost.** One quote for a line of like calls.

**Test.** tests/virtual/test_waiting_calls.py.
