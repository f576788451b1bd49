# The reserve was of no use beside a standing order

**Found by.** Model-run testing of admission.

**How it showed.** One sensing order a second got 50 to 65%.

**Cause.** The reserve lay in gaps of 35 ms, and a set takes 50.

**Fix.** A light flow's short order that fits in no gap goes before the turns, if each standing order can pay for it
out of the difference between its stated risk and its own. It now gets 89% on the virtual cluster. This is only part
of a fix: on real processes that standing order has less to spare, and the newcomer gets 56 to 71%.

**Cost.** The standing order misses more periods, within its stated share. One that was promised nearly all that it
can get has little to pay with.

**Test.** tests/virtual/test_room_for_others.py.

## A second fix

The standing order was told 0.905 and really got 0.985, but newcomers could spend only the slack that was forecast. They
may now also have nine tenths of the periods by which it has really done better than its share, four at a time. They may
go first when the queue is not empty, too. On the virtual cluster with usual delays the newcomer's share rose from 86%
to 95%, over four seeds.
