# A restart undid a cancel that the waiting client had yet to hear

**Found by.** A test in virtual time.

**How it showed.** The order was placed and fulfilled.

**Cause.** Only the node's memory had the cancel, and only the last 1,024 of an application.

**Fix.** The node logs the name, and answers once its disk has that. It remembers when it last dropped a name, and ends the calls of a client that may have missed it. A cancel that waits for the peer also holds up later tries of its name, whose order it would have hit.

**Cost.** A sync for each cancel by name. The loss of that disk is still a known issue.

**Test.** tests/virtual/test_waiting_calls.py.
