# Later clients erased the proof of a holder's death

**Found by.** A test of the table of names.

**How it showed.** After 33,000 later clients, one repeat in twenty raised `HeldElsewhere`.

**Cause.** Each name had two random places, which any later name could take.

**Fix.** A name goes to the front of a bucket of 16, so only the oldest are dropped. Names of 0.6.0 are still read.

**Cost.** The file can grow to 10 MB, from 2 MB.

**Test.** tests/client/test_births.py.
