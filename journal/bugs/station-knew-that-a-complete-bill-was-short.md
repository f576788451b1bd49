# A short bill was `complete`, although the station knew of the loss

**Found by.** Tests on the virtual cluster, which had been listed as cases without any witness.

**How it showed.** Both ends went back to snapshots of their whole machines from a clean stop, while the recorder was down. Or both disks and the stores were lost. The bill lacked orders, and was `complete`.

**Cause.** The station had kept running in both cases, and its [milestones](../milestones.md) had shown the ends that they lacked admissions. Only look-ups used that. Bills went by the note of the clean stop, and by the stores' belief that the link was new.

**Fix.** An end whose coverage reaches over a lost admission begins it anew, as after a power cut, so the time is `presumed`. A store that hears of a lost history which it never had, within an hour of the link's first record, calls all earlier time `incomplete`.

**What no fix can remove.** If the station has restarted too, these pairs of runs leave every disk and process in the same state.

- *Snapshots.* In run A the ends stop cleanly, are copied, serve an order, and get the copies back. In run B they stop cleanly and stay stopped. Only the clocks have moved, and by the same amount. B's bill must be `complete`, or every planned stop would spoil one.
- *All disks.* In run A the hosts serve, and are then set up again from the same export. In run B they first start at that later time. Calling B's earlier time incomplete [was tried](usage-is-complete-after-two-lost-disks.md), and made every new link's bill fail.
- *Refusals.* In run A a node refuses an order and loses its disk a moment later, and in run B it only loses its disk. They differ only if each refusal waits for the peer or a store, which would put a round trip on the path that sheds an overload. Calling both runs doubtful would do the same to every crash, which may lose a few seconds of refusals too.

**Cost.** None.

**Test.** The controls of the first two tests in tests/virtual/test_bills_without_witnesses.py, which were their expected failures.
