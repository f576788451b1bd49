# A link that was too slow to admit any order showed as healthy

**Found by.** an independent stress test

**How it showed.** With 700 ms of delay each way, every order was refused, while `status` exited 0 and `link_up` was 1.

**Cause.** An order is refused unless it is on both disks within a second. A link's state knew that of a slow disk, but not of a slow round trip, nor of their sum.

**Fix.** A link is too slow if its usual round trip takes a second, or if three orders in a row had no answer in time and the round trip with two syncs explains that. Such a link is `down`, with that reason, so `LinkDown` fires. Each report then probes the peer, so an idle link shows its recovery at once.

**Test.** tests/virtual/test_too_slow.py, which compares the state with what is admitted, on both sides of the limit.

**What else was considered.** The first attempt only added the round trip to one sync. It was wrong both ways: 400 ms with syncs of 400 ms admitted 0 of 10 orders, as each waited for a running sync too, and 600 ms with 500 ms at the lead admitted all that the lead placed. As a reason in `troubles.of_link`, it would also have changed how admitted orders end, which can still be served at that delay. So only reports use it. Within a few per cent of the limit the state can differ from what a single order meets.
