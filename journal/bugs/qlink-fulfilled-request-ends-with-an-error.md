# A fulfilled qlink request ended with an error

**Found by.** An independent test of the clients, on real processes.

**How it showed.** After a lost disk, the last response was the `EXPIRE` of the pair that had been replaced.

**Cause.** The voids of earlier pairs came after a block's own responses. The reverse could happen too: a request that had missed a measurement could end with a pair, if its order was fulfilled before the cancel.

**Fix.** Those voids come first. A missed measurement always brings the `ResError` of a failure.

**Test.** tests/client/test_qlink_troubles.py.
