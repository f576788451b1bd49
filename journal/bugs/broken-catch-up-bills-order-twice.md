# An expired order was billed twice after a catch-up broke off

**Found by.** an independent test of old disks on real processes, once

**How it showed.** With a retention time of 1 s, one end and then the other got an old disk. A `presumed` row had 301 fulfilled orders, where clients got 299.
That run's script is lost, so it is likely but not shown that it had one of the causes below. A seeded search of such histories found them on virtual time.

**Causes.** An old disk has an order open that its peer has counted and, after the retention time, dropped. A catch-up brings the peer's rows first, and its word that the order is over last.
If it broke off between the two, and the peer then got an old disk too, the order was added to a row that already held it. One old disk and several kills could do the same, through `row_for_forgotten`.

The second cause needed no break. Both ends had the order open on old disks, and a newer disk returned that had counted and dropped it. That disk took the order for one that it had lost.

**Fix.** An end's summary names its open orders that are older than an expired one. The other end then knows which of its own are over. As a later row arrives, it gives each an empty row of its own,
and the next catch-up leaves any order with such a row out of the count. For the second cause, a returning disk does not count an expired order again if its own row has prevailed.

| Random histories | Had an order billed twice before | Now |
|---|---|---|
| 2,000, with 2 to 5 restarts of one end | 6 | 0 |
| 2,000, with restarts of both ends too | 4 | 0 |
| 2,500, with 4 to 8 restarts and longer orders | 25 | 2 |

In the last draw, 4,397 orders were in no row before, and 4,398 are now. That includes those that were refused, or that both disks lacked.

**Wrong guesses.** The lead was `pins_for`, which appears in none of the traced cases. The first 3,300 histories showed nothing, because orders expire only at a checkpoint, and they forced none.
The next draw's cases were not valid, as it dropped a catch-up's messages but delivered those that followed.

**What failed.** "Leave an expired order out of usage once the peer's whole backlog is here" needed no new field, and mended 8 of the first 10 cases. But each archived order brings its row, so a break amid the archive still counted twice.

**Cost.** The summary has one more field. Each catch-up unpacks the sheets of the days that have open orders.

**What stays.** If only the second old disk has the order open, the first has nothing to mark. It would have to remember which orders its former peer still had, across catch-ups, and that has not been built.
One case of the search also counted twice after both ends had got old disks three times in a row, and two histories had used one epoch's number. It was not traced further, and has no test.

**Test.** tests/virtual/test_usage_of_expired_orders.py, with an expected failure for the order that only the second disk has.

**Undone, so the bug is open.** With the fix, `test_a_busy_spell_leaves_nothing_behind` saw the capped table `TrackRecord._counted` grow by 42 entries, where it allows 40. That may be only the seed's luck, but we have not traced it. Commit 36026f99 has the fix, and the bug's tests are expected to fail.
