# A cancel missed an order that still waited

**Found by.** A test on real processes.

**How it showed.** `entlink cancel` exited with 0, or `cancel` returned `NotFound`, for an order with `wait` and an ID of its own. The order was then admitted and fulfilled.

**Cause.** Between two tries no order has that name. The node had only a refusal, which the command took for final, and the library never told its own waiting calls.

**Fix.** Each try says when its call began. The node remembers when a name was cancelled, and refuses the tries of every call that began before, whichever client makes them. The library also ends its own calls at once. That memory is lost in a restart, so the command exits with 0 only once a try has been refused for good. Barring the name until the deadline would have refused a new call too.

**Cost.** The command can take 5 s. A node keeps up to 2,048 names for each application. A call of the library of 0.6.0 does not say that it waits, so no cancel reaches it.

A later test found that `entlink cancel` sent nothing if the ID had been refused before, and the new call had made no try yet. It now sends the cancel for any ID that is not in use.

**Test.** tests/virtual/test_cancels_on_the_way.py, tests/monitor/test_limits.py and tests/client/test_waiting.py.
