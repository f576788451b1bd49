# A refused order came back with an old disk, and ended `unconfirmed`

**Found by.** The seed search, `moves` 31881 and `turmoil` 84000110.

**How it showed.** Only the lead's disk had the order, and its client was refused as `link_down`. Both ends later restarted, and the lead then came back with that
disk. The node asked the holder every 2 s for a minute, and look-ups then said `unconfirmed`.

**Cause.** A holder repeats its verdict when its node calls the order `running`. But the library ignored all news of an order that had been refused.

**Fix.** It repeats the verdict of a refused order too.

**Test.** `test_a_holder_repeats_its_verdict_on_a_refused_order_that_an_old_disk_brings_back` in tests/client/test_failures.py.
