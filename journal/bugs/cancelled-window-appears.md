# A window appeared after its cancel had found nothing

**Found by.** A test on real processes.

**How it showed.** With the lead paused, `reserve` gave up, and a cancel then said that no window matched. The window appeared when the lead went on. A cancel could also overtake a request that waited for its turn at the same node.

**Cause.** A node answered from its own book, and forgot a request once it had told the client `busy`, although its channel went on sending it.

**Fix.** The follower remembers each request until the lead answers it or the session ends. A cancel or a list waits for the earlier requests that could add a window to it.

**Cost.** Those are `busy` while the lead is away with such a request unanswered.

**Test.** tests/virtual/test_cancels_on_the_way.py.
