# An idle link did not notice that its messages had turned slow

**Found by.** Expected failures in tests/virtual, and a lead about standing orders.

**How it showed.** The first three orders failed although they were told 0.999. A standing order that was promised 0.98 of its periods got 0.79, 0.21 or none, with delays of 3, 10 and 30 ms.

**Cause.** The lead planned with the median of seven round trips, and took no sample from a datagram whose echo was old.

**Fix.** Any datagram can now show a trip of over 20 ms, since drift is far smaller. That includes the follower's request. One slow trip may be a pause, so orders wait while the lead probes, and a second one is believed at once.
Before it judges a standing order, an idle link always probes for 24 ms, unless the order names a start within 1 s. Of 144 standing orders on a link that had just turned slow, 16 fell short of their share before. None does now, and 44 are refused.

**Cost.** Each order takes about 90 bytecodes more. A standing order on an idle link is answered about 25 ms later.

**What failed.** A probe before every order on a link that has been quiet for 1 s saved the lead's own first order in 20 of 20 lives. But it added two to four wake-ups to such an order, and took it from 2.3 to 4.3 ms.
It also refused orders that can outwait a paused follower, which broke two fault tests. So it was left out.

**What is left.** The lead's own orders can fail until the next datagram from the other end, which is at most 10 s away. An order that is open when a spell begins can fail too. Until that moment its run is the same as one with no spell, so no stated chance is true of both.

**Not found again.** Another lead said that a standing order keeps newcomers out for 5 s, after the nodes restart beside a paused station. In 36 such runs, no more than one of 32 newcomers was refused.

**Test.** tests/virtual/test_retiming.py, and the last test of test_passing.py.
