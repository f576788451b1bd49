# A cancelled window returned when its node moved back

**Found by.** A test on real processes.

**How it showed.** A lead stalled with a request unread, and was taken over. The window was reserved and cancelled at the standby. After the move back it held again, and another application's window was ended for it.

**Cause.** The replaced lead had woken and logged the window on its own disk. Windows merged with no history, so that copy, which no client had been told of, counted as the later.

**Fix.** Each end's list of windows comes with its epoch and lineage. A restarted end whose disk has missed an epoch of the same history takes the other's list whole, since an epoch opens only once both disks have all that came before.

**Cost.** One small message in each session.

**Test.** tests/virtual/test_cancels_on_the_way.py.
