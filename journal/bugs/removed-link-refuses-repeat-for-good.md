# A repeat of a fulfilled order was refused for good

**Found by.** Model-run testing of removals.

**How it showed.** The removed link was still waiting for its peer, and answered `no_such_link`, which is never worth a
retry.

**Cause.** That reason came before the check that the end has caught up.

**Fix.** Until it has, it says `link_down` or `catching_up`, as any link does.

**Cost.** None.

**Test.** `test_a_repeat_is_not_refused_for_good_while_the_link_waits_for_its_peer` in
tests/virtual/test_settling_removed_links.py.
