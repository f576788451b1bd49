# Patient orders left too little for those that had to pass them

**Found by.** The random mixes of `benchmarks/policy/lines.py`, seeds 50552 and 50734.

**How it showed.** An application with short deadlines, well within its share, lost a third to a half of its orders for seconds on end.

**Cause.** In the first, a long stored order had kept a quarter of its time for newcomers. A light flow's booking may take three quarters of that.
But bookings do not count as asking, so a flow that had booked 40% of the link was still light, and a twentieth was left.
In the second, a flood queued a second's worth of sets. Each could just afford the mean of what others ask for. Those come in bunches,
and really delayed it by 1.7 times that, and one set with no time left blocks every passer.

**Fix.** A booking may use queued orders' reserve only if all that its flow books would fit in the reserve. An order of a flow over its share must
afford twice what is owed to passers.

**Cost.** A flood's queue is shorter. In the second mix it gets 147 orders where it had 231, and the others 1,483 where they had 1,263.
That is 13% fewer pairs in all.

**What failed.** Adding the passers' variance to the forecast left a quarter of the orders refused.

**Test.** tests/virtual/test_room_for_others.py.

**Afterwards.** Of 1,000 fresh mixes with unruly applications, from seed 261000, the audit reported 4. They are in tests/virtual/test_open_mixes.py.
Three of them broke before this fix too. In three the orders are those of an application that itself reads late, and in one they are a flood's first.

Two equal floods that order in step split the link 255 to 137. Allowing one deviation for luck, in place of three, gave 218 to 174, and cost `overload`
about a hundredth of its goodput. Neither flow is within its share, so we left it.

Two other leads came to nothing. Measured orders of 100 ms are refused on a disk with syncs of 8 ms (`benchmarks.policy.mixes --show 9028`), and rightly:
with a lower confidence 93.7% are fulfilled, where 95% was asked. And idle links took all their own offers: 171 in virtual time, and 478 on real processes.
