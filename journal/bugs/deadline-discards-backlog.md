# A deadline destroyed a backlog that was still coming

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** A holder resumed just before its deadline, or woke past it after a node's restart. Up to 55,000 pairs that
its receiver had saved turned void.

**Cause.** The first fix of [late-pairs-lock-requester-out](late-pairs-lock-requester-out.md) gave up every pair that
came after the loop had ended, on the guess that those are only a last batch.

**Fix.** They stay on the node for `resume`. A client gives up its oldest only once it has 256 such orders or 131,072 such
pairs on a link, which is before they can lock its application out.

**Cost.** Past those bounds the oldest are still void. Several clients of one application can together reach the node's
limits.

**Test.** `test_pairs_that_come_after_the_loop_has_ended_are_not_acknowledged` and the test after it, in
tests/client/test_sure_outcomes.py.
