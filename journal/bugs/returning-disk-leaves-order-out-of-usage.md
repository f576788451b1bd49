# Usage left out an order that a returning disk had archived

**Found by.** The seed search: `turmoil` 140000011 and `archives --split` 600008944. They had looked like two bugs.

**How it showed.** One disk had archived an order. Both ends restarted without that disk, and it came back later. The order was in no row.

**Cause.** After any restart of both ends, the merge of two records assumed that the prevailing row held the order, so as never to count it twice.

**Fix.** The catch-up decides, as it knows how far each end's epochs reach. The later word stands, unless the ends have different histories that used the same epoch numbers.
Each end then looks at whose row has prevailed.

**What failed.** The first fix left the order out whenever the epoch numbers overlapped, which was wrong in 6 of 32 scripted cases.
The second compared the rows with a copy that only the catch-up had, so a catch-up that broke off could hide whose row prevailed.
A test of that corner found a wider one, which needed no break. If the running ends had archived the order and the returning disk's row prevailed, the order was left out: 14 of 1,000 random cases.

**The present fix.** When two histories meet, each end first saves its own row in each of its open orders, and does not do so again until its next epoch. Any later row is then the other history's, however often the catch-up restarts.
An order that the running ends have already dropped gets a row of its own, if the returning disk has its verdict. None of 4,000 random cases fails.
A first draft counted orders twice in 30 of 1,000, because it took an archived order that the merge had opened again for one that had saved its row.

**Not chosen.** A row for each history loses nothing, but counts an order twice if both histories archived it and one has dropped its record.

**Cost.** When two histories meet, an end logs its open orders once more.

**Test.** The tests of returning disks and of two histories in tests/virtual/test_usage_of_old_disks.py, and both seeds in tests/virtual/test_open_seeds.py.
