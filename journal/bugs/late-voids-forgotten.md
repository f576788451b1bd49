# A client heard late voids only for its last 256 failures

**Found by.** A review of the documents' exceptions against the five promises.

**How it showed.** A `void` for an earlier one was dropped.

**Cause.** The client kept a fixed number of orders that had failed with pairs.

**Fix.** It keeps each for the retention time, and for as long as its node says that more may follow. Past 16,384, those that
the node has closed go first. A new connection asks after them 256 at a time for each link.

**Cost.** Memory, for a client with thousands of such failures an hour.

**Test.** tests/client/test_long_absences.py.
