# A renamed folder loses later orders (open)

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** The folder of a running network is renamed. After a clean restart under the new name, an order that was fulfilled since the rename is `unknown`.

**Cause.** `Directory._take_lock` makes every missing parent again, so each node moves its ledger back to the old path. Both ends of a link do so, and neither can make up for the other.

**Why it is open.** It was found too late for a fix. A node could make nothing above `data` again, and report disk trouble.

**Test.** The test in tests/storage/test_renamed_folder.py is a strict expected failure.
