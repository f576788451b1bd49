# Usage left out an order that a returning disk had archived

**Found by.** The seed search: `turmoil` 140000011 and `archives --split` 600008944. They had looked like two bugs.

**How it showed.** One disk had archived an order. Both ends restarted without that disk, and it came back later. The order was in no row.

**Cause.** After any restart of both ends, the merge of two records assumed that the prevailing row held the order, so as never to count it twice.

**Fix.** The catch-up decides, as it knows how far each end's epochs reach. The later word stands, unless the ends have different histories that used the same epoch numbers.
Each end then looks at whose row has prevailed.

**What failed.** The first fix left the order out whenever the epoch numbers overlapped, which was wrong in 6 of 32 scripted cases.
One limit remains, and only after both ends have served from old disks: a catch-up that breaks off can hide whose row prevailed. We then prefer leaving the order out to counting it twice. No run has shown that. Such a row says `presumed` or `incomplete`.

**Cost.** None.

**Test.** The tests of returning disks and of two histories in tests/virtual/test_usage_of_old_disks.py, and both seeds in tests/virtual/test_open_seeds.py.
