# A link's earlier removal undid a later drain

**Found by.** an independent test of the fixes to the network's files

**How it showed.** A link was removed, added again and exported. `drain a:b` then succeeded, and the hosts' reload made the link serve.

**Cause.** An end forgot its drains when it heard of a removal, and the operator's drain did not say that it came after that removal.

**Fix.** Every count of drains comes with the number of removals before it, from the operator as from the peer. An end keeps that number on its disk if its own file is behind. Refusing the drain until the reload was ruled out, as 0.4.0 allowed it.

A node that still runs 0.4.0 cannot read the new field, so it is not sent that.

**Test.** `test_a_removal_that_came_before_a_drain_does_not_undo_it` in tests/virtual/test_drained_links.py.
