# An order failed on a removed link, and was then fulfilled

**Found by.** the seed search: `removal` 400042391, as `contradiction`

**How it showed.** A lead admitted its follower's request, and the follower's node was removed before it heard of that. The lead went on alone, and told the receiver `failed`.
It then lost its disk, and the link was added again, all within the time for which a request waits. The follower put the request again, and the order was fulfilled.

**Cause.** After a catch-up, a follower repeats every request that the lead does not know. That is safe while nobody hears of an order until both disks have it. An end that is alone reports from its own disk.

**Fix.** A waiting request remembers the link's count of removals. If that has risen, the request is refused as `no_such_link`, which is how every open order ends too.
Both ends know the count before the link serves again.

**Test.** `test_a_request_that_a_lone_lead_has_failed_is_not_put_again_once_the_link_is_back` in tests/virtual/test_settling_removed_links.py.

**What else was considered.** The lone lead could keep quiet about an order that it does not know to be acknowledged. But the follower may have acknowledged it, and the receiver would then get no outcome.
