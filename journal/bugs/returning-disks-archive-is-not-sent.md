# A returning disk's archive was not sent

**Found by** an independent test of the core, on real processes.

**How it showed.** Both ends served from old snapshots. One then got its good disk back while both were stopped. An order stayed `fulfilled` there and `unknown` at the other end, which admitted its ID again.

**Cause.** The returning end found its history among its peer's ancestors, and so sent only what was past the peer's last position. But the peer descended from an older copy, and that position was from the later history.

**Fix.** An end whose history is an earlier one than its peer's sends its whole archive, as it already did to a peer that had kept running. The peer passes over an entry that it has since archived again with more in it.

**Cost.** Such a catch-up takes longer with a large archive. It also happens if both ends crash again before the epoch after their joint restart is on both disks.

**What failed.** At first the same rule went for open orders. One old disk and a restart of both ends then brought back an order that had never been safe.

**Test.** tests/virtual/test_returning_disks.py.
