# A window appeared after its cancel had found nothing

**Found by.** A test on real processes.

**How it showed.** With the lead paused, `reserve` gave up, and a cancel then said that no window matched. The window appeared when the lead went on. A cancel could also overtake a request that waited for its turn at the same node. And a node that had been cut off and replaced went on denying new windows and confirming cancelled ones.

**Cause.** A node answered from its own book, and forgot a request once it had told the client `busy`, although its channel went on sending it.

**Fix.** Each answer waits for an echo from the peer, as a look-up of an unknown order does. The channel keeps its order, so the echo follows the lead's answers to all earlier requests. A cancel or a list also waits for earlier requests at its own node. A first fix had the follower remember its unanswered requests, which did nothing for a replaced node.

**Cost.** A round trip. A link's windows cannot be listed while its other end is away.

**Test.** tests/virtual/test_cancels_on_the_way.py.
