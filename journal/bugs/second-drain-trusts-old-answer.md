# A second drain trusted the answer that ended the first

**Found by** model-run testing of the operator's commands.

**How it showed.** On a node that was already drained, `drain` and `restart` did not wait for a standing set that the
other end held.

**Cause.** The node forgot its neighbour's last answer only when `draining` changed, and the command did not ask a
drained node to drain.

**Fix.** The command always asks for the drain, and after each such request only a new answer counts. Holds that the
neighbour has told of are still waited for if it is silent.

**Cost.** One more request for each command. A second drain also waits 2 s for a silent neighbour.

**Test.** `test_a_second_drain_asks_anew_and_still_waits_for_the_holds_that_it_knew_of` in
`tests/virtual/test_far_holds.py`.
