# A group succeeded although a receiver never got its set

**Found by.** An independent test of groups.

**How it showed.** A sensor got `NoOrder` and closed, or was killed. A second later the hub got a `Group`, and the leg was `fulfilled` with no void.

**Cause.** The receiver's library acknowledged a set on arrival, and nothing could take that back.

**Fix.** The library acknowledges a set only as a call returns it, and the hub waits for that. See [the design](../choosing-a-round.md).

**Cost.** A receiver can now get a set of a round that then fails.

**Test.** `test_a_group_fails_if_a_receiver_goes_while_its_set_waits` in tests/virtual/test_group_delivery.py, and the drill `groups-long`.
