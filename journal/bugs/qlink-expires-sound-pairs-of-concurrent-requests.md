# The qlink adapter expired sound pairs when its node was busy

**Found by.** An independent test of the clients, on real processes.

**How it showed.** Of 80 requests at once, some succeeded at one end and expired at the other.

**Cause.** The adapter took `NodeBusy`, which the 33rd waiting measurement gets, for a gone qubit.

**Fix.** It asks again until the hold ends.

**Test.** tests/client/test_qlink_troubles.py.
