# A limit lost count

**Found by.** Tests on real processes, and the seed search's plots (`limit_passed`, in 85 of 2,000 seeds).

**How it showed.** With `--max-share 0.1`, an application had 83% of a link if it reserved a window for each job, 62% with brief holds in a window,
and all of an idle link with deadlines over 5 s. A restart of either end forgave its debt. It was locked out for an order that the receiver had turned away,
and for what it had used before the limit was set.

**Cause.** Each window and each epoch had meters of its own, in memory. Three places charged them, with different costs, and nothing gave back.

**Fix.** [One meter for each application](../meters.md). The lead charges an order when it admits it, and settles when the order ends.
A reading that is worth saving goes to both disks, and an order's reservation has the share that it was admitted under.

**Cost.** A limited application that finishes long orders early on an idle link now waits for its share. Up to one more fact a second for each application that is at its limit,
one byte in each reservation, and 38 bytecodes for each order.

**Test.** tests/virtual/test_meters.py.
