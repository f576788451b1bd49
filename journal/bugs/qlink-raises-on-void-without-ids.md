# The qlink adapter raised on a void without pair IDs

**Found by.** Reading.

**How it showed.** With a stand-in for the client, a void run with empty IDs raised `ValueError`. It was not seen on real processes.

**Cause.** The adapter made sequence numbers from the run's IDs, which a node leaves empty if it no longer has them.

**Fix.** Such a run takes the IDs of the pairs that the adapter has given at its positions.

**Test.** tests/client/test_qlink_troubles.py.
