# qlink had requests admitted that nearly all expired

**Found by.** A test of the clients on real processes.

**How it showed.** On an idle link whose pairs last 6 ms, 40 of 48 admitted requests to measure 100 stored pairs failed, against 2.3 stated.

**Cause.** Since [an earlier fix](qlink-refuses-to-measure-on-poor-memories.md), a refused request asked for ever less time to measure, and at last for none. So the link admitted an easier order than the adapter enforced.

**Fix.** The adapter times its measurements. It asks for 2 ms or 1 ms only if the risk that any of the request's measurements takes longer, at either end, is at most 5%. It starts from a guess, and takes the other end to be as quick as itself. It never asks for no time.

**Not chosen.** If the node said when it had measured, only the way back would stop counting.

**Cost.** Such links refuse more. That one now refuses all requests for 100 pairs, and on a busy machine nearly all for 20. It served all 11 that it admitted for one pair. Requests in the `receiver_basis` are not affected.

**Test.** `test_many_pairs_are_refused_if_they_would_not_outlast_as_many_measurements`, and the test after it, in tests/client/test_qlink_troubles.py.
