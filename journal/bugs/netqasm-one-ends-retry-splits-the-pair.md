# One end's retry split the pair

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** Only one end gave `min_fidelity_all_at_end`. The run exited with 0, and the two ends' bits were unrelated after the first slow pair.

**Cause.** The SDK's loop of tries runs at each end by that end's limit, and by the last pair of that end's request.

**Fix.** A half carries its request, and its receiver fails unless both have the same limit and number. It fails at the first pair, and not the first slow one, so that the mistake does not hide on a quick link. Trying again for both ends would not do, since a receiver may have used the first pairs of a request before the last turns out slow.

**Test.** `test_a_role_that_cannot_go_on_ends_at_once_and_says_why`. The random subroutines now also begin with pairs that are tried again.
