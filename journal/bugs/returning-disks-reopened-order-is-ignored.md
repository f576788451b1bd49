# The ends disagreed on a reopened order that only a returning disk had

**Found by.** the seed search, as `turmoil` 95045159 with `--split`

**How it showed.** After both ends had lost their disks and a newer one came back, one end called an order refused. The other called it failed, and billed it as `failed_or_refused`.

**Cause.** A holder's late verdict had opened the archived order again, so the returning end sent both copies. The running end took the archived one.
It then ignored the open one, because a peer of another lineage takes this end's copy of any order that this end has. But it had never sent one.

**Fix.** That rule leaves out the orders that the peer's archive has just brought.

**Test.** `test_both_ends_agree_on_a_reopened_order_that_only_a_returning_disk_has` in tests/virtual/test_search_steps.py. The case failed in 7 of 120 lives, and in none on 159bfc74 or with the fix.
