# A refused group froze its client

**Found by.** A test on real processes.

**How it showed.** A group with a deadline of one day took 3.4 s to be refused, and the client's other outcomes came late.

**Cause.** The search for counter-offers listed and sorted every round until the deadline.

**Fix.** The later rounds count as one, by a closed form.

**Cost.** None.

**Test.** tests/virtual/test_waiting.py.
