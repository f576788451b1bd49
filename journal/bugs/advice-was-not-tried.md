# Advice was not tried against the rule that admits

**Found by.** Tests on real processes, and the seed search's plots, in about 200 of 2,000 seeds.

**How it showed.** A counter-offer was refused for good, for an operator's limit or for the reserve. A stall of 100 ms made a refusal final, so a waiting call gave up.
A busy link named a time to retry for orders that it would never admit. The plots found that last kind, which was by far the most common.

**Cause.** `fits_an_idle_link`, `least_deadline_ns`, `most_for_standing` and the standing orders' search each had a copy of a part of admission. None knew the limits or the windows.
They ran only after a refusal for `reserve`, and with the delays of the moment.

**Fix.** `policy/advice.py` asks admission itself, through `Schedule.try_out`: of the link as it is, or of a new, empty policy with the application's limits and window.
A refusal is final just if that idle link refuses with calm delays. `policy/offers.py` only proposes terms. The copies are gone, and one place reuses a flow's last refusal.

The idle link first had no delays at all. A standing order of 2 pairs every 17 ms, which no real node has the time for, was then told for ever to retry in 250 ms.
So each delay now counts as it is, up to 0.4 ms.

**Cost.** A hopeless order's refusal takes 172 more bytecodes, or 4%. The first refusal of a long order's terms builds an empty policy, and the answer is cached. A hopeless order's offers are tried on the link at most five times a second for each flow.
The simple policies, which exist for comparison, make no offers. An order that only a node with under 0.4 ms of delays could serve is told to retry, although this node may never be so quick.

**Test.** tests/virtual/test_advice.py and tests/virtual/test_search_of_limits.py.
