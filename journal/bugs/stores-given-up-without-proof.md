# A store was given up with no proof that another had its bills

**Found by.** Tests on real processes.

**How it showed.** Each command exited with 0, and older bills were gone: after two `move`s of recorders at once, after `recorder add` with a second database, and after the removal of a database's recorder that two new files had never followed. A recorder also set its slightly damaged file aside for an empty twin, and `remove` let two nodes go that no recorder had heard of.

**Cause.** Each check took some sign of life for proof. A twin "worked", or was in step with any store, or did not list a node as silent. Nothing tied the check to the write that followed. The ring of stores wrapped around by one name and picked by another, and all databases counted as one store.

**Fix.** A store that stays must have fetched the leaver's changes, match its counts link by link (`runtime/recorder/holdings.py`), and pass a check of its whole file. For a recorder that is down, only its own follower counts. A damaged file needs the same match, or if it cannot be read, a twin that has been filled. The write fails if a recorder that stays has moved or gone meanwhile, also when a host makes it after a drain. A recorder says which nodes it knows, and a second database is refused.

The first version of that last rule was wrong in two ways. A twin that had heard of no link yet had no gap, and so passed. And a twin that had restarted could never pass once its link had named a gap, as any ticket in doubt does. The long run of the independent check found the second, with a damaged recorder that stayed down beside a whole twin. A store now says which gaps are its own, and must know every link of the network.

**Cost.** `move` and `recorder remove` read the remaining files whole, which takes minutes for a large store. A damaged file with the only copy of some bills now stays until an operator acts.

**Test.** tests/runtime/test_leaving_recorders.py.
