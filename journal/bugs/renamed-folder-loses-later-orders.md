# A renamed folder loses later orders

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** The folder of a running network is renamed. After a clean restart under the new name, an order that was fulfilled since the rename is `unknown`.

**Cause.** `Directory._take_lock` makes every missing parent again, so each node moves its ledger back to the old path. Both ends of a link do so, and neither can make up for the other.

**Fix.** A `Directory` notes which folder has its `data`, and makes itself again only while that same folder is in place. Otherwise the node has disk trouble, and refuses orders.

**Rejected.** The link count of the open lock also tells a rename from a deletion. But a hub whose own directory was moved aside would then stay down, although its next start reads the old path.

**Cost.** Release 0.4.0 went on serving after a rename. Now the network must be restarted.

**Test.** tests/storage/test_renamed_folder.py was a strict expected failure before the fix.
