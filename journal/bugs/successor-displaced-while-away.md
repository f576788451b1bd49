# An earlier client took an order back while its successor reconnected

**Found by.** Model-run reading of the fixes to readers, and testing of the clients on real processes.

**How it showed.** A receiver was cut off and replaced. It came back just as its successor's connection broke, or their node
restarted. It got the order, and the successor got no more of it. At the requester's end the successor's acknowledgements were
ignored, and pairs that it had saved turned void.

**Cause.** A successor that had hung up was taken to have left for good, without the 0.5 s that it gets against any other client.
After a restart, a client that did not know that it was replaced looked like a later reader whose note the disk had lost.

**Fix.** A successor that is known to live keeps its place, and one that may live gets its 0.5 s. The record lists the last eight receiving clients, so that
a restarted node knows an earlier one.

**Cost.** If the successor does not return, the order goes back up to 2 s later, and only to a client that accepts it.

**Test.** `test_a_receiver_that_never_heard_of_its_successor_leaves_it_time_to_return` and the test after it, in
tests/virtual/test_successors.py.
